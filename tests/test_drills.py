"""A copy of the stores at new addresses is a new timeline. It cannot harm the original, whatever it is given by mistake."""
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
from harness import Relay, wait_until
from harness.s3 import CREDENTIALS
from lake.parties import error_of, refuse_staging
from test_bucket_restores import download, upload
from test_exports import start_drill as start_drill_from_snapshot
from test_store_upkeep import (
    Service,
    back_up,
    copy_to_new_machines,
    end_of_log,
    prepare_drill,
    rows_or_error,
    serves_or_exits,
    start_drill,
    stop,
    with_small_files,
)

MIXED = "mixes a cluster with a copy"
SUM = "SELECT sum(a * a) FROM t"


def timelines(cluster):
    return {json.loads((store.dir / "objects/catalog/store.json").read_text()).get("timeline") for store in cluster.stores}


def refusal_of_recover(cluster, urls, *options):
    done = cluster.command("recover", "--store", ",".join(urls), *options, timeout=60)
    assert done.returncode != 0, done.stdout
    return done.stderr


def start_and_expect_a_wait(coordinator):
    earlier = len(coordinator.log()) if coordinator.log_path.exists() else 0
    coordinator.start()
    wait_until(lambda: "waiting for crossdock recover" in coordinator.log()[earlier:], "the coordinator to wait")


def with_one_live_store(live, drill, position):
    return [*drill.store_urls[:position], live.store_urls[position], *drill.store_urls[position + 1:]]


def lend_worker(drill, live):
    """The drill's worker calls the live coordinator, and is refused."""
    [spare] = drill.workers
    spare.options = live.workers[0].options
    spare.start().should_run = False
    wait_until(lambda: "served another copy of the cluster" in spare.log(), "the worker to be refused")
    return spare


def forget_addresses(folders):
    """Leaves the stores' folders as a3f88f76 would have, which recorded no addresses."""
    names = "store", "root", "root-copy"
    for file in [file for folder in folders for name in names for file in folder.glob(f"objects/catalog/{name}.json")]:
        document = json.loads(file.read_text())
        for member in "crossdock-crc32", "own_addresses", "timeline":
            document.pop(member, None)
        file.write_text(json.dumps(document))


@pytest.mark.parametrize("stores", [1, 2])
def test_a_copy_waits_for_recover_which_forks_it_once(start_cluster, tmp_path, stores):
    live = with_small_files(start_cluster(workers=1, stores=stores))
    drill = copy_to_new_machines(start_cluster, live, back_up(live, tmp_path / "backup"))
    start_and_expect_a_wait(drill.coordinator)
    assert "a new timeline" in drill.recover()
    assert drill.restore().value(SUM) == 8
    [timeline] = timelines(drill)
    assert "a new timeline" not in drill.recover() + live.recover()
    assert timelines(drill) == {timeline} != timelines(live)
    assert "at the address that it had" in refusal_of_recover(drill, drill.store_urls, "--copy")


def test_a_fork_that_was_cut_short_is_finished_by_the_same_command(start_cluster, tmp_path):
    live = with_small_files(start_cluster(workers=1, stores=2))
    backup = back_up(live, tmp_path / "backup")
    drill = prepare_drill(start_cluster, live, backup)
    # The last mark has its timeline, and not yet its addresses.
    mark = drill.stores[1].dir / "objects/catalog/store.json"
    document = json.loads((backup / "store1/objects/catalog/store.json").read_text())
    del document["crossdock-crc32"]
    mark.write_text(json.dumps(document | {"timeline": timelines(drill).pop()}))
    start_and_expect_a_wait(drill.coordinator)
    drill.recover()
    assert drill.restore().value(SUM) == 8


@pytest.mark.parametrize("since", ["nothing", "a power cut", "the loss of every folder but the stores'"])
def test_a_worker_that_served_a_drill_does_not_stop_the_live_cluster(start_cluster, tmp_path, since):
    live = start_cluster(workers=1, stores=2)
    drill = start_drill(start_cluster, live, back_up(live, tmp_path / "backup"))
    stop(*drill.nodes)
    with_small_files(live)
    for node in live.nodes * (since != "nothing"):
        node.kill(wipe_disk="loss" in since and node.role != "store")
    live.restore()
    spare = lend_worker(drill, live)
    live.query("INSERT INTO t VALUES (1)")

    # A coordinator that waits for its own workers hears the drill's first.
    for node in live.nodes:
        node.kill()
    earlier = len(live.coordinator.log())
    for node in *live.stores, live.coordinator:
        node.start()
    wait_until(lambda: "waiting for workers" in live.coordinator.log()[earlier:], "the coordinator to wait")
    assert live.restore().value(SUM) == 9 and spare.is_running()


def test_a_worker_that_served_a_copy_of_a_bucket_does_not_stop_the_live_cluster(start_cluster, moto, seaweedfs):
    bucket = (first := Service(moto)).new_bucket()
    live = with_small_files(start_cluster(workers=1, store_urls=[f"s3://{bucket}/c"], environment=first.environment), 2)
    stop(live.coordinator)
    seaweedfs.client.create_bucket(Bucket=bucket)
    upload(seaweedfs, bucket, download(first, bucket))
    live.restore().query("INSERT INTO t VALUES (1)")
    drill = start_cluster(start=False, workers=1, store_urls=live.store_urls)
    drill.password, drill.coordinator.creates_cluster = live.password, False
    for holder in drill, *drill.nodes:
        holder.environment = live.environment | CREDENTIALS | {"AWS_ENDPOINT_URL": seaweedfs.url}
    drill.recover("--copy")
    assert drill.restore().value(SUM) == 2
    stop(*drill.nodes)
    lend_worker(drill, live)
    assert live.value(SUM) == 3


def test_a_second_drill_on_the_same_machines_needs_empty_folders_and_leaves_the_original_alone(start_cluster, tmp_path):
    live = start_cluster(workers=2, stores=2)
    live.query("CREATE TABLE t AS SELECT 1 AS a")
    drill = start_drill(start_cluster, live, back_up(live, tmp_path / "january"))
    live.query("INSERT INTO t VALUES (2)")
    february = back_up(live, tmp_path / "february")
    live.stores[1].kill()
    stop(drill.coordinator, *drill.workers)
    for store in drill.stores:
        store.swap_disk(february / store.name)
    drill.recover()
    assert drill.coordinator.start().wait() != 0 and "empty its folder" in end_of_log(drill.coordinator)
    for node in drill.coordinator, *drill.workers:
        shutil.rmtree(node.dir)
    drill.restore().coordinator.restart()
    assert drill.restore().value(SUM) == 5
    assert live.value(SUM) == 5 and "says that it has replaced" not in live.coordinator.log()


@pytest.mark.parametrize("stores, live_at", [(2, 0), (2, 1), (3, 0), (3, 2)])
def test_a_drill_that_names_one_live_store_is_refused(start_cluster, tmp_path, stores, live_at):
    live = with_small_files(start_cluster(workers=1, stores=stores))
    drill = copy_to_new_machines(start_cluster, live, back_up(live, tmp_path / "backup"))
    live.query("INSERT INTO t VALUES (1)")
    urls = with_one_live_store(live, drill, live_at)
    drill.coordinator.options[1] = ",".join(urls)
    drill.workers[0].start()
    start_and_expect_a_wait(drill.coordinator)
    assert MIXED in refusal_of_recover(drill, urls)
    assert "one of the original's" in refusal_of_recover(drill, urls, "--copy")

    drill.recover()
    assert drill.coordinator.wait() != 0 and MIXED in end_of_log(drill.coordinator)
    assert MIXED in refusal_of_recover(drill, urls, "--moved")
    live.query("INSERT INTO t VALUES (1)")
    assert live.value(SUM) == 10
    drill.coordinator.options[1] = ",".join(drill.store_urls)
    assert drill.restore().value(SUM) == 8


@pytest.mark.parametrize("other", ["a copy", "a recovered copy", "empty"])
def test_a_drill_that_names_the_live_first_store_changes_nothing_while_the_second_is_down(start_cluster, tmp_path, other):
    live = with_small_files(start_cluster(workers=1, stores=2))
    drill = copy_to_new_machines(start_cluster, live, back_up(live, tmp_path / "backup"))
    if other == "empty":
        drill.stores[1].restart(wipe_disk=True)
    elif other == "a recovered copy":
        drill.recover()
    live.stores[1].kill()
    drill.coordinator.options[1] = ",".join(with_one_live_store(live, drill, 0))
    drill.workers[0].start()
    if other == "a recovered copy":
        assert drill.coordinator.start().wait() != 0
    else:
        start_and_expect_a_wait(drill.coordinator)
    assert live.restore().value(SUM) == 8


def test_another_name_for_a_live_store_is_no_new_address(start_cluster):
    live = with_small_files(start_cluster(workers=1), 1)
    before, relay = timelines(live), Relay(live.stores[0].host, live.store_port)
    live.store_urls[0] = live.coordinator.options[1] = f"http://{relay.address}"
    live.coordinator.restart()
    assert live.restore().value(SUM) == 1
    assert "a new timeline" not in live.recover() and timelines(live) == before


def test_a_drills_standby_that_is_given_the_live_stores_exits(start_cluster, tmp_path):
    live = with_small_files(start_cluster(workers=1, stores=2, coordinator_options=["--standby"]), 1)
    drill = prepare_drill(start_cluster, live, back_up(live, tmp_path / "backup"))
    drill.coordinator.options += ["--standby"]
    drill.restore().query("CREATE SCHEMA drilled")
    stop(drill.coordinator)
    drill.coordinator.options[1] = ",".join(live.store_urls)
    with live.connect() as connection:
        assert drill.coordinator.start().wait() != 0 and "served another copy" in end_of_log(drill.coordinator)
        connection.execute("INSERT INTO t VALUES (2)")
    drill.coordinator.options[1] = ",".join(drill.store_urls)
    drill.restore().query("DROP SCHEMA drilled")


@pytest.mark.parametrize("has_served", [False, True], ids=["new", "has served"])
@pytest.mark.parametrize("is_late", [False, True], ids=["all answer", "a store is late"])
def test_a_standby_with_a_mixed_list_neither_writes_the_live_lease_nor_learns_from_it(start_cluster, tmp_path, is_late, has_served):
    live = start_cluster(workers=1, stores=2, coordinator_options=["--standby"])
    drill = prepare_drill(start_cluster, live, back_up(live, tmp_path / "backup"))
    drill.coordinator.options += ["--standby"]
    live.query("CREATE SCHEMA later")
    lease = live.stores[0].dir / "objects/catalog/lease.json"
    if has_served:
        drill.restore().query("CREATE SCHEMA drilled")
        stop(drill.coordinator, live.coordinator)
    before = json.loads(lease.read_text())
    drill.coordinator.options[1] = ",".join(with_one_live_store(live, drill, 0))
    if is_late:
        stop(drill.stores[1])
    drill.coordinator.start().should_run = False
    if is_late:
        wait_until(lambda: "cannot check its list" in drill.coordinator.log(), "the check to fail")
        renewals = json.loads(lease.read_text())["renewals"]
        wait_until(lambda: has_served or json.loads(lease.read_text())["renewals"] > renewals + 3, "renewals to watch")
        drill.stores[1].start()
    assert drill.coordinator.wait() != 0 and MIXED in drill.coordinator.log()
    after = json.loads(lease.read_text())
    assert after == before if has_served else after["holder"] == before["holder"]
    live.restore().query("CREATE SCHEMA drilled")
    drill.coordinator.options[1] = ",".join(drill.store_urls)
    drill.restore().query("CREATE SCHEMA later")


@pytest.mark.parametrize("stores, live_at, is_upgraded", [(2, 0, False), (2, 1, False), (3, 2, False), (3, 2, True)])
def test_a_drill_of_an_earlier_releases_backup_needs_a_choice_and_no_live_store(start_cluster, tmp_path, stores, live_at, is_upgraded):
    live = with_small_files(start_cluster(workers=1, stores=stores))
    backup = back_up(live, tmp_path / "backup")
    stop(live.coordinator)
    stop(*live.stores)
    forget_addresses([*backup.iterdir(), *(store.dir for store in live.stores)])
    for store in live.stores:
        store.start()
    if is_upgraded:
        live.restore()
    drill = copy_to_new_machines(start_cluster, live, backup)
    urls = with_one_live_store(live, drill, live_at)
    drill.coordinator.options[1] = ",".join(urls)
    assert MIXED in refusal_of_recover(drill, urls)
    assert "one of the original's" in refusal_of_recover(drill, urls, "--copy")
    start_and_expect_a_wait(drill.coordinator)
    stop(drill.coordinator)
    assert live.restore().value(SUM) == 8

    drill.coordinator.options[1] = ",".join(drill.store_urls)
    assert "add --copy" in refusal_of_recover(drill, drill.store_urls)
    drill.recover("--copy")
    assert drill.restore().value(SUM) == 8
    stop(*drill.nodes)
    lend_worker(drill, live)
    assert rows_or_error(live, SUM) == [(8,)], end_of_log(live.coordinator)


def test_recover_refuses_a_mixed_list_though_only_an_earlier_release_has_served_both_clusters(start_cluster, tmp_path):
    live = start_cluster(workers=1, stores=3)
    drill = start_drill(start_cluster, live, back_up(live, tmp_path / "backup"))
    stop(drill.coordinator, live.coordinator)
    stop(*(stores := [*drill.stores, *live.stores]))
    forget_addresses([store.dir for store in stores])
    for store in stores:
        store.start()
    assert "recorded no addresses" in refusal_of_recover(drill, with_one_live_store(live, drill, 2))
    live.coordinator.start()
    assert serves_or_exits(live), end_of_log(live.coordinator)


def names_in(lake):
    return [name for _, name in lake.theirs.list_tables("sales")]


@pytest.mark.parametrize("statement, outcome", [
    ("DROP TABLE lake.sales.t", {}),
    ("ALTER TABLE lake.sales.t RENAME TO u", {"u": [1]}),
    ("CREATE TABLE lake.sales.u AS SELECT 2::bigint AS n", {"t": [1], "u": [2]})], ids=["drop", "rename", "create"])
def test_a_drill_leaves_the_originals_temporary_attached_tables_alone(lake, start_cluster, statement, outcome):
    """The statement's last request waits until a drill from a live snapshot has judged the table."""
    lake.make([1])
    refuse_staging(lake)
    is_held, may_go_on = threading.Event(), threading.Event()
    lake.catalog.once(lambda request: request.method == "DELETE" or request.path.endswith("/rename") and b'"u"' in request.body,
                      lambda _: is_held.set() or may_go_on.wait(120) and None)
    with ThreadPoolExecutor(1) as threads, ExitStack() as ending:
        ending.callback(may_go_on.set)
        error = threads.submit(error_of, lake.cluster, statement)
        wait_until(is_held.is_set, "the last request")
        names = names_in(lake)
        [temporary] = set(names) - {"t"}
        drill = start_drill_from_snapshot(lake, start_cluster)
        wait_until(lambda: temporary in drill.coordinator.log() or names_in(lake) != names, "the drill to judge the table")
        assert bool(error_of(drill, "SELECT * FROM lake.sales.t")) == ("t" not in names)
        assert names_in(lake) == names
        may_go_on.set()
        assert error.result() is None
    assert {name: lake.their_numbers(f"sales.{name}") for name in names_in(lake)} == outcome
