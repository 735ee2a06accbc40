"""A successor reaches neither the old coordinator nor its workers, so nobody can tell that one that it has been replaced."""
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from harness import Relay, wait_until
from harness.cluster import preloading
from test_replaced_coordinator import PASSWORD, answers_given, asking, run_at

UNREACHABLE_HOSTS = """
#include <arpa/inet.h>
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
#define IS(host) (((struct sockaddr_in *)to)->sin_addr.s_addr == inet_addr(host))
int connect(int socket, const struct sockaddr *to, socklen_t length) {
    if (to->sa_family == AF_INET && (%s))
        return errno = EHOSTUNREACH, -1;
    return syscall(SYS_connect, socket, to, length);
}
"""
READ = "SELECT n FROM v"


def fill(cluster):
    """Returns a session at the first coordinator."""
    cluster.restore().query(f"CREATE USER eve PASSWORD '{PASSWORD}'")
    cluster.query("CREATE VIEW v AS SELECT 1 AS n")
    return cluster.connect()


def start_cut_off(cluster, workers):
    """Starts a successor that reaches neither the old coordinator nor `workers`."""
    options = list(cluster.coordinator.options)
    options[1] = ",".join(cluster.store_urls)
    hosts = " || ".join(f'IS("{node.host}")' for node in [cluster.coordinator, *workers])
    successor = cluster.add_node("coordinator", options)
    successor.environment = successor.environment | preloading(cluster.dir, UNREACHABLE_HOSTS % hosts)
    return successor.start()


def assert_it_takes_no_write(successor, cluster):
    run_at(successor, cluster, READ)
    wait_until(lambda: "may not know that it has been replaced" in successor.log(), "the successor to wait")
    url = cluster.url().replace(cluster.host, successor.host)
    with psycopg.connect(url, autocommit=True, options="-c statement_timeout=1s") as link, pytest.raises(psycopg.errors.QueryCanceled):
        link.execute("DROP VIEW v")


def recover_and_drop_everything(cluster, session):
    """Returns the successor, once the old coordinator has been seen to run on, and to give nothing that was dropped."""
    successor = start_cut_off(cluster, cluster.workers)
    assert_it_takes_no_write(successor, cluster)
    cluster.recover()
    run_at(successor, cluster, "DROP VIEW v")
    run_at(successor, cluster, "DROP USER eve")
    assert not answers_given({"a read": asking(session, READ), "a login": lambda: cluster.connect("eve", PASSWORD)})
    assert cluster.coordinator.is_running() and "has been replaced by" not in cluster.coordinator.log()
    return successor


def cut_off_from_a_store(start_cluster, number, **shape):
    """Returns a cluster whose coordinator has lost that store, and a session there."""
    cluster = start_cluster(start=False, **shape)
    relay, urls = Relay(cluster.stores[number].host, cluster.store_port), list(cluster.store_urls)
    urls[number] = f"http://{relay.address}"
    cluster.coordinator.options[1] = ",".join(urls)
    session = fill(cluster)
    relay.cut()
    return cluster, session


@pytest.mark.parametrize("stores, workers, left", [(1, 1, 1), (2, 1, 1), (2, 3, 1), (2, 1, 0)])
def test_workers_do_not_stand_in_for_the_first_store(start_cluster, stores, workers, left):
    cluster, session = cut_off_from_a_store(start_cluster, 0, stores=stores, workers=workers)
    for worker in cluster.workers[left:]:
        worker.kill()
    recover_and_drop_everything(cluster, session)


def test_the_old_coordinator_is_told_by_the_next_successor_that_reaches_it(start_cluster):
    cluster, session = cut_off_from_a_store(start_cluster, 0, workers=1)
    old, between = cluster.coordinator, recover_and_drop_everything(cluster, session)
    between.kill()
    old.should_run = False
    cluster.add_node("coordinator", list(between.options)).start()
    assert old.wait() != 0 and "replaced" in old.log()


def test_no_write_is_taken_while_the_old_coordinator_serves_from_a_first_store_that_was_replaced(start_cluster):
    cluster, session = cut_off_from_a_store(start_cluster, 1, stores=2, workers=3)
    empty = cluster.add_node("store", ["--port", cluster.store_port]).start()
    cluster.store_urls[0] = f"http://{empty.host}:{cluster.store_port}"
    cluster.recover("--moved")
    assert_it_takes_no_write(start_cut_off(cluster, cluster.workers), cluster)
    assert session.execute(READ).fetchall() == [(1,)]


def replaced_while_paused(cluster):
    """Every worker but the first joins the successor, which is returned."""
    successor = start_cut_off(cluster, cluster.workers[:1])
    for worker in cluster.workers[1:]:
        worker.options[1] += f",{successor.host}:{cluster.worker_port}"
        worker.restart()
    cluster.host = successor.host
    cluster.wait_for_workers(len(cluster.workers) - 1)
    return successor


def test_no_write_is_taken_while_half_of_the_workers_could_vouch_for_an_old_disk(start_cluster):
    cluster = start_cluster(workers=2)
    fill(cluster)
    cluster.coordinator.pause()
    assert_it_takes_no_write(replaced_while_paused(cluster), cluster)


@pytest.mark.parametrize("sql", [READ, "CREATE SCHEMA forked"])
def test_one_worker_of_three_that_was_never_told_does_not_vouch_for_an_old_disk(start_cluster, tmp_path, sql):
    cluster = start_cluster(workers=3)
    old, [store], session = cluster.coordinator, cluster.stores, fill(cluster)
    old.pause()
    backup = store.copy_disk(tmp_path / "backup")
    successor = replaced_while_paused(cluster)
    cluster.query("DROP VIEW v")
    for node in successor, *cluster.workers[1:]:
        node.kill()
    store.restore_snapshot(backup).start()
    old.resume()
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(session.execute, sql)
        done, _ = wait([answer], timeout=3)
        cluster.workers[1].start()
        assert not done and isinstance(answer.exception(), psycopg.OperationalError)
    assert old.wait() != 0
