"""Behind a slow store, workers serve copies of their outputs. Losing one costs nothing but time."""
import os
from contextlib import suppress
from pathlib import Path

import pytest

from harness import Relay, Running, wait_until
from harness.clients import refuses_a_wrong_proof

ROWS = 3_600_000
# Twelve tasks spool 5 MB each, which is more than can run at once.
SHUFFLE = f"""SELECT count(*), sum(n), min(copies), max(copies) FROM (
    SELECT md5(n::text), min(n) AS n, count(*) AS copies FROM generate_series(1, {ROWS}) AS series(n) GROUP BY 1) AS groups"""
ANSWER = [(ROWS, ROWS * (ROWS + 1) // 2, 1, 1)]
SETTINGS = {"crossdock.task_bytes": ROWS * 8 // 12}


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(start=False, cores=1)
    cluster.link = Relay(cluster.stores[0].host, cluster.store_port, upload_bytes_per_s=3e6)
    options = cluster.coordinator.options
    options[options.index("--store") + 1] = f"http://{cluster.link.address}"
    return cluster.restore()


def copies_of(worker):
    found = []
    for link in Path(f"/proc/{worker.process.pid}/fd").iterdir():
        with suppress(OSError):
            found += [link] * os.readlink(link).startswith(str(worker.dir / "spill"))
    return found


def start_until_a_copy_is_committed(cluster):
    """Return the query, a worker with copies that have yet to be read, and the other worker."""
    job = Running(cluster, SHUFFLE, SETTINGS)

    def find_holder():
        hosts = cluster.query("""SELECT host FROM system.tasks JOIN system.workers USING (worker_id)
                                 WHERE tasks.state = 'committed' AND stage = 1 AND output_bytes > 4500000""")
        return next((worker for worker in cluster.workers if (worker.host,) in hosts and copies_of(worker)), None)

    holder = job.wait_until(find_holder, "a task with a copy had committed")
    return job, holder, next(worker for worker in cluster.workers if worker is not holder)


def wait_until_no_copies(workers):
    wait_until(lambda: not any(map(copies_of, workers)), "the copies are gone")


def test_consumers_spare_the_store_and_copies_go_with_their_query(cluster):
    job, holder, _ = start_until_a_copy_is_committed(cluster)
    assert job.rows() == ANSWER
    assert refuses_a_wrong_proof((holder.host, 7401))
    assert cluster.link.downloaded_bytes < cluster.link.uploaded_bytes - 4_000_000
    wait_until_no_copies(cluster.workers)

    job, _, _ = start_until_a_copy_is_committed(cluster)
    job.cancel()
    wait_until_no_copies(cluster.workers)


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_store_stands_in_for_a_holder_that_is_gone(cluster, fault):
    job, holder, other = start_until_a_copy_is_committed(cluster)
    getattr(holder, fault)()
    assert job.rows() == ANSWER
    assert "copies cannot be had" in other.log()
    if fault == "pause":
        holder.resume()
        wait_until_no_copies([holder])


def test_a_damaged_copy_is_noticed_and_the_original_is_read(cluster):
    job, holder, _ = start_until_a_copy_is_committed(cluster)
    for copy in copies_of(holder):
        with open(copy, "r+b") as opened:
            opened.seek(100_000)
            opened.write(bytes(100))
    assert job.rows() == ANSWER
    assert cluster.value("SELECT count(*) FROM system.tasks WHERE error LIKE '%is damaged%'")
