"""An export to one file, whose parts many tasks encode."""
import duckdb
import pyarrow.parquet as pq
import pytest

ROWS = 1_200_000
QUERY = f"SELECT n AS id, 'ref-' || n::bigint * 7919 % 1000003 AS ref, ARRAY[n % 3, NULL] AS pair FROM generate_series(1, {ROWS}) s(n)"


@pytest.mark.parametrize("name", ["rows.parquet", "rows.csv", "rows.csv.gz", "rows.json.zst"])
def test_the_parts_make_one_file_in_order(start_cluster, tmp_path, name):
    cluster = start_cluster(workers=2)
    cluster.query(f"CREATE LOCATION files '{tmp_path}' WITH (writable)")
    path = tmp_path / name
    for condition, rows in [("true", ROWS), ("n % 7 = 9", 0)]:
        cluster.query(f"COPY ({QUERY} WHERE {condition} ORDER BY id DESC) TO '{path}'")
        assert [found.name for found in tmp_path.iterdir()] == [name]
        if rows:
            ids = duckdb.sql(f"SELECT id FROM '{path}'").fetchnumpy()["id"]
            assert ids.tolist() == list(range(ROWS, 0, -1))
            assert cluster.query(f"SELECT id FROM '{path}' WHERE ref = 'ref-7919' ORDER BY 1") == [(1,), (1_000_004,)]
        if name.endswith(".parquet"):
            file = pq.ParquetFile(path, page_checksum_verification=True)
            assert file.read().num_rows == rows
            # One task would fill every row group but the last.
            assert rows == 0 or file.metadata.row_group(0).num_rows < 500_000
        elif name.endswith(".csv"):
            assert [line for line in path.read_text().splitlines() if line.startswith("id")] == ["id,ref,pair"]
