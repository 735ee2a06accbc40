"""Known issues of old and empty disks, and of coordinators that have been replaced."""
import psycopg
import pytest

from harness import Relay, wait_until
from test_catching_up import restore_after_names_were_reused
from test_replaced_coordinator import replace_one_that_is_cut_off_with_the_first_store


@pytest.mark.xfail(strict=True, reason="old snapshots of all nodes in reach are served once the time for witnesses is up")
@pytest.mark.parametrize("workers", [2, 1], ids=["half of the workers", "no worker"])
def test_old_snapshots_are_not_served_however_late_the_other_workers_are(start_cluster, tmp_path, workers):
    cluster = start_cluster(workers=workers, coordinator_options=["--witness-seconds", 1])
    *put_back, witness = cluster.nodes
    cluster.query("CREATE SCHEMA kept")
    backups = [node.copy_disk(tmp_path / node.name) for node in put_back]
    cluster.query("CREATE TABLE t AS SELECT 1 AS id")
    for node in cluster.nodes:
        node.kill()
    for node, backup in zip(put_back, backups):
        node.restore_snapshot(backup).start()
    with pytest.raises(AssertionError):
        wait_until(lambda: cluster.coordinator.log().count("coordinating") > 1, "the old state", timeout_s=100)


@pytest.mark.xfail(strict=True, reason="a worker that joined after the old disks were copied is not waited for once the earlier workers are heard")
@pytest.mark.parametrize("put_in", ["restore_snapshot", "swap_disk"])
def test_old_disks_are_not_served_before_a_worker_that_they_do_not_list_is_heard(start_cluster, tmp_path, put_in):
    cluster = start_cluster(workers=1, coordinator_options=["--witness-seconds", 600])
    cluster.query("CREATE SCHEMA kept")
    put_back = list(cluster.nodes)
    backups = [node.copy_disk(tmp_path / node.name) for node in put_back]
    witness = cluster.add_worker()
    cluster.restore().query("CREATE SCHEMA lost")
    witness.kill()
    for node, backup in zip(put_back, backups):
        getattr(node, put_in)(backup)
    for node in put_back:
        node.start()
    with pytest.raises(AssertionError):
        wait_until(lambda: cluster.coordinator.log().count("coordinating") > 1, "the old state", timeout_s=60)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="a paused coordinator believes a disk from before its successor, on the word of half of its workers, which never knew that one")
def test_a_replaced_coordinator_does_not_believe_an_old_disk_on_the_word_of_half_of_its_workers(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, coordinator_options=["--witness-seconds", 1])
    [store], [_, witness], old = cluster.stores, cluster.workers, cluster.coordinator
    cluster.query("CREATE SCHEMA kept")
    connection = cluster.connect()
    old.pause()
    backup = store.copy_disk(tmp_path / "backup")
    successor = cluster.add_silent_successor().start()
    witness.options[1] += f",{successor.host}:{cluster.worker_port}"
    witness.restart()
    cluster.host = successor.host
    cluster.wait_for_workers(1)
    cluster.query("CREATE SCHEMA lost")
    witness.kill(), successor.kill()
    store.swap_disk(backup).start()
    old.resume()
    connection.execute("SET statement_timeout = '20s'")
    with pytest.raises(psycopg.OperationalError):
        connection.execute("CREATE SCHEMA lost")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                   reason="a replaced coordinator that is cut off, with half of the workers, from the store and its successor lets in a dropped user for 2 minutes")
def test_a_replaced_coordinator_that_nobody_can_tell_lets_in_no_dropped_user(start_cluster):
    cluster = start_cluster(workers=1, start=False)
    relay, direct = Relay(cluster.stores[0].host, cluster.store_port), list(cluster.coordinator.options)
    cluster.coordinator.options[1] = f"http://{relay.address}"
    cluster.restore().query("CREATE USER eve PASSWORD 'a-long-phrase'")
    at_the_old = cluster.url("eve", "a-long-phrase")
    relay.cut()
    cluster.host = cluster.add_silent_successor(direct).start().host
    cluster.wait_for_workers(0)
    cluster.query("DROP USER eve")
    with pytest.raises(psycopg.OperationalError):
        psycopg.connect(at_the_old, connect_timeout=10)


@pytest.mark.xfail(strict=True, reason="a file that a stalled attempt finishes after 256 later commits and a change of coordinator is not looked for")
def test_a_late_file_of_a_committed_write_is_deleted_after_many_other_commits_and_a_restart(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    [first] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    with cluster.connect() as connection:
        for _ in range(300):
            connection.execute("INSERT INTO t VALUES (2)")
    root = cluster.stores[0].dir / "objects/catalog/root.json"
    wait_until(lambda: root.read_bytes().count(b'"committed"') <= 256, "the root to shrink")
    cluster.coordinator.restart()
    cluster.restore()
    late = first.with_name("late.parquet")
    late.write_bytes(first.read_bytes())
    wait_until(lambda: not late.exists(), "the late file to go", timeout_s=10)


@pytest.mark.xfail(reason="both copies of some files are later ones of the same names, or are gone. Chance decides which")
def test_a_restore_that_missed_two_neighbours_shows_no_rows_that_were_given_up(start_cluster, tmp_path):
    assert restore_after_names_were_reused(start_cluster(workers=1, stores=4), tmp_path, missed=2) == [(1, 30)]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a coordinator that keeps the first store and half of the workers takes the others for dead")
def test_a_coordinator_that_is_cut_off_with_the_first_store_and_most_workers_answers_nothing(start_cluster):
    with replace_one_that_is_cut_off_with_the_first_store(start_cluster, workers_left=2) as session:
        session.execute("SET statement_timeout = '30s'")
        with pytest.raises(psycopg.errors.QueryCanceled):
            session.execute("SELECT n FROM v")
