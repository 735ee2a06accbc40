"""Every way to cancel, at every point of a query's life: its attempts stop and its data goes."""
import socket
from contextlib import suppress
from pathlib import Path

import pytest

from harness import Reading, wait_until

SERIES = "generate_series(1, 100000000000) x(a)"
IN_A_JOIN = f"SELECT max(a * b % 1009) FROM {SERIES}, generate_series(1, 100000) y(b) WHERE a < 1000000000000"
SPILLING = f"SELECT md5(a::text) FROM {SERIES} ORDER BY 1"
STREAMING = "SELECT a, md5(a::text) FROM generate_series(1, 5000000) x(a)"


def query_id(cluster, sql, state):
    find = "SELECT max(query_id) FROM system.queries WHERE sql = %s AND state = %s"
    return wait_until(lambda: cluster.value(find, [sql, state]), f"the query to be {state}")


def spill_files(cluster):
    targets = []
    for link in (link for worker in cluster.workers for link in Path(f"/proc/{worker.process.pid}/fd").iterdir()):
        with suppress(OSError):
            targets.append(str(link.readlink()))
    return [target for target in targets if target.endswith("(deleted)")]


def assert_nothing_is_left(cluster):
    wait_until(lambda: not any(worker.attempt_threads() for worker in cluster.workers), "every attempt to stop")
    wait_until(lambda: not cluster.spool_files() and not spill_files(cluster), "its data to be deleted")
    assert not any("cannot be stopped" in worker.log() for worker in cluster.workers)


def by_request(cluster, client, query):
    client.connection.cancel_safe()


def by_statement(cluster, client, query):
    cluster.query(f"CANCEL QUERY '{query}'")


def by_hanging_up(cluster, client, query):
    with socket.fromfd(client.connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as link:
        link.shutdown(socket.SHUT_RDWR)


POINTS = {
    "in a join": (IN_A_JOIN, lambda cluster: all(worker.attempt_threads() for worker in cluster.workers)),
    "spilling": (SPILLING, spill_files),
    "blocked on its client": (STREAMING, lambda cluster: cluster.spool_files() and cluster.value(
        "SELECT max(result_rows) FROM system.queries WHERE state = 'running'")),
}


@pytest.mark.parametrize("point", POINTS)
def test_a_running_query_stops(start_cluster, point):
    cluster, (sql, is_there) = start_cluster(cores=1, memory_mib=256), POINTS[point]
    for cancel in (by_request, by_statement, by_hanging_up):
        client = Reading(cluster, sql)
        query = query_id(cluster, sql, "running")
        wait_until(lambda: is_there(cluster), f"the query to be {point}")
        cancel(cluster, client, query)
        # The client has still read nothing.
        wait_until(lambda: cluster.value("SELECT state FROM system.queries WHERE query_id = %s", [query]) == "cancelled",
                   "the cancel")
        assert_nothing_is_left(cluster)
        assert not client.read_all().complete
        assert client.sqlstate == "57014" or cancel is by_hanging_up
        # The answer to a cancel request waits behind few rows, so even a slow client soon has it.
        assert len(client.rows) < 20_000 or cancel is not by_request


def test_a_statement_timeout_stops_it_too(start_cluster):
    cluster = start_cluster(cores=1)
    client = Reading(cluster, IN_A_JOIN, {"statement_timeout": "500ms"}).read_all()
    assert client.sqlstate == "57014" and "timeout" in client.error
    assert_nothing_is_left(cluster)


def test_large_queries_queue_visibly_while_a_short_one_passes(start_cluster):
    cluster = start_cluster(workers=1, cores=1)
    running = [Reading(cluster, IN_A_JOIN) for _ in range(4)]
    count = "SELECT count(*) FROM system.queries WHERE tasks > 0 AND sql = %s"
    wait_until(lambda: cluster.value(count, [IN_A_JOIN]) == 4, "four large queries to be planned")
    fifth = Reading(cluster, SPILLING)
    query = query_id(cluster, SPILLING, "queued")
    assert cluster.value("SELECT sum(a) FROM generate_series(1, 1000) x(a)") == 500500

    by_statement(cluster, fifth, query)
    assert fifth.read_all().sqlstate == "57014"
    assert cluster.value("SELECT attempts FROM system.queries WHERE query_id = %s", [query]) == 0
    for client in running:
        client.connection.close()
    assert_nothing_is_left(cluster)
