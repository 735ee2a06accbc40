"""A store that holds no root is given a new disk, or its disk is slow. The cluster goes on without it meanwhile."""
import shutil
from contextlib import suppress

import pytest

from harness import wait_until
from harness.clients import http
from harness.cluster import preloading
from harness.slowness import Disk
from test_catching_up import Clients, files_of, lose_disk, terms, without_caches
from test_lost_store import CREATE, INSERT, NO_CACHE, SQUARES, add_files_holding, added_files_of, count_in_log, delete_added_files, has_two_copies_of_each_file, readmit

# While the file that $HOLD names exists, no table's file reaches its place, though the store's mark does.
HOLD_TABLES = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int mkdir(const char *path, mode_t mode) {
    while (strstr(path, "objects/tables") && !chmod(getenv("HOLD"), 0700)) usleep(10000);
    return ((__typeof__(mkdir) *)dlsym(RTLD_NEXT, "mkdir"))(path, mode);
}
"""


def readiness(cluster):
    with suppress(OSError):
        return http(f"{cluster.http_url}/ready")[0]


def begin_a_refill(cluster, store, tmp_path):
    """It is held up at its first file, until the path that is returned is deleted."""
    hold = tmp_path / "hold"
    hold.touch(0o600)
    store.environment |= preloading(tmp_path, HOLD_TABLES) | {"HOLD": str(hold)}
    store.restart(wipe_disk=True)
    wait_until(lambda: hold.stat().st_mode & 0o100, "the first copy to be held up")
    return hold


def read_from_the_new_disk(cluster, store):
    """Its neighbours lose their disks in turn, so every file that it shares with them comes from it."""
    wait_until(lambda: readiness(cluster) == 200, "the cluster to be ready")
    position = cluster.stores.index(store)
    for neighbour in cluster.stores[position - 1], cluster.stores[(position + 1) % len(cluster.stores)]:
        lose_disk(cluster, neighbour)
        wait_until(lambda: readiness(cluster) == 200, "the cluster to be ready")
    return without_caches(cluster)


def test_no_statement_fails_while_a_new_disk_is_refilled(start_cluster, tmp_path):
    cluster = start_cluster(stores=4, **NO_CACHE)
    store, clients = cluster.stores[3], Clients(cluster, [cluster.coordinator])
    clients.excused = ()

    def replace_the_disk(_):
        clients.wait_for_a_write()
        wait_until(lambda: files_of(store), "the store to have a file")
        hold = begin_a_refill(cluster, store, tmp_path)
        clients.wait_for_a_write()
        clients.read()
        assert readiness(cluster) == 503 and not files_of(store)
        readmit(cluster, hold.unlink)

    clients.run_through(replace_the_disk, rounds=2)
    assert terms([cluster.coordinator]) == 1
    wait_until(lambda: has_two_copies_of_each_file(cluster.stores), "two copies of each file")
    read_from_the_new_disk(cluster, store)
    clients.read()


@pytest.mark.parametrize("meanwhile", ["the coordinator dies", "the disk is lost again", "the store restarts"])
def test_a_refill_outlasts_another_fault(start_cluster, tmp_path, meanwhile):
    cluster = start_cluster(workers=1, stores=3, **NO_CACHE)
    store = cluster.stores[2]
    cluster.query("CREATE TABLE t (n bigint)")
    add_files_holding(cluster, 1)
    cluster.query(f"{INSERT}; {CREATE.replace('TABLE t', 'TABLE dropped')}")
    hold = begin_a_refill(cluster, store, tmp_path)
    if meanwhile == "the coordinator dies":
        cluster.coordinator.restart(wipe_disk=True)
        cluster.wait_for_workers(1)
    else:
        store.restart(wipe_disk="lost" in meanwhile)
    cluster.query(f"{INSERT}; DROP TABLE dropped")
    assert cluster.value(SQUARES) == 1312 and readiness(cluster) == 503 and not files_of(store)
    readmit(cluster, hold.unlink)
    wait_until(lambda: has_two_copies_of_each_file(cluster.stores), "two copies of each file")
    assert read_from_the_new_disk(cluster, store).value(SQUARES) == 1312


def test_a_refill_that_a_successor_goes_on_with_leaves_no_earlier_file_of_a_name(start_cluster, tmp_path):
    """The new disk has been given files that another tool then replaces, which only the first coordinator has seen."""
    cluster = start_cluster(workers=1, stores=3, **NO_CACHE)
    store = cluster.stores[2]
    cluster.query("CREATE TABLE t (n bigint)")
    add_files_holding(cluster, 1)
    earlier = store.copy_disk(tmp_path / "earlier")
    hold = begin_a_refill(cluster, store, tmp_path)
    store.kill()
    delete_added_files(cluster, cluster.stores[:2])
    add_files_holding(cluster, 2)
    cluster.coordinator.kill()
    shutil.copytree(earlier / "objects/tables", store.dir / "objects/tables")
    assert added_files_of(store)
    hold.unlink()
    readmit(cluster, cluster.restore)
    assert read_from_the_new_disk(cluster, store).value(SQUARES) == 48


def test_the_loss_of_a_neighbour_during_a_refill_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, stores=4)
    cluster.query(CREATE)
    hold = begin_a_refill(cluster, cluster.stores[2], tmp_path)
    cluster.stores[3].restart(wipe_disk=True)
    hold.unlink()
    assert cluster.coordinator.wait() != 0
    assert not count_in_log(cluster, "a store has caught up") and terms([cluster.coordinator]) == 1


def test_a_store_whose_disk_is_slow_is_left_out_until_it_is_quick_again(start_cluster, tmp_path):
    cluster = start_cluster(start=False, workers=1, stores=3, **NO_CACHE)
    store = cluster.stores[2]
    disk = Disk(store, tmp_path / "disk")
    cluster.restore().query(CREATE)
    writes = []
    with disk.slow():
        wait_until(lambda: writes.append(cluster.query(INSERT)) or count_in_log(cluster, "going on without a store"), "its exclusion", timeout_s=180)
        held = files_of(store)
        writes.append(cluster.query(INSERT))
        assert disk.has_delayed_a_call()
        assert cluster.value(SQUARES) == 650 * (1 + len(writes))
    wait_until(lambda: readiness(cluster) == 200 and files_of(store) - held, "the store to catch up")
    wait_until(lambda: has_two_copies_of_each_file(cluster.stores), "two copies of each file")
