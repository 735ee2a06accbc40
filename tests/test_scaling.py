"""Workers follow the cores that the cluster wants, from none to many and back. Processes stand for pods."""
import itertools
import socket
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest

from harness import Reference, harrowgate_query, wait_until
from harness.background import Running
from harness.clients import http
from harness.cluster import free_ports
from harness.pods import Pods
from test_redeploys import end

MAIN_JOB = harrowgate_query("reconciliation")
MOST_WORKERS = 12
QUERY = "SELECT count(*) FROM t WHERE n % 2 = 0"
SHORT_HORIZON = {"CROSSDOCK_SCALING_HORIZON_SECONDS": "2"}


def wanted_cores(cluster, coordinator=None):
    return http(f"http://{(coordinator or cluster.coordinator).host}:{cluster.http_port}/demand")[1]["wanted_cores"]


def scale_to(pods, count):
    for _ in range(count - len(pods.workers())):
        pods.start_worker()
    end(pods.workers()[count:], "terminate")


def follow_demand(pods, is_done, what):
    def look():
        scale_to(pods, min(MOST_WORKERS, wanted_cores(pods.cluster, pods.serving())))
        return is_done()

    wait_until(look, what, timeout_s=300, interval_s=0.5)


@pytest.mark.long
def test_workers_follow_the_wanted_cores_and_then_every_node_is_replaced_in_each_order(start_cluster, bucket, harrowgate):
    pods = Pods(start_cluster, bucket, cores=1, memory_mib=256)
    cluster, reference = pods.cluster, Reference(harrowgate)
    for node in pods.coordinators:
        node.environment |= SHORT_HORIZON
        pods.start_coordinator(node)
    cluster.wait_for_workers(0)
    cluster.http_url = f"http://{pods.serving().host}:{cluster.http_port}"
    with ThreadPoolExecutor(1) as pool:
        loading = pool.submit(lambda: [cluster.load(table, harrowgate / table) for table in ("orders", "events")])
        follow_demand(pods, loading.done, "the load")
        loading.result()
    follow_demand(pods, lambda: not pods.workers(), "the workers to go")

    jobs = [Running(cluster, MAIN_JOB) for _ in range(MOST_WORKERS)]
    wait_until(lambda: wanted_cores(cluster, pods.serving()) >= MOST_WORKERS, "the demand to show")
    assert not any(job.is_done() for job in jobs)
    scale_to(pods, MOST_WORKERS)
    cluster.wait_for_workers(MOST_WORKERS)
    follow_demand(pods, lambda: all(job.is_done() for job in jobs) and not pods.workers(), "the jobs to end, and the workers to go")
    for job in jobs:
        reference.check(MAIN_JOB, job.rows())

    scale_to(pods, 2)
    cluster.query("CREATE TABLE rounds (n bigint)")
    for number, order in enumerate(itertools.permutations(["serving", "standby", "workers"])):
        cluster.query(f"INSERT INTO rounds VALUES ({number})")
        wait_until(pods.are_both_listed, "both coordinators to be listed")
        serving = pods.serving()
        groups = {"serving": [serving], "standby": [node for node in pods.coordinators if node is not serving], "workers": pods.workers()}
        for name in order:
            end(groups[name], "terminate")
        for name in order:
            scale_to(pods, 2) if name == "workers" else pods.start_coordinator(*groups[name])
        cluster.wait_for_workers(2)
        assert cluster.query("SELECT n FROM rounds ORDER BY n") == [(n,) for n in range(number + 1)]
    reference.check(MAIN_JOB, cluster.query(MAIN_JOB))


def with_no_worker_left(start_cluster, how, **environment):
    cluster = start_cluster(workers=1, environment=SHORT_HORIZON | environment)
    cluster.query("CREATE TABLE t AS SELECT n FROM generate_series(1, 10) AS s(n)")

    def samples():
        return len(http(f"{cluster.http_url}/api/load", ("admin", cluster.password))[1]["samples"])

    before = samples()
    wait_until(lambda: samples() > before + 1, "the write to be counted", interval_s=0.5)
    wait_until(lambda: not wanted_cores(cluster), "the demand to end")
    end(cluster.workers, how)
    cluster.wait_for_workers(0)
    return cluster


def test_a_query_waits_for_a_worker_that_is_slow_to_start_and_stays_in_the_metrics(start_cluster):
    cluster = with_no_worker_left(start_cluster, "terminate")
    query = Running(cluster, QUERY)
    has_waited = "SELECT count(*) FROM system.queries WHERE waiting_for = 'workers' AND elapsed_seconds > 35"
    wait_until(lambda: query.is_done() or cluster.value(has_waited), "a long wait", timeout_s=120, interval_s=1)
    assert "\ncrossdock_wanted_cores 1\n" in http(f"{cluster.http_url}/metrics", ("admin", cluster.password))[1]
    cluster.workers[0].start()
    assert query.rows() == [(5,)]


def test_the_wait_for_a_worker_has_a_limit(start_cluster):
    cluster = with_no_worker_left(start_cluster, "terminate", CROSSDOCK_WORKER_WAIT_SECONDS="1")
    with pytest.raises(psycopg.errors.InsufficientResources, match="no worker has been able to take tasks for 1 s"):
        cluster.query(QUERY)


def test_a_commit_that_waits_for_a_witness_wants_a_worker(start_cluster):
    cluster = with_no_worker_left(start_cluster, "kill")
    with ThreadPoolExecutor(1) as pool:
        commit = pool.submit(cluster.query, "CREATE SCHEMA s")
        wait_until(lambda: wanted_cores(cluster), "the demand to show")
        cluster.add_worker().start()
        commit.result()


def test_a_standby_answers_probes_once_the_stores_answer(start_cluster):
    cluster = start_cluster(workers=0, coordinator_options=["--standby"])
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options))
    [port] = free_ports(standby.host, 1)
    standby.options += ["--probe-port", port]

    def is_open(port):
        with suppress(ConnectionRefusedError), socket.create_connection((standby.host, port)):
            return True

    cluster.stores[0].kill()
    standby.start()
    wait_until(lambda: "cannot check its list" in standby.log(), "the standby to miss the store")
    assert not is_open(port)
    cluster.stores[0].start()
    wait_until(lambda: is_open(port), "the probe's port to open")
