"""Disks that fail, on nodes that still answer."""
import errno
import hashlib
import re
import time
from contextlib import suppress

import pytest
from harness import Reading, wait_until
from harness.cluster import preloading
from test_old_disks import remembered_by
from test_standby import Pair

# Once the file FAIL_FROM exists, opening a file under FAIL_UNDER fails with FAIL_WITH. For EROFS, only if that is to write it.
# For 0, it hangs. Each such call leaves FAIL_FROM.hit.
FAILING_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    int error = atoi(getenv("FAIL_WITH")), is_write = flags & 3;
    if (strstr(path, getenv("FAIL_UNDER")) && (is_write || error != EROFS) && access(getenv("FAIL_FROM"), F_OK) == 0) {
        char hit[4096];
        snprintf(hit, sizeof hit, "%s.hit", getenv("FAIL_FROM"));
        mkdir(hit, 0700);
        while (!error) sleep(1);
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


# Opening a table's Parquet file to read it takes 17 s, once the file SLOW_FROM exists.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    if (strstr(path, "/tables/") && strstr(path, ".parquet") && !(flags & 3) && access(getenv("SLOW_FROM"), F_OK) == 0) sleep(17);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}"""


def test_a_query_waits_for_a_disk_that_is_very_slow(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, stores=2, worker_options=["--cache-limit", "0"], start=False)
    environment = preloading(tmp_path, SLOW_DISK) | {"SLOW_FROM": str(tmp_path / "slow")}
    for store in cluster.stores:
        store.environment |= environment
    cluster.restore().query("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) AS s(n)")
    cluster.query("EXPLAIN SELECT sum(n * n) FROM t")
    (tmp_path / "slow").touch()
    began = time.monotonic()
    assert cluster.value("SELECT sum(n * n) FROM t") == 333_833_500
    assert time.monotonic() - began >= 17


def start_with_slow_spools(cluster, folder):
    source = SLOW_DISK.replace('strstr(path, "/tables/") && strstr(path, ".parquet")', 'strstr(path, "/spool/")')
    environment = preloading(folder, source) | {"SLOW_FROM": str(folder)}
    for store in cluster.stores:
        store.environment |= environment
    return cluster.restore()


def test_a_query_waits_for_a_spool_that_is_very_slow_on_every_store(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, stores=2, worker_options=["--copy-memory-limit", "0", "--spill-limit", "1MiB"], start=False)
    with start_with_slow_spools(cluster, tmp_path).connect() as connection:
        began = time.monotonic()
        assert connection.execute("SELECT count(DISTINCT md5(n::text)) FROM generate_series(1, 300000) AS s(n)").fetchall() == [(300_000,)]
        assert time.monotonic() - began >= 17


@pytest.mark.long
@pytest.mark.timeout(1200)
def test_a_large_result_arrives_whole_from_a_spool_that_is_very_slow_on_every_store(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, stores=2, start=False)
    with start_with_slow_spools(cluster, tmp_path).connect() as connection:
        began = time.monotonic()
        rows = connection.execute("SELECT md5(n::text) FROM generate_series(1, 3000000) AS s(n)")
        assert time.monotonic() - began >= 17
        missing = {hashlib.md5(b"%d" % n).hexdigest() for n in range(1, 3_000_001)}
        missing.difference_update(digest for digest, in rows)
        assert (rows.rowcount, len(missing)) == (3_000_000, 0)


def stand_by_with_a_disk_that_can_fail(pair, error, folder):
    standby = pair.coordinators[1]
    fail = give_a_disk_that_can_fail(standby, error, folder)
    standby.restart()
    wait_until(lambda: standby.log().count("standing by") >= 2, "it to stand by again")
    return fail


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
            assert fail.with_suffix(".hit").exists()
            writer.connection.close()
            assert reader.execute("SELECT n FROM t").fetchall() == [(7,)]
        finally:
            fail.unlink()
    cluster.query("CREATE SCHEMA mended")


@pytest.mark.parametrize("fault", ["fails", "hangs"])
def test_a_standby_whose_own_disk_fails_takes_over(start_cluster, tmp_path, fault):
    pair = Pair(start_cluster)
    serving, standby = pair.coordinators
    fail = stand_by_with_a_disk_that_can_fail(pair, errno.EIO if fault == "fails" else 0, tmp_path)
    fail.touch()
    pair.cluster.query("CREATE VIEW v AS SELECT 7 AS n")
    wait_until(fail.with_suffix(".hit").exists, "the standby to meet the fault")
    serving.kill()
    wait_until(lambda: "serving clients" in standby.log(), "the standby to take over")
    with pair.connect() as connection:
        connection.execute("CREATE TABLE t AS SELECT n FROM v")
        assert connection.execute("SELECT n FROM t").fetchall() == [(7,)]


def unrecorded_revision(node):
    """The latest revision that the node has heard of and failed to write to its disk."""
    return max(map(int, re.findall(r"cannot record .* revision=(\d+)", node.log())), default=0)


def test_a_standby_whose_own_disk_has_failed_still_notices_a_store_that_goes_back(start_cluster, tmp_path):
    pair = Pair(start_cluster)
    cluster, (serving, standby) = pair.cluster, pair.coordinators
    fail = stand_by_with_a_disk_that_can_fail(pair, errno.EIO, tmp_path)
    backup = cluster.stores[0].copy_disk(tmp_path / "backup")
    fail.touch()
    cluster.query("CREATE VIEW v AS SELECT 7 AS n")
    committed = int(remembered_by(serving).split()[2])
    wait_until(lambda: unrecorded_revision(standby) >= committed, "the standby to hear of that commit")
    for node in serving, *cluster.workers:
        node.kill(wipe_disk=True)
    cluster.stores[0].swap_disk(backup).start()
    for worker in cluster.workers:
        worker.start()
    assert standby.wait() != 0 and "gone back to an older copy" in standby.log()


def test_a_holder_of_the_lease_whose_own_disk_hangs_ends_on_sigterm(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinator_options=["--standby"], start=False)
    coordinator = cluster.coordinator
    fail = give_a_disk_that_can_fail(coordinator, 0, tmp_path)
    cluster.restore()
    fail.touch()
    cluster.query("CREATE SCHEMA s")
    assert fail.with_suffix(".hit").exists()
    coordinator.terminate()
    wait_until(lambda: not coordinator.is_running(), "the coordinator to end")
    assert coordinator.wait() == 0
