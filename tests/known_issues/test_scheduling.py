"""Queries that wait or fail, although the workers could finish them."""
import os
import subprocess

import pytest

from harness import ROOT, Running, wait_until
from harness.exchange import EXPORT, ROWS, lose_the_spool_and_the_copies, numbers_and_error, paused_reader, tasks
from test_partial_faults import network  # noqa: F401


@pytest.mark.xfail(strict=True, reason="a user's endless queries of one task each keep their slots against that user's other heavy ones")
def test_a_users_heavy_query_gets_a_slot_beside_their_own_endless_ones(start_cluster):
    cluster = start_cluster(workers=1, cores=1)
    endless = "WITH RECURSIVE r(n) AS (SELECT n::bigint FROM generate_series(1, 100) s(n) UNION ALL SELECT n FROM r) SELECT count(*) FROM r"
    runaways = [Running(cluster, endless) for _ in range(2)]
    wait_until(lambda: tasks(cluster, "state = 'running'") == len(runaways), "the runaways to start")
    wait_until(lambda: cluster.value("SELECT min(elapsed_seconds) FROM system.queries WHERE sql = %s", [endless]) > 3, "the runaways to prove long")
    job = Running(cluster, "SELECT count(*) FROM generate_series(1, 2000000000) s(n) WHERE n % 7 = 0")
    job.wait_until(lambda: tasks(cluster, "state = 'committed'"), "a task of the heavy query had ended")


@pytest.mark.xfail(strict=True, reason="with less memory a task cuts the same rows into other blocks, and so is taken to have other rows")
def test_a_partly_sent_task_is_computed_again_by_a_smaller_worker(start_cluster):
    cluster = start_cluster(workers=1, cores=1, memory_mib=1024)
    worker = cluster.workers[0]
    client = paused_reader(cluster, EXPORT, {"crossdock.task_bytes": 1 << 40})
    for file in cluster.spool_files():
        file.unlink()
    worker.options[worker.options.index("--memory") + 1] = "192MiB"
    worker.restart()
    numbers, error = numbers_and_error(client)
    assert error is None and numbers == list(range(1, ROWS + 1))


@pytest.mark.xfail(strict=False, reason="on a link of a few Mbit/s, a heartbeat can still wait behind large reports for too long")
def test_large_reports_do_not_cost_the_workers_their_leases_on_a_very_slow_link(network, start_cluster):
    cluster = start_cluster(workers=3, cores=8, memory_mib=2048, network=network)
    network.cap_receiving(cluster.coordinator, mbit=4)
    sql = "SELECT gen_random_uuid()::text FROM generate_series(1, 500000) s(n) WHERE n % 10 = 0"
    jobs = [Running(cluster, sql, {"crossdock.task_bytes": 1 << 40}) for _ in range(24)]
    assert all(len(job.rows()) == 50_000 for job in jobs)
    assert tasks(cluster, "state = 'lost'") == 0


@pytest.mark.xfail(strict=True, reason="rows that were dealt to tasks at random come in another order when they are computed again")
def test_a_partly_sent_result_that_was_dealt_at_random_is_computed_again(start_cluster):
    cluster = start_cluster(workers=2, cores=1)
    client = paused_reader(cluster, f"""SELECT n, md5(n::text) FROM (SELECT n, row_number() OVER (PARTITION BY lot ORDER BY n) AS nth
        FROM (SELECT n, floor(random() * 500) AS lot FROM generate_series(1, {ROWS}) s(n)) drawn) dealt WHERE nth > 0""")
    lose_the_spool_and_the_copies(cluster)
    numbers, error = numbers_and_error(client)
    assert error is None and sorted(numbers) == list(range(1, ROWS + 1))


@pytest.mark.xfail(strict=True, reason="on one or two workers, a finite query can starve beside queries that never end")
@pytest.mark.parametrize("seed", [9406193, 9658234])
def test_every_finite_query_of_the_simulation_ends(seed):
    command = [ROOT / "scripts/run-rust-tests", "every_finite_query_ends_well"]
    replay = subprocess.run(command, env=os.environ | {"SEED": str(seed)}, capture_output=True, text=True)
    has_starved = "no progress" in replay.stdout
    assert not has_starved
