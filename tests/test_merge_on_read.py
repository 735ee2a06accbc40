"""A change of a few rows commits delete files. No race brings a row back, and erasure still reaches every copy."""
import contextlib
import itertools
import secrets

import psycopg
import pyarrow.parquet
import pytest
from harness import wait_until
from pyiceberg.manifest import DataFileContent
from pyiceberg.table.update import UpgradeFormatVersionUpdate
from test_changes import latest
from test_iceberg import catalog_of, commit_deletes, no_proxy, rows_of, write_parquet  # noqa: F401


@pytest.fixture
def t(cluster):
    """A table of two partitions, each a file of a hundred rows."""
    name = f"t{secrets.token_hex(4)}"
    cluster.query(f"CREATE TABLE {name} (id int, part text, n int) PARTITION BY (part)")
    cluster.query(f"INSERT INTO {name} VALUES " + ", ".join(f"({id}, 'p{id // 100}', 0)" for id in range(200)))
    yield name
    cluster.query(f"DROP TABLE {name}")


def deleted_rows(cluster, table):
    """The number of rows in each of the table's delete files."""
    return sorted(catalog_of(cluster).load_table(f"public.{table}").inspect.delete_files()["record_count"].to_pylist())


def warning_of(cluster, sql):
    notices = []
    with cluster.connect() as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        connection.execute(sql)
    return notices[0]


def test_a_file_has_one_delete_file_until_much_of_it_has_changed(cluster, t):
    totals = f"SELECT count(*), sum(n) FROM {t}"
    for change, expected_totals, expected_deletes in [
        (f"UPDATE {t} SET n = 1 WHERE id IN (1, 2, 101)", (200, 3), [1, 2]),
        (f"DELETE FROM {t} WHERE id = 3", (199, 3), [1, 3]),
        (f"""MERGE INTO {t} USING (VALUES (4), (102), (500)) s (k) ON k = id WHEN MATCHED AND k = 4 THEN DELETE
             WHEN MATCHED THEN UPDATE SET part = 'p0', n = 1 WHEN NOT MATCHED THEN INSERT VALUES (k, NULL, 1)""", (199, 5), [2, 4]),
        (f"DELETE FROM {t} WHERE id BETWEEN 10 AND 39", (169, 5), [2]),
        (f"DELETE FROM {t} WHERE part = 'p1'", (70, 4), []),
    ]:
        # The second run leaves results and partial aggregates to be reused.
        assert cluster.query(totals) == cluster.query(totals)
        cluster.query(change)
        assert (cluster.query(totals), deleted_rows(cluster, t)) == ([expected_totals], expected_deletes)
        assert rows_of(catalog_of(cluster).load_table(f"public.{t}")) == cluster.query(f"SELECT * FROM {t} ORDER BY id")
        recorded = "SELECT total_rows FROM system.table_versions WHERE table_name = %s ORDER BY version DESC LIMIT 1"
        assert cluster.value(recorded, [t]) == expected_totals[0]
    assert cluster.query(f"SELECT count(*), sum(n) FROM {t} FOR VERSION AS OF 4") == [(199, 3)]


def test_the_mode_of_each_statement_is_obeyed(cluster, t):
    cluster.query(f"""ALTER TABLE {t} SET (update_mode = 'copy-on-write', "write.delete.mode" = 'merge-on-read')""")
    cluster.query(f"UPDATE {t} SET n = 1 WHERE id = 0")
    assert (latest(cluster, t), deleted_rows(cluster, t)) == (("overwrite", 100, 2), [])
    cluster.query(f"DELETE FROM {t} WHERE id > 100")
    assert deleted_rows(cluster, t) == [99]
    assert "delete_mode = 'merge-on-read', update_mode = 'copy-on-write'" in cluster.value(f"SHOW CREATE TABLE {t}")
    with pytest.raises(psycopg.Error, match="merge_mode must be 'copy-on-write' or 'merge-on-read'"):
        cluster.query(f"ALTER TABLE {t} SET (merge_mode = 'lazy')")


@pytest.mark.parametrize("ours, theirs, left", [
    ("DELETE FROM {t} WHERE id = 1", "DELETE FROM {t} WHERE id = 2", None),
    ("UPDATE {t} SET n = 1 WHERE id = 1", "DELETE FROM {t} WHERE id = 1", None),
    ("DELETE FROM {t} WHERE id = 1", "UPDATE {t} SET n = 1 WHERE id = 1", None),
    ("DELETE FROM {t} WHERE id = 1", "OPTIMIZE {t}", None),
    ("OPTIMIZE {t}", "DELETE FROM {t} WHERE id = 1", None),
    ("UPDATE {t} SET n = 1 WHERE id < 90", "DELETE FROM {t} WHERE id = 95", None),
    ("UPDATE {t} SET n = 1 WHERE id = 1", "TRUNCATE {t}", None),
    ("DELETE FROM {t} WHERE id = 1", "DELETE FROM {t} WHERE id = 101", 197),
    ("OPTIMIZE {t}", "DELETE FROM {t} WHERE id = 101", 198),
    ("DELETE FROM {t} WHERE id = 1", "INSERT INTO {t} VALUES (1, 'p0', 0)", 199),
])
def test_changes_conflict_exactly_if_they_touch_the_same_file(cluster, t, ours, theirs, left):
    cluster.query(f"DELETE FROM {t} WHERE id = 0")
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; {ours.format(t=t)}")
        cluster.query(theirs.format(t=t))
        if left is None:
            before = cluster.query(f"SELECT * FROM {t} ORDER BY id")
            with pytest.raises(psycopg.errors.SerializationFailure):
                connection.execute("COMMIT")
            assert cluster.query(f"SELECT * FROM {t} ORDER BY id") == before
        else:
            connection.execute("COMMIT")
            assert cluster.query(f"SELECT count(*), count(DISTINCT id) FROM {t}") == [(left, left)]


def test_a_transaction_deletes_from_its_own_files_and_from_those_that_others_changed_between_its_statements(cluster, t):
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; INSERT INTO {t} SELECT id, 'p2', 0 FROM generate_series(200, 299) s (id)")
        connection.execute(f"DELETE FROM {t} WHERE id IN (1, 201)")
        cluster.query(f"DELETE FROM {t} WHERE id = 101")
        connection.execute(f"DELETE FROM {t} WHERE id IN (2, 102, 202)")
        connection.execute(f"SAVEPOINT s; DELETE FROM {t} WHERE id IN (3, 103, 203); ROLLBACK TO s; COMMIT")
    expected = [(id,) for id in range(300) if id % 100 not in (1, 2)]
    assert cluster.query(f"SELECT id FROM {t} ORDER BY id") == expected
    assert rows_of(catalog_of(cluster).load_table(f"public.{t}"), selected_fields=("id",)) == expected
    assert deleted_rows(cluster, t) == [2, 2]


def test_the_files_that_a_version_adds_hold_no_row_that_was_never_committed(cluster, t):
    """Spark's incremental and streaming reads take those files as they are."""
    cluster.query(f"""BEGIN; INSERT INTO {t} SELECT id, 'p2', 0 FROM generate_series(200, 299) s (id);
                      UPDATE {t} SET n = 1 WHERE id = 203; DELETE FROM {t} WHERE id = 204;
                      MERGE INTO {t} USING (VALUES (205)) s (k) ON k = id WHEN MATCHED THEN DELETE; COMMIT""")
    assert (latest(cluster, t)[:2], deleted_rows(cluster, t)) == (("append", 98), [])
    assert cluster.query(f"SELECT count(*), sum(n) FROM {t}") == [(298, 1)]


def test_delete_files_conflict_with_an_upgrade_to_deletion_vectors(cluster, t):
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; DELETE FROM {t} WHERE id = 1")
        table = catalog_of(cluster).load_table(f"public.{t}")
        table.catalog.commit_table(table, (), (UpgradeFormatVersionUpdate(format_version=3),))
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
        assert connection.execute(f"DELETE FROM {t} WHERE id = 1").rowcount == 1
    assert cluster.value(f"SELECT count(DISTINCT id) FROM {t}") == 199


def test_one_statement_gives_deletes_to_many_files_and_to_large_ones(cluster):
    cluster.query("CREATE TABLE many_deletes PARTITION BY (part) AS SELECT id, least(id / 20, 100) AS part FROM generate_series(0, 199999) s (id)")
    for remainder in 0, 1:
        cluster.query(f"DELETE FROM many_deletes WHERE id % 10 = {remainder}")
    assert sum(deleted_rows(cluster, "many_deletes")) > 39_000
    assert cluster.query("SELECT count(*), min(id % 10) FROM many_deletes") == [(160_000, 2)]
    cluster.query("DROP TABLE many_deletes")


def test_an_upsert_moves_only_the_rows_that_it_matches(cluster):
    cluster.query("CREATE TABLE upserted AS SELECT id * 7919 % 1000003 AS id, md5(id::text) || md5((-id)::text) AS note FROM generate_series(1::bigint, 1000002) s (id)")
    merge = """MERGE INTO upserted USING (VALUES (5), (500000), (999999), (2000000), (NULL)) s (k) ON k = id
               WHEN MATCHED THEN UPDATE SET id = -id WHEN NOT MATCHED THEN INSERT VALUES (k)"""
    with cluster.connect() as connection:
        connection.execute("SET crossdock.task_bytes = '1MB'")
        assert connection.execute(merge).rowcount == 5
    moved = cluster.value("""SELECT max(output_rows) FROM system.operators JOIN system.queries USING (query_id)
                             WHERE sql = %s AND description LIKE 'Output%%'""", [merge])
    assert moved < 100
    assert cluster.query("SELECT count(*), count(id), count(*) FILTER (WHERE id < 0) FROM upserted") == [(1_000_004, 1_000_003, 3)]
    cluster.query("DROP TABLE upserted")


def test_a_lookup_learns_to_skip_a_file_with_deletes_and_still_finds_its_rows_in_an_earlier_version(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    pyarrow.parquet.write_table(pyarrow.table({"id": [number * 7919 % 20011 * 2 for number in range(20011)]}), tmp_path / "ids.parquet")
    cluster.load("t", tmp_path / "ids.parquet")
    cluster.query("DELETE FROM t WHERE id % 100 = 0")
    absent = itertools.count(1, 2)

    def is_skipped():
        lookup = f"SELECT * FROM t WHERE id = {next(absent)}"
        assert cluster.query(lookup) == []
        return cluster.value("SELECT input_rows FROM system.queries WHERE sql = %s", [lookup]) == 0

    assert cluster.query("SELECT * FROM t WHERE id = 200") == []
    wait_until(is_skipped, "a summary of the file")
    assert cluster.query("SELECT * FROM t FOR VERSION AS OF 1 WHERE id = 300") == [(300,)]
    assert cluster.query("SELECT * FROM t WHERE id IN (300, 302)") == [(302,)]


def test_erased_rows_leave_the_store_the_caches_and_the_audit_trail(start_cluster):
    cluster = start_cluster(workers=1)
    worker, name = cluster.workers[0], secrets.token_hex(12)
    def cached():
        return {path.name for path in (worker.dir / "cache").iterdir()}
    def stored():
        return {path for path in cluster.table_files() if path.suffix == ".parquet"}
    for table, is_away in ("people", False), ("others", True):
        before, cached_before = stored(), cached()
        cluster.query(f"CREATE TABLE {table} (id int, name text)")
        cluster.query(f"INSERT INTO {table} VALUES (0, '{name}'), " + ", ".join(f"({id}, 'someone')" for id in range(1, 100)))
        wait_until(lambda table=table, old=cached_before: cluster.query(f"TABLE {table}") and cached() - old, "the file to be cached")
        cluster.query(f"DELETE FROM {table} WHERE id = 0")
        assert deleted_rows(cluster, table) == [1]
        files, entries = stored() - before, cached() - cached_before
        if is_away:
            cluster.query(f"OPTIMIZE {table}")
            worker.kill()
            cluster.give_up_workers()
        cluster.query(f"CALL expire_versions({table}, 1)")
        wait_until(lambda files=files: not files & stored(), "the files to leave the store")
        cluster.restore()
        wait_until(lambda entries=entries: not entries & cached(), "the worker to forget them")
        assert cluster.query(f"SELECT count(*), min(id) FROM {table}") == [(99, 1)]
    with pytest.raises(psycopg.Error, match=name):
        cluster.query(f"INSERT INTO people VALUES ('{name}', 'no number')")
    trail = cluster.query("SELECT sql, error FROM system.audit WHERE sql LIKE 'INSERT%'")
    assert len(trail) == 3 and name not in str(trail)


def test_an_expiry_that_keeps_several_versions_says_that_it_has_not_erased(cluster, t):
    cluster.query(f"DELETE FROM {t} WHERE id = 0")
    cluster.query(f"INSERT INTO {t} VALUES (200, 'p2', 0)")
    assert "deleted rows stay in the store" in warning_of(cluster, f"CALL expire_versions({t}, 2)")
    assert (cluster.value(f"SELECT count(*) FROM {t} FOR VERSION AS OF 3"), deleted_rows(cluster, t)) == (199, [])


def test_erasure_reaches_a_version_that_was_rolled_back(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 'kept' AS v")
    kept = cluster.value("SELECT max(version) FROM system.table_versions")
    cluster.query("INSERT INTO t VALUES ('personal')")
    cluster.query(f"CALL rollback_to_version(t, {kept})")
    cluster.query("CALL expire_versions(t, 1)")
    assert cluster.query("SELECT version FROM system.table_versions") == [(kept,)]
    assert cluster.query("SELECT v FROM t") == [("kept",)]


def holders(cluster, value):
    """The stored files of any table that have `value` in their bytes or in their rows."""
    found = set()
    for path in cluster.table_files():
        with contextlib.suppress(FileNotFoundError):
            content = path.read_bytes()
            rows = pyarrow.parquet.read_table(pyarrow.BufferReader(content)).to_pylist() if path.suffix == ".parquet" else []
            if value.encode() in content or value in str(rows):
                found.add(path)
    return found


def described_files(cluster, table):
    """All that the current version's manifests and their list say, which may be compressed in the store."""
    table = catalog_of(cluster).load_table(f"public.{table}")
    manifests = table.current_snapshot().manifests(table.io)
    return str([(manifest.partitions, manifest.fetch_manifest_entry(table.io, discard_deleted=False)) for manifest in manifests])


def test_erasure_leaves_no_bound_partition_or_key_in_any_file(start_cluster):
    cluster = start_cluster(workers=1)

    def load():
        return catalog_of(cluster).load_table("public.t")

    def delete_by_equality():
        keys = write_parquet(load(), "keys", {("v", 1): pyarrow.array(["personal"])})
        # By these bounds it does not apply to the earlier file, which therefore stays.
        bounds = {"lower_bounds": {1: b"personal"}, "upper_bounds": {1: b"personal"}, "null_value_counts": {1: 0}}
        commit_deletes(load(), content=DataFileContent.EQUALITY_DELETES, equality_ids=[1], **keys, **bounds)
        assert "run OPTIMIZE" in warning_of(cluster, "CALL expire_versions(t, 1)")
        cluster.query("OPTIMIZE t WHERE v > 'l'")

    def delete_by_sql():
        cluster.query("DELETE FROM t WHERE v > 'l'")

    for layout, delete in [("", delete_by_sql), ("WITH (delete_mode = 'merge-on-read')", delete_by_sql), ("PARTITION BY (v)", delete_by_sql),
                           ("PARTITION BY (v)", lambda: load().delete("v = 'personal'")), ("WITH (trust_statistics = true)", delete_by_equality)]:
        cluster.query(f"CREATE OR REPLACE TABLE t {layout} AS SELECT 'earlier' AS v")
        cluster.query("INSERT INTO t VALUES ('kept'), ('personal')")
        delete()
        assert holders(cluster, "personal") and "personal" in described_files(cluster, "t")
        cluster.query("CALL expire_versions(t, 1)")
        assert "personal" not in described_files(cluster, "t")
        wait_until(lambda: not holders(cluster, "personal"), "the value to leave the store")
        assert cluster.query("SELECT v FROM t ORDER BY v") == rows_of(load()) == [("earlier",), ("kept",)]
        versions = cluster.query("SELECT version FROM system.table_versions")
        cluster.query("CALL expire_versions(t, 1)")
        assert len(versions) == 1 and cluster.query("SELECT version FROM system.table_versions") == versions


def test_only_the_version_that_removes_a_file_describes_it(cluster, t):
    cluster.query(f"DELETE FROM {t} WHERE part = 'p1'")
    assert "'p1'" in described_files(cluster, t)
    cluster.query(f"INSERT INTO {t} VALUES (200, 'p0', 0)")
    assert "'p1'" not in described_files(cluster, t)


def test_undoing_a_rollback_conflicts_with_an_open_merge(cluster, t):
    upsert = (f"MERGE INTO {t} USING (VALUES (500)) AS s(k) ON id = k "
              "WHEN MATCHED THEN UPDATE SET id = k WHEN NOT MATCHED THEN INSERT (id) VALUES (k)")
    cluster.query(upsert)
    merged = cluster.value(f"SELECT max(version) FROM system.table_versions WHERE table_name = '{t}'")
    cluster.query(f"CALL rollback_to_version({t}, {merged - 1})")
    with cluster.connect() as merger:
        merger.execute(f"BEGIN; {upsert}")
        cluster.query(f"CALL rollback_to_version({t}, {merged})")
        with pytest.raises(psycopg.errors.SerializationFailure):
            merger.execute("COMMIT")
    assert cluster.value(f"SELECT count(*) FROM {t} WHERE id = 500") == 1
