"""A cluster that was once rebuilt from a backup keeps its witnesses. The first parameter of each test is its control."""
import subprocess
import time

import pytest
from harness import wait_until
from test_old_disks import VERSION, listed_workers, refusal, set_version
from test_store_upkeep import back_up, end_of_log, prepare_drill, rows_or_error, serves_or_exits, stop


def cp(*arguments):
    subprocess.run(["cp", *arguments], check=True)


def three_steps(cluster, backup, has_moved):
    coordinator = cluster.coordinator
    stop(coordinator)
    stop(*cluster.stores)
    for store in cluster.stores:
        store.swap_disk(backup / store.name).start()
    if has_moved:
        cluster.recover("--moved")
    coordinator.options += ["--restore-revision", refusal(coordinator.start())]
    coordinator.start()
    if not serves_or_exits(cluster, 5):
        cluster.recover()  # The backup lists the workers of other machines.
    assert serves_or_exits(cluster), end_of_log(coordinator)


@pytest.mark.parametrize("has_moved", [False, True])
def test_a_cluster_that_has_moved_to_new_machines_can_restore_an_earlier_backup(start_cluster, tmp_path, has_moved):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS a")
    backup = back_up(cluster, tmp_path / "backup")
    if has_moved:
        stop(cluster.coordinator)
        stop(*cluster.nodes)
        cluster = prepare_drill(start_cluster, cluster, backup, "--moved")
        cluster.recover()
    cluster.restore().query("DROP TABLE t")
    three_steps(cluster, backup, has_moved)
    assert rows_or_error(cluster, "SELECT sum(a * a) FROM t") == [(1,)], end_of_log(cluster.workers[0])


@pytest.mark.parametrize("is_listed", [False, True])
@pytest.mark.parametrize("was_recovered", [False, True])
def test_an_old_disk_is_refused_while_a_running_worker_remembers_more(start_cluster, tmp_path, was_recovered, is_listed):
    """The cluster was once rebuilt from a backup. Later the machine of its store and coordinator goes back to that."""
    cluster = start_cluster(workers=1)
    coordinator, [store], [first] = cluster.coordinator, cluster.stores, cluster.workers
    set_version(cluster, 1)
    if not is_listed:
        stop(first)
        wait_until(lambda: not listed_workers(cluster), "the worker to leave")
    stop(coordinator)
    cp("-a", store.dir, backup := tmp_path / "backup")
    coordinator.kill(wipe_disk=True)
    first.kill(wipe_disk=True)
    store.swap_disk(backup).start()
    if was_recovered:
        cluster.recover()
    cluster.add_worker()
    set_version(cluster.restore(), 2)
    time.sleep(1)

    coordinator.kill(wipe_disk=True)
    if is_listed:
        first.restart(wipe_disk=True)
    store.swap_disk(backup).start()
    coordinator.start()
    if serves_or_exits(cluster):
        time.sleep(5)
        assert rows_or_error(cluster, VERSION) != [(1,)], end_of_log(cluster.workers[1])
