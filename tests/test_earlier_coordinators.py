"""A takeover from a coordinator of an earlier format, whose root and lease are written as that build left them."""
import json
import shutil
import time

import pytest

from harness import BINARY, wait_until
from test_old_disks import VERSION, set_version


def as_of_format(cluster, number):
    """The store keeps running, so that nothing else holds up the takeover."""
    path = cluster.stores[0].dir / "objects/catalog/root.json"
    root = json.loads(path.read_text())
    root |= {"format": number, "workers": list(root["workers"]) if number == 2 else []}
    for member in "crossdock-crc32", "has_resigned":
        root.pop(member, None)
    path.unlink()
    path.write_text(json.dumps(root))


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
