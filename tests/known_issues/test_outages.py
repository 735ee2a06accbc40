"""Known issues of standbys."""
import pytest
from harness import Relay, wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a standby cannot tell that it is better placed than a holder that no worker reaches")
def test_a_standby_takes_over_from_a_coordinator_that_no_worker_reaches(start_cluster):
    cluster = start_cluster(workers=0, coordinator_options=["--standby"])
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options)).start()
    relay = Relay(cluster.host, cluster.worker_port)
    cluster.add_worker(f"{relay.address},{standby.host}:{cluster.worker_port}").start()
    cluster.wait_for_workers(1)
    relay.cut()
    wait_until(lambda: "serving clients" in standby.log(), "the takeover", timeout_s=30)
