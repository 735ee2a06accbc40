"""Nodes need not agree on the time of day, and it may jump."""
import pytest
from harness import wait_until
from harness.clock import ShiftedClock

INSERT = "INSERT INTO notes (n) SELECT n FROM generate_series(1, 1000) AS s(n)"


@pytest.mark.parametrize("role", ["worker", "coordinator", "store"])
def test_a_wrong_clock_fails_nothing(start_cluster, tmp_path, role):
    clock = ShiftedClock(tmp_path)
    cluster = start_cluster(start=False, workers=1)
    next(node for node in cluster.nodes if node.role == role).environment |= clock.environment
    cluster.restore().query("CREATE TABLE notes (n bigint)")
    shifts = [20, 60, -60, 0]
    for number, minutes in enumerate(shifts):
        clock.move_to(minutes)
        cluster.query(f"{INSERT}; ALTER TABLE notes ADD COLUMN c{number} int; CALL expire_versions(notes, 2); {INSERT}")
    assert cluster.value("SELECT count(*) FROM notes") == 2000 * len(shifts)


def test_a_worker_whose_clock_s3_refuses_leaves_its_work_to_the_others(start_cluster, bucket, tmp_path):
    clock = ShiftedClock(tmp_path)
    cluster = start_cluster(start=False, workers=2, **bucket.cluster_options)
    cluster.workers[0].environment |= clock.environment
    cluster.restore().query("CREATE TABLE notes (n bigint)")
    clock.move_to(minutes=20)
    inserts = 0

    def insert_and_look():
        nonlocal inserts
        cluster.query(INSERT)
        inserts += 1
        return "clock" in cluster.workers[0].log()

    wait_until(insert_and_look, "the worker to blame its clock")
    assert cluster.value("SELECT count(*) FROM notes") == 1000 * inserts
