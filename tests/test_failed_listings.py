"""A listing that fails is no proof that a file is waste."""
from harness import wait_until
from harness.cluster import preloading
from test_store_upkeep import back_up, comes_true, data_files, restore, with_small_files

FAILS_ONCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/stat.h>
void *opendir(const char *path) {
    struct stat found;
    if (stat(path, &found) == 0 && (found.st_mode & 07777) == 01700) return chmod(path, 0700), errno = EIO, (void *)0;
    return ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
}"""


def test_one_failed_listing_of_a_folder_deletes_no_live_file(start_cluster, tmp_path):
    cluster = start_cluster(start=False, workers=1)
    [store], [worker] = cluster.stores, cluster.workers
    store.environment |= preloading(tmp_path, FAILS_ONCE)
    backup = back_up(cluster.restore(), tmp_path / "backup")
    cluster.query("CREATE SCHEMA given_up")
    restore(cluster, backup)
    with_small_files(cluster)
    file = data_files(store)[0]
    is_lost, has_failed = lambda: not file.exists(), lambda: file.parent.stat().st_mode & 0o7777 == 0o700
    assert not comes_true(is_lost, 5), "the sweep of the write itself"
    file.parent.chmod(0o1700)
    cluster.query("CALL expire_versions(t, 2)")
    assert not comes_true(is_lost, 8)
    # A worker that returns to a new coordinator is told which files exist, and that takes a listing.
    worker.kill()
    cluster.coordinator.restart()
    cluster.restore()
    wait_until(has_failed, "a listing to fail")
    worker.restart(wipe_disk=True)
    assert (cluster.restore().value("SELECT sum(a * a) FROM t"), is_lost()) == (8, False)
