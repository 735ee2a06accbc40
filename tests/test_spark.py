"""Crossdock reads what Spark writes. `HISTORIES=0:200 scripts/test tests/test_spark.py -k histories` tries many more."""
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness.clients import flight
from lake.histories import History
from lake.spark import attach_crossdock, start_spark

SEEDS = range(*map(int, os.environ.get("HISTORIES", "0:4").split(":")))
HISTORIES_AT_ONCE = 4


@pytest.fixture(scope="session")
def spark(tmp_path_factory):
    session = start_spark(tmp_path_factory.mktemp("spark"))
    yield session
    session.stop()


@pytest.mark.timeout(600 + 60 * len(SEEDS))
def test_random_histories_are_read_as_spark_reads_them_at_every_snapshot(spark, start_cluster):
    cluster = start_cluster()
    catalog = attach_crossdock(spark, cluster)

    def try_history(seed):
        history = History(spark, catalog, f"public.history_{seed}", seed).unfold()
        with flight(cluster) as connection, connection.cursor() as cursor:
            snapshots = history.check(lambda sql: cursor.execute(sql).fetch_arrow_table(), history.name)
        print(f"history {seed}: {snapshots} snapshots", *sorted(history.delete_kinds()), *(line for line in history.log if "refused" in line))
        return history.delete_kinds()

    with ThreadPoolExecutor(HISTORIES_AT_ONCE) as threads:
        assert set().union(*threads.map(try_history, SEEDS)) == {"positions", "vectors", "equality"}
