"""Bits flip in stored files. Each read then gives the right answer, or XX001 with the file's name."""
import duckdb
import pyarrow.parquet as pq
import pytest

ROWS = "SELECT n AS id, md5(n::text) AS name, n % 7 AS kind, ARRAY[n, n + 1] AS pair FROM generate_series(1, 30000) AS s(n)"


def flip(path, bit):
    with open(path, "r+b") as file:
        file.seek(bit // 8)
        byte = file.read(1)[0]
        file.seek(bit // 8)
        file.write(bytes([byte ^ 1 << bit % 8]))


def test_other_readers_accept_our_files_and_their_page_crcs(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE TABLE written AS {ROWS}")
    [written] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    duckdb.execute(f"COPY ({ROWS}) TO '{tmp_path}/rows.parquet' (COMPRESSION zstd)")
    cluster.load("loaded", tmp_path / "rows.parquet")
    for path in [path for path in cluster.table_files() if path.suffix == ".parquet"]:
        assert pq.read_table(path, page_checksum_verification=True).to_pylist() == duckdb.sql(ROWS).to_arrow_table().to_pylist()
        assert duckdb.sql(f"FROM '{path}' EXCEPT ALL {ROWS}").fetchall() == []
    flip(written, written.stat().st_size * 4)
    with pytest.raises(OSError, match="CRC"):
        pq.read_table(written, page_checksum_verification=True)


def test_a_file_whose_page_fails_its_crc_is_not_loaded(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    path = tmp_path / "rows.parquet"
    pq.write_table(duckdb.sql(ROWS).to_arrow_table(), path, compression="none", write_page_checksum=True)
    # In the middle of the first column's values, where any byte is as good as another.
    flip(path, 8 * 100_000)
    done = cluster.command("load", "--server", cluster.http_url, "rows", path)
    assert done.returncode == 1 and "rows.parquet" in done.stderr and "checksum" in done.stderr
