"""A takeover from a coordinator of an earlier format, whose root and lease are written as that build left them."""
import json
import shutil
import time

import pytest

from harness import BINARY, wait_until
from test_old_disks import VERSION, set_version
from test_store_upkeep import end_of_log, serves_or_exits, stop


def in_format(text, number):
    root = json.loads(text)
    root |= {"format": number, "workers": list(root["workers"]) if number == 2 else []}
    for member in "crossdock-crc32", "has_resigned":
        root.pop(member, None)
    return json.dumps(root)


def as_of_format(cluster, number):
    """The store keeps running, so that nothing else holds up the takeover."""
    path = cluster.stores[0].dir / "objects/catalog/root.json"
    root = in_format(path.read_text(), number)
    path.unlink()
    path.write_text(root)


@pytest.mark.parametrize("number", [1, 2])
def test_nothing_is_committed_while_an_earlier_build_may_answer_from_memory(start_cluster, number):
    cluster = start_cluster(workers=1)
    cluster.coordinator.kill()
    as_of_format(cluster, number)
    began = time.monotonic()
    set_version(cluster.restore(), 1)
    assert time.monotonic() - began > 1.5


@pytest.mark.parametrize("stop", ["terminate", "kill"])
def test_a_released_lease_counts_as_the_resignation_of_an_earlier_build(start_cluster, stop):
    cluster = start_cluster(workers=2, coordinator_options=["--standby"])
    cluster.query("CREATE SCHEMA earlier")
    getattr(cluster.coordinator, stop)()
    cluster.coordinator.wait()
    for worker in cluster.workers:
        worker.kill()
    as_of_format(cluster, 2)
    successor = cluster.add_node("coordinator", list(cluster.coordinator.options)).start()
    cluster.host = successor.host
    cluster.add_worker().start()
    if stop == "kill":
        wait_until(lambda: "may not know that it has been replaced" in successor.log(), "the successor to wait")
        cluster.recover()
    cluster.wait_for_workers(1)
    set_version(cluster, 1)
    assert cluster.value(VERSION) == 1


def test_a_running_coordinator_of_another_build_is_replaced_in_its_own_format_first(start_cluster, tmp_path):
    other_build = tmp_path / "crossdock"
    shutil.copy(BINARY, other_build)
    with other_build.open("ab") as file:
        file.write(b"another build")
    cluster = start_cluster(start=False, workers=0)
    old = cluster.coordinator
    old.binary = other_build
    cluster.restore().query("CREATE SCHEMA earlier")
    other_build.unlink()
    as_of_format(cluster, 2)
    successor = cluster.add_node("coordinator", list(old.options)).start()
    assert old.wait() != 0
    assert "has been replaced by epoch 2" in old.log()
    wait_until(lambda: "epoch=3" in successor.log(), "the takeover")


def test_an_upgrade_on_a_bucket_needs_no_worker_that_was_stopped_in_good_order(start_cluster, bucket):
    cluster = start_cluster(workers=2, **bucket.cluster_options)
    set_version(cluster, 1)
    stop(cluster.coordinator)
    stop(*cluster.workers)
    root = {"Bucket": bucket.name, "Key": "crossdock/catalog/root.json"}
    earlier = in_format(bucket.client.get_object(**root)["Body"].read(), 2)
    assert len(json.loads(earlier)["workers"]) == 2
    bucket.client.put_object(**root, Body=earlier)
    cluster.add_worker().start()
    cluster.coordinator.start()
    assert serves_or_exits(cluster), end_of_log(cluster.coordinator)
    set_version(cluster, 2)
