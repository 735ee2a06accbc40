"""What another program falsely says of a manifest's partitions, or of the files that a delete names, changes no answer."""
import struct
from copy import deepcopy
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet
import pytest
from lake.files import catalog_of
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.manifest import DataFileContent, FileFormat, ManifestContent, ManifestListWriter, read_manifest_list, write_manifest_list
from pyiceberg.typedef import Record
from test_iceberg import commit_deletes, write_parquet

PATH_ID, POSITION_ID = 2147483546, 2147483545


@pytest.fixture
def table(tmp_path):
    """It has two files in the partition 1."""
    catalog = SqlCatalog("other", uri="sqlite:///:memory:", warehouse=f"file://{tmp_path}")
    catalog.create_namespace("sales")
    table = catalog.create_table("sales.t", pa.schema({"k": pa.int64(), "n": pa.int64()}))
    table.update_spec().add_identity("k").commit()
    for numbers in [1, 2], [3, 4]:
        table.append(pa.table({"k": [1, 1], "n": numbers}))
    return table


def delete_odd_numbers(table, stated_range):
    paths = sorted(task.file.file_path for task in table.scan().plan_files())
    file = write_parquet(table, "places", {("file_path", PATH_ID): pa.array(paths), ("pos", POSITION_ID): pa.array([0, 0])})
    lower, upper = ({PATH_ID: path.encode()} for path in stated_range(paths))
    commit_deletes(table, content=DataFileContent.POSITION_DELETES, lower_bounds=lower, upper_bounds=upper, **file | {"partition": Record(1)})


def registered(start_cluster, tmp_path, table):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    cluster.query(f"CALL register_table(t, '{table.refresh().metadata_location}')")
    return cluster


@pytest.mark.parametrize("content", ManifestContent, ids=lambda content: content.name)
def test_a_false_summary_of_partitions_hides_no_manifest(start_cluster, tmp_path, table, content):
    delete_odd_numbers(table, lambda paths: paths)
    snapshot = table.refresh().current_snapshot()
    manifests = list(read_manifest_list(table.io.new_input(snapshot.manifest_list)))
    for manifest in manifests:
        if manifest.content == content:
            [summary] = manifest.partitions
            summary[2] = summary[3] = struct.pack("<q", 9)
    Path(snapshot.manifest_list.removeprefix("file://")).unlink()
    output = table.io.new_output(snapshot.manifest_list)
    with write_manifest_list(2, output, snapshot.snapshot_id, snapshot.parent_snapshot_id, snapshot.sequence_number, "deflate") as writer:
        writer.add_manifests(manifests)
    cluster = registered(start_cluster, tmp_path, table)
    for _ in "their list", "ours":
        assert cluster.query("SELECT n FROM t WHERE k = 1 ORDER BY n") == [(2,), (4,)]
        cluster.query("INSERT INTO t VALUES (2, 6)")


@pytest.mark.parametrize("author", ["another program", "an earlier build"])
def test_a_false_summary_of_our_own_manifest_is_neither_believed_nor_inherited(start_cluster, monkeypatch, author):
    if author == "an earlier build":
        # It gave its lists this name, and copied their entries from the parent's.
        monkeypatch.setattr("pyiceberg.table.update.snapshot._new_manifest_list_file_name", lambda snapshot_id, **_: f"snapshot-{snapshot_id}.avro")
    monkeypatch.setenv("no_proxy", "*")
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (k bigint, n bigint) PARTITION BY (k)")
    cluster.query("INSERT INTO t VALUES (1, 1)")
    add_manifests = ManifestListWriter.add_manifests

    def falsify(writer, manifests):
        manifests = deepcopy(manifests)  # PyIceberg caches them.
        for manifest in manifests:
            [summary] = manifest.partitions
            summary[2] = summary[3] = struct.pack("<q", 9)
        return add_manifests(writer, manifests)

    monkeypatch.setattr(ManifestListWriter, "add_manifests", falsify)
    catalog_of(cluster).load_table("public.t").append(pa.table({"k": [9], "n": [2]}))
    for _ in "their list", "ours":
        assert cluster.query("SELECT n FROM t WHERE k = 1") == [(1,)]
        cluster.query("INSERT INTO t VALUES (2, 3)")
    assert catalog_of(cluster).load_table("public.t").scan("k = 1").to_arrow()["n"].to_pylist() == [1]


@pytest.mark.parametrize("stated_range", [lambda paths: paths[:1] * 2, lambda _: "ab"], ids=["one file", "no file"])
def test_a_false_range_of_paths_brings_no_deleted_row_back(start_cluster, tmp_path, table, stated_range):
    delete_odd_numbers(table, stated_range)
    cluster = registered(start_cluster, tmp_path, table)
    for change in "SELECT", "UPDATE t SET n = n WHERE n = 2", "UPDATE t SET n = n WHERE n = 4", "OPTIMIZE t":
        cluster.query(change)
        assert cluster.query("SELECT n FROM t ORDER BY n") == [(2,), (4,)], change


@pytest.mark.parametrize("rows, dictionaries", [(4_000_000, ["file_path"]), (200_000, False)], ids=["positions", "paths"])
def test_the_coordinator_does_not_hold_large_delete_files(start_cluster, tmp_path, table, rows, dictionaries):
    """They name no file of the table. Their stated range is false and covers all, so only measuring spares the workers."""
    fields = [pa.field(name, kind, metadata={"PARQUET:field_id": str(number)})
              for name, kind, number in [("file_path", pa.dictionary(pa.int8(), pa.string()), PATH_ID), ("pos", pa.int64(), POSITION_ID)]]
    paths = pa.DictionaryArray.from_arrays(pa.repeat(pa.scalar(0, pa.int8()), rows), ["gone" * 40])
    original = tmp_path / "deletes.parquet"
    pyarrow.parquet.write_table(pa.table([paths, pa.array(range(rows))], pa.schema(fields)), original, compression="none",
                                use_dictionary=dictionaries, store_schema=False, row_group_size=rows // 4)
    file_bytes, copies = original.stat().st_size, 30
    for number in range(copies):
        (copy := tmp_path / f"deletes{number}.parquet").hardlink_to(original)
        commit_deletes(table.refresh(), content=DataFileContent.POSITION_DELETES, file_path=f"file://{copy}", file_format=FileFormat.PARQUET,
                       partition=Record(1), record_count=rows, file_size_in_bytes=file_bytes,
                       lower_bounds={PATH_ID: b"a"}, upper_bounds={PATH_ID: b"z"})
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    before = cluster.coordinator.peak_memory()
    cluster.query(f"CALL register_table(t, '{table.refresh().metadata_location}')")
    cluster.query("EXPLAIN SELECT sum(n) FROM t")
    assert cluster.coordinator.peak_memory() - before < copies * file_bytes / 3
    for file in tmp_path.glob("deletes*.parquet"):
        file.unlink()
    assert cluster.value("SELECT sum(n) FROM t") == 10


def test_a_range_of_paths_is_measured_over_all_row_groups(start_cluster, tmp_path, table):
    paths = sorted(task.file.file_path for task in table.scan().plan_files())
    named = [paths[0] + "gone"] * 100_000
    named[70_001], named[-1] = paths
    file = write_parquet(table, "places", {("file_path", PATH_ID): pa.array(named), ("pos", POSITION_ID): pa.array([0] * len(named))})
    path = Path(file["file_path"].removeprefix("file://"))
    pyarrow.parquet.write_table(pyarrow.parquet.read_table(path), path, compression="none", use_dictionary=["file_path"], row_group_size=5000)
    commit_deletes(table, content=DataFileContent.POSITION_DELETES, lower_bounds={PATH_ID: b"a"}, upper_bounds={PATH_ID: b"b"},
                   **file | {"partition": Record(1), "file_size_in_bytes": path.stat().st_size})
    assert registered(start_cluster, tmp_path, table).query("SELECT n FROM t ORDER BY n") == [(2,), (4,)]
