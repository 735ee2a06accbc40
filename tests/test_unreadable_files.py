"""A store's disk gives EIO for one file. That is damage to the file, and no outage of the store."""
import stat
import time

import pytest
from harness import paths_under, wait_until
from harness.cluster import preloading
from test_store_upkeep import NO_CACHE, comes_true, data_files, end_of_log, is_ready, rows_or_error, stop, with_small_files

# A file that has the sticky bit stands for one with a bad block: it cannot be read, but it can be replaced.
BAD_BLOCKS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/stat.h>
int open64(const char *path, int flags, int mode) {
    struct stat found;
    if (stat(path, &found) == 0 && S_ISREG(found.st_mode) && found.st_mode & S_ISVTX) return errno = EIO, -1;
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}"""
# The same file can be opened, as is usual with a bad block.
BAD_READS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <sys/stat.h>
long pread64(int file, void *buffer, unsigned long length, long offset) {
    struct stat found;
    if (fstat(file, &found) == 0 && S_ISREG(found.st_mode) && found.st_mode & S_ISVTX) return errno = EIO, -1;
    return ((long (*)(int, void *, unsigned long, long))dlsym(RTLD_NEXT, "pread64"))(file, buffer, length, offset);
}"""
# Its inode cannot be read either.
BAD_INODES = BAD_BLOCKS + r"""
int statx(int folder, const char *path, int flags, unsigned mask, struct statx *found) {
    int outcome = ((int (*)(int, const char *, int, unsigned, struct statx *))dlsym(RTLD_NEXT, "statx"))(folder, path, flags, mask, found);
    if (outcome == 0 && S_ISREG(found->stx_mode) && found->stx_mode & S_ISVTX) return errno = EIO, -1;
    return outcome;
}"""


def start_with_bad_blocks(start_cluster, folder, stores=2, fault=BAD_BLOCKS):
    cluster = start_cluster(start=False, workers=1, stores=stores, worker_options=NO_CACHE)
    environment = preloading(folder, fault)
    for store in cluster.stores:
        store.environment |= environment
    return with_small_files(cluster.restore(), 16)


def make_unreadable(file):
    file.chmod(stat.S_ISVTX | 0o600)


def test_a_copy_that_the_disk_cannot_read_is_repaired(start_cluster, tmp_path):
    cluster = start_with_bad_blocks(start_cluster, tmp_path)
    files = data_files(cluster.stores[0])
    sound = {file: file.read_bytes() for file in files}
    for file in files:
        file.write_bytes(bytes(len(sound[file])))
    assert cluster.value("SELECT sum(a * a) FROM t") == 16
    assert comes_true(lambda: any(file.read_bytes() == sound[file] for file in files), 20), "the control: zeroed copies are repaired"

    stop(cluster.coordinator, *cluster.workers)
    for file in files:
        file.write_bytes(sound[file])
        make_unreadable(file)
    assert cluster.restore().value("SELECT sum(a * a) FROM t") == 16
    assert comes_true(lambda: any(not file.stat().st_mode & stat.S_ISVTX for file in files), 30), "no unreadable copy was repaired"


@pytest.mark.parametrize("position, name", [(0, "root.json"), (1, "root-copy.json"), (0, "store.json"), (1, "store.json")])
def test_a_root_or_mark_that_the_disk_cannot_read_is_replaced(start_cluster, tmp_path, position, name):
    cluster = start_with_bad_blocks(start_cluster, tmp_path)
    time.sleep(8)  # The commits that follow a write end.
    make_unreadable(cluster.stores[position].dir / "objects/catalog" / name)
    assert comes_true(lambda: rows_or_error(cluster, "INSERT INTO t VALUES (0)", 10) == "INSERT 0 1", 40), end_of_log(cluster.coordinator)


def test_one_unreadable_file_does_not_keep_every_table_closed_after_a_new_disk(start_cluster, tmp_path):
    cluster = start_with_bad_blocks(start_cluster, tmp_path)
    file = data_files(cluster.stores[0])[0]
    cluster.query("CREATE TABLE other AS SELECT 7 AS a")
    for has_bad_block in False, True:
        stop(cluster.coordinator)
        if has_bad_block:
            make_unreadable(file)
        cluster.stores[1].restart(wipe_disk=True)
        cluster.coordinator.start()
        assert comes_true(lambda: rows_or_error(cluster, "TABLE other", 5) == [(7,)], 60), end_of_log(cluster.coordinator)
    assert not is_ready(cluster), "one file has no second copy"
    file.chmod(0o600)
    wait_until(lambda: is_ready(cluster), "/ready")
    assert len(data_files(cluster.stores[1])) == len(data_files(cluster.stores[0]))


def test_unreadable_metadata_is_passed_over_and_repaired(start_cluster, tmp_path):
    cluster = start_with_bad_blocks(start_cluster, tmp_path, fault=BAD_READS)
    unreadable = []
    for store in cluster.stores:
        stop(cluster.coordinator)
        files = paths_under(store.dir / "objects/tables", "*.avro")
        for file in files:
            make_unreadable(file)
        assert cluster.restore().value("SELECT sum(a * a) FROM t") == 16
        met = [file for file in files if str(file.relative_to(store.dir / "objects")) in store.log()]
        wait_until(lambda met=met: not any(file.stat().st_mode & stat.S_ISVTX for file in met), "the repairs")
        unreadable += met
        for file in files:
            file.chmod(0o600)
    assert unreadable


def test_a_file_whose_inode_cannot_be_read_fails_no_listing_and_is_repaired(start_cluster, tmp_path):
    cluster = start_with_bad_blocks(start_cluster, tmp_path, fault=BAD_INODES)
    stop(cluster.coordinator)
    make_unreadable(file := data_files(cluster.stores[0])[0])
    cluster.restore()
    wait_until(lambda: is_ready(cluster) and not file.stat().st_mode & stat.S_ISVTX, "the repair")
    assert cluster.value("SELECT sum(a * a) FROM t") == 16


@pytest.mark.parametrize("stores", [1, 2])
def test_a_lease_that_the_disk_cannot_read_expires(start_cluster, tmp_path, stores):
    cluster = start_with_bad_blocks(start_cluster, tmp_path, stores)
    cluster.coordinator.options.append("--standby")
    cluster.coordinator.restart()
    cluster.restore().coordinator.kill()
    # No renewal is on its way after this.
    cluster.stores[0].kill()
    make_unreadable(cluster.stores[0].dir / "objects/catalog/lease.json")
    assert cluster.restore().value("SELECT sum(a * a) FROM t") == 16
