"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import re
import shutil
import stat
import subprocess
import time
from contextlib import contextmanager

import pytest
from harness import BINARY
from harness.cluster import base_environment, preloading
from test_store_upkeep import NO_CACHE, back_up, comes_true, data_files, end_of_log, rows_or_error, serves_or_exits, start_drill, stop, with_small_files

# It takes a few seconds, so that a backup finds it under way.
SLOW = "SELECT n FROM source WHERE md5(repeat(n::text, 3000)) <> ''"
ROWS = 100_000


def restore(cluster, backup):
    """The manual's three steps."""
    stop(cluster.coordinator)
    stop(*cluster.stores)
    for store in cluster.stores:
        store.swap_disk(backup / store.name).start()
    assert cluster.coordinator.start().wait() != 0
    cluster.coordinator.options += ["--restore-revision", re.findall(r"--restore-revision (\d+)", cluster.coordinator.log())[-1]]
    return cluster.restore()


def with_location(cluster, folder):
    folder.mkdir()
    cluster.query(f"CREATE LOCATION exports '{folder}' WITH (writable)")
    cluster.query(f"CREATE TABLE source AS SELECT n FROM generate_series(1, {ROWS}) AS s(n)")
    return cluster


@pytest.mark.xfail(strict=False, reason="op1 in journal/open-bugs.md")
def test_op1_a_drill_does_not_write_over_the_live_clusters_later_export(start_cluster, tmp_path):
    live, report = with_location(start_cluster(workers=1), tmp_path / "exports"), tmp_path / "exports/report.csv"
    live.query(f"SUBMIT JOB 'monday' AS COPY (SELECT 'monday' AS day, count(*) FROM ({SLOW}) AS s) TO '{report}'")
    during = back_up(live, tmp_path / "during")
    live.query("WAIT FOR JOB 'monday'")
    after = back_up(live, tmp_path / "after")
    live.query(f"COPY (SELECT 'tuesday' AS day, 1 AS count) TO '{report}'")
    for backup in after, during:
        rows_or_error(start_drill(start_cluster, live, backup), "WAIT FOR JOB 'monday'", 30)
        assert "tuesday" in report.read_text(), f"a drill from the backup {backup.name} the job replaced a later export"


@pytest.mark.xfail(strict=False, reason="op1 in journal/open-bugs.md")
def test_op1_a_restore_does_not_append_a_jobs_export_again(start_cluster, tmp_path):
    cluster, folder = with_location(start_cluster(workers=1), tmp_path / "exports"), tmp_path / "exports/rows"
    cluster.query(f"SUBMIT JOB 'once' AS COPY ({SLOW}) TO '{folder}/' (FORMAT parquet, APPEND)")
    backup = back_up(cluster, tmp_path / "backup")
    cluster.query("WAIT FOR JOB 'once'")
    assert cluster.value(f"SELECT count(*) FROM read_parquet('{folder}/')") == ROWS
    rows_or_error(restore(cluster, backup), "WAIT FOR JOB 'once'", 30)
    assert cluster.value(f"SELECT count(*) FROM read_parquet('{folder}/')") == ROWS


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


def start_with_bad_blocks(start_cluster, folder, stores=2):
    cluster = start_cluster(start=False, workers=1, stores=stores, worker_options=NO_CACHE)
    environment = preloading(folder, BAD_BLOCKS)
    for store in cluster.stores:
        store.environment |= environment
    return with_small_files(cluster.restore(), 16)


def make_unreadable(file):
    file.chmod(stat.S_ISVTX | 0o600)


@pytest.mark.xfail(strict=False, reason="op5 in journal/open-bugs.md")
def test_op5_a_copy_that_the_disk_cannot_read_is_repaired(start_cluster, tmp_path):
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


@pytest.mark.xfail(strict=False, reason="op5 in journal/open-bugs.md")
@pytest.mark.parametrize("position, name", [(0, "root.json"), (1, "root-copy.json")])
def test_op5_a_root_that_the_disk_cannot_read_is_replaced_by_its_copy(start_cluster, tmp_path, position, name):
    cluster = start_with_bad_blocks(start_cluster, tmp_path)
    time.sleep(8)  # The commits that follow a write end.
    make_unreadable(cluster.stores[position].dir / "objects/catalog" / name)
    assert comes_true(lambda: rows_or_error(cluster, "INSERT INTO t VALUES (0)", 10) == "INSERT 0 1", 40), end_of_log(cluster.coordinator)


@pytest.mark.xfail(strict=False, reason="op5 in journal/open-bugs.md")
def test_op5_one_unreadable_file_does_not_keep_every_table_closed_after_a_new_disk(start_cluster, tmp_path):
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


@pytest.mark.xfail(strict=False, reason="op7 in journal/open-bugs.md")
def test_op7_restore_revision_that_is_left_in_place_gives_up_nothing_more(start_cluster, tmp_path):
    cluster = start_cluster(workers=2)
    coordinator, [store] = cluster.coordinator, cluster.stores
    cluster.query("CREATE TABLE t AS SELECT 1 AS a")
    backup = back_up(cluster, tmp_path / "backup")
    cluster.query("INSERT INTO t VALUES (2)")
    stop(coordinator)
    shutil.copytree(coordinator.dir, tmp_path / "coordinator")
    restore(cluster, backup).query("INSERT INTO t VALUES (3)")
    time.sleep(1)

    # The machine of the store and the coordinator goes back to just before step 3. The listed workers are a little late.
    options = coordinator.options
    for has_option in False, True:
        for node in cluster.nodes:
            node.kill()
        store.swap_disk(backup / store.name).start()
        coordinator.options = options if has_option else options[:-2]
        coordinator.swap_disk(tmp_path / "coordinator").start().should_run = False
        time.sleep(3)
        for worker in cluster.workers:
            worker.start()
        time.sleep(3)
        assert rows_or_error(cluster, "TABLE t", 5) != [(1,)], "the row 3 was given up, though both listed workers remember it"


@pytest.mark.xfail(strict=False, reason="op8 in journal/open-bugs.md")
def test_op8_a_coordinator_starts_though_a_store_is_too_full_to_catch_up(start_cluster, small_disk):
    cluster = start_cluster(start=False, workers=1, stores=3)
    third = cluster.stores[2]
    third.dir = small_disk / "store"
    cluster.restore()
    for table, rows in ("fits", 1000), ("large", 1_500_000):
        third.kill()
        cluster.query(f"CREATE TABLE {table} AS SELECT md5(n::text) AS a, md5((-n)::text) AS b FROM generate_series(1, {rows}) AS s(n)")
        third.start()
        time.sleep(5)
        assert cluster.value(f"SELECT count(*) FROM {table}") == rows
        stop(cluster.coordinator)
        cluster.coordinator.start()
        assert serves_or_exits(cluster), end_of_log(cluster.coordinator)
        cluster.query(f"DROP TABLE {table}")


@pytest.mark.xfail(strict=False, reason="op10 in journal/open-bugs.md")
def test_op10_a_worker_that_served_a_drill_does_not_stop_the_live_cluster(start_cluster, tmp_path):
    live = start_cluster(workers=2)
    backup = back_up(live, tmp_path / "backup")
    with_small_files(live)
    drill = start_drill(start_cluster, live, backup)
    stop(*drill.nodes)
    assert live.value("SELECT count(*) FROM t") == 8
    [spare] = drill.workers
    spare.options = live.workers[0].options
    spare.start().should_run = live.coordinator.should_run = False
    time.sleep(5)
    assert rows_or_error(live, "SELECT count(*) FROM t") == [(8,)], end_of_log(live.coordinator)


@contextmanager
def up(home):
    """Gives whether the local cluster has started."""
    command = [BINARY, "up", "--home", home, "--workers", "1", "--cores", "1", "--memory", "256MiB"]
    with subprocess.Popen(command, env=base_environment(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            yield "is up" in process.stdout.readline()
        finally:
            process.terminate()
