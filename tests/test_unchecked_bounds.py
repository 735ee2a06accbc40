"""Another program's false statistics change no answer, unless an administrator has said to trust them."""

import struct

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lake.files import append_unchecked
from pyiceberg.catalog.sql import SqlCatalog

HIDDEN = 777_777


def write_with_false_maximum(path, values, stated):
    pq.write_table(pa.table({"x": values, "tag": ["a"] * len(values)}), path, use_dictionary=False)
    data = path.read_bytes()
    footer = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    path.write_bytes(data[:footer] + data[footer:].replace(struct.pack("<q", max(values)), struct.pack("<q", stated)))
    assert pq.read_metadata(path).row_group(0).column(0).statistics.max == stated


@pytest.fixture(params=["folder", "folder with an export", "manifest"])
def false_table(request, start_cluster, tmp_path):
    """A cluster, and the name of a table in which `HIDDEN` lies outside its file's bounds."""
    source = request.param
    cluster = start_cluster(workers=1)
    folder = tmp_path / "files"
    folder.mkdir()
    cluster.query(f"CREATE LOCATION files '{tmp_path}' WITH (writable)")
    write_with_false_maximum(folder / "false.parquet", [1, 2, 3, HIDDEN], 3)
    if source == "folder with an export":
        cluster.query(f"COPY (SELECT x::bigint, 'a' AS tag FROM generate_series(100, 102) g(x)) TO '{folder}/ours/' (FORMAT parquet)")
    else:
        pq.write_table(pa.table({"x": [100, 101, 102], "tag": ["a"] * 3}), folder / "true.parquet")
    name = f"'{folder}/'"
    if source == "manifest":
        catalog = SqlCatalog("other", uri="sqlite:///:memory:", warehouse=f"file://{tmp_path}")
        catalog.create_namespace("sales")
        table = catalog.create_table("sales.t", pq.read_schema(folder / "true.parquet"))
        for path in folder.iterdir():
            table.add_files([f"file://{path}"])
        cluster.query(f"CALL register_table(t, '{table.metadata_location}')")
        name = "t"
    return cluster, name


def test_the_first_rows_in_an_order_are_found_behind_a_false_bound(false_table):
    cluster, name = false_table
    assert cluster.value(f"SELECT max(x) FROM {name}") == HIDDEN
    assert cluster.query(f"SELECT x FROM {name} WHERE tag = 'a' ORDER BY x DESC LIMIT 2") == [(HIDDEN,), (102,)]
    assert cluster.query(f"SELECT x FROM {name} ORDER BY x LIMIT 4") == [(1,), (2,), (3,), (100,)]


def test_a_filter_and_a_join_find_a_row_behind_a_false_bound(false_table):
    cluster, name = false_table
    cluster.query(f"CREATE TABLE sought AS SELECT {HIDDEN}::bigint AS x")
    for condition in "x > 1000", f"x = {HIDDEN}", "NOT x <= 1000", "x IN (TABLE sought)", "x = (TABLE sought)":
        assert cluster.query(f"SELECT x, tag FROM {name} WHERE {condition}") == [(HIDDEN, "a")], condition


@pytest.mark.parametrize("index", ["page index", "count of nulls", "Bloom filter"])
def test_a_filter_finds_a_row_that_other_statistics_deny(start_cluster, tmp_path, index):
    path = tmp_path / "a.parquet"
    if index == "Bloom filter":
        duckdb.sql(f"COPY (SELECT [1, {HIDDEN + 1}, 999999][n % 3 + 1]::bigint AS x FROM range(300) r(n)) TO '{path}' (COMPRESSION uncompressed)")
        old, new = struct.pack("<q", HIDDEN + 1), struct.pack("<q", HIDDEN)
    else:
        pq.write_table(pa.table({"x": [1, HIDDEN]}), path, use_dictionary=False, write_page_index=True)
        # In Thrift: the list of the pages' maxima, and the count that follows the chunk's minimum.
        old, new = {"page index": [b"\x19\x18\x08" + struct.pack("<q", bound) for bound in (HIDDEN, 3)],
                    "count of nulls": [struct.pack("<q", 1) + count for count in (b"\x16\x00", b"\x16\x04")]}[index]
    assert path.read_bytes().count(old) == 1
    path.write_bytes(path.read_bytes().replace(old, new))
    cluster = start_cluster(workers=1)
    for trusts, rows in (True, []), (False, [(HIDDEN,)]):
        cluster.query(f"CREATE OR REPLACE LOCATION files '{tmp_path}' WITH (trust_statistics = {str(trusts).lower()})")
        assert cluster.query(f"SELECT DISTINCT x FROM '{path}' WHERE x = {HIDDEN}") == rows


def test_a_change_finds_a_row_behind_a_manifests_false_bound(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    pq.write_table(pa.table({"x": [1]}), tmp_path / "a.parquet")
    cluster.load("t", tmp_path / "a.parquet")
    append_unchecked(cluster, "t", {"x": [3, HIDDEN]}, bounds={1: struct.pack("<q", 3)})
    for trusts, rows in ("true", []), ("false", [(HIDDEN,)]):
        cluster.query(f"ALTER TABLE t SET (trust_statistics = {trusts})")
        assert cluster.query("SELECT x FROM t WHERE x > 10") == rows
    cluster.query("DELETE FROM t WHERE x > 10")
    assert cluster.query("SELECT x FROM t ORDER BY x") == [(1,), (3,)]


def test_a_catalog_whose_statistics_are_trusted_has_its_files_skipped(lake):
    lake.make([1, 2])
    lake.attach("trust_statistics")
    assert lake.cluster.query("SELECT n FROM lake.sales.t WHERE n > 2") == []
    assert not any(".parquet" in path for _, path, _ in lake.files.seen)
    lake.attach()
    assert lake.cluster.query("SELECT n FROM lake.sales.t WHERE n > 2") == []
    assert any(".parquet" in path for _, path, _ in lake.files.seen)
