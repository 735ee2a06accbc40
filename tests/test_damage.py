"""Bits flip in stored files. Each read then gives the right answer, or XX001 with the file's name."""
import os
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import duckdb
import psycopg
import pyarrow.parquet as pq
import pytest

from harness import Running, wait_until
from harness.exchange import COPIES_ON_DISK

ROWS = "SELECT n AS id, md5(n::text) AS name, n % 7 AS kind, ARRAY[n, n + 1] AS pair FROM generate_series(1, 30000) AS s(n)"
# Each test of random flips makes this many. Any seed must pass, so each run has a new one.
FLIPS = int(os.environ.get("FLIPS", 120))
SEED = int(os.environ.get("SEED", random.randrange(1 << 32)))


def flip(path, bit):
    with open(path, "r+b") as file:
        file.seek(bit // 8)
        byte = file.read(1)[0]
        file.seek(bit // 8)
        file.write(bytes([byte ^ 1 << bit % 8]))


def flip_at_random(path, rng):
    """Returns the bit. A third of the flips go to the last kilobyte, where a Parquet file has its footer."""
    bits = path.stat().st_size * 8
    bit = rng.randrange(max(0, bits - 8192) if rng.random() < 1 / 3 else 0, bits)
    flip(path, bit)
    return bit


def restart_without_caches(cluster):
    for node in cluster.coordinator, *cluster.workers:
        node.kill(wipe_disk=node is not cluster.coordinator)
    return cluster.restore()


def test_flipped_bits_in_data_and_metadata_give_no_wrong_answer(start_cluster, tmp_path):
    cluster, rng, outcomes = start_cluster(workers=1), random.Random(SEED), Counter()
    rows = ROWS.replace("30000", "3000")
    duckdb.execute(f"COPY ({rows}) TO '{tmp_path}/0.parquet' (COMPRESSION zstd)")
    pq.write_table(duckdb.sql(rows).to_arrow_table(), tmp_path / "1.parquet", compression="none", write_page_index=True)
    duckdb.execute(f"COPY (SELECT id, name, kind, pair::text AS pair FROM ({rows})) TO '{tmp_path}/2.csv'")
    sources = [*sorted(tmp_path.iterdir()), None]
    # Caches would hide a flip, so each round damages many tables at once, and then restarts the nodes.
    files = {}
    for number in range(40):
        table, source, before = f"t{number}", sources[number % len(sources)], cluster.table_files()
        cluster.load(table, source) if source else cluster.query(f"CREATE TABLE {table} AS {rows}")
        files[table] = sorted(cluster.table_files() - before)
    questions = ["SELECT * FROM {} ORDER BY id", "SELECT count(*), max(id) FROM {} WHERE id > 2500"]
    answers = {(table, sql): cluster.query(sql.format(table)) for table in files for sql in questions}

    def outcome_of(table, damaged):
        outcome = "exact"
        for sql in questions:
            try:
                assert cluster.query(sql.format(table)) == answers[table, sql], (SEED, damaged)
            except psycopg.errors.DataCorrupted as error:
                assert damaged.name in str(error), (SEED, damaged)
                outcome = "XX001"
        return damaged.suffix, outcome

    for _ in range(0, FLIPS, len(files)):
        victims = {table: rng.choices(paths, [4 if path.suffix == ".parquet" else 1 for path in paths])[0] for table, paths in files.items()}
        bits = {table: flip_at_random(path, rng) for table, path in victims.items()}
        restart_without_caches(cluster)
        with ThreadPoolExecutor(len(files)) as threads:
            outcomes.update(threads.map(outcome_of, victims, victims.values()))
        for table, path in victims.items():
            flip(path, bits[table])
    print(sorted(outcomes.items()))
    assert outcomes[".parquet", "XX001"] and outcomes[".avro", "XX001"] + outcomes[".json", "XX001"]


NUMBERS = "generate_series(1, 600000) AS s(n)"
# Each depends on every bit of every row that it exchanges or spills.
SHUFFLED = f"SELECT sum(n), sum((digest = md5(n::text))::int) FROM (SELECT md5(n::text) AS digest, min(n) AS n FROM {NUMBERS} GROUP BY 1) AS g"
SPILLED = f"""SELECT sum(n * place), sum((wide = md5(n::text) || md5((-n)::text))::int) FROM (SELECT n, wide, row_number() OVER (ORDER BY wide) AS place
              FROM (SELECT n, md5(n::text) || md5((-n)::text) AS wide FROM {NUMBERS}) AS w) AS placed"""


def workers_files(cluster):
    return [path for worker in cluster.workers for path in worker.nameless_files()]


@pytest.mark.parametrize("sql, files_of, worker_options, settings", [
    (SHUFFLED, lambda cluster: cluster.spool_files(), ["--spill-limit", "1MiB"], {"crossdock.task_bytes": 1 << 20}),
    (SHUFFLED, workers_files, COPIES_ON_DISK, {"crossdock.task_bytes": 1 << 20}),
    (SPILLED, workers_files, [], {}),
], ids=["the spool", "copies", "spill files"])
def test_flipped_bits_in_a_running_querys_files_give_no_wrong_answer(start_cluster, sql, files_of, worker_options, settings):
    cluster = start_cluster(workers=2, cores=1, memory_mib=192, worker_options=worker_options)
    rng, outcomes = random.Random(SEED), Counter()
    answer = Running(cluster, sql, settings).rows()
    while outcomes["flips"] < FLIPS:
        job, flips = Running(cluster, sql, settings), 0
        while flips < 40 and not job.is_done():
            # A file may be empty, or go at any moment.
            with suppress(OSError, IndexError, ValueError):
                flip_at_random(rng.choice(files_of(cluster)), rng)
                flips += 1
            time.sleep(0.01)
        try:
            assert job.rows() == answer, SEED
            outcomes.update(exact=1, flips=flips)
        except psycopg.errors.DataCorrupted:
            outcomes.update(XX001=1, flips=flips)
    noticed = cluster.value("SELECT count(*) FROM system.tasks WHERE error ~ 'checksum|damaged'")
    noticed += sum(worker.log().count("trying another copy") for worker in cluster.workers)
    print(outcomes, noticed)
    assert noticed


def test_a_flipped_bit_in_the_catalogs_root_stops_the_coordinator(start_cluster):
    cluster, rng = start_cluster(workers=0), random.Random(SEED)
    cluster.query("CREATE VIEW price AS SELECT 1234567 AS cents")
    cluster.coordinator.kill()
    root = cluster.stores[0].dir / "objects/catalog/root.json"
    after_the_checksums_name = range(8 * root.read_bytes().index(b":"), 8 * root.stat().st_size)
    for bit in [8 * root.read_bytes().index(b"1234567"), *rng.sample(after_the_checksums_name, FLIPS // 40)]:
        flip(root, bit)
        assert cluster.coordinator.start().wait() != 0
        assert "root.json is damaged" in cluster.coordinator.log().splitlines()[-1], (SEED, bit)
        flip(root, bit)
    assert cluster.restore().value("SELECT cents FROM price") == 1234567


@pytest.mark.parametrize("position, name", [(0, "root.json"), (1, "root-copy.json")])
def test_a_damaged_root_is_replaced_by_the_other_stores(start_cluster, position, name):
    cluster, rng = start_cluster(workers=1, stores=2), random.Random(SEED)
    root = cluster.stores[position].dir / "objects/catalog" / name
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    cluster.coordinator.kill()
    bit = flip_at_random(root, rng)
    cluster.restore().query("INSERT INTO t VALUES (2)")
    assert f"{name} is damaged" in cluster.coordinator.log(), (SEED, bit)
    cluster.coordinator.kill()
    cluster.stores[1 - position].restart(wipe_disk=True)
    assert cluster.restore().value("SELECT sum(n) FROM t") == 3, (SEED, bit)


def test_a_former_holder_of_the_lease_takes_over_from_a_damaged_root(start_cluster):
    """It remembers a later commit than the lease does, and the first store cannot say which of them is right."""
    cluster = start_cluster(workers=1, stores=2, coordinator_options=["--standby"])
    catalog = cluster.stores[0].dir / "objects/catalog"
    wait_until(lambda: b'"revision"' in (catalog / "lease.json").read_bytes(), "the lease to carry a commit")
    earlier_lease = (catalog / "lease.json").read_bytes()
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    cluster.coordinator.kill()
    cluster.stores[0].kill()
    (catalog / "lease.json").write_bytes(earlier_lease)
    flip(catalog / "root.json", 1600)
    assert cluster.restore().value("SELECT n FROM t") == 1
    assert "root.json is damaged" in cluster.coordinator.log()


def test_a_commit_that_meets_a_damaged_copy_of_the_root_is_acknowledged(start_cluster):
    cluster = start_cluster(workers=1, stores=2)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    with cluster.connect() as session:
        session.execute("BEGIN; INSERT INTO t SELECT 2")
        # A commit in the background may replace the file just as its bit flips.
        for _ in range(5):
            flip(cluster.stores[1].dir / "objects/catalog/root-copy.json", 1600)
            session.execute("COMMIT")
            session.execute("BEGIN; INSERT INTO t SELECT 0")
    assert "root-copy.json is damaged" in cluster.coordinator.log()
    assert cluster.value("SELECT sum(n) FROM t") == 3


def test_other_readers_accept_our_files_and_their_page_crcs(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE TABLE written AS {ROWS}")
    [written] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    duckdb.execute(f"COPY ({ROWS}) TO '{tmp_path}/rows.parquet' (COMPRESSION zstd)")
    cluster.load("loaded", tmp_path / "rows.parquet")
    for path in [path for path in cluster.table_files() if path.suffix == ".parquet"]:
        assert pq.read_table(path, page_checksum_verification=True).to_pylist() == duckdb.sql(ROWS).to_arrow_table().to_pylist()
        assert duckdb.sql(f"FROM '{path}' EXCEPT ALL {ROWS}").fetchall() == []
    flip(written, written.stat().st_size * 4)
    with pytest.raises(OSError, match="CRC"):
        pq.read_table(written, page_checksum_verification=True)


def test_a_file_whose_page_fails_its_crc_is_not_loaded(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    path = tmp_path / "rows.parquet"
    pq.write_table(duckdb.sql(ROWS).to_arrow_table(), path, compression="none", write_page_checksum=True)
    # In the middle of the first column's values, where any byte is as good as another.
    flip(path, 8 * 100_000)
    done = cluster.command("load", "--server", cluster.http_url, "rows", path)
    assert done.returncode == 1 and "rows.parquet" in done.stderr and "checksum" in done.stderr
