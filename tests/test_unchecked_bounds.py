"""Another program's false bounds never change the answer of a query that has no filter on their column."""

import struct

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.sql import SqlCatalog

HIDDEN = 777_777


def write_with_false_maximum(path, values, stated):
    pq.write_table(pa.table({"x": values, "tag": ["a"] * len(values)}), path, use_dictionary=False)
    data = path.read_bytes()
    footer = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
    path.write_bytes(data[:footer] + data[footer:].replace(struct.pack("<q", max(values)), struct.pack("<q", stated)))
    assert pq.read_metadata(path).row_group(0).column(0).statistics.max == stated


@pytest.mark.parametrize("source", ["folder", "folder with an export", "manifest"])
def test_the_first_rows_in_an_order_are_found_behind_a_false_bound(start_cluster, tmp_path, source):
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
    assert cluster.value(f"SELECT max(x) FROM {name}") == HIDDEN
    assert cluster.query(f"SELECT x FROM {name} WHERE tag = 'a' ORDER BY x DESC LIMIT 2") == [(HIDDEN,), (102,)]
    assert cluster.query(f"SELECT x FROM {name} ORDER BY x LIMIT 4") == [(1,), (2,), (3,), (100,)]
