"""A table's history, erasure and maintenance while PyIceberg works on it too."""
import time
from contextlib import suppress

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import wait_until
from harness.clock import ShiftedClock
from test_expiry import warnings_of
from test_iceberg import catalog_of, no_proxy  # noqa: F401

IDS = pa.schema([("id", pa.int32())])


@pytest.fixture
def small(start_cluster):
    return start_cluster(workers=1)


def files_holding(cluster, word):
    found = []
    for path in cluster.table_files():
        with suppress(FileNotFoundError):
            if word in (str(pq.read_table(path).to_pylist()) if path.suffix == ".parquet" else path.read_bytes().decode("latin-1")):
                found.append(path)
    return found


@pytest.mark.parametrize("deleter", ["ours", "theirs"])
def test_erasure_takes_the_files_that_another_tool_has_lately_let_go_of(small, deleter):
    small.query("CREATE TABLE t AS SELECT * FROM (VALUES ('let-go'), ('kept')) v(note)")
    table = catalog_of(small).load_table("public.t")
    first = table.current_snapshot().snapshot_id
    if deleter == "ours":
        small.query("DELETE FROM t WHERE note = 'let-go'")
    else:
        table.delete("note = 'let-go'")
    table.refresh().maintenance.expire_snapshots().by_id(first).commit()
    assert files_holding(small, "let-go")
    small.query("CALL expire_versions(t, 1)")
    wait_until(lambda: not files_holding(small, "let-go"), "the row to be erased")
    assert small.query("TABLE t") == [("kept",)]


def test_an_expiry_does_not_wait_for_another_tools_earlier_one(start_cluster, tmp_path):
    clock = ShiftedClock(tmp_path)
    small = start_cluster(start=False, workers=1)
    for node in small.nodes:
        node.environment |= clock.environment
    small.restore()
    warnings_of(small, "CREATE TABLE t AS SELECT 'let-go' AS note", "INSERT OVERWRITE t VALUES ('earlier'), ('kept')")
    table = catalog_of(small).load_table("public.t")
    table.maintenance.expire_snapshots().by_id(table.current_snapshot().parent_snapshot_id).commit()
    for word in "erase-first", "erase-second":
        small.query(f"INSERT INTO t VALUES ('{word}'), ('kept')")
        assert files_holding(small, word)
        later = ["INSERT INTO t VALUES ('kept')"] * 2
        [warning] = warnings_of(small, "DELETE FROM t WHERE note <> 'kept'", *later, "CALL expire_versions(t, 2)")
        assert "another tool" in warning
        wait_until(lambda: not files_holding(small, word), "the row to be erased")  # noqa: B023
    assert ".parquet" not in {path.suffix for path in files_holding(small, "earlier")}
    assert ".parquet" in {path.suffix for path in files_holding(small, "let-go")}
    # After the hour, every expiry finishes.
    small.coordinator.kill()
    clock.move_to(minutes=90)
    small.restore()
    wait_until(lambda: not files_holding(small, "let-go") + files_holding(small, "earlier"), "the rest to be erased")
    assert small.query("TABLE t") == [("kept",)] * 7


def test_the_history_counts_the_rows_of_a_file_that_another_tool_rewrote(small):
    warnings_of(small, "CREATE TABLE t AS SELECT n::int AS id FROM generate_series(1, 100) AS g(n)", "DELETE FROM t WHERE id <= 20")
    catalog_of(small).load_table("public.t").delete("id = 50")
    warnings_of(small, "INSERT INTO t VALUES (0), (1)", "DELETE FROM t WHERE id > 95")
    assert small.query("SELECT total_rows FROM system.table_versions ORDER BY version") == [(100,), (80,), (79,), (81,), (76,)]
    assert small.value("SELECT reltuples FROM pg_class WHERE relname = 't'") == 76


@pytest.mark.parametrize("kind", ["real", "float8"])
def test_an_overwrite_replaces_the_partition_of_nan_whatever_its_bits(small, kind):
    small.query(f"CREATE TABLE t (x {kind}, v int) PARTITION BY (x); INSERT INTO t VALUES ('NaN', 0), (1, 9)")
    for v, nan in enumerate([f"'Infinity'::{kind} - 'Infinity'::{kind}", f"'NaN'::{kind}", f"-'NaN'::{kind}"], 1):
        small.query(f"INSERT OVERWRITE t SELECT {nan}, {v}")
        assert small.query("SELECT v FROM t ORDER BY v") == [(v,), (9,)]


def test_keep_versions_does_not_decide_whether_a_table_is_compacted(small):
    catalog = catalog_of(small)
    catalog.create_table("public.set_by_sql", IDS)
    catalog.create_table("public.set_by_them", IDS).transaction().set_properties({"crossdock.keep-versions": "500"}).commit_transaction()
    catalog.create_table("public.set_at_first", IDS, properties={"crossdock.keep-versions": "500"})
    small.query("ALTER TABLE set_by_sql SET (keep_versions = 500); CREATE TABLE shared (id int) WITH (keep_versions = 40); CREATE TABLE ours (id int)")
    catalog.load_table("public.shared").append(pa.table({"id": [1]}, IDS))
    catalog.load_table("public.ours").transaction().remove_properties("crossdock.keep-versions").commit_transaction()
    for name in "set_by_sql", "set_by_them", "set_at_first", "shared", "ours":
        warnings_of(small, *[f"INSERT INTO {name} VALUES ({id})" for id in range(70)])
    compacted = "SELECT DISTINCT table_name FROM system.table_versions WHERE operation = 'replace'"
    wait_until(lambda: ("ours",) in small.query(compacted), "our own table to be compacted")
    time.sleep(3)
    assert small.query(compacted) == [("ours",)]


def test_old_tags_do_not_push_out_the_newest_versions_in_format_version_1(small):
    catalog = catalog_of(small)
    catalog.create_table("public.t", IDS, properties={"format-version": "1"})
    with small.connect() as connection:
        connection.execute("ALTER TABLE t SET (keep_versions = 150, keep_seconds = 0)")
        for rows in range(1, 401):
            connection.execute(f"INSERT INTO t VALUES ({rows})")
            if rows <= 30:
                table = catalog.load_table("public.t")
                table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, f"day{rows}").commit()
            if rows > 150 and rows % 5 == 0:
                kept = [count for count, in connection.execute("SELECT total_rows FROM system.table_versions ORDER BY 1")]
                assert kept[:30] + kept[-150:] == [*range(1, 31), *range(rows - 149, rows + 1)]
    assert 50 not in kept
