"""On a bucket, the coordinators' volumes are the witnesses. Replacing every node needs no operator, and an old bucket is still refused."""
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import wait_until
from harness.cluster import preloading
from harness.pods import Pods
from test_old_disks import VERSION, refusal, set_version
from test_witnesses import SLOW_SYNC, contents, put_back

PUT_BACK = "the bucket may have been put back"


def deploy(start_cluster, bucket, workers=2):
    """The first coordinator serves, and has listed the second."""
    pods = Pods(start_cluster, bucket)
    pods.start_coordinator(pods.coordinators[0])
    for _ in range(workers):
        pods.start_worker()
    pods.cluster.wait_for_workers(workers)
    pods.start_coordinator(pods.coordinators[1])
    wait_until(pods.are_both_listed, "the standby to be listed")
    set_version(pods.cluster, 1)
    return pods


def end(nodes, how):
    for node in nodes:
        getattr(node, how)()
    for node in nodes:
        node.wait()


def wait_for_words(node, words):
    wait_until(lambda: words in node.log() or not node.is_running(), f"{node.name} to say '{words}'")
    assert words in node.log()


def put_back_without_renewals(bucket, backup):
    """The space gives the lease a new ETag, so that no renewal that is still on its way can land and be a witness."""
    put_back(bucket, {key: body + b" " if key.endswith("/lease.json") else body for key, body in backup.items()})


@pytest.mark.parametrize("how", ["terminate", "kill"])
def test_every_node_may_end_in_any_order_and_come_back_at_a_new_address(start_cluster, bucket, how):
    pods = deploy(start_cluster, bucket)
    for version, order in enumerate(["serving standby workers", "standby serving workers", "workers serving standby"], 2):
        serving = pods.serving()
        groups = {"serving": [serving], "standby": [node for node in pods.coordinators if node is not serving], "workers": pods.workers()}
        for name in order.split():
            end(groups[name], how)
        for node in pods.coordinators[::-1 if version % 2 else 1]:
            pods.start_coordinator(node)
        pods.start_worker()
        pods.cluster.wait_for_workers(1)
        assert pods.cluster.value(VERSION) == version - 1
        set_version(pods.cluster, version)
        wait_until(pods.are_both_listed, "both to be listed at their new addresses")


def test_a_lone_coordinator_needs_only_its_volume_after_every_node_has_crashed(start_cluster, bucket):
    pods = Pods(start_cluster, bucket)
    lone = pods.coordinators[0]
    lone.options.remove("--standby")
    for version in 1, 2:
        pods.start_coordinator(lone)
        pods.start_worker()
        pods.cluster.wait_for_workers(1)
        assert version == 1 or pods.cluster.value(VERSION) == 1
        set_version(pods.cluster, version)
        end([lone, *pods.workers()], "kill")


@pytest.mark.parametrize("volume", ["as it was", "empty"])
@pytest.mark.parametrize("workers", [0, 1], ids=["no worker is listed", "a worker is listed"])
def test_a_bucket_that_was_put_back_waits_for_the_standby_that_served_since(start_cluster, bucket, volume, workers):
    """No worker is left that remembers anything, and the first coordinator's memory ends where the bucket does."""
    pods = deploy(start_cluster, bucket, workers)
    first, second = pods.coordinators
    second.pause()
    first.kill(wipe_disk=volume == "empty")
    backup = contents(bucket)
    second.resume()
    pods.cluster.wait_for_workers(workers)
    set_version(pods.cluster, 2)
    end([second, *pods.workers()], "kill")
    put_back_without_renewals(bucket, backup)
    for worker in pods.cluster.workers:
        shutil.rmtree(worker.dir)
        worker.start()
    wait_for_words(pods.start_coordinator(first), PUT_BACK)
    assert str(second.dir) in first.log()
    pods.start_coordinator(second)
    wait_until(lambda: not first.is_running() or not second.is_running(), "a refusal")
    refusal(second if first.is_running() else first)
    for node in pods.coordinators:
        node.kill()
        assert "coordinating" not in node.log()


@pytest.mark.parametrize("volume", ["empty", "a copy"])
def test_a_volume_that_is_empty_or_a_copy_is_no_witness(start_cluster, bucket, tmp_path, volume):
    pods = deploy(start_cluster, bucket, workers=0)
    first, second = pods.coordinators
    end([second, first], "kill")
    second.swap_disk(shutil.copytree(second.dir, tmp_path / "copy")) if volume == "a copy" else shutil.rmtree(second.dir)
    wait_for_words(pods.start_coordinator(first), PUT_BACK)
    pods.start_coordinator(second)
    wait_for_words(second, "standing by")
    if volume == "a copy":
        wait_until(lambda: pods.read("lease.json")["roll"]["answered"], "the copy to answer")
    wait_until(lambda: first.log().count(PUT_BACK) > 1, "the wait to go on")
    assert "coordinating" not in first.log()
    pods.cluster.recover()
    pods.cluster.wait_for_workers(0)
    assert pods.cluster.value(VERSION) == 1


def test_a_start_from_the_bucket_alone_needs_only_every_node_back_in_its_place(start_cluster, bucket):
    pods = deploy(start_cluster, bucket)
    first, second = pods.coordinators
    for node in second, first, *pods.workers():
        node.kill(wipe_disk=True)
    for node in first, *pods.cluster.workers:
        node.start()
    wait_for_words(first, PUT_BACK)
    second.start()
    pods.cluster.wait_for_workers(2)
    assert pods.cluster.value(VERSION) == 1


def test_a_worker_that_remembers_more_stops_a_coordinator_whose_volume_went_back_with_the_bucket(start_cluster, bucket):
    cluster = start_cluster(workers=1, **bucket.cluster_options)
    coordinator, memory = cluster.coordinator, cluster.coordinator.dir / "cluster-id"
    set_version(cluster, 1)
    remembered, backup = memory.read_bytes(), contents(bucket)
    set_version(cluster, 2)
    end(cluster.nodes, "kill")
    put_back(bucket, backup)
    memory.write_bytes(remembered)
    cluster.workers[0].start()
    refusal(coordinator.start())


def test_a_standby_that_was_removed_is_not_waited_for(start_cluster, bucket):
    pods = deploy(start_cluster, bucket, workers=0)
    first, second = pods.coordinators
    second.kill(wipe_disk=True)
    wait_until(lambda: len(pods.listed_volumes()) == 1, "the standby to be taken off the list", timeout_s=120)
    first.kill()
    pods.start_coordinator(first)
    pods.cluster.wait_for_workers(0)
    assert pods.cluster.value(VERSION) == 1


def test_a_commit_is_synced_to_the_volume_before_it_is_acknowledged(start_cluster, bucket, tmp_path):
    """`durable` holds what a loss of power would leave of the coordinator's record."""
    cluster = start_cluster(start=False, workers=0, **bucket.cluster_options)
    durable = tmp_path / "durable"
    cluster.coordinator.environment |= preloading(tmp_path, SLOW_SYNC) | {"DURABLE": str(durable)}
    cluster.restore()
    for number in range(3):
        before = (cluster.coordinator.dir / "cluster-id").read_text()
        set_version(cluster, number)
        assert durable.read_text() > before


FAILING_SYNC = """
#include <errno.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    return access(getenv("DISK_FAILS"), F_OK) ? syscall(SYS_fdatasync, descriptor) : (errno = EIO, -1);
}
"""


@pytest.mark.parametrize("remedy", ["the disk is mended", "a standby takes over"])
def test_no_commit_is_acknowledged_while_the_volume_fails(start_cluster, bucket, tmp_path, remedy):
    pods = Pods(start_cluster, bucket)
    (first, second), cluster, flag = pods.coordinators, pods.cluster, tmp_path / "disk fails"
    first.environment |= preloading(tmp_path, FAILING_SYNC) | {"DISK_FAILS": str(flag)}
    pods.start_coordinator(first)
    cluster.wait_for_workers(0)
    with cluster.connect() as connection, ThreadPoolExecutor(1) as pool:
        flag.touch()
        change = pool.submit(connection.execute, "CREATE SCHEMA s")
        wait_for_words(first, "waiting for its own volume")
        assert not change.done()
        if remedy == "the disk is mended":
            flag.unlink()
            change.result()
        else:
            wait_for_words(pods.start_coordinator(second), "serving clients")
            assert change.exception()
    set_version(cluster, 1)
