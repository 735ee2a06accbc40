"""A store whose process lives, while its whole disk is dead or read-only."""
import errno

import pytest
from harness import wait_until
from test_failing_disks import give_a_disk_that_can_fail


def start_and_fail(start_cluster, folder, position, error):
    cluster = start_cluster(start=False, workers=1, stores=3, worker_options=["--cache-limit", "0"])
    failure = give_a_disk_that_can_fail(cluster.stores[position], error, folder)
    cluster.restore().query("CREATE TABLE t (a int) WITH (maintenance = 'off')")
    for _ in range(8):
        cluster.query("INSERT INTO t VALUES (1)")
    failure.touch()
    return cluster, failure


@pytest.mark.parametrize("position", [0, 1, 2])
def test_a_dead_disk_is_an_outage_of_its_store(start_cluster, tmp_path, position):
    cluster, failure = start_and_fail(start_cluster, tmp_path, position, errno.EIO)

    def is_noticed():
        if position > 0:
            assert cluster.value("SELECT sum(a * a) FROM t") == 8
        log = cluster.coordinator.log()
        assert cluster.coordinator.is_running() and "came back empty" not in log
        return "still waiting for a store" in log or "going on without a store" in log

    wait_until(is_noticed, "the coordinator to miss the store", timeout_s=100)
    assert failure.with_suffix(".hit").exists()
    failure.unlink()
    cluster.query("INSERT INTO t VALUES (1)")
    assert cluster.value("SELECT sum(a * a) FROM t") == 9


@pytest.mark.parametrize("error", [errno.EROFS, errno.EIO], ids=["read_only", "dead"])
def test_writes_go_on_beside_a_third_store_that_takes_none(start_cluster, tmp_path, error):
    cluster, failure = start_and_fail(start_cluster, tmp_path, 2, error)
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '90s'")  # A request is tried for two minutes.
        for _ in range(3):
            connection.execute("INSERT INTO t VALUES (1)")
    assert failure.with_suffix(".hit").exists()
    assert cluster.value("SELECT sum(a * a) FROM t") == 11
