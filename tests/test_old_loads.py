"""Files that 5eb2023 loaded as they came, though they were not as Iceberg prescribes."""
import json
from datetime import datetime

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import test_old_clusters
from harness import wait_until
from harness.clients import http
from lake.files import catalog_of
from pyiceberg.types import LongType

unpack = test_old_clusters.unpack


def test_members_that_were_loaded_with_another_tables_ids_keep_their_values(unpack):
    cluster = unpack("5eb2023-encodings-1")[0].restore()
    for table in "swapped", "strange", "sound":
        assert cluster.query(f"SELECT s.a FROM {table} WHERE s.a = 10") == [(10,)]
        cluster.query(f"ALTER TABLE {table} RENAME s TO pair")
        for _ in "before", "after":
            assert cluster.query(f"SELECT pair.a, pair.b FROM {table}") == [(10, 20)]
            cluster.query(f"OPTIMIZE {table}")


def test_a_member_that_was_replaced_is_still_found_by_its_id(unpack):
    cluster = unpack("5eb2023-encodings-1")[0].restore()
    table = catalog_of(cluster).load_table("public.sound")
    table.update_schema().delete_column(("s", "a")).commit()
    table.update_schema().rename_column(("s", "b"), "a").commit()
    table.update_schema().add_column(("s", "b"), LongType()).commit()
    assert cluster.query("SELECT s.a, s.b FROM sound") == [(20, None)]


def test_members_whose_ids_are_in_doubt_fail_once_their_names_have_changed(unpack):
    cluster = unpack("5eb2023-encodings-1")[0].restore()

    def rename(table, old, new):
        catalog_of(cluster).load_table(f"public.{table}").update_schema().rename_column(("s", old), new).commit()

    for table in "swapped", "strange", "sound":
        rename(table, "a", "c")
    assert cluster.query("SELECT s.c, s.b FROM sound") == [(10, 20)]
    rename("sound", "b", "a")
    rename("sound", "c", "b")
    for query in "SELECT s.c, s.b FROM swapped", "SELECT s.c FROM strange", "SELECT s.a FROM sound", "OPTIMIZE swapped":
        with pytest.raises(psycopg.errors.BadCopyFileFormat, match="(?s)field ids.*load its files again"):
            cluster.query(query)
    assert cluster.query("SELECT id FROM swapped") == [(1,)]


def test_only_the_files_that_other_engines_would_misread_are_rewritten_though_maintenance_is_off(unpack):
    cluster = unpack("5eb2023-encodings-1")[0].restore()

    def loaded(name):
        return catalog_of(cluster).load_table(f"public.{name}")

    def files_of(name):
        return {task.file.file_path for task in loaded(name).scan().plan_files()}

    before = {name: files_of(name) for name in ("sound", "swapped", "nanoseconds")}
    # A version of 5eb2023 looks like another tool's, which turns maintenance off for the others too.
    cluster.query("ALTER TABLE swapped SET (maintenance = 'off')")
    wait_until(lambda: not any(before[name] & files_of(name) for name in ("swapped", "nanoseconds")), "the rewrites", 150)
    assert before["sound"] == files_of("sound")
    assert loaded("swapped").scan("id = 1").to_arrow()["s"].to_pylist() == [{"a": 10, "b": 20}]
    times = loaded("nanoseconds")
    assert times.scan("id = 1").to_arrow()["at"].to_pylist() == [datetime(2023, 11, 14, 22, 13, 20)]
    assert {pq.read_schema(times.io.new_input(url).open()).field("at").type for url in files_of("nanoseconds")} == {pa.timestamp("us")}


def change_schema(cluster, change):
    change(catalog_of(cluster).load_table("public.t").update_schema()).commit()


def remove_earlier_schemas(cluster):
    """As Iceberg's expiry does with `clean_expired_metadata`."""
    cluster.query("INSERT INTO t VALUES (2, NULL)")
    cluster.query("CALL expire_versions(t, 1)")
    metadata = catalog_of(cluster).load_table("public.t").metadata
    unused = [schema.schema_id for schema in metadata.schemas if schema.schema_id != metadata.current_schema_id]
    request = {"requirements": [], "updates": [{"action": "remove-schemas", "schema-ids": unused}]}
    status, _ = http(f"{cluster.http_url}/iceberg/v1/namespaces/public/tables/t", ("admin", cluster.password),
                     json.dumps(request), {"Content-Type": "application/json"})
    assert status == 200 and unused


def test_a_sound_files_dropped_member_does_not_return_once_its_schema_is_removed(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (id int, s struct(a bigint))")
    change_schema(cluster, lambda update: update.add_column(("s", "c"), LongType()))
    cluster.query("INSERT INTO t VALUES (1, {'a': 1, 'c': 99})")
    change_schema(cluster, lambda update: update.delete_column(("s", "c")))
    remove_earlier_schemas(cluster)
    change_schema(cluster, lambda update: update.add_column(("s", "c"), LongType()))
    assert cluster.query("SELECT s.a, s.c FROM t WHERE id = 1") == [(1, None)]


def test_a_sound_files_members_keep_their_values_after_a_forgotten_trade_of_names(start_cluster):
    def trade():
        for old, new in ("a", "x"), ("b", "a"), ("x", "b"):
            catalog_of(cluster).load_table("public.t").update_schema().rename_column(("s", old), new).commit()

    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (id int, s struct(a bigint, b bigint))")
    trade()
    cluster.query("INSERT INTO t VALUES (1, {'b': 1, 'a': 2})")
    trade()
    remove_earlier_schemas(cluster)
    assert cluster.query("SELECT s.a, s.b FROM t WHERE id = 1") == [(1, 2)]
