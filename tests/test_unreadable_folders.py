"""A write's folder that one disk cannot list holds up nothing else."""
import pytest
from harness import wait_until
from harness.cluster import preloading
from test_store_upkeep import NO_CACHE, data_files, is_ready, stop, with_small_files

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


@pytest.mark.parametrize("loss", ["one file", "the other disk"])
def test_a_folder_that_one_store_cannot_list_does_not_keep_other_files_from_being_copied(start_cluster, tmp_path, loss):
    cluster = start_cluster(start=False, workers=1, stores=2, worker_options=NO_CACHE)
    bad, other = cluster.stores
    bad.environment = bad.environment | preloading(tmp_path, BAD_FOLDERS)
    stop(with_small_files(cluster.restore()).coordinator, bad)
    hidden, lost, *_ = data_files(bad)
    hidden.parent.chmod(0o1700)
    if loss == "one file":
        lost.unlink()
    else:
        other.kill(wipe_disk=True)
        lost = other.dir / lost.relative_to(bad.dir)
    cluster.restore()
    wait_until(lost.exists, "the copy")
    assert "cannot read a folder" in bad.log()
    assert cluster.value("SELECT sum(a * a) FROM t") == 8
    cluster.query("INSERT INTO t VALUES (1)")
    assert not is_ready(cluster)
    hidden.parent.chmod(0o700)
    wait_until(lambda: is_ready(cluster), "every file to have two copies")
    assert (other.dir / hidden.relative_to(bad.dir)).exists()
