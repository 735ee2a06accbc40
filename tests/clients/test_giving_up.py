"""Every way in which a client gives up on a query reaches the query."""
import socket
import struct
import time

import pytest
from harness import wait_until
from harness.clients import Wire, flooding_query, message, silent_query, state_of, wait_for_state
from psycopg import errors


def start(cluster, wire, sql):
    wire.send(message(b"Q", sql))
    return wait_for_state(cluster, sql, "running")


def wait_until_stalled(cluster, query):
    """Rows have been sent, and then none for half a second."""
    def stalled():
        sent = lambda: cluster.value("SELECT result_rows FROM system.queries WHERE query_id = %s", [query])
        before = sent()
        time.sleep(0.5)
        return before == sent() and before

    return wait_until(stalled, "the query to wait for its client")


def wait_until_stopped(cluster, sql):
    wait_for_state(cluster, sql, "cancelled")
    wait_until(lambda: cluster.value("SELECT sum(running_attempts) FROM system.workers") == 0, "idle workers")


def test_a_cancel_request(cluster):
    with Wire(cluster) as wire:
        start(cluster, wire, sql := silent_query())
        wire.connection.cancel_safe()
        assert wire.tags() == "T[57014]"
        wait_until_stopped(cluster, sql)
        wire.send(message(b"Q", "SELECT 1"))
        assert wire.tags() == "TDC"


def test_a_cancel_that_follows_its_query_at_once_is_never_lost(cluster):
    with Wire(cluster) as wire:
        for _ in range(100):
            wire.send(message(b"Q", silent_query()))
            wire.connection.cancel_safe()
            assert wire.tags().removeprefix("T") == "[57014]"


def test_a_cancel_with_nothing_running_never_hits_the_next_query(cluster):
    with cluster.connect() as connection:
        for _ in range(100):
            connection.cancel_safe()
            assert connection.execute("SELECT 1").fetchone() == (1,)


def test_a_cancel_with_the_wrong_key_does_nothing(cluster):
    with Wire(cluster) as wire:
        start(cluster, wire, sql := silent_query())
        with socket.create_connection((cluster.host, cluster.postgres_port)) as stranger:
            stranger.sendall(struct.pack("!IIII", 16, 80877102, wire.connection.info.backend_pid, 0))
            assert stranger.recv(1) == b""
        assert state_of(cluster, sql) == "running"


def test_a_client_that_stops_reading_holds_its_query_back_and_can_still_cancel(cluster):
    with Wire(cluster) as wire:
        query = start(cluster, wire, sql := flooding_query())
        assert wait_until_stalled(cluster, query) < 2_000_000
        wire.connection.cancel_safe()
        wait_until_stopped(cluster, sql)
        assert wire.tags().replace("D", "") == "T[57014]"


@pytest.mark.parametrize("make_query", [silent_query, flooding_query])
def test_a_dropped_connection(cluster, make_query):
    with Wire(cluster) as wire:
        query = start(cluster, wire, sql := make_query())
        if make_query is flooding_query:
            wait_until_stalled(cluster, query)
        wire.socket.shutdown(socket.SHUT_RDWR)
        wait_until_stopped(cluster, sql)


def test_cancel_query_from_another_connection(cluster):
    with Wire(cluster) as wire:
        query = start(cluster, wire, sql := silent_query())
        cluster.query(f"CANCEL QUERY '{query}'")
        assert wire.tags() == "T[57014]"
        wait_until_stopped(cluster, sql)


def test_statement_timeout(cluster):
    with cluster.connect(options="-c statement_timeout=200") as connection:
        with pytest.raises(errors.QueryCanceled, match="statement timeout"):
            connection.execute(sql := silent_query())
    wait_until_stopped(cluster, sql)


def test_statement_timeout_ends_a_query_whose_client_is_not_reading(cluster):
    with Wire(cluster) as wire:
        wire.send(message(b"Q", f"SET statement_timeout = '2s'; {(sql := flooding_query())}"))
        wait_until_stopped(cluster, sql)


def test_a_cursor_ends_with_its_transaction(cluster):
    with cluster.connect(autocommit=False) as connection:
        connection.execute(sql := f"DECLARE flood CURSOR FOR {flooding_query()}")
        assert connection.execute("FETCH 3 FROM flood").rowcount == 3
        assert state_of(cluster, sql) == "running"
        connection.commit()
        wait_until_stopped(cluster, sql)


def test_a_query_that_waits_for_workers(start_cluster):
    cluster = start_cluster(workers=0)
    with Wire(cluster) as wire:
        wire.send(message(b"Q", sql := silent_query()))
        wait_for_state(cluster, sql, "queued")
        wire.connection.cancel_safe()
        assert wire.tags() == "T[57014]"


def test_a_query_that_is_being_planned(start_cluster):
    """A new coordinator must read a table's metadata from the store, which is paused."""
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE cold AS SELECT 1 AS n")
    cluster.coordinator.restart()
    with Wire(cluster.restore()) as wire:
        cluster.stay_logged_in().stores[0].pause()
        wire.send(message(b"Q", sql := "SELECT * FROM cold"))
        wait_for_state(cluster, sql, "planning")
        wire.connection.cancel_safe()
        assert wire.tags() == "[57014]"
