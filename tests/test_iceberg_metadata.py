"""Iceberg metadata that other engines wrote, or will read, keeps its meaning through our changes to the table."""
import datetime
import json
import secrets
import uuid
from decimal import Decimal

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lake.files import append_unchecked
from lake.metadata import check_kept, state_of
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFile, DataFileContent, ManifestFile, write_manifest_list
from pyiceberg.partitioning import PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.table.sorting import SortField, SortOrder
from pyiceberg.table.update import AddSchemaUpdate, RemoveSnapshotRefUpdate, SetCurrentSchemaUpdate, UpgradeFormatVersionUpdate
from pyiceberg.transforms import IdentityTransform
from pyiceberg.typedef import Record
from pyiceberg.types import FloatType, IntegerType, NestedField, UUIDType
from test_iceberg import catalog_of, commit_deletes, no_proxy, rows_of, write_parquet  # noqa: F401


@pytest.fixture
def t(cluster):
    """A name for a table, which is dropped afterwards."""
    yield (name := f"t{secrets.token_hex(5)}")
    cluster.query(f"DROP TABLE IF EXISTS {name}")


@pytest.fixture
def folder(cluster, tmp_path, t):
    cluster.query(f"CREATE LOCATION {t} '{tmp_path}'")
    yield tmp_path
    cluster.query(f"DROP LOCATION {t}")


def local_catalog(folder):
    catalog = SqlCatalog("theirs", uri=f"sqlite:///{folder}/catalog.db", warehouse=f"file://{folder}")
    catalog.create_namespace("n")
    return catalog


def partitioned_by(catalog, name, schema, columns, **options):
    table = catalog.create_table(name, schema, **options)
    with table.update_spec() as spec:
        for column in columns:
            spec.add_identity(column)
    return table


@pytest.mark.parametrize("written_in, changed_in", [(1, 1), (1, 2), (2, 2)])
def test_what_we_do_not_mean_to_change_comes_out_as_pyiceberg_wrote_it(cluster, folder, t, written_in, changed_in):
    keys = {"sales region": "north", "1st": datetime.date(2026, 1, 1), "año": Decimal("-1.50"), "rate": -0.5, "raw": b"\x00\xff", "sure": True}
    rows = lambda *ids: pa.Table.from_pylist([{"id": id, **keys, "sales region": [None, "north"][id % 2]} for id in ids])
    table = partitioned_by(local_catalog(folder), "n.t", rows(1).schema, keys, properties={"format-version": str(written_in), "owner": "them"})
    for number in range(8):
        table.append(rows(2 * number, 2 * number + 1))
    first = table.snapshots()[0].snapshot_id
    table.manage_snapshots().create_tag(first, "audited", max_ref_age_ms=10**12).create_branch(first, "draft", min_snapshots_to_keep=2).commit()
    table.transaction().upgrade_table_version(changed_in).commit_transaction()
    written = json.load(open(table.metadata_location.removeprefix("file://")))
    # What a later version of the specification, or some vendor, might add.
    for part in written, written["snapshots"][0], written["schemas"][0], written["refs"]["audited"]:
        part["unknown-to-us"] = {"kept": [1, 2]}
    written["refs"]["main"]["min-snapshots-to-keep"] = 5
    (folder / "v1.metadata.json").write_text(json.dumps(written))
    cluster.query(f"CALL register_table({t}, '{folder}/v1.metadata.json')")

    def ours():
        """The catalog gives keys to its own store only with a table that lies there."""
        found = catalog_of(cluster).load_table(f"public.{t}")
        found.io = catalog_of(cluster).load_table("public.orders").io
        return found

    changes = [f"ALTER TABLE {t} ADD COLUMN note text", f"INSERT INTO {t} SELECT * FROM {t} WHERE id = 5"]
    if changed_in == 2:
        changes += [f"DELETE FROM {t} WHERE id = 2", f"UPDATE {t} SET note = 'x' WHERE id = 7"]
    before = state_of(table, written)
    for change in changes:
        cluster.query(change)
        after = state_of(ours(), cluster=cluster)
        check_kept(before, after)
        before = after
    assert changed_in == 1 or any(entry["status"] == 0 for entry in after.entries.values()), "no entry was rewritten"
    assert cluster.value(f"""SELECT count(*) FROM {t} WHERE "sales region" = 'north' AND "año" = -1.5""") == 9
    assert cluster.value(f"SELECT count(*) FROM {t} FOR VERSION AS OF 'audited'") == 2


def test_a_delete_brings_back_no_row_that_was_deleted_in_a_partition_with_an_awkward_name(cluster, t):
    rows = pa.table({"id": [1, 2, 3], "sales-region": ["north", "north", "south"]})
    table = partitioned_by(catalog_of(cluster), f"public.{t}", rows.schema, ["sales-region"])
    table.append(rows)
    deletes = write_parquet(table, "deletes", {("id", 1): pa.array([1])}) | {"partition": Record("north")}
    commit_deletes(table, content=DataFileContent.EQUALITY_DELETES, equality_ids=[1], **deletes)
    cluster.query(f"DELETE FROM {t} WHERE id = 3")
    assert cluster.query(f"SELECT id FROM {t}") == [(2,)]


def data_file(table, name, ids, region, partition):
    """Its entry has `partition`, whatever the file holds. Bounds of text are cut to 16 letters."""
    file = write_parquet(table, name, {("id", 1): pa.array(ids), ("sales region", 2): pa.array([region] * len(ids))})
    lower, upper = region[:16].encode(), (region if len(region) <= 16 else region[:15] + "~").encode()
    added = DataFile.from_args(content=DataFileContent.DATA, lower_bounds={2: lower}, upper_bounds={2: upper}, **file | {"partition": Record(partition)})
    added.spec_id = table.spec().spec_id
    return added


@pytest.mark.parametrize("region", ["north", "north of the northern river"])
def test_a_file_whose_partition_was_erased_is_not_skipped_and_keeps_its_deletes(cluster, t, region):
    table = partitioned_by(catalog_of(cluster), f"public.{t}", pa.schema({"id": pa.int64(), "sales region": pa.string()}), ["sales region"])
    erased = data_file(table, "erased", [1, 2, 3, 4], region, None)
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(erased).append_data_file(data_file(table, "whole", [5], "south", "south"))
    read = lambda: [id for id, in cluster.query(f"""SELECT id FROM {t} WHERE "sales region" = '{region}' ORDER BY id""")]
    assert read() == [1, 2, 3, 4]

    def delete(name, partition, columns, **description):
        commit_deletes(table.refresh(), **description, **write_parquet(table, name, columns) | {"partition": Record(partition)})

    # One was written before the partition was erased, and one after.
    for position, partition in enumerate([region, None]):
        columns = {("file_path", 2147483546): pa.array([erased.file_path]), ("pos", 2147483545): pa.array([position])}
        delete(f"positions{position}", partition, columns, content=DataFileContent.POSITION_DELETES)
    assert read() == [3, 4]
    for id, partition in (3, region), (4, "south"):
        delete(f"equal{id}", partition, {("id", 1): pa.array([id])}, content=DataFileContent.EQUALITY_DELETES, equality_ids=[1])
    if region == "north":
        assert read() == [4]
        cluster.query(f"OPTIMIZE {t}")
        assert read() == [4]
        assert sorted(table.refresh().inspect.data_files()["partition"].to_pylist(), key=str) == [{"sales region": "north"}, {"sales region": "south"}]
    else:
        with pytest.raises(psycopg.errors.DataCorrupted, match="has been erased"):
            read()


def test_a_table_takes_writes_whatever_its_partition_columns_are_called(cluster, t):
    cluster.query(f"""CREATE TABLE {t} (id int, "Order Date" date, "año" numeric(4, 1), "2nd" numeric(4, 1))
                      PARTITION BY (month("Order Date"), "año", "2nd")""")
    for number in range(12):
        cluster.query(f"INSERT INTO {t} VALUES ({number}, '2024-01-01', -1.5, 2)")
    cluster.query(f"DELETE FROM {t} WHERE id < 2")
    cluster.query(f"OPTIMIZE {t}")
    assert cluster.value(f"""SELECT count(*) FROM {t} WHERE "Order Date" = '2024-01-01' AND "año" = -1.5""") == 10
    [task] = catalog_of(cluster).load_table(f"public.{t}").scan().plan_files()
    assert task.file.partition == Record(648, Decimal("-1.5"), Decimal("2.0"))


def test_a_table_that_another_engine_partitioned_by_a_uuid_takes_writes(cluster, t):
    partitioned_by(catalog_of(cluster), f"public.{t}", pa.schema({"n": pa.int64(), "id": pa.uuid()}), ["id"])
    key = uuid.uuid4()
    for number in range(10):
        cluster.query(f"INSERT INTO {t} VALUES ({number}, '{key}')")
    cluster.query(f"DELETE FROM {t} WHERE n = 0")
    assert cluster.value(f"SELECT count(*) FROM {t} WHERE id = '{key}'") == 9
    assert {task.file.partition[0] for task in catalog_of(cluster).load_table(f"public.{t}").scan().plan_files()} <= {key, key.bytes}


def test_a_value_whose_partition_is_out_of_range_is_refused_and_a_far_bound_rules_out_no_hour(cluster, folder, t):
    cluster.query(f"CREATE TABLE {t} (at timestamp, v numeric(2, 0)) PARTITION BY (hour(at), truncate(1000, v))")
    duckdb.sql(f"COPY (SELECT TIMESTAMP 'infinity' AS far) TO '{folder}/far.parquet'")
    for rows in f"SELECT far, 1 FROM '{folder}/far.parquet'", "VALUES ('2024-01-01', -1)":
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            cluster.query(f"INSERT INTO {t} {rows}")
    cluster.query(f"INSERT INTO {t} VALUES ('2024-01-01', 1)")
    assert cluster.value(f"SELECT count(*) FROM {t} WHERE at < '250000-01-01' AND v > -1") == 1


def test_a_file_whose_hour_another_writer_wrapped_around_is_not_skipped(cluster, t, monkeypatch):
    monkeypatch.setattr(PartitionSpec, "partition_to_path", lambda *_: "an hour that Python cannot print")
    cluster.query(f"CREATE TABLE {t} (at timestamp) PARTITION BY (hour(at))")
    table, far = catalog_of(cluster).load_table(f"public.{t}"), 2**63 - 1
    file = write_parquet(table, "far", {("at", 1): pa.array([far], pa.timestamp("us"))}) | {"partition": Record(far // 3_600_000_000 - 2**32)}
    bounds = {1: far.to_bytes(8, "little")}
    added = DataFile.from_args(content=DataFileContent.DATA, lower_bounds=bounds, upper_bounds=bounds, **file)
    added.spec_id = table.spec().spec_id
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(added)
    assert cluster.value(f"SELECT count(*) FROM {t} WHERE at > '2030-01-01'") == 1


def test_a_list_whose_counts_were_erased_is_read_and_then_mended(cluster, folder, t):
    table = local_catalog(folder).create_table("n.t", pa.schema({"id": pa.int64()}), properties={"format-version": "1"})
    table.append(pa.table({"id": [1, 2]}))
    snapshot = table.current_snapshot()
    [listed] = snapshot.manifests(table.io)
    erased = {name: getattr(listed, name) for name in ["manifest_path", "manifest_length", "partition_spec_id", "added_snapshot_id"]}
    table.io.delete(snapshot.manifest_list)
    with write_manifest_list(1, table.io.new_output(snapshot.manifest_list), snapshot.snapshot_id, None, None, "null") as listing:
        listing.add_manifests([ManifestFile.from_args(content=0, **erased)])
    table.transaction().upgrade_table_version(2).commit_transaction()
    cluster.query(f"CALL register_table({t}, '{table.metadata_location}')")
    cluster.query(f"INSERT INTO {t} VALUES (3)")
    assert cluster.value(f"SELECT sum(id) FROM {t}") == 6
    assert catalog_of(cluster).load_table(f"public.{t}").current_snapshot().summary["total-records"] == "3"


def test_a_branch_of_a_table_of_format_version_1_keeps_its_rows(cluster, t):
    table = catalog_of(cluster).create_table(f"public.{t}", pa.schema({"n": pa.int64()}), properties={"format-version": "1"})
    table.append(pa.table({"n": [1]}))
    table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "audit").commit()
    table.append(pa.table({"n": [2]}), branch="audit")
    cluster.query(f"INSERT INTO {t} VALUES (3)")
    assert cluster.query(f"SELECT n FROM {t} FOR VERSION AS OF 'audit' ORDER BY n") == [(1,), (2,)]


def test_altering_a_table_keeps_its_identifier_fields_and_its_sort_order(cluster, t):
    """The identifier fields are the table's key to Flink and Kafka Connect, which upsert by them."""
    schema = Schema(NestedField(1, "id", IntegerType(), required=True), NestedField(2, "rank", IntegerType()), identifier_field_ids=[1])
    table = catalog_of(cluster).create_table(f"public.{t}", schema, sort_order=SortOrder(SortField(2, IdentityTransform())))
    cluster.query(f"ALTER TABLE {t} ADD COLUMN note text")
    assert table.refresh().schema().identifier_field_names() == {"id"}
    for change in "DROP COLUMN id", "ALTER COLUMN id DROP NOT NULL", "DROP COLUMN rank":
        with pytest.raises(psycopg.errors.DependentObjectsStillExist):
            cluster.query(f"ALTER TABLE {t} {change}")


def test_an_update_loses_no_row_of_a_file_that_the_table_names_twice(cluster, t):
    """A writer that sends a commit again leaves a table so. Every reader then gives the file's rows twice."""
    table = catalog_of(cluster).create_table(f"public.{t}", pa.schema({"id": pa.int64(), "v": pa.int64()}))
    table.append(pa.table({"id": [1, 2], "v": [0, 0]}))
    [task] = table.scan().plan_files()
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        append.append_data_file(task.file)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="twice"):
        cluster.query(f"UPDATE {t} SET v = 1 WHERE id = 1")
    cluster.query(f"OPTIMIZE {t}")
    assert cluster.query(f"SELECT * FROM {t} ORDER BY id") == [(1, 0), (1, 0), (2, 0), (2, 0)]


def test_a_registered_table_is_not_read_from_the_cache_of_one_that_was_dropped(cluster, folder, t):
    """Its owner removes a file from the table, writes a new one of that name, and adds it."""
    table = local_catalog(folder).create_table("n.t", pa.schema({"id": pa.int64()}))
    table.append(pa.table({"id": [0]}))
    for value in 111, 222:
        table.delete()
        pq.write_table(pa.table({"id": [value]}), folder / "today.parquet")
        table.add_files([f"file://{folder}/today.parquet"])
        cluster.query(f"CALL register_table({t}, '{table.metadata_location}')")
        for _ in range(4):
            assert cluster.query(f"SELECT id FROM {t}") == [(value,)]
        cluster.query(f"DROP TABLE {t}")


def test_a_version_from_before_a_table_was_replaced_is_pruned_by_its_own_types(cluster, t):
    cluster.query(f"CREATE TABLE {t} PARTITION BY (k) AS SELECT 'abcd' AS k")
    catalog = catalog_of(cluster)
    schema = Schema(NestedField(1, "k", IntegerType()), schema_id=1)
    updates = (AddSchemaUpdate(schema=schema), SetCurrentSchemaUpdate(schema_id=-1), RemoveSnapshotRefUpdate(ref_name="main"))
    catalog.commit_table(catalog.load_table(f"public.{t}"), (), updates)
    assert cluster.query(f"SELECT k FROM {t} FOR VERSION AS OF 1 WHERE k = 'abcd'") == [("abcd",)]


def test_a_name_that_another_tool_adds_to_the_mapping_finds_its_column(cluster, t, tmp_path):
    pq.write_table(pa.table({"n": [1]}), tmp_path / "a.parquet")
    cluster.load(t, tmp_path)
    with catalog_of(cluster).load_table(f"public.{t}").transaction() as transaction:
        transaction.set_properties({"schema.name-mapping.default": json.dumps([{"field-id": 1, "names": ["n", "number"]}])})
    append_unchecked(cluster, t, {"number": [2]})
    assert cluster.query(f"SELECT n FROM {t} ORDER BY n") == [(1,), (2,)]


def test_the_defaults_in_a_schema_are_widened_and_dropped_with_their_columns(cluster, t):
    catalog, key = catalog_of(cluster), uuid.uuid4()
    cluster.query(f"CREATE TABLE {t} AS SELECT 1 AS id")
    added = [(2, "i", IntegerType(), 7), (3, "f", FloatType(), 1.5), (4, "u", UUIDType(), key)]
    fields = [NestedField(*field, initial_default=value, write_default=value) for *field, value in added]
    schema = Schema(NestedField(1, "id", IntegerType()), *fields, schema_id=1)
    updates = (UpgradeFormatVersionUpdate(format_version=3), AddSchemaUpdate(schema=schema), SetCurrentSchemaUpdate(schema_id=-1))
    catalog.commit_table(catalog.load_table(f"public.{t}"), (), updates)
    cluster.query(f"ALTER TABLE {t} ALTER i TYPE bigint, ALTER f TYPE double precision")
    cluster.query(f"INSERT INTO {t} (id) VALUES (2)")
    cluster.query(f"ALTER TABLE {t} ALTER i DROP DEFAULT")
    cluster.query(f"INSERT INTO {t} (id) VALUES (3)")
    assert cluster.query(f"SELECT * FROM {t} ORDER BY id") == [(1, 7, 1.5, key), (2, 7, 1.5, key), (3, None, 1.5, key)]


def test_a_time_whose_version_has_expired_does_not_give_an_earlier_one(cluster, folder, t):
    """PyIceberg leaves the earlier version in the table's log."""
    table = local_catalog(folder).create_table("n.t", pa.schema({"n": pa.int64()}))
    for number in range(3):
        table.append(pa.table({"n": [number]}))
    *_, second, third = table.history()
    table.maintenance.expire_snapshots().by_id(second.snapshot_id).commit()
    cluster.query(f"CALL register_table({t}, '{table.refresh().metadata_location}')")
    count_at = lambda entry: cluster.value(
        f"SELECT count(*) FROM {t} FOR TIMESTAMP AS OF '{datetime.datetime.fromtimestamp((entry.timestamp_ms + 0.5) / 1000, datetime.UTC)}'")
    assert count_at(third) == 3
    with pytest.raises(psycopg.errors.UndefinedObject, match="expired"):
        count_at(second)


@pytest.mark.parametrize("is_together", [False, True])
@pytest.mark.parametrize("changes", [
    ["RENAME region TO old", "ADD region text", "DROP region", "RENAME old TO region"],
    ["RENAME region TO old", "RENAME n TO region"],
    ["RENAME region TO old", "ADD region text", "RENAME old TO region_1000", "DROP region"],
    ["SET (partitioning = 'n')", "RENAME region TO old", "RENAME d TO region", "SET (partitioning = 'old, region')"],
    ["RENAME n TO d_day", "SET (partitioning = 'day(d)')"],
])
def test_a_column_may_take_the_name_of_a_partition_field(cluster, t, changes, is_together):
    cluster.query(f"CREATE TABLE {t} (region text, n int, d date) PARTITION BY (region, day(d))")
    cluster.query(f"INSERT INTO {t} VALUES ('north', 0), ('north', 1)")
    steps = [f"INSERT INTO {t} VALUES ('south', 2)", *(f"ALTER TABLE {t} {change}" for change in changes),
             f"INSERT INTO {t} VALUES ('north', 3)"]
    for step in [";".join(steps)] if is_together else steps:
        cluster.query(step)
    table = catalog_of(cluster).load_table(f"public.{t}")
    first, second, _ = table.schema().column_names
    for step in f"DELETE FROM {t} WHERE {second} = 0", f"OPTIMIZE {t}":
        cluster.query(step)
        ours = cluster.query(f"SELECT * FROM {t} WHERE {first} = 'north' ORDER BY 2")
        assert ours == rows_of(table.refresh(), row_filter=f"{first} = 'north'") == [("north", 1, None), ("north", 3, None)]


def test_a_new_table_may_have_a_column_named_like_its_partition_field(cluster, t):
    cluster.query(f"CREATE TABLE {t} (d date, d_day int) PARTITION BY (day(d)); INSERT INTO {t} VALUES ('2020-01-05', 5)")
    assert cluster.query(f"SELECT d_day FROM {t} WHERE d = '2020-01-05' AND d_day = 5") == [(5,)]
