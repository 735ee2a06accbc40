"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import random
import time

import pytest

from harness import Running, wait_until
from harness.network import shell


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
