"""Known issues of handovers, and of stores that are away."""
import threading
import time
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

import psycopg
import pytest
from harness import Relay, wait_until
from harness.clients import http, silent_query
from test_handover import Handover, wait_until_it_lingers


@pytest.mark.xfail(strict=False, raises=psycopg.OperationalError, reason="the old port waits only once for logins, and then closes on one that is passed on all the same")
def test_a_session_whose_login_waited_while_the_old_port_closed_can_cancel(start_cluster):
    handover = Handover(start_cluster)
    latecomer = handover.cluster.connect()
    handover.job.cancel()
    wait_until_it_lingers(handover)
    threading.Timer(2, latecomer.close).start()
    with handover.cluster.connect() as last_but_one:
        time.sleep(2)
        threading.Timer(2, last_but_one.close).start()
        with handover.cluster.connect() as last:
            last.cancel_safe()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a standby cannot tell that it is better placed than a holder that no worker reaches")
def test_a_standby_takes_over_from_a_coordinator_that_no_worker_reaches(start_cluster):
    cluster = start_cluster(workers=0, coordinator_options=["--standby"])
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options)).start()
    relay = Relay(cluster.host, cluster.worker_port)
    cluster.add_worker(f"{relay.address},{standby.host}:{cluster.worker_port}").start()
    cluster.wait_for_workers(1)
    relay.cut()
    wait_until(lambda: "serving clients" in standby.log(), "the takeover", timeout_s=30)


@pytest.mark.xfail(strict=True, reason="an HTTP or Flight request waits for the successor unread, so nobody knows its limit")
def test_a_statement_over_http_that_waits_for_the_successor_ends_at_its_time_limit(start_cluster):
    handover = Handover(start_cluster, prepare="ALTER ROLE ana SET max_seconds = 1")
    with ThreadPoolExecutor() as threads:
        answer = threads.submit(http, f"{handover.cluster.http_url}/api/sql", ("ana", "her-own-password"), "SELECT 1")
        try:
            assert "57014" in str(answer.result(timeout=5))
        finally:
            handover.job.cancel()


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="the successor is not told how long a statement has waited")
def test_a_statements_wait_for_the_successor_counts_towards_its_time_limit(start_cluster):
    """It is a race only in that after a slow handover the old coordinator ends the statement, on time."""
    handover = Handover(start_cluster)
    handover.cluster.add_worker(f"{handover.standby.host}:{handover.cluster.worker_port}").start()
    with handover.cluster.connect() as latecomer:
        latecomer.execute("SET statement_timeout = '5s'")
        began = time.monotonic()
        threading.Timer(2, handover.job.cancel).start()
        with pytest.raises(psycopg.errors.QueryCanceled):
            latecomer.execute(silent_query())
        assert time.monotonic() - began < 6


@pytest.mark.xfail(strict=True, reason="a connection is passed on to the successor without its client's address")
def test_the_trail_has_the_address_of_a_client_that_was_passed_on(start_cluster):
    handover = Handover(start_cluster)
    cluster, sql = handover.cluster, "DROP VIEW sales.total"
    login = b64encode(f"admin:{cluster.password}".encode()).decode()
    with closing(HTTPConnection(cluster.host, cluster.http_port, timeout=60, source_address=("127.9.9.9", 0))) as client:
        client.request("POST", "/api/sql", sql, {"Authorization": "Basic " + login})
        handover.job.cancel()
        client.getresponse().read()
    cluster.coordinator.wait()
    handover.at_successor().add_worker().start()
    assert cluster.query("SELECT address FROM system.audit WHERE sql = %s", [sql]) == [("127.9.9.9",)]
