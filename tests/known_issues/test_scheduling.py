"""Queries that wait or fail, although the workers could finish them."""
import os
import subprocess

import pytest

from harness import ROOT, Reading
from harness.exchange import EXPORT, ROWS, SMALL_TASKS, lose_the_spool_and_the_copies, numbers_and_error, paused_reader


@pytest.mark.xfail(strict=True, reason="with less memory an aggregate spills, and gives the same rows in another order")
def test_a_partly_sent_task_is_computed_again_by_a_worker_on_which_it_spills(start_cluster):
    cluster = start_cluster(workers=2, cores=1, memory_mib=1024)
    assert Reading(cluster, f"CREATE TABLE t AS {EXPORT}", SMALL_TASKS).read_all().complete
    client = paused_reader(cluster, "SELECT DISTINCT * FROM t", {"crossdock.task_bytes": 32 << 20})
    for worker in cluster.workers:
        worker.options[worker.options.index("--memory") + 1] = "192MiB"
    lose_the_spool_and_the_copies(cluster)
    numbers, error = numbers_and_error(client)
    assert error is None and sorted(numbers) == list(range(1, ROWS + 1))


@pytest.mark.xfail(strict=True, reason="each retry waits for a turn among endless queries, so the outage never seems long")
def test_a_query_that_needs_a_lost_store_fails_in_time_beside_endless_ones():
    command = [ROOT / "scripts/run-rust-tests", "queries_end_beside_their_users_endless_ones"]
    replay = subprocess.run(command, env=os.environ | {"SEED": "72029"}, capture_output=True, text=True)
    assert "no progress" not in replay.stdout
