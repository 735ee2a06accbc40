"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest
import time
from contextlib import suppress

import psycopg


def set_version(cluster, number):
    """Whether that was acknowledged. A view is read and written without any worker."""
    with suppress(psycopg.OperationalError), cluster.connect(connect_timeout=10, options="-c statement_timeout=15s") as connection:
        return bool(connection.execute(f"CREATE OR REPLACE VIEW v AS SELECT {number} AS version"))


def version_served(cluster, within_s=20):
    """`None` if the coordinator waits or exits."""
    deadline = time.monotonic() + within_s
    cluster.coordinator.should_run = False
    while time.monotonic() < deadline and cluster.coordinator.is_running():
        with suppress(psycopg.OperationalError), cluster.connect(connect_timeout=3, options="-c statement_timeout=3s") as connection:
            return connection.execute("SELECT version FROM v").fetchone()[0]
        time.sleep(0.2)


@pytest.mark.xfail(strict=False, reason="kn2 in journal/open-bugs.md")
def test_kn2_an_old_disk_is_not_served_though_its_only_witness_joined_later(start_cluster, tmp_path):
    """One machine has the store and the coordinator. Both workers keep their latest disks, and the newer one is late."""
    cluster = start_cluster(workers=1)
    machine, [first] = [cluster.coordinator, *cluster.stores], cluster.workers
    assert set_version(cluster, 1)
    first.kill()
    cluster.wait_for_workers(0)
    snapshots = [node.copy_disk(tmp_path / node.name) for node in machine]
    second = cluster.add_worker().start()
    cluster.wait_for_workers(1)
    is_acknowledged = set_version(cluster, 2)
    for node in *machine, second:
        node.kill()
    for node, snapshot in zip(machine, snapshots):
        node.restore_snapshot(snapshot).start()
    first.start()
    assert not is_acknowledged or version_served(cluster) in (None, 2)
