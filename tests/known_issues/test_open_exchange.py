"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import random
import time

import psycopg
import pytest

from harness import Running, wait_until
from harness.exchange import SMALL_TASKS
from harness.failover import checkpoints
from harness.network import shell

ROWS = 600_000
# It costs some seconds of CPU for the whole table.
SLOW = "md5(repeat(n::text, 1000))"
# The way in which tools such as dbt put a new table in the place of an old one.
SWAP = """BEGIN;
          CREATE TABLE facts_new AS SELECT n::bigint, 2 AS day FROM generate_series(1, 1000) AS s(n);
          ALTER TABLE facts RENAME TO facts_old;
          ALTER TABLE facts_new RENAME TO facts;
          UPDATE days SET day = 2;
          COMMIT"""


def with_facts(cluster):
    """At every moment, each row of `facts` has its day in `days`."""
    cluster.query(f"""SET crossdock.task_bytes = 131072;
                      CREATE OR REPLACE TABLE facts AS SELECT n::bigint, 1 AS day FROM generate_series(1, {ROWS}) AS s(n);
                      CREATE OR REPLACE TABLE days AS SELECT 1 AS day""")
    return cluster


def long_query(cluster):
    """Returns the id of the running query, once it has a checkpoint."""
    running = lambda: {query for query, in cluster.query("SELECT query_id FROM system.queries WHERE state = 'running'")}  # noqa: E731
    return wait_until(lambda: running() & set(checkpoints(cluster)), "a checkpoint").pop()


def fail_over(cluster):
    cluster.coordinator.kill()
    cluster.restore()


@pytest.mark.xfail(strict=False, reason="ex3 in journal/open-bugs.md")
def test_ex3_a_query_does_without_half_of_the_workers_that_reach_only_the_coordinator(start_cluster, network):
    cluster = start_cluster(workers=6, cores=1, network=network)
    rows = 3_000_000
    sql = f"""CREATE TABLE numbered AS SELECT n, left(md5(digest || nth), 2) AS mark FROM (
                SELECT n, digest, row_number() OVER () AS nth
                FROM (SELECT n, md5(n::text) AS digest FROM generate_series(1, {rows}) AS s(n)) AS digests) AS windowed"""

    def seconds_after_a_cut_from(others, limit_s):
        far = random.sample(cluster.workers, 3)
        nodes = [*others, *(worker for worker in cluster.workers if worker not in far)]
        query = Running(cluster, sql, {"crossdock.task_bytes": 1 << 17})
        query.wait_until(lambda: cluster.value("SELECT count(*) FROM system.tasks WHERE stage = 2 AND state = 'running'"), "stage 2")
        cluster.coordinator.pause()  # Cutting can take longer than the stage.
        for worker in far:
            network.cut(worker, [node.host for node in nodes])
        cluster.coordinator.resume()
        began = time.monotonic()
        wait_until(query.is_done, "the three sound workers to finish the query", timeout_s=limit_s)
        assert query.error.sqlstate is None, query.error  # The client only complains that there are no rows to fetch.
        assert cluster.query("SELECT count(*), sum(n) FROM numbered") == [(rows, rows * (rows + 1) // 2)]
        cluster.query("DROP TABLE numbered")
        return time.monotonic() - began

    control_s = seconds_after_a_cut_from([*cluster.stores, cluster.coordinator], limit_s=120)
    # About half of the cuts show it.
    for _ in range(5):
        for worker in cluster.workers:
            shell("nft flush ruleset", worker.launcher)
        for node in [cluster.coordinator, *cluster.workers]:
            node.restart()
        cluster.restore()
        seconds_after_a_cut_from(cluster.stores, limit_s=round(40 + 2 * control_s))


@pytest.mark.xfail(strict=False, reason="ex4 in journal/open-bugs.md")
def test_ex4_a_cancelled_query_cannot_be_resumed(start_cluster):
    cluster = with_facts(start_cluster(cores=1))
    for seconds_to_the_crash in 5, 0:
        Running(cluster, "SELECT count(*) FROM facts WHERE md5(repeat(n::text, 2000)) <> ''", SMALL_TASKS)
        query = long_query(cluster)
        cluster.query(f"CANCEL QUERY '{query}'")
        assert cluster.value("SELECT state FROM system.queries WHERE query_id = %s", [query]) == "cancelled"
        time.sleep(seconds_to_the_crash)
        fail_over(cluster)
        with pytest.raises(psycopg.errors.UndefinedObject):
            cluster.query(f"RESUME QUERY '{query}'")
            pytest.fail(f"a query that was cancelled {seconds_to_the_crash} s before the crash was resumed")
