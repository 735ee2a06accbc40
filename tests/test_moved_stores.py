"""`crossdock recover --moved` gives stores new addresses. The cluster keeps its timeline, and every witness counts."""
import pytest
from harness import Relay, wait_until
from test_drills import MIXED, SUM, forget_addresses, refusal_of_recover, start_and_expect_a_wait, timelines
from test_store_upkeep import back_up, end_of_log, move_to_another_disk, prepare_drill, stop, with_small_files


def copy_to_a_new_address(cluster, position):
    """The cluster's list names the copy from now on. The old store still runs."""
    new = cluster.add_node("store", ["--port", cluster.store_port])
    cluster.stores[position].copy_disk(new.dir)
    cluster.stores[position] = new.start()
    cluster.store_urls[position] = f"http://{new.host}:{cluster.store_port}"
    cluster.coordinator.options[1] = ",".join(cluster.store_urls)


@pytest.mark.parametrize("stores, position", [(1, 0), (2, 0), (2, 1)])
def test_a_store_serves_at_a_new_address_once_the_operator_says_that_it_has_moved(start_cluster, stores, position):
    cluster = with_small_files(start_cluster(workers=1, stores=stores))
    before, old_list = timelines(cluster), cluster.coordinator.options[1]
    stop(cluster.coordinator)
    copy_to_a_new_address(cluster, position)
    start_and_expect_a_wait(cluster.coordinator)
    if stores > 1:
        assert MIXED in refusal_of_recover(cluster, cluster.store_urls)
    cluster.recover("--moved")
    assert cluster.restore().value(SUM) == 8 and timelines(cluster) == before
    if stores > 1:
        # The store that was left running at its old address is not taken back.
        cluster.coordinator.kill()
        cluster.coordinator.options[1] = old_list
        start_and_expect_a_wait(cluster.coordinator)


def test_a_move_gives_up_no_worker_and_one_that_remembers_more_stops_it(start_cluster, tmp_path):
    cluster = with_small_files(start_cluster(workers=1), 1)
    copy_to_a_new_address(cluster, 0)
    cluster.query("INSERT INTO t VALUES (2)")
    cluster.workers[0].kill()
    cluster.coordinator.kill(wipe_disk=True)
    cluster.recover("--moved")
    cluster.coordinator.start()
    wait_until(lambda: "their disks may be old" in cluster.coordinator.log(), "the coordinator to wait")
    cluster.workers[0].start()
    assert cluster.coordinator.wait() != 0 and "gone back" in end_of_log(cluster.coordinator)


def test_a_worker_of_the_new_machines_stops_the_old_ones(start_cluster, tmp_path):
    old = with_small_files(start_cluster(workers=1), 1)
    new = prepare_drill(start_cluster, old, back_up(old, tmp_path / "backup"), "--moved")
    stop(old.coordinator)
    new.recover()
    new.restore().query("INSERT INTO t VALUES (2)")
    stop(*new.nodes)
    new.workers[0].options = old.workers[0].options
    old.restore()
    new.workers[0].start()
    assert old.coordinator.wait() != 0


def test_a_coordinator_stops_if_its_name_for_a_store_is_pointed_at_a_copy(start_cluster):
    cluster = start_cluster(start=False, workers=1)
    relay = Relay(cluster.stores[0].host, cluster.store_port)
    cluster.coordinator.options[1] = f"http://{relay.address}"
    with_small_files(cluster.restore(), 1).coordinator.should_run = False
    relay.close()
    copy_to_a_new_address(cluster, 0)
    host, port = relay.address.rsplit(":", 1)
    Relay(cluster.stores[0].host, cluster.store_port, at=(host, int(port)))
    assert cluster.coordinator.wait() != 0 and "is now at" in cluster.coordinator.log()


@pytest.mark.parametrize("has_new_disk", [False, True])
def test_an_upgrade_records_the_addresses_and_needs_a_command_only_if_one_folder_is_a_copy(start_cluster, has_new_disk):
    cluster = with_small_files(start_cluster(workers=1, stores=2))
    stop(cluster.coordinator)
    stop(*cluster.stores)
    forget_addresses(store.dir for store in cluster.stores)
    if has_new_disk:
        cluster.stores[0].start()
        move_to_another_disk(cluster.stores[1])
        start_and_expect_a_wait(cluster.coordinator)
        cluster.recover("--moved")
    assert cluster.restore().value(SUM) == 8
    assert "a new timeline" not in cluster.recover()
