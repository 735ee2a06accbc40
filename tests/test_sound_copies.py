"""Our stores serve no damaged bytes, whoever wrote or reads them, and a sound copy never gives way to a damaged one."""
import json
import os
import shutil

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import wait_until
from lake.files import catalog_of
from test_damage import flip
from test_iceberg_commits import bucket_of
from test_lost_store import CREATE, SQUARES, exclude, has_two_copies_of_each_file, readmit
from test_store_upkeep import NO_CACHE, Service, data_files, is_ready, rows_or_error, serves_or_exits, stop, write_many_files

NUMBER = 0x1234567890ABCDEF
ROWS = [(0,), (NUMBER,), (2 * NUMBER,)]
READ = "SELECT n FROM t ORDER BY n"
ATTRIBUTE = "user.crossdock.checksums"


@pytest.fixture(autouse=True)
def without_a_proxy(monkeypatch):
    monkeypatch.setenv("no_proxy", "*")


def with_a_foreign_file(cluster):
    """PyIceberg's default settings give the file no checksum."""
    cluster.query("CREATE TABLE t (n bigint)")
    catalog_of(cluster).load_table("public.t").append(pa.table({"n": [n for n, in ROWS]}))
    return cluster


def change_a_number(file):
    flip(file, 8 * file.read_bytes().index(NUMBER.to_bytes(8, "little")))


def cut_short(file):
    os.truncate(file, 100)


def lengthen(file):
    os.truncate(file, file.stat().st_size + 512)


def restart(cluster):
    stop(cluster.coordinator, *cluster.workers)
    return cluster.restore()


@pytest.mark.parametrize("harm", [change_a_number, cut_short, lengthen])
def test_a_damaged_copy_of_another_tools_file_changes_no_answer_and_is_repaired(start_cluster, harm):
    cluster = with_a_foreign_file(start_cluster(workers=1, stores=2, worker_options=NO_CACHE))
    for store in cluster.stores:
        [file] = data_files(store)
        sound = file.read_bytes()
        harm(file)
        assert restart(cluster).query(READ) == ROWS
        # A listing shows a wrong length. Other damage is found only in the copy that is read first.
        if harm is change_a_number and "fails its checksums" not in store.log():
            file.write_bytes(sound)
        wait_until(lambda file=file, sound=sound: file.read_bytes() == sound, "the repair")
    assert any("fails its checksums" in store.log() for store in cluster.stores)


def test_a_file_from_before_the_stores_checksums_is_given_them(start_cluster):
    cluster = with_a_foreign_file(start_cluster(workers=1, worker_options=NO_CACHE))
    [file] = data_files(cluster.stores[0])
    os.removexattr(file, ATTRIBUTE)
    assert restart(cluster).query(READ) == ROWS
    cluster.stores[0].restart()
    wait_until(lambda: ATTRIBUTE in os.listxattr(file), "the checksums")
    change_a_number(file)
    with pytest.raises(psycopg.errors.DataCorrupted, match=file.name):
        restart(cluster).query(READ)


def start_with_a_flipped_bit_and_no_checksums(cluster, store):
    [file] = data_files(store)
    stop(cluster.coordinator)
    stop(store, *cluster.workers)
    os.removexattr(file, ATTRIBUTE)
    change_a_number(file)
    cluster.restore()
    wait_until(lambda: ATTRIBUTE in os.listxattr(file), "the checksums")


def test_a_copy_that_got_its_checksums_after_its_damage_gives_way_to_the_original(start_cluster):
    cluster = with_a_foreign_file(start_cluster(workers=1, stores=2, worker_options=NO_CACHE))
    repairs = 0
    for store in cluster.stores:
        [file] = data_files(store)
        sound, checksums = file.read_bytes(), os.getxattr(file, ATTRIBUTE)
        earlier = passed_over(cluster)
        start_with_a_flipped_bit_and_no_checksums(cluster, store)
        assert cluster.query(READ) == ROWS
        # Only the copy that is read first is found out.
        if passed_over(cluster) > earlier:
            wait_until(lambda file=file, sound=sound: file.read_bytes() == sound, "the repair")
            repairs += 1
        file.write_bytes(sound)
        os.setxattr(file, ATTRIBUTE, checksums)
    assert repairs == 1


def passed_over(cluster):
    return sum(node.log().count("was read from another copy") for node in cluster.nodes)


def test_a_copy_with_late_checksums_is_not_served_while_its_twin_is_away(start_cluster):
    cluster = with_a_foreign_file(start_cluster(workers=1, stores=2, worker_options=NO_CACHE))
    start_with_a_flipped_bit_and_no_checksums(cluster, cluster.stores[0])
    wait_until(lambda: is_ready(cluster), "both stores to be in use")
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '3s'")
        cluster.stores[1].kill()
        with pytest.raises((psycopg.errors.QueryCanceled, psycopg.errors.IoError)):
            connection.execute(READ)
    cluster.restore()
    wait_until(lambda: is_ready(cluster), "the second store to catch up")
    assert cluster.query(READ) == ROWS


def with_foreign_files_written_without_the_third_store(start_cluster):
    """Numbered files are dealt to the stores in turn, so two of the three get a stand-in on their spare place."""
    cluster = start_cluster(workers=1, stores=3, worker_options=NO_CACHE)
    cluster.query("CREATE TABLE t (n bigint)")
    exclude(cluster, cluster.stores[2].kill)
    table = catalog_of(cluster).load_table("public.t")
    urls = [f"{table.location()}/data/{number}.parquet" for number in range(3)]
    for url in urls:
        with table.io.new_output(url).create() as output:
            pq.write_table(pa.table({"n": [n for n, in ROWS]}), output, compression="none")
    table.add_files(urls)
    assert [len(data_files(store)) for store in cluster.stores] == [3, 3, 0]
    return cluster


def test_late_checksums_are_compared_with_a_stand_in(start_cluster):
    cluster = with_foreign_files_written_without_the_third_store(start_cluster)
    stop(*cluster.workers)
    for file in data_files(cluster.stores[0]) + data_files(cluster.stores[1]):
        os.removexattr(file, ATTRIBUTE)
    cluster.workers[0].start()
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '30s'")
        assert connection.execute(READ).fetchall() == sorted(ROWS * 3)


@pytest.mark.parametrize("damaged", [0, 1])
def test_a_store_does_not_catch_up_from_a_stand_in_that_got_its_checksums_after_its_damage(start_cluster, damaged):
    cluster = with_foreign_files_written_without_the_third_store(start_cluster)
    files = data_files(cluster.stores[damaged])
    sound = files[0].read_bytes()
    for file in files:
        os.removexattr(file, ATTRIBUTE)
        change_a_number(file)
    readmit(cluster, cluster.stores[2].start)
    assert [file.read_bytes() == sound for file in data_files(cluster.stores[2])] == [True, True]
    assert restart(cluster).query(READ) == sorted(ROWS * 3)


@pytest.mark.parametrize("damaged", [0, 1])
def test_a_store_does_not_catch_up_from_either_of_two_copies_that_differ_and_have_lost_their_checksums(start_cluster, damaged):
    cluster = with_foreign_files_written_without_the_third_store(start_cluster)
    copies = [data_files(store) for store in cluster.stores[:2]]
    for file in copies[0] + copies[1]:
        os.removexattr(file, ATTRIBUTE)
    for file in copies[damaged]:
        change_a_number(file)
    readmit(cluster, cluster.stores[2].start)
    assert not data_files(cluster.stores[2])
    with pytest.raises(psycopg.errors.DataCorrupted, match="copies of .* differ"):
        cluster.query(READ)
    for file in copies[damaged]:
        file.unlink()
    assert cluster.query(READ) == sorted(ROWS * 3)


def test_copies_with_late_checksums_that_have_been_compared_are_served_alone(start_cluster):
    cluster = with_a_foreign_file(start_cluster(workers=1, stores=2, worker_options=NO_CACHE))
    for store in cluster.stores:
        [file] = data_files(store)
        os.removexattr(file, ATTRIBUTE)
    assert restart(cluster).query(READ) == ROWS
    cluster.stores[0].restart()
    restart(cluster)
    wait_until(lambda: is_ready(cluster), "both stores to be in use")
    cluster.stores[1].kill()
    assert cluster.query(READ) == ROWS


def test_two_copies_that_differ_and_have_both_lost_their_checksums_give_an_error(start_cluster):
    cluster = with_a_foreign_file(start_cluster(workers=1, stores=2, worker_options=NO_CACHE))
    [damaged], [sound] = map(data_files, cluster.stores)
    os.removexattr(sound, ATTRIBUTE)
    cluster.stores[1].restart()
    wait_until(lambda: ATTRIBUTE in os.listxattr(sound), "the checksums")
    start_with_a_flipped_bit_and_no_checksums(cluster, cluster.stores[0])
    with pytest.raises(psycopg.errors.DataCorrupted, match="copies of .* differ"):
        cluster.query(READ)
    damaged.unlink()
    assert cluster.query(READ) == ROWS


def files_of_tables(store):
    return sorted(file for file in (store.dir / "objects/tables").rglob("*") if file.is_file())


@pytest.mark.parametrize("unfinished", [lambda sound: b"", lambda sound: sound[:100], lambda sound: sound[:-2],
                                        lambda sound: sound[:100].ljust(len(sound), b"\0")])
def test_a_restore_that_was_cut_short_can_be_copied_again(start_cluster, unfinished):
    """The backup has no attributes, and the second copy writes into the files of the first, as `cp` does."""
    cluster = with_a_foreign_file(start_cluster(workers=1, worker_options=NO_CACHE))
    cluster.query("CREATE TABLE own AS TABLE t")
    [store] = cluster.stores
    stop(cluster.coordinator)
    stop(store, *cluster.workers)
    backup = {file: file.read_bytes() for file in files_of_tables(store)}
    last = store.dir / "objects/tables/zzz/last.parquet"
    last.parent.mkdir()
    last.write_bytes(data_files(store)[0].read_bytes())
    for file, sound in backup.items():
        os.removexattr(file, ATTRIBUTE)
        file.write_bytes(unfinished(sound))
    store.start()
    wait_until(lambda: ATTRIBUTE in os.listxattr(last), "the store to look at every file")
    stop(store)
    for file, sound in backup.items():
        file.write_bytes(sound)
    assert cluster.restore().query(READ) == cluster.query("SELECT n FROM own ORDER BY n") == ROWS
    known = [file for file in backup if file.suffix in (".parquet", ".avro", ".json")]
    wait_until(lambda: all(ATTRIBUTE in os.listxattr(file) for file in known), "the checksums")
    assert "fails its checksums" not in store.log()


@pytest.mark.parametrize("harm", [cut_short, lengthen])
@pytest.mark.parametrize("moved", [0, 1])
def test_a_copy_that_has_lost_its_checksums_and_its_length_does_not_replace_the_sound_one(start_cluster, harm, moved):
    cluster = with_a_foreign_file(start_cluster(workers=1, stores=2, worker_options=NO_CACHE))
    [damaged], [other] = data_files(cluster.stores[moved]), data_files(cluster.stores[1 - moved])
    sound = other.read_bytes()
    stop(cluster.coordinator)
    stop(cluster.stores[moved], *cluster.workers)
    os.removexattr(damaged, ATTRIBUTE)
    harm(damaged)
    cluster.restore()
    wait_until(lambda: damaged.read_bytes() == other.read_bytes(), "the repair")
    assert other.read_bytes() == sound
    assert cluster.query(READ) == ROWS
    wait_until(lambda: is_ready(cluster), "the stores to be compared")


def test_another_tool_is_given_no_damaged_byte(start_cluster):
    """The file is sent in parts, and its blocks are larger than the least."""
    cluster = start_cluster(workers=1, stores=2, worker_options=NO_CACHE)
    cluster.query("CREATE TABLE t (n bigint)")
    client, folder = bucket_of(catalog_of(cluster).load_table("public.t"))
    place, sound = {"Bucket": "crossdock", "Key": f"{folder}/data/large.parquet"}, os.urandom(13_000_001)
    client.put_object(Body=sound, **place)
    for store in cluster.stores:
        [file] = data_files(store)
        flip(file, 8 * 9_000_000)
        assert client.get_object(Range="bytes=8999990-9000009", **place)["Body"].read() == sound[8_999_990:9_000_010]
        assert client.get_object(**place)["Body"].read() == sound
        if "fails its checksums" not in store.log():
            file.write_bytes(sound)
        wait_until(lambda file=file: file.read_bytes() == sound, "the repair")
    assert any("fails its checksums" in store.log() for store in cluster.stores)


def test_an_old_disks_sound_copy_repairs_the_current_disks_damaged_one(start_cluster, tmp_path):
    cluster = with_a_foreign_file(start_cluster(workers=1, stores=2, worker_options=NO_CACHE))
    current, old = cluster.stores
    [file] = data_files(current)
    snapshot = old.copy_disk(tmp_path / "old")
    cluster.query("CREATE TABLE later AS SELECT 1 AS a")
    stop(cluster.coordinator)
    sound = file.read_bytes()
    change_a_number(file)
    old.swap_disk(snapshot)
    assert restart(cluster).query(READ) == ROWS
    wait_until(lambda: file.read_bytes() == sound, "the repair")


def test_a_third_copy_stays_until_both_others_are_sound(start_cluster):
    cluster = start_cluster(workers=1, stores=3, worker_options=NO_CACHE)
    cluster.query(CREATE)
    exclude(cluster, cluster.stores[2].kill)
    stop(cluster.coordinator)
    name = data_files(cluster.stores[2])[0].relative_to(cluster.stores[2].dir)
    third, *held = sorted((store.dir / name for store in cluster.stores), key=lambda file: file.exists())
    third.parent.mkdir(parents=True, exist_ok=True)
    shutil.copy2(held[0], third)
    sound = third.read_bytes()
    for file in held:
        flip(file, 100)
    cluster.restore()
    wait_until(lambda: is_ready(cluster) and has_two_copies_of_each_file(cluster.stores), "the third copy to go")
    assert [file.read_bytes() for file in held] == [sound, sound]
    assert cluster.value(SQUARES) == 650


def test_catching_up_under_another_list_of_buckets_deletes_no_needed_file(start_cluster, moto):
    """An earlier version's root does not record the second bucket's URL, so the list is accepted."""
    service = Service(moto)
    first, second, copy = (service.new_bucket() for _ in range(3))
    cluster = start_cluster(workers=1, store_urls=[f"s3://{first}/c", f"s3://{second}/c"], environment=service.environment)
    write_many_files(cluster)
    stop(cluster.coordinator)
    for key in service.keys(second, "c/tables/"):
        service.client.copy_object(Bucket=copy, Key=key, CopySource={"Bucket": second, "Key": key})
    root = json.load(service.client.get_object(Bucket=first, Key="c/catalog/root.json")["Body"])
    del root["crossdock-crc32"]
    root.pop("other_locations", None)
    service.client.put_object(Bucket=first, Key="c/catalog/root.json", Body=json.dumps(root))
    files = {key for key in service.keys(first, "c/tables/") if key.endswith(".parquet")}
    for key in files:
        service.client.delete_object(Bucket=first, Key=key)
    cluster.coordinator.options[1] = f"s3://{first}/c,s3://{copy}/c"
    cluster.coordinator.start()
    assert serves_or_exits(cluster)
    assert len(files) == 49 and files <= service.keys(copy) and files <= service.keys(first)


@pytest.mark.parametrize("position, share", [(0, 0.5), (1, 0)])
def test_a_copy_of_the_audit_trail_that_was_cut_short_is_passed_over(start_cluster, position, share):
    cluster = start_cluster(workers=1, stores=2, worker_options=["--cache-limit", "0"])
    question = "SELECT count(*) FROM system.audit WHERE sql LIKE 'CREATE SCHEMA%'"
    for number in range(1, 13):
        cluster.query(f"CREATE SCHEMA s{number}")
        assert cluster.value(question) == number
    folders = [store.dir / "objects/history" for store in cluster.stores]
    files = [file for file in folders[position].glob("*.parquet") if (folders[1 - position] / file.name).exists()]
    assert files
    for file in files:
        sound = file.read_bytes()
        file.write_bytes(sound[:int(len(sound) * share)])
    assert cluster.value(question) == 12


@pytest.mark.parametrize("is_late, bare, damaged", [(False, 0, 0), (False, 1, 1), (True, 0, 0), (True, 1, 1), (True, 0, 1), (True, 1, 0)])
def test_no_damaged_copy_is_served_while_one_store_has_yet_to_take_checksums(start_cluster, is_late, bare, damaged):
    cluster = with_a_foreign_file(start_cluster(workers=1, stores=2, worker_options=NO_CACHE))
    files = [data_files(store)[0] for store in cluster.stores]
    if is_late:  # As after an upgrade from a3f88f76, or a restore by `cp -r`.
        for store, file in zip(cluster.stores, files):
            os.removexattr(file, ATTRIBUTE)
            store.restart()
        wait_until(lambda: all(ATTRIBUTE in os.listxattr(file) for file in files), "new checksums")
    stop(cluster.coordinator)
    stop(*cluster.workers)
    os.removexattr(files[bare], ATTRIBUTE)  # This store's first pass has not come this far.
    change_a_number(files[damaged])
    if damaged != bare:  # The damage came before the checksums.
        os.removexattr(files[damaged], ATTRIBUTE)
        cluster.stores[damaged].restart()
        wait_until(lambda: ATTRIBUTE in os.listxattr(files[damaged]), "checksums of the damage")
    answer = rows_or_error(cluster.restore(), READ)
    assert answer == ROWS or is_late and "XX001" in answer
