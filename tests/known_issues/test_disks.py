"""Known issues of old and empty disks, and of coordinators that have been replaced."""
import subprocess
import time

import psycopg
import pytest

from harness import Relay, Running, wait_until
from harness.clients import silent_query, wait_for_state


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


@pytest.mark.xfail(strict=True, reason="an encrypted request to cancel waits until a handover is over")
def test_an_encrypted_cancel_is_served_during_a_handover(start_cluster, tmp_path):
    subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -keyout key.pem -out chain.pem".split(),
                   cwd=tmp_path, check=True, capture_output=True)
    cluster = start_cluster(workers=1, coordinator_options=[
        "--standby", "--drain-seconds", 600, "--tls-certificate", tmp_path / "chain.pem", "--tls-key", tmp_path / "key.pem"])
    sql = silent_query()
    job = Running(cluster, sql)
    wait_for_state(cluster, sql, "running")
    cluster.coordinator.terminate()
    wait_until(lambda: "draining" in cluster.coordinator.log(), "the drain to begin")
    time.sleep(1)
    job.connection.cancel_safe(timeout=5)


@pytest.mark.xfail(strict=True, reason="CANCEL QUERY needs a new session, which waits until a handover is over")
def test_cancel_query_is_served_during_a_handover(start_cluster):
    cluster = start_cluster(workers=1, coordinator_options=["--standby", "--drain-seconds", 600])
    sql, idle = silent_query(), cluster.connect()
    Running(cluster, sql)
    query = wait_for_state(cluster, sql, "running")
    cluster.coordinator.terminate()
    with pytest.raises(psycopg.errors.AdminShutdown):
        wait_until(lambda: not idle.execute("SELECT 1"), "idle connections to be closed")
    psycopg.connect(cluster.url(), connect_timeout=3).execute(f"CANCEL QUERY '{query}'")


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
