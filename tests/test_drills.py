"""A drill runs on a copy of the stores. Neither its workers nor its coordinator stop the live cluster."""
import json
import time

import pytest
from harness import wait_until
from test_rebuilt_clusters import three_steps
from test_store_upkeep import back_up, end_of_log, prepare_drill, rows_or_error, serves_or_exits, start_drill, stop, with_small_files


def test_a_worker_that_served_a_drill_does_not_stop_the_live_cluster(start_cluster, tmp_path):
    live = start_cluster(workers=2)
    backup = back_up(live, tmp_path / "backup")
    with_small_files(live)
    drill = start_drill(start_cluster, live, backup)
    stop(*drill.nodes)
    assert live.value("SELECT count(*) FROM t") == 8
    live.coordinator.should_run = False
    [spare] = drill.workers
    spare.options = live.workers[0].options
    spare.start().should_run = False
    wait_until(lambda: "refused a worker" in live.coordinator.log(), "the worker to be refused")
    assert rows_or_error(live, "SELECT count(*) FROM t") == [(8,)], end_of_log(live.coordinator)

    wait_until(lambda: '"copies"' in (live.stores[0].dir / "objects/catalog/root.json").read_text(), "the root to name the drill")
    # The coordinator waits for its own workers, and hears the drill's first.
    for node in *live.nodes, spare:
        node.kill()
    for node in *live.stores, live.coordinator:
        node.start()
    spare.start().should_run = False
    time.sleep(3)
    assert live.restore().value("SELECT count(*) FROM t") == 8


@pytest.mark.parametrize("drills", [1, 2])
def test_a_second_drill_on_the_same_machines_does_not_stop_the_live_coordinator(start_cluster, tmp_path, drills):
    live = start_cluster(workers=2, stores=2)
    live.query("CREATE TABLE t AS SELECT 1 AS a")
    drill = start_drill(start_cluster, live, back_up(live, tmp_path / "january"))
    february = back_up(live, tmp_path / "february")
    live.stores[1].kill()
    live.coordinator.should_run = False
    time.sleep(8)
    assert rows_or_error(live, "TABLE t") == [(1,)]
    if drills == 2:
        three_steps(drill, february)
    else:
        drill = start_drill(start_cluster, live, february)
    drill.coordinator.restart()
    time.sleep(10)
    assert rows_or_error(live, "TABLE t") == [(1,)], end_of_log(live.coordinator)


@pytest.mark.parametrize("stores, live_at", [(2, 0), (2, 1), (3, 0), (3, 2)])
def test_a_drill_that_names_one_live_store_is_refused(start_cluster, tmp_path, stores, live_at):
    live = with_small_files(start_cluster(workers=1, stores=stores))
    drill = prepare_drill(start_cluster, live, back_up(live, tmp_path / "backup"))
    live.query("INSERT INTO t VALUES (1)")
    urls = list(drill.store_urls)
    urls[live_at] = live.store_urls[live_at]
    drill.coordinator.options[1] = ",".join(urls)
    drill.workers[0].start()
    drill.coordinator.start()
    assert not serves_or_exits(drill)
    assert "mixes a cluster with a copy" in drill.coordinator.log()
    assert "mixes a cluster with a copy" in drill.command("recover", "--store", ",".join(urls)).stderr
    live.query("INSERT INTO t VALUES (1)")
    assert live.value("SELECT sum(a * a) FROM t") == 10

    drill.coordinator.options[1] = ",".join(drill.store_urls)
    assert drill.restore().value("SELECT sum(a * a) FROM t") == 8


@pytest.mark.parametrize("position", [0, 1])
def test_a_store_moves_to_a_new_address_once_it_is_stopped_at_the_old(start_cluster, position):
    cluster = with_small_files(start_cluster(workers=1, stores=2))
    old = cluster.stores[position]
    stop(cluster.coordinator)
    new = cluster.add_node("store", ["--port", cluster.store_port])
    old.copy_disk(new.dir)
    cluster.store_urls[position] = f"http://{new.start().host}:{cluster.store_port}"
    cluster.coordinator.options[1] = ",".join(cluster.store_urls)
    cluster.coordinator.start()
    assert not serves_or_exits(cluster)
    assert "stop it at its old address" in cluster.coordinator.log()
    stop(old)
    cluster.coordinator.start()
    assert serves_or_exits(cluster), end_of_log(cluster.coordinator)
    assert cluster.value("SELECT sum(a * a) FROM t") == 8


@pytest.mark.parametrize("power_cuts", [1, 2])
def test_a_drills_worker_does_not_stop_a_cluster_that_has_had_a_power_cut_since_the_backup(start_cluster, tmp_path, power_cuts):
    live = start_cluster(workers=1, stores=power_cuts)
    drill = start_drill(start_cluster, live, back_up(live, tmp_path / "backup"))
    stop(*drill.nodes)
    for number in range(power_cuts):
        live.query(f"CREATE SCHEMA before{number}")
        for node in live.nodes:
            node.kill()
        live.restore()
    live.coordinator.should_run = False
    [spare] = drill.workers
    spare.options = live.workers[0].options
    spare.start().should_run = False
    wait_until(lambda: "served a copy of this cluster" in live.coordinator.log(), "the worker to be refused")
    assert rows_or_error(live, "CREATE SCHEMA later") == "CREATE SCHEMA"


def forget_addresses(folders):
    """Leaves the stores' folders as a3f88f76 would have, which noted no addresses."""
    names = "store.json", "root.json", "root-copy.json"
    for file in [file for folder in folders for name in names for file in folder.glob(f"objects/catalog/{name}")]:
        document = json.loads(file.read_text())
        del document["crossdock-crc32"]
        document.pop("addresses", None)
        document.get("values", {}).pop("store-addresses", None)
        file.write_text(json.dumps(document))


@pytest.mark.parametrize("stores, live_at, is_upgraded", [(2, 0, False), (2, 1, False), (3, 2, False), (3, 2, True)])
def test_a_drill_of_an_earlier_releases_backup_that_names_one_live_store_is_refused(start_cluster, tmp_path, stores, live_at, is_upgraded):
    live = with_small_files(start_cluster(workers=1, stores=stores))
    backup = back_up(live, tmp_path / "backup")
    stop(live.coordinator)
    stop(*live.stores)
    forget_addresses([*backup.iterdir(), *(store.dir for store in live.stores)])
    for store in live.stores:
        store.start()
    if is_upgraded:
        live.restore()
    drill = prepare_drill(start_cluster, live, backup)
    urls = list(drill.store_urls)
    urls[live_at] = live.store_urls[live_at]
    drill.coordinator.options[1] = ",".join(urls)
    assert "mixes a cluster with a copy" in drill.command("recover", "--store", ",".join(urls)).stderr
    assert drill.coordinator.start().wait() != 0
    assert ("which still runs" if is_upgraded else "copied or moved") in drill.coordinator.log()
    assert live.restore().value("SELECT sum(a * a) FROM t") == 8

    drill.coordinator.options[1] = ",".join(drill.store_urls)
    assert drill.restore().value("SELECT sum(a * a) FROM t") == 8


@pytest.mark.parametrize("is_late", [False, True], ids=["all answer", "a store is late"])
def test_a_drill_that_is_refused_leaves_the_live_lease_alone(start_cluster, tmp_path, is_late):
    live = start_cluster(workers=1, stores=2, coordinator_options=["--standby"])
    drill = prepare_drill(start_cluster, live, back_up(live, tmp_path / "backup"))
    drill.coordinator.options += ["--standby"]
    drill.restore()
    for number in range(10):
        drill.query(f"CREATE SCHEMA s{number}")
    stop(drill.coordinator, live.coordinator)
    lease = live.stores[0].dir / "objects/catalog/lease.json"
    released = lease.read_text()
    drill.coordinator.options[1] = f"{live.store_urls[0]},{drill.store_urls[1]}"
    if is_late:
        stop(drill.stores[1])
    earlier = len(drill.coordinator.log())
    drill.coordinator.start().should_run = False
    if is_late:
        wait_until(lambda: "cannot check its list" in drill.coordinator.log()[earlier:], "the check to fail")
        drill.stores[1].start()
    assert drill.coordinator.wait() != 0
    assert "mixes a cluster with a copy" in drill.coordinator.log()
    assert lease.read_text() == released
    live.restore().query("CREATE SCHEMA s0")
