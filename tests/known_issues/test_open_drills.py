"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest
from harness import wait_until
from test_store_upkeep import back_up, rows_or_error, start_drill, stop


@pytest.mark.xfail(strict=False, reason="op10 in journal/open-bugs.md")
def test_op10_a_drills_worker_does_not_stop_a_cluster_whose_coordinator_has_lost_its_folder_since_the_backup(start_cluster, tmp_path):
    live = start_cluster(workers=1)
    drill = start_drill(start_cluster, live, back_up(live, tmp_path / "backup"))
    stop(*drill.nodes)
    live.coordinator.kill(wipe_disk=True)
    live.restore().coordinator.should_run = False
    [spare] = drill.workers
    spare.options = live.workers[0].options
    spare.start().should_run = False
    wait_until(lambda: "refused a worker" in live.coordinator.log(), "the worker to be refused")
    assert rows_or_error(live, "CREATE SCHEMA later") == "CREATE SCHEMA"
