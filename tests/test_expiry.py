"""Which versions `expire_versions` and the automatic expiry remove, and what they say of those that stay."""
import secrets
from contextlib import nullcontext

import psycopg
import pyarrow
import pytest
from harness import wait_until
from test_iceberg import catalog_of, no_proxy  # noqa: F401


@pytest.fixture
def t(cluster):
    """A table with one version of a hundred rows."""
    name = f"t{secrets.token_hex(4)}"
    cluster.query(f"CREATE TABLE {name} AS SELECT id::bigint FROM generate_series(1, 100) AS s(id)")
    yield name
    cluster.query(f"DROP TABLE {name}")


def versions(cluster, table):
    return [version for (version,) in cluster.query(f"SELECT version FROM system.table_versions WHERE table_name = '{table}' ORDER BY 1")]


def warnings_of(cluster, *messages):
    notices = []
    with cluster.connect() as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        for sql in messages:
            connection.execute(sql)
    return notices


def iceberg(cluster, table):
    return catalog_of(cluster).load_table(f"public.{table}")


def insert(cluster, table, times):
    warnings_of(cluster, *[f"INSERT INTO {table} VALUES (0)"] * times)


@pytest.mark.parametrize("messages", [
    ["{delete}; {expire}"], ["{delete}; {expire}; SELECT 1"], ["BEGIN", "{delete}", "{expire}", "COMMIT"],
    ["BEGIN ISOLATION LEVEL REPEATABLE READ", "{delete}", "{expire}", "SAVEPOINT s", "ROLLBACK TO s", "COMMIT"]])
def test_an_expiry_erases_what_its_own_transaction_has_deleted(cluster, t, messages):
    parts = {"delete": f"DELETE FROM {t} WHERE id = 7", "expire": f"CALL expire_versions({t}, 1)"}
    assert warnings_of(cluster, *(sql.format(**parts) for sql in messages)) == []
    assert len(versions(cluster, t)) == 1
    assert iceberg(cluster, t).inspect.files()["record_count"].to_pylist() == [99]


@pytest.mark.parametrize(("ending", "left"), [("ROLLBACK", [1, 2]), ("ROLLBACK TO s; COMMIT", [1, 2, 3])])
def test_a_rollback_takes_back_an_expiry_that_waits_for_the_commit(cluster, t, ending, left):
    insert(cluster, t, 1)
    warnings_of(cluster, f"BEGIN; DELETE FROM {t} WHERE id = 7; SAVEPOINT s; CALL expire_versions({t}, 1)", ending)
    assert versions(cluster, t) == left


@pytest.mark.long
def test_a_deleted_row_leaves_its_file_once_its_last_version_has_expired_by_itself(cluster, t):
    cluster.query(f"ALTER TABLE {t} SET (keep_versions = 1, delete_mode = 'merge-on-read')")
    cluster.query(f"DELETE FROM {t} WHERE id = 7")
    assert sorted(iceberg(cluster, t).inspect.files()["record_count"].to_pylist()) == [1, 100]
    wait_until(lambda: versions(cluster, t)[0] > 2, "the file to be rewritten, and its versions to expire", timeout_s=240)
    assert iceberg(cluster, t).inspect.all_files()["record_count"].to_pylist() == [99]


def test_an_expiry_warns_if_a_kept_version_has_rows_that_the_current_one_lacks(cluster, t):
    [warning] = warnings_of(cluster, f"DELETE FROM {t} WHERE id < 60; CALL expire_versions({t}, 2); SELECT 1")
    assert "deleted rows stay in the store" in warning
    insert(cluster, t, 1)
    assert warnings_of(cluster, f"CALL expire_versions({t}, 2)") == []


def test_an_expiry_names_the_tags_and_branches_that_keep_other_versions(cluster, t):
    table = iceberg(cluster, t)
    first = table.current_snapshot().snapshot_id
    table.manage_snapshots().create_tag(first, "audit").create_branch(first, "trial").commit()
    [warning] = warnings_of(cluster, f"DELETE FROM {t} WHERE id = 7", f"CALL expire_versions({t}, 1)")
    assert warning.endswith("tags or branches keep them: audit, trial")


# The longer history is partly in the archive.
@pytest.mark.parametrize(("keep", "inserts", "retention"), [(2, 4, {"max_snapshot_age_ms": 86_400_000}), (130, 250, {"min_snapshots_to_keep": 3})])
def test_a_branch_keeps_the_history_that_it_asks_for(cluster, t, keep, inserts, retention):
    insert(cluster, t, 2)
    table = iceberg(cluster, t)
    table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "b", **retention).commit()
    cluster.query(f"ALTER TABLE {t} SET (keep_versions = {keep}, keep_seconds = 0, maintenance = 'off'); TRUNCATE {t}")
    insert(cluster, t, inserts)
    left = versions(cluster, t)
    assert left[:3] == [1, 2, 3] and 4 not in left and len(left) >= keep + 3
    cluster.query(f"CALL expire_versions({t}, 1)")
    assert versions(cluster, t)[:-1] == [1, 2, 3]
    assert cluster.value(f"SELECT sum(id) FROM {t} FOR VERSION AS OF 1") == 5050


def test_commits_to_a_branch_push_out_only_its_own_versions(cluster, t):
    cluster.query(f"ALTER TABLE {t} SET (keep_versions = 2)")
    table = iceberg(cluster, t)
    table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "b").commit()
    for _ in range(3):
        table.append(pyarrow.table({"id": [0]}), branch="b")
    insert(cluster, t, 1)
    assert versions(cluster, t) == [1, 3, 4, 5]


def test_icebergs_table_properties_hold_back_the_automatic_expiry(cluster, t):
    cluster.query(f"ALTER TABLE {t} SET (keep_versions = 1, maintenance = 'off')")
    iceberg(cluster, t).transaction().set_properties({"gc.enabled": "false", "history.expire.min-snapshots-to-keep": "3"}).commit_transaction()
    insert(cluster, t, 3)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=r"gc\.enabled"):
        cluster.query(f"CALL expire_versions({t}, 1)")
    assert versions(cluster, t) == [1, 2, 3, 4]
    iceberg(cluster, t).transaction().remove_properties("gc.enabled").commit_transaction()
    insert(cluster, t, 1)
    assert versions(cluster, t) == [3, 4, 5]
    cluster.query(f"CALL expire_versions({t}, 1)")
    assert versions(cluster, t) == [5]


@pytest.mark.parametrize("are_removed", [False, True], ids=["tags", "removed tags"])
def test_tags_on_old_versions_do_not_push_out_the_newest(cluster, t, are_removed):
    """The history is long enough to be archived. A version whose tag is removed is archived among far newer ones."""
    catalog = catalog_of(cluster)
    with cluster.connect() as connection:
        connection.execute(f"ALTER TABLE {t} SET (keep_versions = 150, keep_seconds = 0, maintenance = 'off')")
        for id in range(330):
            connection.execute(f"INSERT INTO {t} VALUES ({id})")
            if id < 30:
                table = catalog.load_table(f"public.{t}")
                table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, f"day{id}").commit()
            if are_removed and 170 <= id < 200:
                catalog.load_table(f"public.{t}").manage_snapshots().remove_tag(f"day{id - 170}").commit()
            if id > 150 and id % 5 == 4:
                kept = versions(cluster, t)
                assert kept[-150:] == list(range(kept[-1] - 149, kept[-1] + 1))
    assert 50 not in kept


@pytest.mark.parametrize("change, is_refused", [
    ("ALTER note TYPE varchar", False), ("ALTER code TYPE varchar(9)", False), ("ALTER code TYPE text", False), ("ADD more int", False),
    ("ALTER small TYPE bigint", False), ("ALTER price TYPE numeric(9, 1)", False),
    ("ALTER at TYPE timestamp(6)", False), ("ALTER wide TYPE numeric(38, 16)", False), ("ALTER note TYPE varchar(3)", True), ("ALTER code TYPE varchar(2)", True)])
def test_a_rollback_is_refused_only_past_a_change_to_a_narrower_type(cluster, t, change, is_refused):
    cluster.query(f"""CREATE OR REPLACE TABLE {t} AS SELECT 'long' AS note, 'HAM'::varchar(3) AS code, 1::smallint AS small, 1.5 AS price,
                      now()::timestamp AS at, 1::numeric(20, 16) AS wide""")
    for statement in f"DELETE FROM {t}", f"ALTER TABLE {t} {change}":
        cluster.query(statement)
    with pytest.raises(psycopg.errors.FeatureNotSupported) if is_refused else nullcontext():
        cluster.query(f"CALL rollback_to_version({t}, 1)")
    assert cluster.query(f"SELECT note, code FROM {t}") == ([] if is_refused else [("long", "HAM")])


@pytest.mark.parametrize("keep_versions", [2, 100])
def test_the_rewrite_of_an_expiry_pushes_out_no_version(start_cluster, keep_versions):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE TABLE t WITH (keep_versions = {keep_versions}) AS SELECT n FROM generate_series(1, 100) AS s(n)")
    cluster.query("DELETE FROM t WHERE n = 7")
    for _ in range(2):
        cluster.query("CALL expire_versions(t, 2)")
        assert cluster.value("SELECT count(*) FROM t FOR VERSION AS OF 1") == 100


def test_erasure_follows_the_mode_of_its_block_and_not_the_default(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT n FROM generate_series(1, 100) AS s(n)")
    with cluster.connect() as connection:
        connection.execute("SET default_transaction_read_only = on")
        for sql in "BEGIN READ WRITE", "DELETE FROM t WHERE n = 7", "CALL expire_versions(t, 1)", "COMMIT":
            connection.execute(sql)
        with pytest.raises(psycopg.errors.ReadOnlySqlTransaction):
            connection.execute("CALL expire_versions(t, 1)")
    assert cluster.value("SELECT count(*) FROM system.table_versions WHERE table_name = 't'") == 1
