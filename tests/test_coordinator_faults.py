"""The coordinator crashes, is paused, and is replaced."""
import re
import socket
import struct
import time

import psycopg
import pytest

from harness import Reading, Running, wait_until
from harness.clients import message
from harness.exchange import ANSWER, JOIN, kill_and_resume, paused_in_the_first_stage, tasks
from harness.network import shell

# Far more than the sockets between the coordinator and its client can hold.
ROWS = 3_000_000
LONG_RESULT = f"SELECT n, md5(n::text) FROM generate_series(1, {ROWS}) AS series(n)"


def stalled_mid_result(cluster):
    client = Reading(cluster, LONG_RESULT)
    client.read_some()
    wait_until(cluster.spool_files, "the rest of the result to be spooled")
    assert client.rows
    return client


def start_successor(cluster):
    """On another address, as if on another machine. The cluster's clients and new workers use it from now on."""
    stale, successor = cluster.coordinator, cluster.add_silent_successor().start()
    cluster.coordinator, cluster.host = successor, successor.host
    cluster.add_worker().start()
    cluster.wait_for_workers(1)
    return stale


def test_a_crash_cuts_the_result_short_and_a_successor_with_an_empty_disk_takes_over(start_cluster, harrowgate):
    cluster = start_cluster()
    cluster.load("orders", harrowgate / "orders")
    cluster.query("CREATE USER ada PASSWORD 'her-own-password'")
    client = stalled_mid_result(cluster)

    cluster.coordinator.kill(wipe_disk=True)
    client.read_all()
    assert client.error and not client.complete and len(client.rows) < ROWS
    assert cluster.spool_files()

    cluster.restore()
    with cluster.connect("ada", "her-own-password") as connection:
        assert connection.execute("SELECT count(*) FROM orders").fetchall() == [(60_000,)]
    wait_until(lambda: not cluster.spool_files(), "the old spool to be cleared")


def test_sigterm_fails_queries_with_a_reason_and_clears_their_spool(start_cluster):
    cluster = start_cluster()
    client = stalled_mid_result(cluster)
    wait_until(lambda: not any(worker.attempt_threads() for worker in cluster.workers), "the result to be written")
    cluster.coordinator.terminate()
    assert cluster.coordinator.wait() == 0
    assert not client.read_all().complete and not cluster.spool_files()


def test_a_pause_that_outlasts_every_lease_costs_only_time(start_cluster):
    cluster = start_cluster()
    client = stalled_mid_result(cluster)
    cluster.coordinator.pause()
    wait_until(lambda: all("lease lapsed" in worker.log() for worker in cluster.workers), "every lease to lapse")
    cluster.coordinator.resume()
    assert client.read_all().complete and [n for n, _ in client.rows] == list(range(1, ROWS + 1))


def test_a_worker_whose_lease_has_lapsed_ends_on_sigterm(start_cluster):
    cluster = start_cluster(workers=1)
    [worker] = cluster.workers
    cluster.coordinator.pause()
    wait_until(lambda: "lease lapsed" in worker.log(), "the lease to lapse")
    worker.terminate()
    assert worker.wait() == 0
    cluster.coordinator.resume()


def test_a_pause_that_outlasts_every_lease_loses_no_finished_task(start_cluster):
    cluster = start_cluster(workers=3)
    workers = cluster.query("SELECT worker_id FROM system.workers ORDER BY 1")
    job = paused_in_the_first_stage(cluster, JOIN)
    cluster.coordinator.pause()
    kill_and_resume(cluster, [])
    wait_until(lambda: all("lease lapsed" in worker.log() for worker in cluster.workers), "every lease to lapse")
    wait_until(lambda: not any(worker.attempt_threads() for worker in cluster.workers), "every attempt to stop")
    cluster.coordinator.resume()
    assert job.rows() == ANSWER
    assert cluster.query("SELECT worker_id FROM system.workers ORDER BY 1") == workers
    assert tasks(cluster, "cause = 'recomputation'") == 0


def test_a_cut_that_outlasts_every_lease_loses_no_finished_task(start_cluster, network):
    cluster = start_cluster(workers=3, network=network)
    workers = cluster.query("SELECT worker_id FROM system.workers ORDER BY 1")
    hosts = [worker.host for worker in cluster.workers]
    ports = ", ".join(set(re.findall(r"a worker joined.*peer=\S+:(\d+)", cluster.coordinator.log())))
    job = paused_in_the_first_stage(cluster, JOIN)
    network.cut(cluster.coordinator, hosts)
    # The old connections never recover, as behind a firewall that has forgotten them.
    network.cut(cluster.coordinator, hosts, f"tcp sport {{ {ports} }}")
    kill_and_resume(cluster, [])
    wait_until(lambda: all("lease lapsed" in worker.log() for worker in cluster.workers), "every lease to lapse")
    shell("nft delete table ip cut0", cluster.coordinator.launcher)
    assert job.rows() == ANSWER
    assert cluster.coordinator.log().count("a worker has reconnected") >= 3
    assert cluster.query("SELECT worker_id FROM system.workers ORDER BY 1") == workers
    assert tasks(cluster, "cause = 'recomputation'") == 0


@pytest.mark.long
def test_a_pause_is_not_held_against_the_store(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    cluster.stay_logged_in(spares=1).stores[0].pause()
    query = Running(cluster, "SELECT n FROM t")
    time.sleep(1)
    cluster.coordinator.pause()
    time.sleep(122)  # A store may be silent for two minutes.
    cluster.coordinator.resume()
    time.sleep(0.5)
    cluster.stores[0].resume()
    assert query.rows() == [(1,)]


def test_a_pause_is_not_held_against_a_client_that_is_logging_in(start_cluster):
    cluster = start_cluster(workers=0)
    with socket.create_connection((cluster.host, cluster.postgres_port), timeout=60) as link:
        link.sendall(message(b"", struct.pack("!I", 80877103)))
        assert link.recv(1) == b"N"
        cluster.coordinator.pause()
        time.sleep(16)  # A login may take 15 s.
        cluster.coordinator.resume()
        cluster.query("SELECT 1")
        link.sendall(message(b"", struct.pack("!I", 3 << 16), "user", "admin", ""))
        assert link.recv(1) == b"R"
        # One that stays silent is still closed.
        while link.recv(1 << 10):
            pass


def test_a_stale_coordinator_that_wakes_commits_nothing_and_deletes_nothing(start_cluster):
    cluster = start_cluster()
    to_the_stale = cluster.connect()
    cluster.coordinator.pause()
    # This waits in its socket, to be read the moment that it wakes.
    to_the_stale.pgconn.send_query(b"CREATE USER intruder PASSWORD 'written-too-late'")
    to_the_stale.pgconn.flush()

    stale = start_successor(cluster)
    client = stalled_mid_result(cluster)
    stale.should_run = False
    stale.resume()
    assert stale.wait() != 0 and "has been replaced" in stale.log()
    assert client.read_all().complete and len(client.rows) == ROWS

    cluster.coordinator.restart(wipe_disk=True)
    cluster.wait_for_workers(1)
    assert cluster.query("SELECT user_name FROM system.users") == [("admin",)]
    with pytest.raises(psycopg.OperationalError):
        cluster.connect("intruder", "written-too-late")


def test_a_worker_that_is_still_starting_ends_well_on_sigterm(start_cluster):
    [worker] = start_cluster(workers=1).workers
    worker.restart(wipe_disk=True)
    wait_until((worker.dir / ".crossdock").exists, "the worker to claim its folder", interval_s=0.001)
    worker.terminate()
    assert worker.wait() == 0
