"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import re
import shutil
import subprocess
import time
from contextlib import contextmanager

import pytest
from harness import BINARY
from harness.cluster import base_environment
from test_store_upkeep import back_up, rows_or_error, start_drill, stop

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


@contextmanager
def up(home):
    """Gives whether the local cluster has started."""
    command = [BINARY, "up", "--home", home, "--workers", "1", "--cores", "1", "--memory", "256MiB"]
    with subprocess.Popen(command, env=base_environment(), stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            yield "is up" in process.stdout.readline()
        finally:
            process.terminate()
