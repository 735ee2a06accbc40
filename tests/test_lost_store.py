"""One of several stores is away, or has damaged its copies. Reads and writes go on, and every file ends with two copies."""
import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow.parquet
import pytest

from harness import Reading, wait_until
from harness.clients import http
from harness.network import shell
from lake.files import catalog_of
from test_catching_up import SEED, Clients, files_of, lose_disk, terms, without_caches
from test_damage import flip
from test_iceberg_commits import begin_upload, bucket_of
from test_partial_faults import start_with_a_disk_that_can_hang

NO_CACHE = {"worker_options": ["--cache-limit", "0"]}
ONE_TASK = {"crossdock.task_bytes": 1 << 40}
# Each statement writes twelve data files, which are spread over the stores.
CREATE = "CREATE TABLE t PARTITION BY (n) AS SELECT n FROM generate_series(1, 12) AS s(n)"
INSERT = "INSERT INTO t SELECT n FROM generate_series(1, 12) AS s(n)"
SQUARES = "SELECT sum(n * n) FROM t"


def count_in_log(cluster, text):
    return cluster.coordinator.log().count(text)


def exclude(cluster, harm):
    before = count_in_log(cluster, "going on without a store")
    harm()
    wait_until(lambda: count_in_log(cluster, "going on without a store") > before, "the store to be excluded")


def readmit(cluster, heal):
    before = count_in_log(cluster, "a store has caught up")
    heal()
    wait_until(lambda: count_in_log(cluster, "a store has caught up") > before, "the store to catch up")


def has_two_copies_of_each_file(stores):
    return set(Counter(file for store in stores for file in files_of(store)).values()) == {2}


@pytest.fixture(params=["killed", "paused", "cut off"])
def outage(request, start_cluster):
    """A cluster of three stores, a way to take the last one away, and a way to bring it back."""
    options = {"network": request.getfixturevalue("network")} if request.param == "cut off" else {}
    cluster = start_cluster(stores=3, **NO_CACHE, **options)
    store = cluster.stores[2]
    others = {node.host for node in cluster.nodes} - {store.host}
    return cluster, *{
        "killed": (store.kill, store.start),
        "paused": (store.pause, store.resume),
        "cut off": (lambda: options["network"].cut(store, others), lambda: shell("nft flush ruleset", store.launcher)),
    }[request.param]


def test_no_statement_fails_while_a_store_comes_and_goes_under_load(outage):
    cluster, harm, heal = outage
    clients = Clients(cluster, [cluster.coordinator])
    clients.excused = ()

    def come_and_go(number):
        exclude(cluster, harm)
        clients.wait_for_a_write()
        clients.read()
        assert http(f"{cluster.http_url}/ready")[0] == 503
        readmit(cluster, heal)

    clients.run_through(come_and_go, rounds=3)
    assert terms([cluster.coordinator]) == 1
    try:
        wait_until(lambda: has_two_copies_of_each_file(cluster.stores), "two copies of each file")
    finally:
        copies = Counter(file for store in cluster.stores for file in files_of(store))
        print({file: count for file, count in copies.items() if count != 2})
    for store in cluster.stores:
        lose_disk(cluster, store)
    without_caches(cluster)
    clients.read()


def test_large_files_are_finished_without_a_store_that_goes_in_their_middle(outage, tmp_path):
    cluster, harm, heal = outage
    store, rows = cluster.stores[2], 3_000_000
    create = f"CREATE TABLE t PARTITION BY (k) AS SELECT n % 3 AS k, n, md5(n::text) AS digest FROM generate_series(1, {rows}) AS s(n)"
    pyarrow.parquet.write_table(pyarrow.table({"bytes": [random.randbytes(1 << 20) for _ in range(30)]}), tmp_path / "0.parquet", row_group_size=2)
    for number in 1, 2:
        os.link(tmp_path / "0.parquet", tmp_path / f"{number}.parquet")

    def uploads():
        return set((store.dir / "uploads").iterdir())

    def is_interrupted(table, write):
        """By chance, a write may have no file on that store, or finish them all too soon."""
        cluster.query(f"DROP TABLE IF EXISTS {table}")
        earlier = uploads()
        with ThreadPoolExecutor(1) as thread:
            writing = thread.submit(write)
            wait_until(lambda: uploads() - earlier or writing.done(), "the store to be sent a file")
            exclude(cluster, harm)
        assert writing.result() is None
        unfinished = uploads() - earlier
        readmit(cluster, heal)
        assert has_two_copies_of_each_file(cluster.stores)
        return unfinished

    assert any(is_interrupted("t", lambda: Reading(cluster, create, ONE_TASK).read_all().error) for _ in range(5))
    assert any(is_interrupted("large", lambda: cluster.load("large", tmp_path)) for _ in range(5))
    lose_disk(cluster, cluster.stores[1])
    assert without_caches(cluster).value("SELECT count(*) FROM t WHERE digest = md5(n::text)") == rows
    assert cluster.value("SELECT sum(length(bytes)) FROM large") == 90 << 20


def test_statements_go_on_beside_a_store_whose_disk_hangs(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, stores=3, start=False, **NO_CACHE)
    hang, hit = start_with_a_disk_that_can_hang(cluster, cluster.stores[2], tmp_path)
    cluster.query(CREATE)
    hang.touch()
    cluster.query(INSERT)
    assert cluster.value(SQUARES) == 1300 and hit.exists()


@pytest.mark.parametrize("stores, lost, harm", [(2, 1, "kill"), (3, 1, "pause"), (4, 2, "pause")])
def test_a_table_that_no_node_has_read_is_read_without_one_of_its_stores(start_cluster, stores, lost, harm):
    cluster = start_cluster(workers=1, stores=stores)
    for statement in [CREATE] + [INSERT] * 9:
        cluster.query(statement)
    store = without_caches(cluster).stores[lost]
    assert {".parquet", ".avro"} <= {file.suffix for file in files_of(store)}
    getattr(store, harm)()
    assert cluster.value(SQUARES) == 6500
    assert not cluster.value("SELECT count(*) FROM system.tasks WHERE state = 'failed'")


@pytest.mark.parametrize("stores", [3, 5])
@pytest.mark.parametrize("disk", ["own", "own, after a restart", "own, as a neighbour loses its", "old", "empty"])
def test_a_store_catches_up_on_the_writes_and_deletions_that_it_missed(start_cluster, tmp_path, stores, disk):
    cluster = start_cluster(workers=1, stores=stores)
    store = cluster.stores[2]
    others = [other for other in cluster.stores if other is not store]
    cluster.query(CREATE.replace("TABLE t", "TABLE dropped"))
    dropped, backup = files_of(store), store.copy_disk(tmp_path / "backup")
    cluster.query(CREATE)
    earlier = {file for node in cluster.stores for file in files_of(node)}
    store.kill()
    cluster.query(f"{INSERT}; DROP TABLE dropped")
    copies = Counter(file for node in others for file in files_of(node) - earlier)
    assert set(copies.values()) == {2}
    wait_until(lambda: not any(dropped & files_of(node) for node in others), "the dropped table's files to go")
    if disk == "own":
        readmit(cluster, store.start)
    elif disk in ("old", "empty"):
        lose_disk(cluster, store, backup if disk == "old" else None)
    else:
        cluster.coordinator.kill()
        cluster.stores[1].restart(wipe_disk="neighbour" in disk)
        cluster.restore()
    assert has_two_copies_of_each_file(cluster.stores) or "neighbour" in disk
    wait_until(lambda: dropped and not any(dropped & files_of(node) for node in cluster.stores), "them to go there too")
    for node in others:
        lose_disk(cluster, node)
    assert has_two_copies_of_each_file(cluster.stores)
    assert without_caches(cluster).value(SQUARES) == 1300


def test_the_loss_of_both_stores_that_stood_in_for_another_is_noticed(start_cluster):
    cluster = start_cluster(workers=1, stores=5)
    cluster.stores[2].kill()
    cluster.query(CREATE)
    cluster.coordinator.kill()
    cluster.stores[2].start()
    for position in 1, 3:
        cluster.stores[position].restart(wipe_disk=True)
    assert cluster.coordinator.start().wait() != 0 and "it came back empty" in cluster.coordinator.log()


def add_files_holding(cluster, number):
    """Another tool adds twelve files, under the same names each time."""
    table = catalog_of(cluster).load_table("public.t")
    urls = [f"{table.location()}/data/{day}-day.parquet" for day in range(12)]
    for url in urls:
        with table.io.new_output(url).create() as file:
            pyarrow.parquet.write_table(pyarrow.table({"n": [0, number]}), file)
    table.add_files(urls)


def added_files_of(store):
    return {file for file in files_of(store) if file.name.endswith("-day.parquet")}


def delete_added_files(cluster, stores):
    cluster.query("TRUNCATE t")
    cluster.query("CALL expire_versions(t, 1)")
    wait_until(lambda: not any(map(added_files_of, stores)), "the files to go")


def test_a_store_that_returns_never_answers_with_an_earlier_file_of_the_same_name(start_cluster):
    cluster = start_cluster(workers=1, stores=3, **NO_CACHE)
    store = cluster.stores[2]
    cluster.query("CREATE TABLE t (n bigint)")
    add_files_holding(cluster, 1)
    store.pause()
    delete_added_files(cluster, cluster.stores[:2])
    add_files_holding(cluster, 2)
    assert list(store.dir.glob("objects/tables/*/data/*"))
    with ThreadPoolExecutor(1) as thread:
        returning = thread.submit(readmit, cluster, store.resume)
        while not returning.done():
            assert cluster.value(SQUARES) == 48
    returning.result()
    for node in cluster.stores[:2]:
        lose_disk(cluster, node)
    assert without_caches(cluster).value(SQUARES) == 48


@pytest.mark.parametrize("stores", [3, 4])
def test_an_old_disks_stand_ins_never_replace_later_files_of_the_same_names(start_cluster, tmp_path, stores):
    cluster = start_cluster(workers=1, stores=stores, **NO_CACHE)
    absent, third = cluster.stores[2], cluster.stores[3 % stores]
    cluster.query("CREATE TABLE t (n bigint)")
    exclude(cluster, absent.kill)
    add_files_holding(cluster, 1)
    backup, held = third.copy_disk(tmp_path / "backup"), added_files_of(third)
    readmit(cluster, absent.start)
    assert added_files_of(third) < held
    delete_added_files(cluster, cluster.stores)
    add_files_holding(cluster, 2)
    lose_disk(cluster, third, backup)
    assert added_files_of(third) < held
    for store in cluster.stores[1:3]:
        lose_disk(cluster, store)
    assert without_caches(cluster).value(SQUARES) == 48


@pytest.mark.parametrize("old", [None, 0, 1])
@pytest.mark.parametrize("replaced", ["before", "during"])
def test_a_takeover_keeps_the_later_files_of_an_absence_and_an_old_disk(start_cluster, tmp_path, replaced, old):
    cluster = start_cluster(workers=1, stores=3, **NO_CACHE)
    cluster.query("CREATE TABLE t (n bigint)")
    add_files_holding(cluster, 1)
    backup = cluster.stores[old or 0].copy_disk(tmp_path / "backup")
    if replaced == "during":
        exclude(cluster, cluster.stores[2].kill)
    delete_added_files(cluster, cluster.stores[:2])
    add_files_holding(cluster, 2)
    if replaced == "before":
        exclude(cluster, cluster.stores[2].kill)
    cluster.coordinator.kill()
    if old is not None:
        cluster.stores[old].swap_disk(backup)
    assert without_caches(cluster).value(SQUARES) == 48
    copies = [store.dir / "objects" / file for store in cluster.stores for file in added_files_of(store)]
    assert [pyarrow.parquet.read_table(path)["n"].to_pylist() for path in copies] == [[0, 2]] * 24


def test_a_takeover_does_not_overwrite_an_absent_stores_sound_copy(start_cluster):
    cluster = start_cluster(workers=1, stores=3, **NO_CACHE)
    _, neighbour, store = cluster.stores
    cluster.query("CREATE TABLE t (n bigint)")
    add_files_holding(cluster, 1)
    DAMAGES["zeros"](neighbour.dir / "objects" / min(added_files_of(neighbour) & added_files_of(store)))
    exclude(cluster, store.kill)
    assert without_caches(cluster).value(SQUARES) == 12


def test_an_absent_store_brings_no_deleted_file_to_a_neighbour_that_lost_its_disk(start_cluster):
    cluster = start_cluster(workers=1, stores=3, **NO_CACHE)
    cluster.query(CREATE.replace("TABLE t", "TABLE kept"))
    kept = [files_of(store) for store in cluster.stores]
    cluster.query("CREATE TABLE t (n bigint)")
    add_files_holding(cluster, 1)
    exclude(cluster, cluster.stores[2].kill)
    delete_added_files(cluster, cluster.stores[:2])
    root = cluster.stores[0].dir / "objects/catalog/root.json"
    wait_until(lambda: b'"expired"' not in root.read_bytes(), "the expiry to be finished")
    cluster.coordinator.kill()
    cluster.stores[1].restart(wipe_disk=True)
    assert added_files_of(cluster.stores[2])
    cluster.restore()
    assert not any(map(added_files_of, cluster.stores))
    assert all(files <= files_of(store) for files, store in zip(kept, cluster.stores, strict=True))
    add_files_holding(cluster, 2)
    assert cluster.value(SQUARES) == 48


@pytest.mark.parametrize("late_request", ["write", "deletion"])
def test_a_file_has_two_copies_again_after_a_request_that_arrives_once_a_store_has_caught_up(start_cluster, late_request):
    """The test does to the store's folder what such a request does."""
    cluster = start_cluster(workers=1, stores=3)
    first, _, store = cluster.stores
    cluster.query(CREATE)
    files = [files_of(node) for node in cluster.stores]
    exclude(cluster, store.pause)
    readmit(cluster, store.resume)
    # The second round is later than the comparison that mended the first.
    for _ in range(2):
        if late_request == "write":
            file = min(files[0] - files[2])
            (store.dir / "objects" / file).parent.mkdir(parents=True, exist_ok=True)
            os.link(first.dir / "objects" / file, store.dir / "objects" / file)
        else:
            (store.dir / "objects" / min(files[2])).unlink()
        wait_until(lambda: [files_of(node) for node in cluster.stores] == files, "each file to be on its two holders")


def test_the_stand_ins_of_a_worker_that_reaches_a_store_later_than_the_coordinator_are_deleted(start_cluster, network):
    """A repair gives the store its copies before the commit looks, so the commit finds nothing to move."""
    cluster = start_cluster(workers=1, stores=3, network=network, **NO_CACHE)
    store, [worker] = cluster.stores[2], cluster.workers
    cluster.query(CREATE)
    exclude(cluster, store.pause)
    readmit(cluster, store.resume)
    with cluster.connect() as connection:
        network.cut(store, {worker.host})
        with ThreadPoolExecutor(1) as thread:
            writing = thread.submit(connection.execute, f"BEGIN; {INSERT}; SAVEPOINT the_rows_are_written_out")
            try:
                wait_until(writing.done, "the worker to write without the store")
            finally:
                shell("nft flush ruleset", store.launcher)
        writing.result()

        def has_a_third_copy():
            assert connection.execute(SQUARES).fetchone() == (1300,)
            return set.intersection(*map(files_of, cluster.stores))

        wait_until(lambda: has_a_third_copy() or count_in_log(cluster, "copying files"), "the store to be given a copy")
        connection.execute("COMMIT")
    wait_until(lambda: has_two_copies_of_each_file(cluster.stores), "two copies of each file")


def test_a_part_that_is_sent_again_as_a_store_goes_replaces_the_earlier_one(start_cluster):
    cluster = start_cluster(workers=1, stores=3)
    store = cluster.stores[2]
    cluster.query("CREATE TABLE t (n bigint)")
    client, folder = bucket_of(catalog_of(cluster).load_table("public.t"))
    uploads = [begin_upload(client, f"{folder}/data/{number}.bin", b"old") for number in range(24)]
    old_parts = [upload.pop("MultipartUpload") for upload in uploads]
    store.kill()
    with ThreadPoolExecutor(len(uploads)) as threads:
        tags = list(threads.map(lambda upload: client.upload_part(**upload, PartNumber=1, Body=b"new")["ETag"], uploads))
    readmit(cluster, store.start)
    with pytest.raises(client.exceptions.ClientError, match="InvalidPart"):
        client.complete_multipart_upload(**uploads[0], MultipartUpload=old_parts[0])
    for upload, tag in zip(uploads, tags, strict=True):
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": tag}]})
        assert client.get_object(Bucket="crossdock", Key=upload["Key"])["Body"].read() == b"new"


def contents(stores):
    return {path: path.read_bytes() for store in stores for file in files_of(store) for path in [store.dir / "objects" / file]}


DAMAGES = {
    "a flipped bit": lambda path: flip(path, path.stat().st_size * 4),
    "zeros": lambda path: path.write_bytes(bytes(path.stat().st_size)),
    "cut short": lambda path: os.truncate(path, path.stat().st_size // 2),
    "missing": os.unlink,
}


@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_copies_are_passed_over_and_repaired(start_cluster, damage):
    """Only the copy that is read first is found damaged, so each store has its turn."""
    cluster = start_cluster(workers=1, stores=2)
    # The file has over 5 MB, and so is copied in parts.
    assert Reading(cluster, "CREATE TABLE t AS SELECT n, md5(n::text) AS digest FROM generate_series(1, 400000) AS s(n)", ONE_TASK).read_all().complete
    repaired = set()
    for store in cluster.stores:
        cluster.coordinator.kill()
        sound = contents([store])
        for path in sound:
            DAMAGES[damage](path)
        without_caches(cluster)
        with ThreadPoolExecutor(4) as threads:
            assert set(threads.map(cluster.value, ["SELECT count(*) FROM t WHERE digest = md5(n::text)"] * 4)) == {400000}
        found = {path for path in sound if any(path.name in line and "another copy" in line
                                               for node in cluster.nodes for line in node.log().splitlines())}
        found = {path for path in found if path.name not in repaired}
        wait_until(lambda sound=sound, found=found: all(path.exists() and path.read_bytes() == sound[path] for path in found),
                   "the repairs")
        repaired |= {path.name for path in found}
        for path, content in sound.items():
            path.write_bytes(content)
    assert {name.rpartition(".")[2] for name in repaired} == {"parquet", "avro", "json", "outline"}


def test_a_copy_that_is_damaged_elsewhere_is_read_but_never_copied(start_cluster):
    cluster = start_cluster(workers=1, stores=2, **NO_CACHE)
    assert Reading(cluster, "CREATE TABLE t AS SELECT md5(n::text) AS digest FROM generate_series(1, 800000) AS s(n)", ONE_TASK).read_all().complete
    copies = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    for path, share in zip(copies, [0.1, 0.9], strict=True):
        flip(path, int(path.stat().st_size * 8 * share))
    damaged = contents(cluster.stores)

    def has_met_the_damage():
        """Each range goes to the quicker store, so one scan may avoid both flaws. The next would read the worker's cache."""
        assert cluster.value("SELECT sum(length(digest)) FROM t") == 32 * 800000
        is_met = "was read from another copy" in cluster.workers[0].log()
        if not is_met:
            without_caches(cluster)
        return is_met

    wait_until(has_met_the_damage, "a read to meet the damage")
    wait_until(lambda: count_in_log(cluster, "no copy can be proved whole"), "the repair to be refused")
    assert contents(cluster.stores) == damaged


def test_a_repair_brings_back_no_file_of_a_dropped_table(start_cluster):
    cluster, rng = start_cluster(workers=1, stores=3, **NO_CACHE), random.Random(SEED)
    for damage in [*DAMAGES.values()] * 2:
        cluster.query(CREATE.replace("12", "120"))
        for path in cluster.stores[2].dir.glob("objects/tables/**/*.parquet"):
            damage(path)
        repairs = count_in_log(cluster, "repaired a damaged")
        assert cluster.value(SQUARES) == 583220
        wait_until(lambda repairs=repairs: count_in_log(cluster, "repaired a damaged") > repairs, "the repairs to begin")
        time.sleep(rng.random() / 20)
        cluster.query("DROP TABLE t")
        wait_until(lambda: not cluster.table_files(), "the table's files to go")


def test_another_tools_file_is_read_from_the_copy_whose_pages_pass_their_checksums(start_cluster):
    cluster, rows = start_cluster(workers=1, stores=2), 300_000
    cluster.query("CREATE TABLE t (n bigint)")
    table = catalog_of(cluster).load_table("public.t")
    url = f"{table.location()}/data/theirs.parquet"
    with table.io.new_output(url).create() as file:
        pyarrow.parquet.write_table(pyarrow.table({"n": range(rows)}), file, write_page_checksum=True, use_dictionary=False)
    table.add_files([url])
    for path in [path for path in cluster.table_files() if path.name == "theirs.parquet"]:
        sound = path.read_bytes()
        footer_start = len(sound) - 8 - int.from_bytes(sound[-8:-4], "little")
        for start in len(sound) // 2, footer_start:
            path.write_bytes(sound[:start] + b"\xff" * 16 + sound[start + 16:])
            assert without_caches(cluster).value("SELECT sum(n) FROM t") == rows * (rows - 1) // 2
        path.write_bytes(sound)
    for path in cluster.table_files():
        if path.name == "theirs.parquet":
            flip(path, path.stat().st_size * 4)
    with pytest.raises(psycopg.errors.DataCorrupted, match="theirs.parquet"):
        without_caches(cluster).value("SELECT sum(n) FROM t")


def test_a_query_waits_for_an_excluded_store_that_has_the_last_copy_of_a_file(start_cluster):
    cluster = start_cluster(workers=1, stores=3, **NO_CACHE)
    cluster.query(CREATE)
    *others, store = without_caches(cluster).stores
    exclude(cluster, store.kill)
    its_files = {file for file in files_of(store) if str(file).endswith(".parquet")}
    assert its_files
    for other in others:
        for file in files_of(other) & its_files:
            (other.dir / "objects" / file).unlink()
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '5s'")
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(SQUARES)
    store.start()
    assert cluster.query(SQUARES) == [(650,)]
