"""Disks that fail, on nodes that still answer."""
import errno
from contextlib import suppress

import psycopg
import pytest
from harness import Reading, wait_until
from harness.cluster import preloading
from test_standby import Pair

# Once the file FAIL_FROM exists, opening a file under FAIL_UNDER fails with FAIL_WITH. For EROFS, only if that is to write it.
FAILING_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    int error = atoi(getenv("FAIL_WITH")), is_write = flags & 3;
    if (strstr(path, getenv("FAIL_UNDER")) && (is_write || error != EROFS) && access(getenv("FAIL_FROM"), F_OK) == 0) {
        errno = error;
        return -1;
    }
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}"""


def give_a_disk_that_can_fail(node, error, folder):
    """It counts from the node's next start. Returns a path whose creation makes the disk fail."""
    settings = {"FAIL_UNDER": f"{node.dir}/", "FAIL_WITH": str(error), "FAIL_FROM": str(folder / "fail")}
    node.environment |= preloading(folder, FAILING_DISK) | settings
    return folder / "fail"


@pytest.mark.xfail(strict=True, raises=psycopg.errors.QueryCanceled, reason="the commit lands on the first store, and reads wait for its copy")
def test_reads_go_on_after_a_commit_is_tried_while_the_second_store_is_read_only(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, stores=2, start=False)
    fail = give_a_disk_that_can_fail(cluster.stores[1], errno.EROFS, tmp_path)
    cluster.restore().query("CREATE TABLE t AS SELECT 7 AS n")
    root = cluster.stores[0].dir / "objects/catalog/root.json"
    with cluster.connect() as reader:
        reader.execute("SET statement_timeout = '15s'")
        fail.touch()
        try:
            before, writer = root.read_bytes(), Reading(cluster, "CREATE VIEW v AS SELECT 1")
            with suppress(AssertionError):
                wait_until(lambda: root.read_bytes() != before, "the commit to reach the first store", timeout_s=20)
            writer.connection.close()
            assert reader.execute("SELECT n FROM t").fetchall() == [(7,)]
        finally:
            fail.unlink()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it cannot take the lease without reading its own checkpoint")
def test_a_standby_whose_own_disk_fails_takes_over(start_cluster, tmp_path):
    pair = Pair(start_cluster)
    serving, standby = pair.coordinators
    fail = give_a_disk_that_can_fail(standby, errno.EIO, tmp_path)
    standby.restart()
    wait_until(lambda: standby.log().count("standing by") >= 2, "it to stand by again")
    fail.touch()
    serving.kill()
    wait_until(lambda: "coordinating" in standby.log(), "the standby to take over", timeout_s=20)
