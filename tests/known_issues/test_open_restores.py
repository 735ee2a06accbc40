"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import re
import shutil
import subprocess
import time

import psycopg
import pytest
from harness import BINARY, crossdock
from harness.cluster import base_environment
from test_store_upkeep import NO_CACHE, Service, comes_true, is_ready, rows_or_error, stop


def at(cluster, node, sql):
    """Runs a statement at another coordinator. None if it does not serve."""
    try:
        connection = psycopg.connect(cluster.url().replace(cluster.host + ":", node.host + ":"), autocommit=True, connect_timeout=3)
    except psycopg.OperationalError:
        return None
    with connection:
        return connection.execute(sql).statusmessage


def steps_two_and_three(cluster):
    assert cluster.coordinator.start().wait() != 0
    revision = re.findall(r"--restore-revision (\d+)", cluster.coordinator.log())[-1]
    cluster.coordinator.environment["CROSSDOCK_RESTORE_REVISION"] = revision
    cluster.coordinator.start()
    cluster.wait_for_workers(1)


def download(service, bucket):
    return {key: service.client.get_object(Bucket=bucket, Key=key)["Body"].read() for key in sorted(service.keys(bucket))}


def upload(service, bucket, backup, prefix=""):
    for key, body in backup.items():
        if key.startswith(prefix):
            service.client.put_object(Bucket=bucket, Key=key, Body=body)


@pytest.mark.xfail(strict=False, reason="t3a in journal/open-bugs.md")
@pytest.mark.parametrize("standby", [False, True], ids=["control", "standby"])
def test_t3a_a_backup_taken_as_the_manual_says_is_whole(start_cluster, tmp_path, standby):
    """A lead, not a find: this case had a mistake of its own, and has not been run since that was corrected."""
    cluster = start_cluster(workers=1, worker_options=NO_CACHE, coordinator_options=["--standby"])
    other, [store] = cluster.add_node("coordinator", list(cluster.coordinator.options)), cluster.stores
    cluster.workers[0].options[1] += f",{other.host}:{cluster.worker_port}"
    cluster.workers[0].restart()
    cluster.query("CREATE TABLE t AS SELECT n FROM generate_series(1, 10) AS s(n)")
    if standby:
        other.start()
    stop(cluster.coordinator)
    # The copy takes a while, and reaches catalog/ before tables/. Meanwhile a client that lists both hosts rebuilds a table.
    shutil.copytree(store.dir, backup := tmp_path / "backup", ignore=shutil.ignore_patterns("tables", "incoming"))
    comes_true(lambda: at(cluster, other, "CREATE OR REPLACE TABLE t AS SELECT * FROM t"), 5)
    time.sleep(3)
    shutil.copytree(store.dir / "objects/tables", backup / "objects/tables")
    stop(*[other] * standby)
    store.swap_disk(backup).start()
    steps_two_and_three(cluster) if standby else (cluster.coordinator.start(), cluster.wait_for_workers(1))
    assert is_ready(cluster)
    assert rows_or_error(cluster, "SELECT sum(n * n) FROM t") == [(385,)]


@pytest.mark.xfail(strict=False, reason="t3a in journal/open-bugs.md")
@pytest.mark.parametrize("standby", [False, True], ids=["control", "standby"])
def test_t3a_a_bucket_restored_as_the_manual_says_has_its_dropped_table(start_cluster, moto, standby):
    bucket = (service := Service(moto)).new_bucket()
    cluster = start_cluster(workers=1, store_urls=[f"s3://{bucket}/c"], environment=service.environment, worker_options=NO_CACHE, coordinator_options=["--standby"])
    cluster.query("CREATE TABLE t AS SELECT n FROM generate_series(1, 10) AS s(n)")
    stop(cluster.coordinator)
    backup = download(service, bucket)
    cluster.restore()
    if standby:
        cluster.add_node("coordinator", list(cluster.coordinator.options)).start().should_run = False
    cluster.query("DROP TABLE t")
    stop(cluster.coordinator)
    upload(service, bucket, backup, "c/tables/")
    time.sleep(6)
    upload(service, bucket, backup, "c/catalog/")
    steps_two_and_three(cluster)
    assert rows_or_error(cluster, "SELECT sum(n * n) FROM t") == [(385,)]


def up_and_ask(home, sql):
    """Starts `up`, runs one statement and stops. Returns the answer, or what `up` said if it failed."""
    with subprocess.Popen([BINARY, "up", "--home", home, "--workers", "1", "--memory", "512MiB"], env=base_environment(),
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            said = ""
            for line in process.stdout:
                said += line
                if "stops it" in line:
                    return crossdock("sql", "--home", home, sql, timeout=30).stdout
            return said
        finally:
            process.terminate()


@pytest.mark.xfail(strict=False, reason="t3c in journal/open-bugs.md")
@pytest.mark.parametrize("coordinator_lost", [False, True], ids=["control", "coordinator_lost"])
def test_t3c_up_serves_again_once_its_store_is_back(tmp_path, coordinator_lost):
    home, local = tmp_path / "home", tmp_path / "home/local"
    up_and_ask(home, "CREATE TABLE t AS SELECT 'the row' AS a")
    (local / "store").rename(tmp_path / "away")
    if coordinator_lost:
        shutil.rmtree(local / "coordinator")
    assert "error" in up_and_ask(home, "TABLE t")
    shutil.rmtree(local / "store")
    (tmp_path / "away").rename(local / "store")
    assert "the row" in up_and_ask(home, "TABLE t")


@pytest.mark.xfail(strict=False, reason="t3d in journal/open-bugs.md")
def test_t3d_up_takes_the_option_that_its_hint_names(tmp_path):
    home, store = tmp_path / "home", tmp_path / "home/local/store"
    up_and_ask(home, "CREATE TABLE t AS SELECT 1 AS a")
    shutil.copytree(store, tmp_path / "backup")
    up_and_ask(home, "DROP TABLE t")
    shutil.rmtree(store)
    shutil.copytree(tmp_path / "backup", store)
    said = up_and_ask(home, "TABLE t")
    assert "older copy" in said
    assert "CROSSDOCK_RESTORE_REVISION" in said or "--restore-revision" in crossdock("up", "--help").stdout


@pytest.mark.xfail(strict=False, reason="t3e in journal/open-bugs.md")
@pytest.mark.parametrize("expression, in_postgresql_17", [
    ("power(1.5, 2)", "2.2500000000000000"),  # The control.
    ("power(1234.5678, 3)", "1881675960.2665586"),
    ("0.5 ^ 10", "0.0009765625000000000"),
    ("width_bucket(0.3::float8, 0, 0.9, 3)", "2"),
    ("'1_000'::int", "1000"),
])
def test_t3e_answers_are_those_of_postgresql_17(start_cluster, expression, in_postgresql_17):
    assert rows_or_error(start_cluster(workers=1), f"SELECT ({expression})::text") == [(in_postgresql_17,)]
