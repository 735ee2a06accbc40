"""Known issues of old and empty disks, and of coordinators that have been replaced."""
import pytest

from harness import wait_until


@pytest.mark.xfail(strict=True, reason="if the first worker to be heard has lost its disk too, emptied stores are taken for new ones")
def test_emptied_stores_are_not_served_while_one_worker_of_two_remembers(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE t AS SELECT 1 AS id")
    *emptied, witness = cluster.nodes
    witness.kill()
    for node in emptied:
        node.kill(wipe_disk=True)
    for node in emptied:
        node.start()
    this_life = lambda: cluster.coordinator.log().rpartition("starting role")[2]
    wait_until(lambda: "registered" in cluster.workers[0].log().rpartition("starting role")[2], "the empty worker to be heard")
    assert "coordinating" not in this_life()
