"""Another tool's commit is refused only if it gives the table a value that passes its column's limit."""
import pyarrow as pa
import pytest
from pyiceberg.exceptions import BadRequestError
from pyiceberg.table.snapshots import Operation, Summary
from test_old_views import catalog_of


@pytest.fixture
def home(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    return start_cluster(workers=1)


def load(cluster):
    return catalog_of(cluster).load_table("public.t")


def roll_back(cluster, snapshot):
    load(cluster).manage_snapshots().rollback_to_snapshot(snapshot.snapshot_id).commit()


def rows(*values):
    return pa.table({"v": pa.array(values, pa.string())})


def refused():
    return pytest.raises(BadRequestError, match="does not fit")


def test_a_rollback_is_judged_by_the_rows_that_are_not_deleted(home):
    home.query("CREATE TABLE t (k int, v varchar(9))")
    home.query("INSERT INTO t SELECT n, CASE WHEN n = 1 THEN 'abcdefg' ELSE 'a' END FROM generate_series(1, 100) s(n)")
    bad = load(home).current_snapshot()
    for sql in "DELETE FROM t WHERE k = 1", "ALTER TABLE t ALTER v TYPE varchar(2)", "INSERT INTO t VALUES (0, 'z')":
        home.query(sql)
    for good, count in zip(reversed(sorted(load(home).snapshots(), key=lambda snapshot: snapshot.sequence_number)), [100, 99]):
        home.query("TRUNCATE t")
        with refused():
            roll_back(home, bad)
        roll_back(home, good)
        assert home.value("SELECT count(*) FROM t") == count


def test_a_misfit_that_the_table_has_blocks_no_delete_and_no_rollback(home):
    home.query("CREATE TABLE t (v varchar(2))")
    # A compaction is not checked, and stands in for an append under an earlier version.
    with load(home).transaction() as transaction:
        transaction.append(rows("a", "b", "too long"))
        added, *others = transaction._updates
        snapshot = added.snapshot.model_copy(update={"summary": Summary(Operation.REPLACE)})
        transaction._updates = (added.model_copy(update={"snapshot": snapshot}), *others)
    load(home).delete("v = 'a'")
    kept = load(home).current_snapshot()
    with refused():
        load(home).append(rows("too long"))
    with refused():
        load(home).overwrite(rows("too long", "also too long"))
    home.query("TRUNCATE t")
    roll_back(home, kept)
    assert home.query("SELECT v FROM t ORDER BY v") == [("b",), ("too long",)]
