"""Stores come back with old or empty disks, and have nowhere to catch up from. That is refused while anything remembers better."""
import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import psycopg
import pytest

from harness import Relay, wait_until
from harness.clients import http
from harness.cluster import Node, preloading
from harness.tap import cluster_behind_a_tap
from test_replaced_coordinator import STOPPED_CLOCKS

VERSION = "SELECT version FROM v"
WAITING = "waiting for workers"


def set_version(cluster, number):
    """A view is read without any worker."""
    cluster.query(f"CREATE OR REPLACE VIEW v AS SELECT {number} AS version")


def remembered_by(node):
    path = node.dir / "cluster-id"
    return path.read_text() if path.exists() else None


def wait_until_it_knows(witness, cluster):
    wait_until(lambda: remembered_by(witness) == remembered_by(cluster.coordinator), f"{witness.name} to hear of the commit")


def this_life_of(node):
    return node.log().rpartition("starting role")[2]


def listed_workers(cluster):
    return set(json.loads((cluster.stores[0].dir / "objects/catalog/root.json").read_text())["workers"])


def names_of(workers):
    return {f"{worker.host}:{worker.dir}" for worker in workers}


def wait_until_it_waits_for(coordinator, workers):
    """No timer ends such a wait, as the simulation in crates/commit shows."""
    words = f"(absent: {', '.join(sorted(names_of(workers)))}). Start them. If they are gone for good, run: crossdock recover --store http"
    wait_until(lambda: words in this_life_of(coordinator), "the coordinator to say whom it waits for")


def prepare_a_jump(cluster, tmp_path):
    """Returns a function that moves every clock of the coordinator's next life by two minutes, and sees that it still waits.
    The stores' clocks move with it, or it would wait for them to agree, and not for its witness."""
    coordinator, marker = cluster.coordinator, tmp_path / "asleep"
    marker.write_bytes(bytes(121_000))
    stopped_clocks = preloading(tmp_path, STOPPED_CLOCKS) | {"MILLISECONDS_ASLEEP": str(marker)}
    for node in coordinator, *cluster.stores:
        node.environment = node.environment | stopped_clocks

    def jump():
        reminders = coordinator.log().count("run: crossdock")
        marker.unlink()
        wait_until(lambda: coordinator.log().count("run: crossdock") > reminders, "the wait to go on")

    return jump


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


def restore_from(cluster, backup):
    coordinator, [store] = cluster.coordinator, cluster.stores
    coordinator.kill()
    store.swap_disk(backup).start()
    coordinator.options = [*coordinator.options, "--restore-revision", refusal(coordinator.start())]
    cluster.restore()


def restore_on_new_machines(cluster, backup):
    """No node remembers more, so nothing is refused."""
    for node in cluster.coordinator, *cluster.workers:
        node.kill(wipe_disk=True)
    cluster.stores[0].restore_snapshot(backup)
    cluster.restore()


@pytest.mark.parametrize("witness", ["coordinator", "worker", "store"])
def test_any_one_witness_is_enough_and_the_latest_disk_mends_it(start_cluster, tmp_path, witness):
    cluster = with_a_backup(start_cluster, tmp_path, stores=3 if witness == "store" else 1)
    # The first two stores hold the root.
    stores, coordinator, [worker] = cluster.stores[:2], cluster.coordinator, cluster.workers
    coordinator.kill(wipe_disk=witness != "coordinator")
    worker.kill(wipe_disk=witness != "worker")
    for store in stores:
        put_back(store, tmp_path)
    for node in coordinator, *stores, worker:
        node.start()
    refusal(coordinator)
    # As a service manager would.
    refusal(coordinator.start())

    for store in stores:
        store.swap_disk(tmp_path / f"{store.name}-latest")
    assert cluster.restore().value("SELECT count(*) FROM notes") == 30
    with pytest.raises(psycopg.OperationalError):
        cluster.connect("eve", "her%20own")


@pytest.mark.parametrize("stores", [1, 2])
def test_a_running_coordinator_notices(start_cluster, tmp_path, stores):
    cluster = with_a_backup(start_cluster, tmp_path, stores)
    for store in cluster.stores:
        put_back(store, tmp_path)
    for store in cluster.stores:
        store.start()
    refusal(cluster.coordinator)
    refusal(cluster.coordinator.start())


def only_an_absent_worker_remembers(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    nodes = cluster.coordinator, cluster.stores[0]
    set_version(cluster, 1)
    backups = [node.copy_disk(tmp_path / node.name) for node in nodes]
    set_version(cluster, 2)
    wait_until_it_knows(cluster.workers[0], cluster)
    cluster.workers[0].kill()
    for node, backup in zip(nodes, backups):
        node.swap_disk(backup)
    for node in nodes:
        node.start()
    return cluster


def test_a_store_that_has_restarted_is_not_served_before_its_witnesses_are_heard(start_cluster, tmp_path):
    cluster = only_an_absent_worker_remembers(start_cluster, tmp_path)
    wait_until_it_waits_for(cluster.coordinator, cluster.workers)
    cluster.workers[0].start()
    refusal(cluster.coordinator)
    assert "coordinating" not in this_life_of(cluster.coordinator)


@pytest.mark.parametrize("workers, put_in", [(1, Node.restore_snapshot), (2, Node.restore_snapshot), (3, Node.restore_snapshot),
                                             (1, Node.swap_disk), (2, Node.swap_disk)])
def test_old_snapshots_are_not_served_however_late_the_last_worker_is(start_cluster, tmp_path, workers, put_in):
    cluster = start_cluster(workers=workers)
    *put_back, witness = cluster.nodes
    set_version(cluster, 1)
    backups = [node.copy_disk(tmp_path / node.name) for node in put_back]
    set_version(cluster, 2)
    wait_until_it_knows(witness, cluster)
    for node in cluster.nodes:
        node.kill()
    jump = prepare_a_jump(cluster, tmp_path)
    for node, backup in zip(put_back, backups):
        put_in(node, backup).start()
    wait_until_it_waits_for(cluster.coordinator, [witness])
    jump()
    witness.start()
    refusal(cluster.coordinator)
    assert "coordinating" not in this_life_of(cluster.coordinator)


@pytest.mark.parametrize("witness", ["coordinator", "worker"])
def test_a_copy_that_is_known_to_be_old_is_refused_without_the_other_witnesses(start_cluster, tmp_path, witness):
    cluster = start_cluster(workers=2)
    backup = cluster.stores[0].copy_disk(tmp_path / "backup")
    set_version(cluster, 1)
    wait_until_it_knows(cluster.workers[0], cluster)
    cluster.coordinator.kill(wipe_disk=witness != "coordinator")
    for worker in cluster.workers[witness == "worker":]:
        worker.kill()
    cluster.stores[0].swap_disk(backup).start()
    refusal(cluster.coordinator.start())


@pytest.mark.parametrize("stores", [1, 2])
def test_only_an_operator_gives_up_a_worker_and_only_once(start_cluster, stores):
    cluster = start_cluster(workers=3, stores=stores)
    set_version(cluster, 1)
    for left in 2, 1:
        for node in filter(Node.is_running, cluster.nodes):
            node.kill()
        cluster.coordinator.log_path.unlink()
        for node in cluster.coordinator, *cluster.stores, *cluster.workers[:left]:
            node.start()
        wait_until_it_waits_for(cluster.coordinator, [cluster.workers[left]])
        assert str(cluster.workers[left].dir) in cluster.recover()
        cluster.wait_for_workers(left)
        set_version(cluster, left)


@pytest.mark.parametrize("stop, kept", [("terminate", 1), ("kill", 1), ("terminate", 0)])
def test_a_start_from_the_stores_alone_needs_no_command_after_a_scale_down(start_cluster, stop, kept):
    cluster = start_cluster(workers=3)
    set_version(cluster, 1)
    for worker in cluster.workers[kept:]:
        getattr(worker, stop)()
        worker.wait()
    wait_until(lambda: listed_workers(cluster) == names_of(cluster.workers[:kept]), "the root to list those that are left")
    nodes = cluster.coordinator, *cluster.stores, *cluster.workers[:kept]
    for node in nodes:
        node.kill(wipe_disk=node not in cluster.stores)
    for node in nodes:
        node.start()
    cluster.wait_for_workers(kept)
    assert cluster.query(VERSION) == [(1,)]


@pytest.mark.parametrize("stores", [1, 2])
def test_a_running_coordinator_goes_on_with_half_of_its_workers_after_its_stores_have_restarted(start_cluster, stores):
    """The other half goes while no commit can take it off the list."""
    cluster = start_cluster(workers=2, stores=stores)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    for node in *cluster.stores, cluster.workers[0]:
        node.kill()
    assert listed_workers(cluster) == names_of(cluster.workers)
    for store in cluster.stores:
        store.start()
    cluster.query("INSERT INTO t SELECT n + 1 FROM t")
    assert cluster.value("SELECT sum(n) FROM t") == 3


@pytest.mark.parametrize("stop, kept", [("terminate", 1), ("kill", 1), ("terminate", 0)])
def test_workers_that_left_before_the_store_restarted_are_not_waited_for(start_cluster, stop, kept):
    cluster = start_cluster(workers=3)
    for worker in cluster.workers[kept:]:
        getattr(worker, stop)()
        worker.wait()
    wait_until(lambda: cluster.coordinator.log().count("a worker left") >= 3 - kept, "the workers to leave")
    set_version(cluster, 1)
    cluster.stores[0].restart()
    assert cluster.query(VERSION) == [(1,)]


def test_a_replaced_coordinator_asks_the_workers_that_it_saw_leave_before_it_believes_an_old_disk(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    [store], [worker], old = cluster.stores, cluster.workers, cluster.coordinator
    set_version(cluster, 1)
    connection = cluster.connect(options="-c statement_timeout=3s")
    worker.kill()
    wait_until(lambda: "a worker left" in old.log(), "the worker to leave")
    assert connection.execute(VERSION).fetchall() == [(1,)]
    old.pause()
    backup = store.copy_disk(tmp_path / "backup")
    successor = cluster.add_silent_successor().start()
    worker.options[1] = f"{successor.host}:{cluster.worker_port}"
    worker.start()
    cluster.host = successor.host
    cluster.wait_for_workers(1)
    set_version(cluster, 2)
    worker.kill(), successor.kill()
    store.restore_snapshot(backup).start()
    old.resume()
    with pytest.raises(psycopg.OperationalError):
        connection.execute(VERSION)


@pytest.mark.parametrize("remedy", ["they return", pytest.param("recover", marks=pytest.mark.long)])
def test_the_wait_for_most_workers_that_went_with_the_store_is_explained_and_can_be_ended(start_cluster, remedy):
    cluster = start_cluster(workers=3)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    with cluster.connect() as connection:
        for node in cluster.stores[0], *cluster.workers[1:]:
            node.kill()
        cluster.stores[0].start()
        wait_until_it_waits_for(cluster.coordinator, cluster.workers[1:])
        assert http(f"{cluster.http_url}/ready")[0] == 503
        if remedy == "recover":
            with pytest.raises(psycopg.OperationalError, match="their disks may be old"):
                cluster.connect(connect_timeout=200)
            cluster.recover()
        else:
            cluster.restore()
        assert connection.execute("SELECT n FROM t").fetchall() == [(1,)]
    assert http(f"{cluster.http_url}/ready")[0] == 200


def moved_with_a_worker_gone(start_cluster, tmp_path):
    """The folders of the store and the coordinator are copies at the same paths, as after a move to another disk."""
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    for node in cluster.nodes:
        node.kill()
    cluster.workers.pop()
    for node in cluster.stores[0], cluster.coordinator:
        node.swap_disk(shutil.copytree(node.dir, tmp_path / node.name))
    cluster.stores[0].start(), cluster.coordinator.start()
    wait_until(lambda: WAITING in this_life_of(cluster.coordinator), "the restart to be noticed")
    return cluster


@pytest.mark.parametrize("worker", ["as it was", "with an empty disk", "of another name"])
def test_stores_that_were_moved_to_another_disk_can_be_recovered_though_a_worker_is_gone(start_cluster, tmp_path, worker):
    cluster = moved_with_a_worker_gone(start_cluster, tmp_path)
    if worker == "with an empty disk":
        shutil.rmtree(cluster.workers[0].dir)
    elif worker == "of another name":
        cluster.workers[0].dir = tmp_path / "elsewhere"
    cluster.workers[0].start()
    cluster.recover()
    cluster.wait_for_workers(1)
    assert cluster.query("SELECT n FROM t") == [(1,)]


@pytest.mark.parametrize("host", ["the same", "0.0.0.0"])
def test_one_worker_does_not_stand_in_for_another_that_was_given_its_host(start_cluster, tmp_path, host):
    cluster = start_cluster(start=False, workers=2)
    *put_back, witness = cluster.nodes
    for worker in cluster.workers:
        worker.host = witness.host if host == "the same" else host
    set_version(cluster.restore(), 1)
    wait_until_it_knows(cluster.workers[0], cluster)
    backups = [node.copy_disk(tmp_path / node.name) for node in put_back]
    set_version(cluster, 2)
    wait_until_it_knows(witness, cluster)
    witness.kill()
    for node, backup in zip(put_back, backups):
        node.swap_disk(backup)
    for node in reversed(put_back):
        node.start()
    has_been_heard = lambda: re.search("registered|did not answer the registration", this_life_of(cluster.workers[0]))
    wait_until(has_been_heard, "the worker with the old disk to be heard")
    witness.start()
    refusal(cluster.coordinator)
    assert "coordinating" not in this_life_of(cluster.coordinator)


def test_a_root_that_lists_no_worker_is_not_served_at_once_after_its_store_has_restarted(start_cluster):
    """It may be from before the workers joined."""
    cluster = start_cluster(workers=0)
    cluster.coordinator.kill()
    cluster.stores[0].restart()
    cluster.restore()
    assert WAITING in this_life_of(cluster.coordinator)


def test_a_backup_of_every_node_is_not_served_though_all_its_workers_are_heard(start_cluster, tmp_path):
    """Another has joined since."""
    cluster = start_cluster(workers=1)
    set_version(cluster, 1)
    wait_until(lambda: (cluster.workers[0].dir / ".crossdock").read_text(), "the worker to note that its folder is the original")
    backups = {node: node.copy_disk(tmp_path / node.name) for node in cluster.nodes}
    witness = cluster.add_worker()
    set_version(cluster.restore(), 2)
    wait_until_it_knows(witness, cluster)
    for node in cluster.nodes:
        node.kill()
    jump = prepare_a_jump(cluster, tmp_path)
    for node, backup in backups.items():
        node.swap_disk(backup).start()
    wait_until(lambda: re.search("every folder is a copy.*crossdock recover", this_life_of(cluster.coordinator)), "the first to be heard")
    jump()
    witness.start()
    refusal(cluster.coordinator)
    assert "coordinating" not in this_life_of(cluster.coordinator)


def test_a_disk_that_is_put_back_during_a_start_is_not_served_before_its_witnesses_are_heard(start_cluster, tmp_path):
    """The start begins on a disk that lists no worker, only so that it says when it has read it."""
    cluster = start_cluster(workers=0)
    coordinator, [store] = cluster.coordinator, cluster.stores
    first, worker = store.copy_disk(tmp_path / "first"), cluster.add_worker()
    set_version(cluster.restore(), 1)
    backup = store.copy_disk(tmp_path / "backup")
    set_version(cluster, 2)
    wait_until_it_knows(worker, cluster)
    worker.kill(), coordinator.kill(wipe_disk=True)
    store.swap_disk(first).start(), coordinator.start()
    wait_until(lambda: WAITING in this_life_of(coordinator), "the coordinator to say what it waits for")
    coordinator.pause()
    store.swap_disk(backup).start()
    coordinator.resume()
    wait_until(lambda: re.search("coordinating|crossdock recover", this_life_of(coordinator)), "the new disk to be read")
    worker.start()
    refusal(coordinator)
    assert "coordinating" not in this_life_of(coordinator)


def test_no_witness_is_waited_for_if_the_store_has_not_restarted(start_cluster):
    cluster = start_cluster(workers=1)
    set_version(cluster, 1)
    cluster.workers[0].kill()
    cluster.coordinator.restart(wipe_disk=True)
    cluster.wait_for_workers(0)


@pytest.mark.parametrize("restarts", [0, 1])
def test_a_witness_that_comes_late_is_still_believed(start_cluster, tmp_path, restarts):
    cluster = only_an_absent_worker_remembers(start_cluster, tmp_path)
    cluster.recover()
    cluster.wait_for_workers(0)
    # The revision passes the one that the worker remembers.
    for number in range(100):
        cluster.query(f"CREATE SCHEMA s{number}")
    for _ in range(restarts):
        cluster.coordinator.restart()
        cluster.wait_for_workers(0)
    cluster.workers[0].start()
    refusal(cluster.coordinator)
    refusal(cluster.coordinator.start())


def test_a_worker_that_serves_another_coordinator_is_a_witness(start_cluster, tmp_path):
    """That one is cut off from the store, whose disk is put back meanwhile."""
    cluster = start_cluster(start=False, workers=1)
    [store], [worker] = cluster.stores, cluster.workers
    relay, direct = Relay(store.host, cluster.store_port), list(cluster.coordinator.options)
    cluster.coordinator.options[1] = f"http://{relay.address}"
    cluster.restore()
    successor = cluster.add_silent_successor(direct)
    worker.options[1] += f",{successor.host}:{cluster.worker_port}"
    worker.restart()
    wait_until(lambda: "registered" in this_life_of(worker), "the worker")
    set_version(cluster, 1)
    backup = store.copy_disk(tmp_path / "backup")
    set_version(cluster, 2)
    relay.cut()
    store.swap_disk(backup).start()
    refusal(successor.start())
    assert "coordinating" not in successor.log()


@pytest.mark.parametrize("sql, stores, workers", [(VERSION, 1, 1), ("CREATE SCHEMA forked", 1, 1), (VERSION, 2, 1), (VERSION, 1, 2),
                                                  ("CREATE SCHEMA forked", 1, 2), (VERSION, 1, 3)])
def test_a_replaced_coordinator_does_not_believe_a_disk_from_before_that(start_cluster, tmp_path, sql, stores, workers):
    """It was paused throughout. Only one worker was given the successor's address. Of the others, one keeps running."""
    cluster = start_cluster(workers=workers, stores=stores)
    worker, old = cluster.workers[0], cluster.coordinator
    set_version(cluster, 1)
    connection = cluster.connect()
    old.pause()
    backups = {store: store.copy_disk(tmp_path / store.name) for store in cluster.stores}
    successor = cluster.add_silent_successor().start()
    worker.options[1] += f",{successor.host}:{cluster.worker_port}"
    worker.restart()
    cluster.host = successor.host
    cluster.wait_for_workers(1)
    set_version(cluster, 2)
    wait_until(lambda: remembered_by(worker) == remembered_by(successor), "the worker to hear of the commit")
    for node in worker, successor, *cluster.workers[2:]:
        node.kill()
    for store, backup in backups.items():
        store.restore_snapshot(backup).start()
    old.resume()
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(connection.execute, sql)
        wait([answer], timeout=3)
        worker.start()
        assert isinstance(answer.exception(), psycopg.OperationalError)
    assert old.wait() != 0


def test_a_worker_knows_of_each_commit_on_a_single_store_before_it_is_acknowledged(start_cluster):
    """Otherwise nobody could tell that the disk had gone back to just before it, if the coordinator died then."""
    cluster = start_cluster(workers=1)
    [worker] = cluster.workers
    with cluster.connect() as connection:
        for number in range(3):
            for step in range(5):
                connection.execute(f"CREATE SCHEMA s{number}_{step}")
            acknowledged = remembered_by(cluster.coordinator)
            cluster.coordinator.pause()
            wait_until(lambda: remembered_by(worker) >= acknowledged, "the worker to write down what it knows", timeout_s=20)
            cluster.coordinator.resume()


def test_the_start_of_a_write_waits_for_no_witness(start_cluster):
    """If it did, the paused worker would always count as silent by the time that the write had a task for it."""
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    [worker], sql = cluster.workers, "INSERT INTO t SELECT n FROM t LIMIT 1"
    state = lambda: cluster.query("SELECT state FROM system.queries WHERE sql = %s AND state IN ('queued', 'running')", [sql])

    def write_reaches_the_worker():
        cluster.restore().query("INSERT INTO t VALUES (1)")
        with cluster.connect() as connection, ThreadPoolExecutor(1) as pool:
            worker.pause()
            try:
                writing = pool.submit(connection.execute, sql)
                wait_until(state, "the write to be planned")
                found = state()
            finally:
                worker.resume()
            writing.result()
        return found == [("running",)]

    wait_until(write_reaches_the_worker, "a write to reach the paused worker")


@pytest.mark.parametrize("sql", ["INSERT INTO t SELECT * FROM generate_series(1, 3)", "UPDATE t SET n = n + 1"])
def test_a_write_that_finds_its_own_new_file_gone_reports_no_damage(start_cluster, sql):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    [worker] = cluster.workers
    state = lambda: cluster.query("SELECT state FROM system.queries WHERE sql = %s AND state IN ('queued', 'running')", [sql])

    def error_of_a_write():
        """None if the machine was so slow that the worker did not get the task, or did it again."""
        earlier = set(cluster.restore().table_files())
        new_files = lambda: [path for path in cluster.table_files() if path not in earlier and path.suffix == ".parquet"]
        with cluster.connect() as connection, ThreadPoolExecutor(1) as pool:
            worker.pause()
            writing = pool.submit(connection.execute, sql)
            try:
                wait_until(state, "the write to be planned")
                cluster.coordinator.pause()
                worker.resume()
                with suppress(AssertionError):
                    wait_until(new_files, "the worker's file", timeout_s=2)
                for path in new_files():
                    path.unlink()
            finally:
                worker.resume()
                cluster.coordinator.resume()
            return writing.exception()

    errors = []
    wait_until(lambda: errors.append(error_of_a_write()) or errors[-1], "a write to lose its file")
    assert errors[-1].sqlstate == "58030" and "has lost" in str(errors[-1])


def init(cluster):
    return cluster.command("init", "--store", ",".join(cluster.store_urls), timeout=60)


@pytest.mark.parametrize("stores", [1, 2])
def test_emptied_stores_are_not_served_however_late_the_only_witness_is(start_cluster, tmp_path, stores):
    cluster = start_cluster(workers=2, stores=stores)
    cluster.query("CREATE TABLE t AS SELECT 1 AS id")
    *emptied, witness = cluster.nodes
    for node in cluster.nodes:
        node.kill()
    jump = prepare_a_jump(cluster, tmp_path)
    for node in emptied:
        node.dir.rename(tmp_path / node.name)
        node.log_path.unlink()
        node.start()
    advice = f"crossdock init --store {','.join(cluster.store_urls)}"
    wait_until(lambda: advice in this_life_of(cluster.coordinator), "the coordinator to say what it waits for")
    jump()
    witness.start()
    assert cluster.coordinator.wait() != 0 and "came back empty" in cluster.coordinator.log()
    assert not any(list((store.dir / "objects").iterdir()) for store in cluster.stores)
    for node in emptied:
        node.swap_disk(tmp_path / node.name)
    assert cluster.restore().value("SELECT id FROM t") == 1


@pytest.mark.parametrize("emptied", [0, 1, 2])
def test_init_leaves_stores_alone_if_any_of_them_holds_a_cluster(start_cluster, emptied):
    cluster = start_cluster(workers=0, stores=3)
    cluster.coordinator.kill()
    for store in cluster.stores[:emptied]:
        store.restart(wipe_disk=True)
    files = lambda: {path: path.read_bytes() for store in cluster.stores for path in store.dir.glob("objects/**/*.json")}
    before, done = files(), init(cluster)
    assert done.returncode == 1 and "already hold cluster" in done.stderr
    assert files() == before


def with_a_standby(start_cluster, tmp_path):
    """Returns a cluster that has no worker, its standby, and a backup from before the last commit."""
    cluster = start_cluster(workers=0, coordinator_options=["--standby"])
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options)).start()
    set_version(cluster, 1)
    wait_until_it_knows(standby, cluster)
    return cluster, standby, cluster.stores[0].copy_disk(tmp_path / "backup")


def test_a_standby_is_a_witness(start_cluster, tmp_path):
    cluster, standby, backup = with_a_standby(start_cluster, tmp_path)
    set_version(cluster, 2)
    wait_until_it_knows(standby, cluster)
    cluster.coordinator.kill()
    cluster.stores[0].swap_disk(backup).start()
    refusal(standby)
    assert "coordinating" not in standby.log()


def test_a_standby_that_remembers_more_than_the_store_stops_the_holder(start_cluster, tmp_path):
    cluster, second, backup = with_a_standby(start_cluster, tmp_path)
    first = cluster.coordinator
    second.kill()
    set_version(cluster, 2)
    first.kill()
    cluster.stores[0].swap_disk(backup).start()
    second.start()
    wait_until(lambda: "serving clients" in second.log(), "the one that missed the commit to serve")
    first.start()
    refusal(first)
    refusal(second)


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
    # Nor does it excuse falling back to the same backup again.
    coordinator.kill()
    for store in cluster.stores:
        store.swap_disk(tmp_path / store.name).start()
    assert refusal(coordinator.start()) != revision


def test_no_option_excuses_stores_that_have_lost_both_copies_of_some_files(start_cluster, tmp_path):
    cluster = with_a_backup(start_cluster, tmp_path, stores=3)
    cluster.coordinator.kill()
    for store in cluster.stores[1:]:
        put_back(store, tmp_path)
        store.start()
    assert cluster.coordinator.start().wait() != 0
    said = this_life_of(cluster.coordinator)
    assert "lacks files that the catalog names" in said and "--restore-revision" not in said


@pytest.mark.parametrize("stores", [1, 2])
def test_a_commit_is_refused_if_a_store_went_back_to_before_its_files_were_written(start_cluster, tmp_path, stores):
    """No commit has come since the backups, so no revision shows it."""
    cluster = start_cluster(workers=1, stores=stores)
    cluster.query("CREATE TABLE t AS SELECT 1 AS id")
    with cluster.connect() as connection:
        connection.execute("BEGIN; INSERT INTO t VALUES (2)")
        backups = {store: store.copy_disk(tmp_path / store.name) for store in cluster.stores}
        connection.execute("SAVEPOINT the_row_is_written_out")
        for store, backup in backups.items():
            store.swap_disk(backup).start()
        with pytest.raises(psycopg.Error, match="has lost tables/"):
            connection.execute("COMMIT")
    assert cluster.query("SELECT id FROM t") == [(1,)]


VANISHING_FILES = """
#include <glob.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    char pattern[256];
    glob_t found;
    snprintf(pattern, sizeof pattern, "/proc/self/fd/%d/%s", descriptor, getenv("VANISHING"));
    if (glob(pattern, 0, NULL, &found) == 0) unlink(found.gl_pathv[0]);
    return syscall(SYS_fsync, descriptor);
}
"""


@pytest.mark.parametrize("files", ["manifest-*.avro", "*.parquet"])
def test_a_write_that_misses_a_file_of_its_own_reports_no_damage(start_cluster, tmp_path, files):
    """As if the store had gone back just after the file was written, and before it was read again."""
    cluster = start_cluster(start=False, workers=1)
    cluster.stores[0].environment |= preloading(tmp_path, VANISHING_FILES) | {"VANISHING": files}
    cluster.restore().query("CREATE TABLE t (id bigint)")
    for rows in "VALUES (1)", "SELECT n FROM generate_series(1, 3) AS s(n)":
        with pytest.raises(psycopg.errors.IoError, match="has lost tables/"):
            cluster.query(f"INSERT INTO t {rows}")
    assert cluster.query("SELECT id FROM t") == []


FAILING_SYNC = """
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int descriptor) {
    char link[64], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    char *last = readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '/') : NULL;
    if (last && !strcmp(last, "/catalog") && access(getenv("SYNC_FAILS"), F_OK) == 0) return errno = ENOSPC, -1;
    return syscall(SYS_fsync, descriptor);
}
"""


def test_a_commit_that_the_store_could_not_sync_is_not_acknowledged(start_cluster, tmp_path):
    """The folder that holds the root cannot be synced, as on a full thin volume. A loss of power would undo the rename."""
    cluster, marker = start_cluster(start=False, workers=0), tmp_path / "sync-fails"
    cluster.stores[0].environment |= preloading(tmp_path, FAILING_SYNC) | {"SYNC_FAILS": str(marker)}
    set_version(cluster.restore(), 1)
    set_version(cluster, 2)
    marker.touch()
    with pytest.raises(psycopg.errors.DiskFull):
        set_version(cluster, 3)
    marker.unlink()
    set_version(cluster, 4)
    assert cluster.value(VERSION) == 4


@pytest.mark.parametrize("dropped", [(), ("crossdock-crc32", "location")], ids=["current", "of an earlier version"])
def test_a_copy_of_the_bucket_under_another_prefix_is_refused_and_left_alone(start_cluster, seaweedfs, dropped):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    client = seaweedfs.client
    keys = lambda prefix: [item["Key"] for item in client.list_objects_v2(Bucket=tap.bucket, Prefix=prefix)["Contents"]]
    cluster.query("CREATE TABLE t AS SELECT 1 AS id")
    cluster.coordinator.kill()
    for key in keys("crossdock/"):
        body = client.get_object(Bucket=tap.bucket, Key=key)["Body"].read()
        if key.endswith("root.json") and dropped:
            body = json.dumps({name: value for name, value in json.loads(body).items() if name not in dropped})
        client.put_object(Bucket=tap.bucket, Key=key.replace("crossdock/", "backup/", 1), Body=body)
    copied = keys("backup/tables/")
    trial = start_cluster(start=False, workers=0, store_urls=[f"s3://{tap.bucket}/backup"], environment=tap.environment)
    assert trial.coordinator.start().wait() != 0 and "holds a copy of the cluster" in trial.coordinator.log()
    assert keys("backup/tables/") == copied


def test_a_worker_is_listed_as_a_witness_as_soon_as_it_joins(start_cluster):
    cluster = start_cluster(workers=0)
    cluster.add_worker().start()
    wait_until(lambda: listed_workers(cluster) == names_of(cluster.workers), "the root to list the worker", timeout_s=30)
