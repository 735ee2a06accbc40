"""What is scanned for the sake of later queries, or fetched ahead, never takes a query over its `max_scanned_mib`."""
import numpy
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from test_exports import parquet_of

PASSWORD = "a-long-phrase"


def analyst(cluster, limit_mib):
    cluster.query(f"CREATE USER ann PASSWORD '{PASSWORD}' ROLE read")
    cluster.query(f"ALTER ROLE ann SET max_scanned_mib = {limit_mib}")
    return cluster.connect("ann", PASSWORD)


def test_an_aggregate_with_too_many_states_is_not_scanned_twice(start_cluster):
    cluster = start_cluster(workers=2, reuse=True)
    cluster.query("CREATE TABLE events (k int, x bigint); ALTER TABLE events SET (maintenance = 'off')")
    for _ in range(6):
        cluster.query("INSERT INTO events SELECT mod(n, 50000), (random() * 9e15)::bigint FROM generate_series(1, 200000) s(n)")
    # It scans 14 MiB.
    query = "SELECT k, sum(x) FROM events GROUP BY 1 ORDER BY 2 DESC LIMIT 1"
    with analyst(cluster, 17) as ann:
        for result_cache in "off", "on":
            ann.execute(f"SET result_cache = {result_cache}")
            for _ in range(3):
                assert len(ann.execute(query).fetchall()) == 1
                cluster.query("INSERT INTO events VALUES (1, 1)")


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


def test_a_column_that_is_fetched_ahead_and_never_used_does_not_count(start_cluster, tmp_path):
    """Both columns come in one request, so the second is sure to have arrived before the filter has dropped all rows."""
    cluster = start_cluster(workers=1)
    rows = 400_000
    random = numpy.random.default_rng(0)
    for number in range(8):
        columns = {"depot": numpy.arange(rows // 8) % 10 * 2, "x": random.integers(0, 1 << 62, rows // 8)}
        (tmp_path / f"{number}.parquet").write_bytes(parquet_of(**columns))
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    query = f"SELECT sum(x) FROM '{tmp_path}/*.parquet' WHERE depot = "
    with analyst(cluster, 1) as ann:
        assert ann.execute(query + "1").fetchall() == [(None,)]
        assert cluster.value("SELECT max(fetched_bytes) FROM system.queries") > 2 << 20
        with pytest.raises(psycopg.errors.StatementTooComplex):
            ann.execute(query + "2")
