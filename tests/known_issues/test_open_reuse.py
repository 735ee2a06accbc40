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
