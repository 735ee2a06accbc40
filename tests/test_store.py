"""The engine on another S3 service, our store under another S3 client, and our store without power."""
import hashlib
import hmac
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

import boto3
import psycopg
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError

from harness import Reference, Relay, harrowgate_query, require, wait_until
from harness.exchange import EXPORT, ROWS, numbers_and_error, paused_reader
from harness.clock import ShiftedClock
from harness.cluster import preloading


def s3_client(endpoint, key, secret):
    return boto3.client("s3", endpoint_url=endpoint, aws_access_key_id=key, aws_secret_access_key=secret,
                        region_name="us-east-1", config=Config(proxies={}, retries={"total_max_attempts": 1}))


def client_of(cluster):
    secret = hmac.new(cluster.secret.encode(), b"crossdock store credentials", hashlib.sha256).hexdigest()
    return s3_client(cluster.store_urls[0], "crossdock", secret)


def keys(client, bucket, prefix=""):
    pages = client.get_paginator("list_objects_v2").paginate(Bucket=bucket, Prefix=prefix)
    return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


def test_the_engine_runs_on_another_s3_service(start_cluster, moto, large_harrowgate, tmp_path):
    client = s3_client(moto, "key", "secret")
    client.create_bucket(Bucket="lake")
    client.put_object(Bucket="lake", Key="neighbour/spool/0/q1_1/1/0.0.0", Body=b"not ours")
    cluster = start_cluster(store_urls=["s3://lake/team/crossdock"], worker_options=["--machine", "one"], environment={
        "AWS_ENDPOINT_URL": moto, "AWS_ACCESS_KEY_ID": "key", "AWS_SECRET_ACCESS_KEY": "secret"})
    reference = Reference(large_harrowgate)
    # One file, so that it is large enough for a multipart upload.
    reference.db.execute(f"COPY orders TO '{tmp_path}/orders.parquet'")
    cluster.load("orders", tmp_path / "orders.parquet")
    cluster.load("events", large_harrowgate / "events")

    cluster.coordinator.restart(wipe_disk=True)
    cluster.restore()
    job = harrowgate_query("reconciliation")
    reference.check(job, cluster.query(job))
    assert cluster.value("SELECT max(output_bytes) FROM system.tasks") > 1 << 20, "too small to have been spooled"
    wait_until(lambda: not keys(client, "lake", "team/crossdock/spool/"), "an empty spool")
    assert [key for key in keys(client, "lake") if not key.startswith("team/crossdock/")] == ["neighbour/spool/0/q1_1/1/0.0.0"]


def plant(path):
    """A file of the user's, which has lain there for a day."""
    path.parent.mkdir(parents=True)
    path.write_text("the only copy")
    os.utime(path.parent, (time.time() - 86400,) * 2)
    return path


@pytest.mark.parametrize("name", ["incoming", "uploads", "objects"])
def test_a_store_refuses_a_new_folder_that_has_other_files_under_its_names(start_cluster, name):
    [store] = start_cluster(start=False, workers=0).stores
    file = plant(store.dir / name / "2026/orders.csv")
    assert store.start().wait() == 1 and "never held a store" in store.log()
    assert file.exists() and [path.name for path in store.dir.iterdir()] == [name]


def test_a_store_deletes_only_files_of_its_own_naming(start_cluster):
    cluster = start_cluster(workers=0)
    [store] = cluster.stores
    store.kill()
    files = [plant(store.dir / name / "photos/cat.jpg") for name in ["incoming", "uploads"]]
    abandoned = [plant(store.dir / f"uploads/{'0' * 32}-{'0' * 16}/1"), store.dir / "incoming/.tmpAbc123"]
    abandoned[1].touch()
    cluster.restore()
    wait_until(lambda: not any(path.exists() for path in abandoned), "the store's own litter to go", timeout_s=300)
    assert all(file.exists() for file in files)


WHOLE_SECONDS = """
#define _GNU_SOURCE
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
int futimens(int file, const struct timespec given[2]) {
    struct timespec times[2] = {given[0], given[1]};
    if (times[1].tv_nsec != UTIME_OMIT) times[1].tv_nsec = 0;
    return syscall(SYS_utimensat, file, 0, times, 0);
}"""


def test_a_store_refuses_a_disk_on_which_two_versions_could_get_one_tag(start_cluster, tmp_path):
    [store] = start_cluster(start=False, workers=0).stores
    store.environment |= preloading(tmp_path, WHOLE_SECONDS)
    assert store.start().wait() == 1 and "microsecond" in store.log()


def test_a_stock_s3_client_can_use_our_store(start_cluster, tmp_path):
    client, where = client_of(start_cluster(workers=0)), {"Bucket": "crossdock", "Key": "mine/a b+é.bin"}
    contents = os.urandom(20 << 20)
    (tmp_path / "up").write_bytes(contents)
    client.upload_file(tmp_path / "up", **where)
    client.download_file(**where, Filename=tmp_path / "down")
    assert (tmp_path / "down").read_bytes() == contents
    assert client.get_object(**where, Range="bytes=-7")["Body"].read() == contents[-7:]

    tag = client.head_object(**where)["ETag"]
    client.put_object(**where, Body=b"second", IfMatch=tag)
    for condition in ({"IfMatch": tag}, {"IfNoneMatch": "*"}):
        with pytest.raises(ClientError, match="PreconditionFailed"):
            client.put_object(**where, Body=b"third", **condition)
    assert keys(client, "crossdock", "mine/a") == [where["Key"]]
    client.delete_objects(Bucket="crossdock", Delete={"Objects": [{"Key": where["Key"]}]})
    with pytest.raises(ClientError, match="NoSuchKey"):
        client.get_object(**where)


@contextmanager
def mounted(image, folder):
    """The journal is committed only on demand, so the image holds just what was synced."""
    folder.mkdir()
    done = subprocess.run(["mount", "-o", "loop,commit=600", image, folder], capture_output=True)
    require(done.returncode == 0, "root, to mount a disk image")
    try:
        yield folder
    finally:
        subprocess.run(["umount", "--lazy", folder], check=True)


def test_an_acknowledged_load_survives_the_loss_of_power(start_cluster, harrowgate, tmp_path):
    require(shutil.which("mkfs.ext4"), "mkfs.ext4")
    subprocess.run(["mkfs.ext4", "-q", tmp_path / "disk.img", "64M"], check=True, capture_output=True)
    with ExitStack() as mounts:
        cluster = start_cluster(start=False)
        store = cluster.stores[0]
        store.dir = mounts.enter_context(mounted(tmp_path / "disk.img", tmp_path / "before")) / "store"
        cluster.restore().load("orders", harrowgate / "orders")
        for node in cluster.nodes:
            node.kill()
        (store.dir / "never synced").write_text("lost")

        shutil.copyfile(tmp_path / "disk.img", tmp_path / "after the cut.img")
        store.dir = mounts.enter_context(mounted(tmp_path / "after the cut.img", tmp_path / "after")) / "store"
        assert not (store.dir / "never synced").exists(), "the cut lost nothing, so it proves nothing"
        assert cluster.restore().value("SELECT count(DISTINCT tracking_ref) FROM orders") == 60_000
        # Before its disk is unmounted, which the coordinator would rightly take for an emptied store.
        cluster.stop()


def test_a_result_that_is_being_read_outlasts_a_stores_loss_of_power(start_cluster, tmp_path):
    """The workers restart too, and so have no copies. The rows that are still to come cannot be drawn again."""
    require(shutil.which("mkfs.ext4"), "mkfs.ext4")
    subprocess.run(["mkfs.ext4", "-q", tmp_path / "disk", "600M"], check=True, capture_output=True)
    with ExitStack() as mounts:
        cluster = start_cluster(workers=2, cores=1, start=False)
        store = cluster.stores[0]
        store.dir = mounts.enter_context(mounted(tmp_path / "disk", tmp_path / "before")) / "store"
        mounts.callback(cluster.stop)
        client = paused_reader(cluster.restore(), f"{EXPORT} WHERE n % 2 = 0 ORDER BY random()")
        for node in [store, *cluster.workers]:
            node.kill()
        (store.dir / "never synced").write_text("lost")
        subprocess.run(["cp", "--sparse=always", tmp_path / "disk", tmp_path / "cut"], check=True)
        store.dir = mounts.enter_context(mounted(tmp_path / "cut", tmp_path / "after")) / "store"
        mounts.callback(cluster.stop)
        assert not (store.dir / "never synced").exists(), "the cut lost nothing, so it proves nothing"
        cluster.restore()
        numbers, error = numbers_and_error(client)
        assert error is None and sorted(numbers) == list(range(2, ROWS + 1, 2))


def copy_that_is_cut_during_an_upload(cluster):
    """Starts the cluster. Returns the relay to its store, which was cut before the coordinator heard that a first part
    had landed, and the future of the COPY. That ends once the relay is healed, and gives the rows sent and the rows taken."""
    [store] = cluster.stores
    relay = Relay(store.host, cluster.store_port)
    cluster.coordinator.options[1] = f"http://{relay.address}"
    cluster.restore().query("CREATE TABLE t (noise text)")
    relay.cut_when(lambda: any((store.dir / "uploads").glob("*/1")))
    was_cut = threading.Event()

    def send():
        rows = 0
        with cluster.connect() as connection, connection.cursor() as cursor:
            with cursor.copy("COPY t FROM STDIN") as stream:
                while not was_cut.is_set():
                    stream.write("".join(os.urandom(512).hex() + "\n" for _ in range(1000)))
                    rows += 1000
                wait_until(lambda: not relay.is_cut() or not cluster.coordinator.is_running(), "the cut to end", timeout_s=200)
            return rows, cursor.rowcount

    sending = ThreadPoolExecutor(1).submit(send)
    wait_until(relay.is_cut, "an upload to begin", timeout_s=300)
    was_cut.set()
    return relay, sending


def test_a_large_copy_outlasts_a_cut_between_the_coordinator_and_a_store_that_others_reach(start_cluster):
    cluster = start_cluster(workers=0, start=False)
    [store], other = cluster.stores, client_of(cluster)
    relay, sending = copy_that_is_cut_during_an_upload(cluster)
    # One that began later, and is no table's, shows when the store gives up on idle uploads.
    [upload] = (store.dir / "uploads").iterdir()
    other.create_multipart_upload(Bucket="crossdock", Key="spool/abandoned")
    has_expired = lambda: other.head_bucket(Bucket="crossdock") and set((store.dir / "uploads").iterdir()) <= {upload}
    wait_until(has_expired, "the later upload to expire", timeout_s=100, interval_s=1)
    relay.heal()
    sent, taken = sending.result()
    assert taken == sent


def test_the_upload_of_a_killed_coordinator_is_aborted_by_the_next_whatever_its_clock_says(start_cluster, tmp_path):
    clock, cluster = ShiftedClock(tmp_path), start_cluster(workers=0, start=False)
    [store] = cluster.stores
    _, sending = copy_that_is_cut_during_an_upload(cluster)
    cluster.coordinator.kill()
    assert isinstance(sending.exception(), psycopg.OperationalError)
    assert any((store.dir / "uploads").iterdir())
    cluster.coordinator.options[1] = cluster.store_urls[0]
    cluster.coordinator.environment |= clock.environment
    # A coordinator whose clock is further off does not start.
    clock.move_to(minutes=0, seconds=-50)
    cluster.restore()
    assert not any((store.dir / "uploads").iterdir())


def test_a_strangers_requests_do_not_make_a_store_give_up_on_an_upload(start_cluster):
    """While no node reaches a store, it may be the store that is cut off."""
    cluster = start_cluster(workers=0)
    [store], stranger = cluster.stores, s3_client(cluster.store_urls[0], "crossdock", "a guess")
    cluster.coordinator.kill()
    client_of(cluster).create_multipart_upload(Bucket="crossdock", Key="spool/waiting")
    # Longer than it keeps an idle upload.
    for _ in range(50):
        with pytest.raises(ClientError):
            stranger.head_bucket(Bucket="crossdock")
        time.sleep(1)
    assert any((store.dir / "uploads").iterdir())


def test_an_interrupted_copy_is_aborted_in_a_folder_that_is_no_longer_watched(start_cluster):
    cluster = start_cluster(workers=0, stores=2)
    client = client_of(cluster)
    anothers = "tables/t/data/of-another-tool.parquet"
    for key in anothers, f"tables/t/{'5' * 32}/0.parquet":
        client.create_multipart_upload(Bucket="crossdock", Key=key)

    def unfinished():
        return [upload["Key"] for upload in client.list_multipart_uploads(Bucket="crossdock").get("Uploads", [])]

    wait_until(lambda: len(unfinished()) < 2, "an upload to be aborted")
    assert unfinished() == [anothers]
