"""Open bugs of stores' disks. Each test asserts what should hold."""
import pytest
from harness import wait_until
from harness.cluster import preloading
from test_commit_dates import cluster_that_loses_the_second_store, has_marker, leave_in_the_middle_of_a_commit
from test_store_upkeep import comes_true, data_files, is_ready, rows_or_error, serves_or_exits, stop, with_small_files


BAD_FOLDERS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/stat.h>
void *opendir(const char *path) {
    struct stat found;
    if (stat(path, &found) == 0 && (found.st_mode & 07777) == 01700) return errno = EIO, (void *)0;
    return ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}"""


@pytest.mark.xfail(reason="op5 in journal/open-bugs.md")
def test_op5_a_folder_that_one_store_cannot_list_does_not_keep_other_files_from_being_copied(start_cluster, tmp_path):
    cluster = start_cluster(start=False, workers=1, stores=2)
    cluster.stores[0].environment |= preloading(tmp_path, BAD_FOLDERS)
    stop(with_small_files(cluster.restore()).coordinator)
    hidden, lost, *_ = data_files(cluster.stores[0])
    hidden.parent.chmod(0o1700)
    lost.unlink()
    cluster.restore()
    assert comes_true(lost.exists, 15)


@pytest.mark.xfail(reason="kn61 in journal/open-bugs.md")
def test_kn61_a_session_outlasts_the_return_of_an_empty_store(start_cluster):
    cluster = with_small_files(start_cluster(workers=1, stores=2))
    connection = cluster.connect()
    cluster.stores[1].restart(wipe_disk=True)
    wait_until(lambda: rows_or_error(cluster, "INSERT INTO t VALUES (2)") == "INSERT 0 1" and is_ready(cluster), "the store to catch up")
    connection.execute("TABLE t")


@pytest.mark.xfail(reason="kn61 in journal/open-bugs.md")
def test_kn61_a_cluster_starts_though_the_first_store_loses_its_disk_after_a_withdrawal(start_cluster):
    cluster, relay = cluster_that_loses_the_second_store(start_cluster, 1)
    reader = cluster.connect()
    leave_in_the_middle_of_a_commit(cluster, relay)
    wait_until(lambda: not has_marker(cluster, 0), "the withdrawal")
    reader.execute("SELECT n, now() FROM t")
    cluster.coordinator.kill()
    cluster.stores[0].restart(wipe_disk=True)
    relay.heal()
    cluster.coordinator.start()
    assert serves_or_exits(cluster)
