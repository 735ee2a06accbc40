"""The two waits that only an operator may have to end: each begins exactly where safety needs it, and loses nothing."""
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest

from harness import wait_until
from test_old_disks import listed_workers, names_of, this_life_of, wait_until_it_waits_for
from test_replaced_coordinator import run_at


def failed_over(start_cluster, workers, lost):
    """Returns a cluster and its standby, which serves since the coordinator was killed with `lost` workers."""
    cluster = start_cluster(start=False, workers=workers, coordinator_options=["--standby"])
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options))
    for worker in cluster.workers:
        worker.options[1] += f",{standby.host}:{cluster.worker_port}"
    for node in cluster.nodes[:-1]:
        node.start()
    cluster.wait_for_workers(workers)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    standby.start()
    for node in cluster.coordinator, *cluster.workers[:lost]:
        node.kill()
    run_at(standby, cluster, "TABLE t")
    cluster.host = standby.host
    return cluster, standby


@pytest.mark.parametrize(("workers", "lost"), [(2, 0), (3, 1), (4, 1)])
def test_a_standby_writes_unaided_if_over_half_of_the_workers_are_left(start_cluster, workers, lost):
    cluster, _ = failed_over(start_cluster, workers, lost)
    cluster.query("INSERT INTO t SELECT n + 1 FROM t")
    assert cluster.query("SELECT n FROM t ORDER BY n") == [(1,), (2,)]


@pytest.mark.parametrize(("workers", "lost"), [(2, 1), (3, 2), (4, 2)])
@pytest.mark.parametrize("remedy", ["one worker returns", "recover"])
def test_otherwise_it_serves_reads_and_a_write_waits_and_then_lands_once(start_cluster, workers, lost, remedy):
    cluster, standby = failed_over(start_cluster, workers, lost)
    with ThreadPoolExecutor(1) as pool:
        write = pool.submit(cluster.query, "INSERT INTO t VALUES (2)")
        wait_until_it_waits_for(standby, cluster.workers[:lost])
        assert not wait([write], timeout=2).done
        assert cluster.query("TABLE t") == [(1,)]
        {"one worker returns": cluster.workers[0].start, "recover": cluster.recover}[remedy]()
        write.result()
    assert cluster.query("SELECT n FROM t ORDER BY n") == [(1,), (2,)]


def cut_the_power(cluster, returning_workers):
    for node in cluster.nodes:
        node.kill()
    cluster.coordinator.log_path.unlink()
    for node in cluster.coordinator, *cluster.stores, *returning_workers:
        node.start()


@pytest.mark.parametrize("restarted", [0, 1])
def test_a_lost_worker_holds_up_no_start_while_one_store_of_the_root_has_kept_running(start_cluster, restarted):
    cluster = start_cluster(workers=2, stores=2)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    cluster.coordinator.kill(wipe_disk=True)
    cluster.workers[0].kill()
    cluster.stores[restarted].restart()
    cluster.coordinator.start()
    cluster.wait_for_workers(1)
    cluster.query("INSERT INTO t VALUES (2)")
    assert "crossdock recover" not in this_life_of(cluster.coordinator)


@pytest.mark.parametrize("remedy", ["it returns empty", "recover"])
def test_a_lost_worker_holds_up_one_start_after_a_power_cut_and_no_other(start_cluster, remedy):
    cluster = start_cluster(workers=3, stores=2)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    lost, *left = cluster.workers
    cut_the_power(cluster, left)
    wait_until_it_waits_for(cluster.coordinator, [lost])
    with pytest.raises(psycopg.OperationalError):
        cluster.connect()
    if remedy == "recover":
        cluster.recover()
    else:
        lost.restart(wipe_disk=True)
        left.append(lost)
    cluster.wait_for_workers(len(left))
    cluster.query("INSERT INTO t VALUES (2)")
    wait_until(lambda: listed_workers(cluster) == names_of(left), "the root to list those that are left")
    cut_the_power(cluster, left)
    cluster.wait_for_workers(len(left))
    assert cluster.query("SELECT n FROM t ORDER BY n") == [(1,), (2,)]
