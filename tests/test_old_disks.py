"""A store comes back with an older copy of its disk. That is refused while anything remembers better."""
import re
import shutil

import psycopg
import pytest


def with_a_backup(start_cluster, tmp_path, stores):
    """Ten rows and the user eve are in the backup. Twenty more rows, and her dismissal, are not."""
    cluster = start_cluster(workers=1, stores=stores)
    cluster.query("CREATE TABLE notes (n bigint); CREATE USER eve PASSWORD 'her own' ROLE administer")
    for number in range(30):
        if number == 10:
            for node in cluster.nodes:
                node.pause()
            for node in cluster.nodes:
                shutil.copytree(node.dir, tmp_path / node.name)
            for node in cluster.nodes:
                node.resume()
        cluster.query(f"INSERT INTO notes VALUES ({number})")
    cluster.query("DROP USER eve")
    return cluster


def put_back(node, tmp_path):
    node.kill()
    node.dir.rename(tmp_path / f"{node.name}-latest")
    shutil.copytree(tmp_path / node.name, node.dir)


def refusal(coordinator):
    """The revision that the coordinator, as it exits, says would restore the backup."""
    assert coordinator.wait() != 0
    error, hint = coordinator.log().splitlines()[-2:]
    assert "gone back to an older copy" in error, coordinator.log()
    return re.search(r"--restore-revision (\d+)", hint)[1]


@pytest.mark.parametrize("witness, old_store", [("coordinator", 0), ("worker", 0), ("store", 0), ("store", 1)])
def test_any_one_witness_is_enough_and_the_latest_disk_mends_it(start_cluster, tmp_path, witness, old_store):
    cluster = with_a_backup(start_cluster, tmp_path, stores=2 if witness == "store" else 1)
    store, coordinator, [worker] = cluster.stores[old_store], cluster.coordinator, cluster.workers
    coordinator.kill(wipe_disk=witness != "coordinator")
    worker.kill(wipe_disk=witness != "worker")
    put_back(store, tmp_path)
    for node in coordinator, store, worker:
        node.start()
    refusal(coordinator)
    # As a service manager would.
    refusal(coordinator.start())

    store.kill(wipe_disk=True)
    (tmp_path / f"{store.name}-latest").rename(store.dir)
    assert cluster.restore().value("SELECT count(*) FROM notes") == 30
    with pytest.raises(psycopg.OperationalError):
        cluster.connect("eve", "her%20own")


@pytest.mark.parametrize("old_store", [0, 1])
def test_a_running_coordinator_notices(start_cluster, tmp_path, old_store):
    cluster = with_a_backup(start_cluster, tmp_path, stores=2)
    put_back(cluster.stores[old_store], tmp_path)
    cluster.stores[old_store].start()
    refusal(cluster.coordinator)
    refusal(cluster.coordinator.start())


def test_a_witness_that_comes_late_is_still_believed(start_cluster, tmp_path):
    cluster = with_a_backup(start_cluster, tmp_path, stores=1)
    [store], coordinator, [worker] = cluster.stores, cluster.coordinator, cluster.workers
    worker.kill()
    for node in coordinator, store:
        put_back(node, tmp_path)
    store.start(), coordinator.start()
    cluster.wait_for_workers(0)
    # The revision passes the one that the worker remembers.
    for number in range(100):
        cluster.query(f"CREATE SCHEMA s{number}")
    worker.start()
    refusal(coordinator)
    refusal(coordinator.start())


def test_a_backup_is_restored_only_by_naming_its_revision(start_cluster, tmp_path):
    cluster = with_a_backup(start_cluster, tmp_path, stores=2)
    coordinator, usual = cluster.coordinator, cluster.coordinator.options
    coordinator.kill()
    for store in cluster.stores:
        put_back(store, tmp_path)
        store.start()
    revision = refusal(coordinator.start())
    coordinator.options = [*usual, "--restore-revision", int(revision) + 1]
    refusal(coordinator.start())
    coordinator.options = [*usual, "--restore-revision", revision]
    cluster.restore().query("INSERT INTO notes VALUES (99)")
    # Left in place, the option does nothing more.
    coordinator.restart()
    assert cluster.restore().value("SELECT count(*) FROM notes") == 11
