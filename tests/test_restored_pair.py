"""The restore of a cluster that has a standby."""
import re
import subprocess
import time

import psycopg
import pytest
from harness import wait_until


def stop(*nodes):
    for node in nodes:
        node.terminate()
        node.wait()


def rows_or_error(cluster, sql, seconds=30, **options):
    try:
        with cluster.connect(connect_timeout=seconds, options=f"-c statement_timeout={seconds}s", **options) as connection:
            cursor = connection.execute(sql)
            return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error}"


def take_the_hint(coordinator):
    """Step 2 of a restore."""
    assert coordinator.start().wait() != 0
    coordinator.options += ["--restore-revision", re.findall(r"--restore-revision (\d+)", coordinator.log())[-1]]


@pytest.mark.parametrize("is_by_the_standby", [True, False], ids=["standby", "serving"])
def test_a_restored_cluster_outlasts_the_start_of_its_second_coordinator(start_cluster, tmp_path, is_by_the_standby):
    cluster = start_cluster(workers=0, coordinator_options=["--standby"])
    serving, [store] = cluster.coordinator, cluster.stores
    standby = cluster.add_node("coordinator", list(serving.options))
    cluster.add_worker(f"{serving.host}:{cluster.worker_port},{standby.host}:{cluster.worker_port}")
    cluster.restore().query("CREATE TABLE t AS SELECT 1 AS a")
    stop(standby, serving)
    subprocess.run(["cp", "-a", store.dir, tmp_path / "backup"], check=True)
    serving.start()
    cluster.wait_for_workers(1)
    standby.start()
    cluster.query("INSERT INTO t VALUES (2)")
    time.sleep(3)

    # The manual's three steps. They do not say which of the two is "the coordinator".
    stop(standby, serving, store)
    store.swap_disk(tmp_path / "backup").start()
    first, second = (standby, serving) if is_by_the_standby else (serving, standby)
    take_the_hint(first)
    first.start().should_run = False
    wait_until(lambda: rows_or_error(cluster, "TABLE t", host=first.host) == [(1,)], "the backup")
    assert rows_or_error(cluster, "INSERT INTO t VALUES (3)", host=first.host) == "INSERT 0 1"
    earlier = second.log().count("standing by")
    second.start().should_run = False
    wait_until(lambda: not second.is_running() or second.log().count("standing by") > earlier, "the second to decide")
    assert first.is_running() and second.is_running(), first.log()[-400:]
    assert rows_or_error(cluster, "SELECT a FROM t ORDER BY a", host=first.host) == [(1,), (3,)]


def test_the_second_coordinator_can_start_alone_after_a_restore_by_the_standby(start_cluster, tmp_path):
    cluster = start_cluster(workers=0, coordinator_options=["--standby"])
    serving, [store] = cluster.coordinator, cluster.stores
    standby = cluster.add_node("coordinator", list(serving.options))
    cluster.add_worker(f"{serving.host}:{cluster.worker_port},{standby.host}:{cluster.worker_port}")
    cluster.restore().query("CREATE TABLE t AS SELECT 1 AS a")
    backup = store.copy_disk(tmp_path / "backup")
    cluster.query("INSERT INTO t VALUES (2)")
    stop(standby, *cluster.workers, serving, store)
    store.swap_disk(backup).start()
    cluster.workers[0].start()

    def is_restored():
        if not standby.is_running():
            standby.environment = standby.environment | {"CROSSDOCK_RESTORE_REVISION": re.findall(r"--restore-revision (\d+)", standby.log())[-1]}
            standby.start()
        return rows_or_error(cluster, "TABLE t", host=standby.host) == [(1,)]

    assert standby.start().wait() != 0
    wait_until(is_restored, "the backup")
    stop(standby)
    serving.start()
    cluster.wait_for_workers(1)
    assert cluster.query("TABLE t") == [(1,)]
