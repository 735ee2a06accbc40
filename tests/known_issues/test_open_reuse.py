"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""

import numpy
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from pyiceberg.catalog.sql import SqlCatalog

PASSWORD = "a-long-phrase"


def analyst(cluster, name="ann"):
    cluster.query(f"CREATE USER {name} PASSWORD '{PASSWORD}' ROLE read")
    return cluster.connect(name, PASSWORD)


def register(cluster, folder):
    """Makes `t` a table whose five files lie in the location `warehouse`. Its `n` are 0 to 4 and 10 to 14."""
    catalog = SqlCatalog("other", uri="sqlite:///:memory:", warehouse=f"file://{folder}")
    catalog.create_namespace("sales")
    table = catalog.create_table("sales.t", pa.schema([("n", pa.int64())]))
    for n in range(5):
        table.append(pa.table({"n": [n, n + 10]}))
    cluster.query(f"CREATE LOCATION warehouse '{folder}'")
    cluster.query(f"CALL register_table(t, '{table.metadata_location}')")


@pytest.mark.xfail(strict=False, reason="ru4 in journal/open-bugs.md")
def test_ru4_reuse_does_not_take_a_query_over_its_scan_limit(start_cluster):
    cluster = start_cluster(workers=2, reuse=True)
    cluster.query("CREATE TABLE events (k int, x bigint); ALTER TABLE events SET (maintenance = 'off')")
    for _ in range(6):
        cluster.query("INSERT INTO events SELECT mod(n, 50000), (random() * 9e15)::bigint FROM generate_series(1, 200000) s(n)")
    # It scans 14 MiB.
    query = "SELECT k, sum(x) FROM events GROUP BY 1 ORDER BY 2 DESC LIMIT 1"
    with analyst(cluster) as ann:
        cluster.query("ALTER ROLE ann SET max_scanned_mib = 17")
        for result_cache in "off", "on":
            ann.execute(f"SET result_cache = {result_cache}")
            for _ in range(3):
                assert len(ann.execute(query).fetchall()) == 1
                cluster.query("INSERT INTO events VALUES (1, 1)")


@pytest.mark.xfail(strict=False, reason="ru5 in journal/open-bugs.md")
def test_ru5_states_for_every_value_stay_within_the_clients_memory(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, reuse=True, coordinator_options=["--client-memory", "128MiB"])
    row = numpy.arange(2000 * 2000)
    columns = {"depot": (row % 2000).astype("int32")} | {name: row % 7 + place for place, name in enumerate("abcd")}
    pq.write_table(pa.table(columns), tmp_path / "events.parquet", row_group_size=2000)
    cluster.load("events", tmp_path / "events.parquet")
    totals = ", ".join(f"sum({name}), max({name})" for name in "abcd")
    peak_mib = {}
    with cluster.connect() as connection:
        for result_cache in "off", "on":
            connection.execute(f"SET result_cache = {result_cache}")
            for depot in range(4):
                assert connection.execute(f"SELECT count(*), {totals} FROM events WHERE depot = {depot}").fetchone()[0] == 2000
            peak_mib[result_cache] = cluster.coordinator.peak_memory() >> 20
    assert peak_mib["on"] - peak_mib["off"] <= 128, peak_mib
