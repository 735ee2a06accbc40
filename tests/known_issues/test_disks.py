"""Known issues of old and empty disks, and of coordinators that have been replaced."""
import threading
import time

import psycopg
import pytest

from harness import Relay, Running, wait_until
from harness.clients import http, open_http, silent_query, wait_for_state
from harness.tap import cluster_behind_a_tap
from lake.daily_file import DailyFile


@pytest.mark.xfail(strict=True, reason="unless founding is ruled out, emptied stores are taken for new once the time for witnesses is up")
def test_emptied_stores_are_not_served_however_late_the_only_witness_is(start_cluster):
    cluster = start_cluster(workers=1, coordinator_options=["--witness-seconds", 1, "--empty-stores", "wait"])
    cluster.query("CREATE TABLE t AS SELECT 1 AS id")
    *emptied, witness = cluster.nodes
    witness.kill()
    for node in emptied:
        node.kill(wipe_disk=True)
    for node in emptied:
        node.start()
    with pytest.raises(AssertionError):
        wait_until(lambda: "coordinating" in cluster.coordinator.log().rpartition("starting role")[2], "a new cluster", timeout_s=30)


@pytest.mark.xfail(strict=True, reason="old disks are served once the time for witnesses is up, though a worker that remembers more is still away")
def test_old_disks_are_not_served_however_late_the_only_witness_is(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinator_options=["--witness-seconds", 1])
    *put_back, witness = cluster.nodes
    cluster.query("CREATE SCHEMA kept")
    backups = [node.copy_disk(tmp_path / node.name) for node in put_back]
    cluster.query("CREATE TABLE t AS SELECT 1 AS id")
    witness.kill()
    for node, backup in zip(put_back, backups):
        node.swap_disk(backup)
    for node in put_back:
        node.start()
    with pytest.raises(AssertionError):
        wait_until(lambda: "coordinating" in cluster.coordinator.log().rpartition("starting role")[2], "the old state", timeout_s=30)


@pytest.mark.xfail(strict=True, reason="a worker that joined after the old disks were copied is not waited for once the earlier workers are heard")
def test_old_disks_are_not_served_before_a_worker_that_they_do_not_list_is_heard(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, coordinator_options=["--witness-seconds", 600])
    cluster.query("CREATE SCHEMA kept")
    put_back = list(cluster.nodes)
    backups = [node.copy_disk(tmp_path / node.name) for node in put_back]
    witness = cluster.add_worker()
    cluster.restore().query("CREATE SCHEMA lost")
    witness.kill()
    for node, backup in zip(put_back, backups):
        node.swap_disk(backup)
    for node in put_back:
        node.start()
    with pytest.raises(AssertionError):
        wait_until(lambda: "coordinating" in cluster.coordinator.log().rpartition("starting role")[2], "the old state", timeout_s=60)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="on S3, a delete that arrives late takes a new file that has the name and the very bytes of an expired one")
def test_a_late_delete_on_s3_spares_a_file_that_was_written_again(start_cluster, seaweedfs):
    daily = DailyFile(*cluster_behind_a_tap(start_cluster, seaweedfs), seaweedfs)
    delete = daily.add(1).expire()
    daily.add(1)
    delete.forward()
    if not daily.file.exists():
        pytest.fail("the new file is gone")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="a replaced coordinator that is cut off, with a worker, from both the store and its successor lets in a dropped user")
def test_a_replaced_coordinator_that_nobody_can_tell_lets_in_no_dropped_user(start_cluster):
    cluster = start_cluster(workers=1, start=False)
    relay, direct = Relay(cluster.stores[0].host, cluster.store_port), list(cluster.coordinator.options)
    cluster.coordinator.options[1] = f"http://{relay.address}"
    cluster.restore().query("CREATE USER eve PASSWORD 'a-long-phrase'")
    at_the_old = cluster.url("eve", "a-long-phrase")
    relay.cut()
    cluster.host = cluster.add_silent_successor(direct).start().host
    cluster.wait_for_workers(0)
    cluster.query("DROP USER eve")
    with pytest.raises(psycopg.OperationalError):
        psycopg.connect(at_the_old, connect_timeout=10)


@pytest.mark.xfail(strict=True, reason="a file that a stalled attempt finishes after 256 later commits is not looked for")
def test_a_late_file_of_a_committed_write_is_deleted_after_many_other_commits(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    [first] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    with cluster.connect() as connection:
        for _ in range(300):
            connection.execute("INSERT INTO t VALUES (2)")
    root = cluster.stores[0].dir / "objects/catalog/root.json"
    wait_until(lambda: root.read_bytes().count(b'"committed"') <= 256, "the root to shrink")
    late = first.with_name("late.parquet")
    late.write_bytes(first.read_bytes())
    wait_until(lambda: not late.exists(), "the late file to go", timeout_s=10)


@pytest.mark.xfail(strict=True, raises=psycopg.errors.ConnectionTimeout,
                   reason="a coordinator that has lost both the store and its workers lets nobody in, not even to cancel")
def test_cancel_query_is_served_while_the_store_and_every_worker_are_away(start_cluster):
    cluster = start_cluster(workers=1)
    sql = silent_query()
    Running(cluster, sql)
    query = wait_for_state(cluster, sql, "running")
    cluster.workers[0].kill()
    cluster.wait_for_workers(0)
    cluster.stores[0].pause()
    cluster.connect(connect_timeout=5).execute(f"CANCEL QUERY '{query}'")


@pytest.mark.xfail(strict=True, raises=OSError,
                   reason="a coordinator that has handed over closes its ports, though a load that it passed on opens more connections")
def test_a_load_that_was_passed_on_can_go_on(start_cluster):
    cluster = start_cluster(workers=0, coordinator_options=["--standby", "--drain-seconds", 600])
    cluster.add_node("coordinator", list(cluster.coordinator.options)).start()
    holder, idle, url = cluster.connect(autocommit=False), cluster.connect(), cluster.http_url
    holder.execute("SELECT 1")
    cluster.coordinator.terminate()
    with pytest.raises(psycopg.errors.AdminShutdown):
        wait_until(lambda: not idle.execute("SELECT 1"), "idle connections to be closed")
    threading.Timer(1, holder.close).start()
    with open_http(f"{url}/api/loads?table=t", ("admin", cluster.password), b"") as pulses:
        assert b'"id"' in pulses.readline()
        for _ in range(50):
            http(f"{url}/health")
            time.sleep(0.1)


@pytest.mark.xfail(strict=True, raises=psycopg.OperationalError,
                   reason="a coordinator that has handed over closes its ports, though clients that it passed on send their cancels there")
def test_a_client_that_was_passed_on_can_cancel(start_cluster):
    cluster = start_cluster(workers=0, coordinator_options=["--standby", "--drain-seconds", 600])
    cluster.add_node("coordinator", list(cluster.coordinator.options)).start()
    holder, idle = cluster.connect(autocommit=False), cluster.connect()
    holder.execute("SELECT 1")
    cluster.coordinator.terminate()
    with pytest.raises(psycopg.errors.AdminShutdown):
        wait_until(lambda: not idle.execute("SELECT 1"), "idle connections to be closed")
    latecomer = cluster.connect()
    holder.close()
    assert latecomer.execute("SELECT 1")
    for _ in range(50):
        latecomer.cancel_safe()
        time.sleep(0.1)
