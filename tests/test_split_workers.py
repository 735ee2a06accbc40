"""Workers that all reach the coordinator, but are split into groups that cannot reach each other."""
import random
import time

import pytest

from harness import Running, wait_until
from harness.network import shell


@pytest.mark.long
def test_a_query_does_without_half_of_the_workers_that_reach_only_the_coordinator(start_cluster, network):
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
    # Only about half of the cuts leave both copies of many outputs on the far side.
    for _ in range(5):
        for worker in cluster.workers:
            shell("nft flush ruleset", worker.launcher)
        for node in [cluster.coordinator, *cluster.workers]:
            node.restart()
        cluster.restore()
        seconds_after_a_cut_from(cluster.stores, limit_s=round(40 + 2 * control_s))


@pytest.mark.parametrize("lost", ["", "meta length > 1000"], ids=["all packets", "large packets"])
def test_a_query_finishes_though_two_pairs_of_workers_cannot_reach_each_other(start_cluster, network, lost):
    cluster = start_cluster(workers=4, cores=1, network=network)
    rows = 3_000_000
    joins = " ".join(f"JOIN (SELECT md5((n - {i})::text) AS d FROM generate_series({i + 1}, {rows + i}) s(n)) b{i} ON a.d = b{i}.d"
                     for i in range(1, 8))
    sql = f"SELECT count(*), sum(n) FROM (SELECT n, md5(n::text) AS d FROM generate_series(1, {rows}) s(n)) a {joins}"

    def answer():
        query = Running(cluster, sql, {"crossdock.task_bytes": 1 << 14})
        wait_until(query.is_done, "the query to end", timeout_s=600)
        return query.rows()

    assert answer() == [(rows, rows * (rows + 1) // 2)], "the control, without the cut"
    for worker in cluster.workers[:2]:
        network.cut(worker, [other.host for other in cluster.workers[2:]], only=lost)
    assert answer() == [(rows, rows * (rows + 1) // 2)]
    assert any("avoiding a worker" in worker.log() for worker in cluster.workers)
