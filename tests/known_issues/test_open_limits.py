"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import numpy
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_reuse_within_limits import analyst


@pytest.mark.xfail(strict=False, reason="ru6 in journal/open-bugs.md")
def test_a_query_for_one_value_does_not_scan_the_rows_of_the_others(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, reuse=True)
    rows = 2_000_000
    amounts = numpy.random.default_rng(0).integers(0, 1 << 62, rows)
    pq.write_table(pa.table({"depot": numpy.arange(rows) % 10 * 2, "x": amounts}), tmp_path / "events.parquet")
    cluster.load("events", tmp_path / "events.parquet")
    with analyst(cluster, 8) as ann:
        for absent_depot in range(1, 13, 2):
            assert ann.execute(f"SELECT max(x) FROM events WHERE depot = {absent_depot}").fetchall() == [(None,)]
        with pytest.raises(psycopg.errors.StatementTooComplex):
            ann.execute("SELECT sum(x) FROM events")
