"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest


@pytest.mark.xfail(strict=False, reason="kn9 in journal/open-bugs.md; a batch may happen to be written in time")
def test_kn9_the_trail_of_reads_outlasts_the_coordinators_disk(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("SELECT current_user AS noted")
    cluster.coordinator.restart(wipe_disk=True)
    assert cluster.restore().value("SELECT count(*) FROM system.audit WHERE sql = 'SELECT current_user AS noted'") == 1
