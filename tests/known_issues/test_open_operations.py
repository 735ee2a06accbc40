"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import shutil
import subprocess
import time
from contextlib import contextmanager

import pytest
from harness import BINARY
from harness.cluster import base_environment
from test_store_upkeep import back_up, restore, rows_or_error, stop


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
