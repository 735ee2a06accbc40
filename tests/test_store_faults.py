"""Stores restart, pause, lose or damage data, fill up, and come back empty."""
import json
import os
import shutil
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pytest

from harness import Reading, Relay, Running, wait_until
from harness.cluster import Node

ROWS = 4_000_000
# Every row passes through the spool, in many small tasks, and any that is lost or repeated shows.
SHUFFLE = f"""SELECT count(*), sum(n), min(copies), max(copies) FROM (
    SELECT md5(n::text), min(n) AS n, count(*) AS copies FROM generate_series(1, {ROWS}) AS series(n) GROUP BY 1) AS groups"""
ANSWER = [(ROWS, ROWS * (ROWS + 1) // 2, 1, 1)]
SMALL_TASKS = {"crossdock.task_bytes": 1 << 20}
# With no room on the workers for copies, rows are written to the store and read from there.
THROUGH_THE_STORE = {"worker_options": ["--spill-limit", "1MiB"]}


def paused_with_committed_output(cluster):
    """Start the shuffle. Return it with the workers paused, and the file of a winner that is yet to be read."""
    job = Running(cluster, SHUFFLE, SMALL_TASKS)

    def find_winner():
        for worker in cluster.workers:
            worker.pause()
        winners = cluster.query("""SELECT task, attempt FROM system.tasks WHERE state = 'committed' AND stage = 1
                                   AND (SELECT max(stage) FROM system.stages) = 1""")
        names = {f"{task}.{attempt}.0" for task, attempt in winners}
        return next((file for file in cluster.spool_files() if file.name in names), None) or resume(cluster)

    return job, job.wait_until(find_winner, "a task of the first stage had committed")


def resume(cluster):
    for worker in cluster.workers:
        worker.resume()


@pytest.mark.parametrize("stores, harm, heal", [(2, Node.kill, Node.start), (1, Node.pause, Node.resume)],
                         ids=["a restart", "a pause"])
def test_an_outage_costs_time_and_not_the_query(start_cluster, stores, harm, heal):
    cluster = start_cluster(stores=stores, **THROUGH_THE_STORE)
    job, _ = paused_with_committed_output(cluster)
    harm(cluster.stay_logged_in().stores[-1])
    resume(cluster)
    job.wait_until(lambda: any("cannot reach a store" in worker.log() for worker in cluster.workers), "it was missed")
    if stores == 1:
        job.wait_until(lambda: cluster.value("SELECT count(*) FROM system.workers WHERE state = 'cut off'"), "that showed")
    heal(cluster.stores[-1])
    assert job.rows() == ANSWER
    wait_until(lambda: not cluster.spool_files(), "an empty spool")


def test_losing_one_store_of_several_holds_up_only_the_queries_that_need_its_files(start_cluster, harrowgate):
    cluster = start_cluster(stores=3, **THROUGH_THE_STORE)
    cluster.load("orders", harrowgate / "orders")
    assert cluster.value("SELECT count(*) FROM orders") == 60_000
    for worker in cluster.workers:  # these files are so small that the count left them in the caches whole
        worker.restart(wipe_disk=True)
    cluster.wait_for_workers(len(cluster.workers))
    for file in cluster.stores[2].dir.glob("objects/tables/**/*.parquet"):  # it then has the only copies
        for other in cluster.stores[:2]:
            (other.dir / file.relative_to(cluster.stores[2].dir)).unlink(missing_ok=True)
    cluster.stores[2].kill(wipe_disk=True)
    needs_it = Running(cluster, "SELECT count(DISTINCT consignee_address) FROM orders")
    # The query itself would wait for two minutes, and then fail with the error that its attempts are failing with.
    failed = "SELECT count(*) FROM system.tasks WHERE error LIKE %s"
    needs_it.wait_until(lambda: cluster.value(failed, [f"%{cluster.store_urls[2]}%"]), "an error named the store")
    assert any("cannot reach a store" in worker.log() for worker in cluster.workers)
    for worker in cluster.workers:
        # The query has one task. A worker that has no use for a store checks it only when it starts.
        if "cannot reach a store" not in worker.log():
            worker.restart()
        needs_it.wait_until(lambda: "cannot reach a store" in worker.log(), "the store was missed")
    cluster.wait_for_workers(len(cluster.workers))
    assert Running(cluster, SHUFFLE, SMALL_TASKS).rows() == ANSWER
    assert cluster.query("SELECT DISTINCT state FROM system.workers") == [("active",)]
    assert not needs_it.is_done()


def test_a_long_outage_in_the_middle_of_a_result_repeats_no_row(start_cluster):
    cluster = start_cluster(workers=1, cores=1, **THROUGH_THE_STORE)
    client = Reading(cluster, f"SELECT n, md5(n::text) FROM generate_series(1, {ROWS}) AS series(n)")
    client.read_some()
    cluster.stores[0].kill()
    # This takes longer than a worker's request would be tried.
    while "still waiting for a store" not in cluster.coordinator.log():
        assert client.read_some(timeout_s=0.1), client.error
    cluster.stores[0].start()
    assert client.read_all().complete and [n for n, _ in client.rows] == list(range(1, ROWS + 1))


def test_the_first_query_of_a_table_waits_out_a_long_outage_too(start_cluster, harrowgate):
    cluster = start_cluster(workers=1, cores=1)
    cluster.load("orders", harrowgate / "orders")
    # The next coordinator has not read the table's metadata.
    cluster.coordinator.restart()
    cluster.restore().stay_logged_in(spares=1).stores[0].kill()
    job = Running(cluster, "SELECT count(DISTINCT order_id) FROM orders")
    job.wait_until(lambda: "still waiting for a store" in cluster.coordinator.log(), "it had waited long")
    cluster.stores[0].start()
    assert job.rows() == [(60_000,)]


def flip_a_bit(file):
    with open(file, "r+b") as opened:
        opened.seek(file.stat().st_size // 2)
        byte = opened.read(1)[0]
        opened.seek(-1, os.SEEK_CUR)
        opened.write(bytes([byte ^ 4]))


def cut_short(file):
    os.truncate(file, file.stat().st_size // 2)


def empty(file):
    os.truncate(file, 0)


@pytest.mark.parametrize("damage", [flip_a_bit, cut_short, empty, os.unlink])
def test_damaged_spool_data_is_recomputed_and_never_gives_fewer_rows(start_cluster, damage):
    cluster = start_cluster(**THROUGH_THE_STORE)
    job, file = paused_with_committed_output(cluster)
    damage(file)
    resume(cluster)
    assert job.rows() == ANSWER
    assert cluster.value("SELECT count(*) FROM system.tasks WHERE stage = 2 AND error LIKE '%cannot read the exchange%'")
    recomputed = cluster.query("SELECT DISTINCT task FROM system.tasks WHERE stage = 1 AND cause = 'recomputation'")
    assert recomputed == [(int(file.name.split(".")[0]),)]
    wait_until(lambda: not cluster.spool_files(), "an empty spool")
    assert Running(cluster, SHUFFLE, SMALL_TASKS).rows() == ANSWER


def test_a_full_disk_fails_the_query_that_needs_it_and_frees_its_space(start_cluster, small_disk, harrowgate):
    cluster = start_cluster(start=False, **THROUGH_THE_STORE)
    cluster.stores[0].dir = small_disk / "store"
    cluster.restore()
    with pytest.raises(psycopg.errors.DiskFull, match="full"):
        cluster.query(SHUFFLE)
    wait_until(lambda: not cluster.spool_files(), "an empty spool")
    cluster.load("orders", harrowgate / "orders")
    assert cluster.value("SELECT count(DISTINCT order_id) FROM orders") == 60_000


def test_tables_can_be_dropped_and_a_coordinator_started_on_a_disk_that_is_wholly_full(start_cluster, small_disk):
    cluster = start_cluster(start=False, workers=1)
    cluster.stores[0].dir = small_disk / "store"
    cluster.restore().query("CREATE TABLE kept AS SELECT 1 AS n; INSERT INTO kept VALUES (2)")
    cluster.query("CREATE TABLE large AS SELECT md5(n::text) FROM generate_series(1, 300000) AS s(n)")
    with pytest.raises(OSError), open(small_disk / "another program's", "wb", buffering=0) as file:
        while True:
            file.write(bytes(4096))
    with pytest.raises(psycopg.errors.DiskFull):
        cluster.query("INSERT INTO kept VALUES (3)")
    cluster.stores[0].restart()
    cluster.coordinator.restart()
    cluster.restore().query("CALL expire_versions(kept, 1); DROP TABLE large")
    wait_until(lambda: shutil.disk_usage(small_disk).free > 4 << 20, "the dropped table's files to go")
    cluster.query("INSERT INTO kept VALUES (3)")
    assert cluster.value("SELECT sum(n) FROM kept") == 6


def test_a_coordinator_starts_though_a_full_store_lacks_a_file_of_the_audit_trail(start_cluster, small_disk):
    cluster = start_cluster(workers=1, stores=2, start=False)
    full, other = cluster.stores
    full.dir = small_disk / "store"
    cluster.restore().query("CREATE TABLE t (n int)")
    cluster.coordinator.kill()
    (other.dir / "objects/history").mkdir(exist_ok=True)
    with open(other.dir / "objects/history/large", "wb") as file:
        file.truncate(shutil.disk_usage(full.dir).total)
    cluster.restore().query("DROP TABLE t")
    assert "have only one copy" in cluster.coordinator.log()


def test_a_table_can_be_dropped_while_another_program_keeps_the_disk_full(start_cluster, small_disk):
    """A log that grows takes whatever room is freed."""
    cluster = start_cluster(start=False, workers=1)
    cluster.stores[0].dir = small_disk / "store"
    cluster.restore().query("CREATE TABLE t AS SELECT md5(n::text) FROM generate_series(1, 300000) AS s(n)")
    for number in range(20):
        with pytest.raises(OSError), open(small_disk / "log", "ab", buffering=0) as log:
            while True:
                log.write(bytes(4096))
        with pytest.raises(psycopg.errors.DiskFull):
            cluster.query("INSERT INTO t VALUES ('one more')")
        cluster.query(f"CREATE SCHEMA s{number}")
    cluster.query("DROP TABLE t")


def test_a_runaway_write_leaves_room_for_small_ones(start_cluster, small_disk):
    cluster = start_cluster(start=False)
    cluster.stores[0].dir = small_disk / "store"
    cluster.restore().query("CREATE TABLE notes (n bigint)")
    endless = "CREATE TABLE runaway AS SELECT md5(n::text) FROM generate_series(1, 100000000) AS s(n)"
    runaway = Running(cluster, endless, {"crossdock.task_bytes": 1 << 20})
    while not runaway.is_done():
        cluster.query("INSERT INTO notes VALUES (1); CALL expire_versions(notes, 1)")
    with pytest.raises(psycopg.errors.DiskFull):
        runaway.rows()


def test_one_query_cannot_spool_without_limit(start_cluster):
    cluster = start_cluster(coordinator_options=["--spool-limit", "32MiB"])
    # No task of this would ever end.
    endless = "SELECT random() FROM generate_series(1, 1000000000) x(a), generate_series(1, 1000000) y(b)"
    client = Reading(cluster, endless).read_all()
    assert client.sqlstate == "53100" and "--spool-limit" in client.error
    wait_until(lambda: not cluster.spool_files(), "an empty spool")


def assert_refuses(coordinator, explanation):
    assert coordinator.wait() != 0
    assert explanation in coordinator.log().splitlines()[-2], coordinator.log()


def test_an_emptied_store_is_refused_while_any_node_remembers_the_cluster(start_cluster, harrowgate, tmp_path):
    cluster = start_cluster()
    cluster.load("depots", harrowgate / "depots")
    store, coordinator = cluster.stores[0], cluster.coordinator
    store.kill()
    shutil.move(store.dir, tmp_path / "old")
    store.start()
    assert_refuses(coordinator, "back empty")
    # It remembers after a restart. With an empty disk, the workers remind it.
    assert_refuses(coordinator.start(), "came back empty")
    shutil.rmtree(coordinator.dir)
    assert_refuses(coordinator.start(), "cluster")

    store.kill(wipe_disk=True)
    shutil.move(tmp_path / "old", store.dir)
    assert cluster.restore().value("SELECT count(*) FROM depots") > 0


@pytest.mark.parametrize("change", [lambda urls: urls[::-1], lambda urls: urls[:1]], ids=["reordered", "shortened"])
def test_a_changed_list_of_stores_is_refused(start_cluster, change):
    cluster = start_cluster(stores=2, workers=0)
    coordinator, options = cluster.coordinator, cluster.coordinator.options
    coordinator.options = ["--store", ",".join(change(cluster.store_urls)), *options[2:]]
    coordinator.restart(wipe_disk=True)
    assert_refuses(coordinator, "list of stores")
    coordinator.options = options
    cluster.restore()


def test_a_write_waits_for_a_store_as_long_as_a_query_does(start_cluster):
    cluster = start_cluster()
    cluster.query("CREATE TABLE notes (n bigint)")
    cluster.stay_logged_in(spares=1).stores[0].kill()
    insert = Running(cluster, "INSERT INTO notes SELECT 1")
    waited = "SELECT max(elapsed_seconds) FROM system.queries WHERE sql LIKE 'INSERT%'"
    # Longer than any one request of a worker's is tried, and its reading back too.
    insert.wait_until(lambda: (cluster.value(waited) or 0) > 32 or time.sleep(0.5), "it had waited half a minute")
    cluster.stores[0].start()
    wait_until(insert.is_done, "the write")
    assert cluster.query("SELECT n FROM notes") == [(1,)]


def test_a_copy_of_the_stores_folders_is_a_backup(start_cluster):
    original = start_cluster(workers=1, stores=2)
    for number in range(4):
        original.query(f"{'INSERT INTO kept' if number else 'CREATE TABLE kept AS'} SELECT {number} AS n")
    original.query("CREATE VIEW total AS SELECT sum(n) FROM kept; CREATE USER ana PASSWORD 'her own'")
    original.coordinator.terminate()
    original.coordinator.wait()

    # Other addresses, another secret, and nothing but those folders.
    restored = start_cluster(start=False, workers=1, stores=2)
    for old, new in zip(original.stores, restored.stores):
        shutil.copytree(old.dir, new.dir)
        old.kill(wipe_disk=True)
    restored.password = original.password
    restored.recover()
    restored.restore().query("INSERT INTO kept VALUES (4)")
    with restored.connect("ana", "her%20own") as connection:
        assert connection.execute("SELECT * FROM total").fetchone() == (10,)


class RelayThatDropsUploads(Relay):
    """Closes a connection once half a megabyte has been sent on it. Uploads are encrypted, so only their size tells."""
    last_upload = None

    def _forward(self, source, sink, is_download):
        sent_bytes = 0
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sent_bytes += len(data)
                if sent_bytes > 1 << 19 and not is_download:
                    self.last_upload = time.monotonic()
                    break
                sink.sendall(data)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


def test_a_cancelled_copy_stops_sending_its_file(start_cluster):
    cluster = start_cluster(workers=1, start=False)
    relay = RelayThatDropsUploads(cluster.stores[0].host, cluster.store_port)
    cluster.coordinator.options[1] = f"http://{relay.address}"
    cluster.restore().query("CREATE TABLE t (noise text)")
    with cluster.connect() as connection, ThreadPoolExecutor() as pool:
        def send():
            with connection.cursor().copy("COPY t FROM STDIN") as copy:
                copy.write(os.urandom(1 << 20).hex("\n", 32))

        sending = pool.submit(send)
        wait_until(lambda: relay.last_upload, "the upload to begin")
        connection.cancel_safe()
        with pytest.raises(psycopg.errors.QueryCanceled):
            sending.result()
    # An upload that fails is tried again at least twice a second, for two minutes.
    wait_until(lambda: time.monotonic() > relay.last_upload + 2, "the uploads to stop")


def test_a_load_goes_through_the_coordinator_if_it_cannot_reach_a_store(start_cluster, tmp_path):
    """The relay drops uploads in plain HTTP, which only clients use."""
    class RelayForNodes(Relay):
        dropped = 0

        def _forward(self, source, sink, is_download):
            with suppress(OSError):
                while data := source.recv(1 << 16):
                    if data.startswith(b"PUT "):
                        self.dropped += 1
                        break
                    sink.sendall(data)
            with suppress(OSError):
                sink.shutdown(socket.SHUT_RDWR)

    cluster = start_cluster(workers=1, start=False)
    relay = RelayForNodes(cluster.stores[0].host, cluster.store_port)
    cluster.coordinator.options[1] = f"http://{relay.address}"
    (tmp_path / "rows.csv").write_text("n\n1\n2\n")
    cluster.restore().load("t", tmp_path / "rows.csv")
    assert relay.dropped and cluster.value("SELECT sum(n) FROM t") == 3


def test_late_files_are_deleted_after_many_other_writes(start_cluster):
    """One comes to the folder of a committed write, and one to that of a dropped table. The root names neither any more."""
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE kept AS SELECT 1 AS n; CREATE TABLE replaced AS SELECT 1 AS n")
    late = [path.with_name("late.parquet") for path in cluster.table_files() if path.suffix == ".parquet"]
    with cluster.connect() as connection:
        for _ in range(300):
            connection.execute("CREATE OR REPLACE TABLE replaced AS SELECT 2 AS n")
    chores = lambda: json.loads((cluster.stores[0].dir / "objects/catalog/root.json").read_bytes())["chores"]
    wait_until(lambda: not any(folder in str(path) for folder in chores() for path in late), "the root to forget them")
    for path in late:
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(b"late")
    wait_until(lambda: not any(path.exists() for path in late), "the late files to go")
    assert cluster.query("SELECT * FROM kept, replaced") == [(1, 2)]


def test_the_folders_that_a_predecessor_left_open_are_not_crowded_out_by_older_ones(start_cluster):
    """It may only be paused, and finish their files when it wakes. Their table is the one whose path sorts first."""
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE a AS SELECT 1 AS n")
    of_a = set(cluster.table_files())
    cluster.query("CREATE TABLE b AS SELECT 1 AS n")
    first, last = "ab" if min(cluster.table_files()) in of_a else "ba"
    chores = lambda: json.loads((cluster.stores[0].dir / "objects/catalog/root.json").read_bytes())["chores"]
    abandoned = lambda: list(chores().values()).count("abandoned")
    for _ in range(250):
        cluster.query(f"BEGIN; INSERT INTO {last} VALUES (2); ROLLBACK")
    wait_until(lambda: abandoned() == 250, "the older folders to be closed")
    sessions = [cluster.connect() for _ in range(10)]
    for session in sessions:
        session.execute(f"BEGIN; INSERT INTO {first} VALUES (2)")
    late = [cluster.stores[0].dir / "objects" / folder / "late.parquet" for folder, chore in chores().items() if "open" in chore]
    assert len(late) == len(sessions)
    cluster.coordinator.restart()
    wait_until(lambda: abandoned() < 250, "the successor to crowd some out")
    cluster.coordinator.kill()
    for path in late:
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(b"late")
    cluster.restore()
    wait_until(lambda: not any(path.exists() for path in late), "the late files to go")


def test_a_write_does_not_fail_for_an_outline_that_an_outage_kept_from_being_saved(start_cluster):
    cluster = start_cluster(workers=1, stores=2)
    sessions, is_done = [cluster.connect() for _ in range(16)], threading.Event()

    def insert(number):
        sessions[number].execute(f"CREATE TABLE t{number} (n int)")
        inserted = 0
        while not is_done.is_set():
            inserted += sessions[number].execute(f"INSERT INTO t{number} VALUES (1)").rowcount
        return inserted

    with ThreadPoolExecutor(len(sessions)) as pool:
        counts = pool.map(insert, range(len(sessions)))
        for store in cluster.stores * 3:
            time.sleep(1.5)
            store.kill()
            time.sleep(4)
            store.start()
        is_done.set()
    assert list(counts) == [cluster.value(f"SELECT count(*) FROM t{number}") for number in range(len(sessions))]
    assert "cannot save a snapshot's outline" in cluster.coordinator.log()
