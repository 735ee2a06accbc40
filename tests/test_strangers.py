"""Whoever can reach the cluster's ports, but has no password and no secret, stops nobody's work."""
import resource
import select
import socket
from contextlib import ExitStack

import pytest
from harness import wait_until
from harness.background import Relay
from harness.clients import flight, open_http


def closed(links):
    poll = select.poll()
    for link in links:
        poll.register(link, select.POLLRDHUP)
    return len(poll.poll(0))


@pytest.mark.parametrize("port, places", [("postgres", 1024), ("http", 1024), ("flight", 1024), ("worker", 1024), ("store", 4096)])
def test_silent_connections_make_room_at_the_cost_of_their_own_address(start_cluster, port, places):
    resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
    cluster = start_cluster(workers=1, environment={"CROSSDOCK_LOG": "info,crossdock_frontend=debug,crossdock_store=debug"})
    node = cluster.stores[0] if port == "store" else cluster.coordinator
    address = node.host, getattr(cluster, f"{port}_port")
    with ExitStack() as stack:
        session = stack.enter_context(cluster.connect())
        links = [stack.enter_context(socket.create_connection(address, 60, (cluster.workers[0].host, 0))) for _ in range(places + 100)]
        wait_until(lambda: "too many connections from its address" in node.log() and closed(links) >= 100, "the oldest to be turned out")
        session.execute("CREATE TABLE t AS SELECT 1 AS n")
        assert cluster.value("TABLE t") == 1
        with flight(cluster) as connection, connection.cursor() as cursor:
            cursor.execute("TABLE t")
            assert cursor.fetchall() == [(1,)]
        with open_http(f"{cluster.http_url}/api/queries", ("admin", cluster.password)) as answer:
            assert answer.status == 200


@pytest.mark.parametrize("absent, other", [(2, 0), (1, 2), (0, 1)])
def test_a_stores_address_that_leads_to_another_store_is_only_an_outage(start_cluster, absent, other):
    cluster = start_cluster(stores=3)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    store, epoch = cluster.stores[absent], "SELECT split_part(max(query_id), '_', 1) FROM system.queries"
    before = cluster.value(epoch)
    store.kill()
    relay = Relay(cluster.stores[other].host, cluster.store_port, at=(store.host, cluster.store_port))
    wait_until(lambda: relay.connections >= 10 or not cluster.coordinator.is_running(), "nodes to reach the wrong store")
    if absent == 2:
        cluster.query("CREATE TABLE meanwhile AS TABLE t")
    relay.close()
    store.start()
    assert cluster.coordinator.is_running()
    cluster.query("INSERT INTO t VALUES (2)")
    assert (cluster.value("SELECT sum(n) FROM t"), cluster.value(epoch)) == (3, before)
