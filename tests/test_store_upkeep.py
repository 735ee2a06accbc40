"""No file is deleted or replaced without proof, and no single node, disk or drill stops the cluster."""
import datetime
import io
import os
import re
import secrets
import shutil
import subprocess
import time
import urllib.request
from contextlib import suppress

import boto3
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from botocore.config import Config
import pytest
from harness import paths_under, wait_until

NO_CACHE = ["--cache-limit", "0"]


def stop(*nodes):
    for node in nodes:
        if node.is_running():
            node.terminate()
    for node in nodes:
        node.wait()


def is_ready(cluster):
    with suppress(OSError):
        return urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"{cluster.http_url}/ready", timeout=8).status == 200
    return False


def comes_true(condition, seconds):
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.2)
    return True


def rows_or_error(cluster, sql, seconds=20):
    try:
        with cluster.connect(connect_timeout=seconds, options=f"-c statement_timeout={seconds}s") as connection:
            cursor = connection.execute(sql)
            return cursor.fetchall() if cursor.description else cursor.statusmessage
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error}"


def end_of_log(node):
    return "\n".join(node.log().splitlines()[-3:])


def serves_or_exits(cluster, seconds=40):
    """For a coordinator that may refuse to run. Returns whether it serves."""
    cluster.coordinator.should_run = False
    comes_true(lambda: not cluster.coordinator.is_running() or rows_or_error(cluster, "SELECT 1", 3) == [(1,)], seconds)
    return cluster.coordinator.is_running() and rows_or_error(cluster, "SELECT 1", 3) == [(1,)]


def back_up(cluster, to):
    """As the manual says. The cluster then runs again."""
    stop(cluster.coordinator)
    to.mkdir()
    for store in cluster.stores:
        subprocess.run(["cp", "-a", store.dir, to / store.name], check=True)
    cluster.restore()
    return to


def restore(cluster, backup):
    """The manual's three steps."""
    stop(cluster.coordinator)
    stop(*cluster.stores)
    for store in cluster.stores:
        store.swap_disk(backup / store.name).start()
    assert cluster.coordinator.start().wait() != 0
    cluster.coordinator.options += ["--restore-revision", re.findall(r"--restore-revision (\d+)", cluster.coordinator.log())[-1]]
    return cluster.restore()


def start_drill(start_cluster, live, backup):
    """The manual's restore on new machines."""
    return prepare_drill(start_cluster, live, backup).restore()


def prepare_drill(start_cluster, live, backup, *options):
    drill = copy_to_new_machines(start_cluster, live, backup)
    drill.recover(*options)
    return drill


def copy_to_new_machines(start_cluster, live, backup):
    """Only the stores are started."""
    drill = start_cluster(start=False, workers=1, stores=len(live.stores))
    drill.secret, drill.password, drill.coordinator.creates_cluster = live.secret, live.password, False
    for holder in drill, *drill.nodes:
        holder.environment |= {"CROSSDOCK_SECRET": live.secret, "CROSSDOCK_PASSWORD": live.password}
    for store in drill.stores:
        shutil.copytree(backup / store.name, store.dir)
        store.start()
    return drill


def with_small_files(cluster, count=8):
    """The table `t` has that many files of one row."""
    cluster.query("CREATE TABLE t (a int) WITH (maintenance = 'off')")
    for _ in range(count):
        cluster.query("INSERT INTO t VALUES (1)")
    return cluster


def data_files(store):
    return paths_under(store.dir / "objects/tables", "*.parquet")


def move_to_another_disk(store):
    stop(store)
    old = store.dir.rename(store.dir.with_suffix(".old"))
    shutil.copytree(old, store.dir)
    shutil.rmtree(old)
    store.start()


class Service:
    """An S3 service, and what a cluster needs to reach it."""

    def __init__(self, url):
        self.environment = {"AWS_ENDPOINT_URL": url, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b", "AWS_REGION": "us-east-1"}
        self.client = boto3.client("s3", "us-east-1", endpoint_url=url, aws_access_key_id="a", aws_secret_access_key="b", config=Config(proxies={}))

    def new_bucket(self):
        self.client.create_bucket(Bucket=(name := f"bucket-{secrets.token_hex(4)}"))
        return name

    def keys(self, bucket, prefix=""):
        return {item["Key"] for item in self.client.list_objects_v2(Bucket=bucket, Prefix=prefix).get("Contents", [])}

    def put_old_files(self, bucket, keys, age):
        from moto.s3.models import s3_backends
        pq.write_table(pa.table({"price": [1]}), body := io.BytesIO())
        for key in keys:
            self.client.put_object(Bucket=bucket, Key=key, Body=body.getvalue())
            s3_backends["123456789012"]["aws"].buckets[bucket].keys[key].last_modified -= age


def write_many_files(cluster):
    """The table `t` gets 48 rows in 48 files, from 12 writes."""
    cluster.query("CREATE TABLE source AS SELECT n::int AS a FROM generate_series(1, 4) AS s(n)")
    cluster.query("CREATE TABLE t (a int) PARTITION BY (a)")
    cluster.query("ALTER TABLE t SET (maintenance = 'off')")
    for _ in range(12):
        cluster.query("INSERT INTO t SELECT * FROM source")


def run_for_a_while_on(cluster, urls):
    """Restarts the coordinator with this list of stores, which it may refuse, and then with the right one."""
    stop(cluster.coordinator)
    cluster.coordinator.options[1] = ",".join(urls)
    cluster.coordinator.start()
    if serves_or_exits(cluster):
        time.sleep(8)
    stop(cluster.coordinator)
    cluster.coordinator.options[1] = ",".join(cluster.store_urls)
    cluster.restore()


def test_another_name_for_the_second_bucket_deletes_no_rows(start_cluster, moto):
    service = Service(moto)
    first, second, copy = (service.new_bucket() for _ in range(3))
    cluster = start_cluster(workers=1, store_urls=[f"s3://{first}/c", f"s3://{second}/c"], environment=service.environment, worker_options=NO_CACHE)
    write_many_files(cluster)
    run_for_a_while_on(cluster, cluster.store_urls)
    files = {key for key in service.keys(first, "c/tables/") if key.endswith(".parquet")}
    assert len(files) == 49

    stop(cluster.coordinator)
    for key in service.keys(second):
        service.client.copy_object(Bucket=copy, Key=key, CopySource={"Bucket": second, "Key": key})
    cluster.coordinator.options[1] = f"s3://{first}/c,s3://{copy}/c"
    cluster.coordinator.start()
    if serves_or_exits(cluster):
        comes_true(lambda: files - service.keys(first), 10)
    assert len(files - service.keys(first)) == 0, "committed data files were deleted from the first bucket"
    if cluster.coordinator.is_running():
        assert rows_or_error(cluster, "SELECT sum(a * a) FROM t") == [(360,)]


def test_a_cluster_deletes_no_file_of_another_program_in_its_bucket(start_cluster, moto):
    service = Service(moto)
    bucket = service.new_bucket()
    hours = [f"2025-{month:02}-{day:02}-00.parquet" for month in (1, 2, 3) for day in (1, 15, 28)]
    control, theirs = ({f"{folder}/prices/{name}" for name in hours} for folder in ("archive", "history"))
    service.put_old_files(bucket, control | theirs, datetime.timedelta(hours=1))
    cluster = start_cluster(start=False, workers=1, store_urls=[f"s3://{bucket}"], environment=service.environment)
    if cluster.command("init", "--store", f"s3://{bucket}").returncode != 0:
        return  # A refusal is right too.
    cluster.restore()
    comes_true(lambda: theirs - service.keys(bucket), 15)
    time.sleep(1)
    assert control <= service.keys(bucket)
    assert sorted(theirs - service.keys(bucket)) == []
    assert cluster.value("SELECT count(action) FROM system.audit") > 0


def test_a_damaged_copy_never_replaces_the_sound_one(start_cluster):
    cluster = start_cluster(workers=1, stores=2, worker_options=NO_CACHE)
    for table, extra_bytes in ("same_length", 0), ("longer", 512):
        before = set(data_files(cluster.stores[1]))
        cluster.query(f"CREATE TABLE {table} AS SELECT n FROM generate_series(1, 1000) AS s(n)")
        [file] = set(data_files(cluster.stores[1])) - before
        stop(cluster.coordinator)
        file.write_bytes(bytes(file.stat().st_size + extra_bytes))
        move_to_another_disk(cluster.stores[1])
        assert rows_or_error(cluster.restore(), f"SELECT sum(n * n) FROM {table}") == [(333_833_500,)], table


def test_ready_means_that_the_next_disk_may_be_replaced(start_cluster):
    cluster = with_small_files(start_cluster(workers=1, stores=2, worker_options=NO_CACHE))
    first, second = cluster.stores
    for is_moved in True, False:
        first.kill()
        for file in data_files(first)[:3]:
            file.unlink()  # As a check of the file system may after a crash.
        move_to_another_disk(first) if is_moved else first.start()
        cluster.coordinator.restart()
        wait_until(lambda: is_ready(cluster), "/ready")
        time.sleep(10)
        stop(second)
        second.restart(wipe_disk=True)
        wait_until(lambda: data_files(second) and is_ready(cluster), "/ready")
        assert rows_or_error(cluster, "SELECT sum(a * a) FROM t") == [(8,)], f"{is_moved=}"


def test_a_table_can_be_dropped_from_a_disk_that_is_out_of_inodes(start_cluster, small_disk):
    subprocess.run(["mount", "-o", "remount,nr_inodes=300", small_disk], check=True)
    cluster = start_cluster(start=False, workers=1)
    cluster.stores[0].dir = small_disk / "store"
    cluster.restore().query("CREATE TABLE control (a int); CREATE TABLE t (a int)")
    cluster.query("DROP TABLE control")
    assert any(rows_or_error(cluster, "INSERT INTO t VALUES (1)").startswith("53100") for _ in range(300))
    # The audit trail takes the few that the failed write gave back.
    time.sleep(2)
    comes_true(lambda: cluster.query("SELECT 1") and os.statvfs(small_disk).f_ffree == 0, 45)
    assert rows_or_error(cluster, "DROP TABLE t") == "DROP TABLE"
    cluster.coordinator.restart()
    assert serves_or_exits(cluster), end_of_log(cluster.coordinator)


def test_one_damaged_byte_on_a_worker_does_not_stop_the_cluster(start_cluster):
    cluster = start_cluster(workers=3)
    cluster.query("CREATE TABLE t AS SELECT 1 AS a")
    worker = cluster.workers[0]
    worker.restart()
    cluster.restore()
    time.sleep(2)
    worker.kill()
    text = (worker.dir / "cluster-id").read_text()
    (worker.dir / "cluster-id").write_text(text[:-2] + ("1" if text[-2] == "0" else "0") + text[-1])
    worker.start().should_run = cluster.coordinator.should_run = False
    time.sleep(5)
    assert rows_or_error(cluster, "TABLE t") == [(1,)], end_of_log(cluster.coordinator)


def test_a_drill_does_not_stop_a_live_coordinator_whose_second_store_is_away(start_cluster, tmp_path):
    live = start_cluster(workers=2, stores=2)
    live.query("CREATE TABLE t AS SELECT 1 AS a")
    drill = start_drill(start_cluster, live, back_up(live, tmp_path / "backup"))
    live.stores[1].kill()
    live.coordinator.should_run = False
    time.sleep(8)
    assert rows_or_error(live, "TABLE t") == [(1,)]
    drill.coordinator.restart()
    drill.restore()
    time.sleep(8)
    assert rows_or_error(live, "TABLE t") == [(1,)], end_of_log(live.coordinator)


def test_a_coordinator_starts_though_a_store_is_too_full_to_catch_up(start_cluster, small_disk):
    cluster = start_cluster(start=False, workers=1, stores=3)
    third = cluster.stores[2]
    third.dir = small_disk / "store"
    cluster.restore()
    for table, rows in ("fits", 1000), ("large", 3_000_000):
        third.kill()
        # With so many files, the third store's share does not depend on chance.
        cluster.query(f"CREATE TABLE {table} PARTITION BY (p) AS SELECT n % 96 AS p, md5(n::text) AS a, md5((-n)::text) AS b "
                      f"FROM generate_series(1, {rows}) AS s(n)")
        third.start()
        time.sleep(5)
        assert cluster.value(f"SELECT count(*) FROM {table}") == rows
        stop(cluster.coordinator)
        cluster.coordinator.start()
        assert serves_or_exits(cluster), end_of_log(cluster.coordinator)
        assert cluster.value(f"SELECT count(*) FROM {table} WHERE a <> b") == rows
        assert table == "fits" or not is_ready(cluster)
        cluster.query(f"DROP TABLE {table}")
        wait_until(lambda: is_ready(cluster), "/ready")


def test_a_worker_of_the_original_still_stops_a_cluster_that_was_recovered_from_an_old_copy(start_cluster, tmp_path):
    live = start_cluster(workers=1)
    backup = back_up(live, tmp_path / "backup")
    stop(*with_small_files(live).workers)
    drill = start_drill(start_cluster, live, backup)
    [witness] = live.workers
    witness.options = drill.workers[0].options
    witness.start().should_run = False
    assert drill.coordinator.wait() != 0


def test_a_damaged_checkpoint_in_the_lease_is_not_believed(start_cluster):
    cluster = start_cluster(workers=1, coordinator_options=["--standby"])
    cluster.query("CREATE TABLE t AS SELECT 1 AS a")
    stop(cluster.coordinator)
    lease = cluster.stores[0].dir / "objects/catalog/lease.json"
    assert '"revision":' in (text := lease.read_text())
    lease.write_text(text.replace('"revision":', '"revision":9'))
    assert cluster.restore().query("TABLE t") == [(1,)]


@pytest.mark.parametrize("position", [0, 1, 2])
def test_a_store_that_requires_tls_must_be_named_with_https(start_cluster, position):
    cluster = start_cluster(workers=1, stores=3)
    stop(cluster.coordinator)
    cluster.stores[position].options += ["--require-tls"]
    cluster.stores[position].restart()
    cluster.coordinator.start()
    assert not serves_or_exits(cluster)
    url = cluster.store_urls[position]
    assert f"{url}: it runs with --require-tls" in cluster.coordinator.log()
    cluster.coordinator.options[1] = cluster.coordinator.options[1].replace(url, url.replace("http:", "https:"))
    assert with_small_files(cluster.restore()).value("SELECT sum(a * a) FROM t") == 8


@pytest.mark.parametrize("is_deleted", [False, True], ids=["empty", "deleted"])
def test_a_store_that_has_lost_its_identity_names_the_remedy(start_cluster, is_deleted):
    cluster = with_small_files(start_cluster(workers=1, worker_options=NO_CACHE))
    [store] = cluster.stores
    stop(cluster.coordinator)
    stop(store)
    identity = store.dir / "identity"
    identity.unlink() if is_deleted else identity.write_text("")
    assert store.start().wait() == 1 and "any number into that file" in store.log()
    identity.write_text("7")
    assert cluster.restore().value("SELECT sum(a * a) FROM t") == 8
