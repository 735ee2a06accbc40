"""Tables that are bucketed by the join's key are joined in place, and give what a shuffle gives.

`BUCKET_SEEDS=0:50 scripts/test tests/test_bucketed_joins.py -k random` tries many more layouts.
"""
import os
import random
from collections import Counter

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Reference, harrowgate_query
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.partitioning import PartitionField, PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.transforms import BucketTransform
from pyiceberg.typedef import Record
from pyiceberg.types import LongType, NestedField
from test_worker_faults import pause_mid_job, worker_id

MAIN_JOB = harrowgate_query("reconciliation")
SEEDS = range(*map(int, os.environ.get("BUCKET_SEEDS", "0:8").split(":")))
IN_PLACE, CHECK = "buckets in place", "checks the buckets"

# The types of the two sides' keys. Some pairs hash alike, and others only compare as equal (SPARK-59054).
KEY_TYPES = [("bigint", "bigint"), ("int", "bigint"), ("text", "varchar(20)"), ("numeric(9, 2)", "numeric(12, 2)"),
             ("numeric(9, 2)", "numeric(12, 3)"), ("bigint", "numeric(12, 0)"), ("date", "timestamp"), ("char(12)", "text")]
QUERIES = [
    *(f"SELECT a.k, b.k, a.n, b.n FROM {{a}} a {kind} JOIN {{b}} b ON a.k = b.k" for kind in ("", "LEFT", "RIGHT", "FULL")),
    "SELECT a.n, b.n FROM {a} a JOIN {b} b ON a.k IS NOT DISTINCT FROM b.k AND a.n % 50 = b.n % 50",
    "SELECT n FROM {a} a WHERE EXISTS (SELECT FROM {b} b WHERE a.k = b.k AND a.n > b.n)",
    "SELECT n FROM {b} b WHERE NOT EXISTS (SELECT FROM {a} a WHERE a.k = b.k)",
    "SELECT n FROM {a} WHERE k NOT IN (SELECT k FROM {b} WHERE k IS NOT NULL)",
    "SELECT b.k, count(*), sum(a.n) FROM {a} a LEFT JOIN {b} b ON a.k = b.k GROUP BY b.k",
    "SELECT a.k, count(DISTINCT a.n), max(b.n) FROM {a} a JOIN {b} b ON a.k = b.k GROUP BY a.k",
    "SELECT a.n, rank() OVER (PARTITION BY a.k ORDER BY a.n) FROM {a} a JOIN {b} b ON a.k = b.k",
    "SELECT a.n, c.n FROM {a} a FULL JOIN {b} b ON a.k = b.k JOIN {b} c ON b.k = c.k",
    "SELECT a.n, b.n FROM (SELECT * FROM {a} UNION ALL SELECT * FROM {a} WHERE n % 3 = 0) a LEFT JOIN {b} b ON a.k = b.k",
    "SELECT total, n FROM (SELECT k, sum(n) AS total FROM {a} GROUP BY k) a JOIN {b} b ON a.k = b.k",
]


def small_tasks(cluster):
    connection = cluster.connect()
    connection.execute("SET crossdock.task_bytes = 262144; SET crossdock.broadcast_bytes = 1; SET result_cache = off")
    return connection


def plan_of(connection, sql):
    return "\n".join(line for line, in connection.execute(f"EXPLAIN {sql}"))


def key_of(number, key_type):
    if key_type in ("date", "timestamp"):
        return f"(date '2000-01-01' + ({number})::int)::{key_type}"
    return f"({number})::{key_type}"


def fill(connection, rng, table, key_type, number, rows):
    """Writes the table in steps that may change its partitioning, deletes some rows, and makes a copy without buckets."""
    connection.execute(f"CREATE TABLE {table} (k {key_type}, n bigint) PARTITION BY (bucket({rng.choice([8, 16, 16, 24])}, k))")
    connection.execute(f"ALTER TABLE {table} SET (delete_mode = 'merge-on-read')")
    for first, last in (1, rows), (rows + 1, rows + rows // 10):
        connection.execute(f"INSERT INTO {table} SELECT CASE WHEN n % 97 <> 0 THEN {key_of(number, key_type)} END, n"
                           f" FROM generate_series({first}, {last}) s(n)")
        if partitioning := rng.choice([None, None, " ", "bucket(32, k)", "bucket(3, n)"]):
            connection.execute(f"ALTER TABLE {table} SET (partitioning = '{partitioning}')")
    connection.execute(f"DELETE FROM {table} WHERE n % 11 = 0")
    connection.execute(f"CREATE TABLE plain_{table} AS SELECT * FROM {table}")


def test_random_layouts_give_what_a_shuffle_gives(start_cluster):
    connection, plans = small_tasks(start_cluster(workers=2, cores=1)), []
    for seed in SEEDS:
        rng, a, b = random.Random(seed), f"a{seed}", f"b{seed}"
        types = rng.sample(KEY_TYPES[seed % len(KEY_TYPES)], 2)
        fill(connection, rng, a, types[0], rng.choice(["n % 5000", "CASE WHEN n % 3 = 0 THEN 7 ELSE n % 5000 END"]), 20_000)
        fill(connection, rng, b, types[1], "n + 3", 4000)
        for query in QUERIES:
            sql, shuffled = query.format(a=a, b=b), query.format(a=f"plain_{a}", b=f"plain_{b}")
            plans.append(plan_of(connection, sql))
            assert IN_PLACE not in plan_of(connection, shuffled)
            assert Counter(connection.execute(sql)) == Counter(connection.execute(shuffled)), f"seed {seed}: {sql}\n{plans[-1]}"
    assert sum(IN_PLACE in plan for plan in plans) > len(plans) / 3
    assert any("moved into" in plan for plan in plans) and not any(CHECK in plan for plan in plans)


@pytest.fixture
def bucketed(start_cluster, large_harrowgate):
    cluster = start_cluster(workers=3, cores=1, memory_mib=256)
    for table in ("orders", "events"):
        cluster.load(f"loaded_{table}", large_harrowgate / table)
        cluster.query(f"CREATE TABLE {table} PARTITION BY (bucket(32, order_id)) AS SELECT * FROM loaded_{table}")
    return cluster


def test_the_main_job_runs_in_place_on_small_workers_and_outlasts_one(bucketed, large_harrowgate):
    with bucketed.connect() as connection:
        plan = plan_of(connection, MAIN_JOB)
    assert "read 32 buckets in place" in plan and "by order_id" not in plan, plan
    worker = bucketed.workers[0]
    victim = worker_id(bucketed, worker)
    job = pause_mid_job(bucketed, worker)
    worker.kill(wipe_disk=True)
    Reference(large_harrowgate).check(MAIN_JOB, job.rows())
    job_id = bucketed.value("SELECT query_id FROM system.queries WHERE position('excess_kg' IN sql) > 0 AND tasks > 0")
    lost = "SELECT count(*) FROM system.tasks WHERE query_id = %s AND worker_id = %s AND state <> 'committed'"
    assert bucketed.value(lost, [job_id, victim]) > 0


def test_a_write_gathers_each_bucket(start_cluster):
    cluster = start_cluster()
    small_tasks(cluster).execute("CREATE TABLE t PARTITION BY (bucket(16, n)) AS SELECT n FROM generate_series(1, 400000) s(n)")
    assert 16 <= sum(path.name.endswith(".parquet") for path in cluster.table_files()) <= 32


def append_in_buckets(table, keys, stated_bucket):
    """As a writer would whose hash function is `stated_bucket`."""
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        for bucket in range(8):
            rows = pa.table({"k": [key for key in keys if stated_bucket(key) == bucket]}, table.schema().as_arrow())
            file = table.io.new_output(f"{table.location()}/data/{bucket}.parquet")
            with file.create() as stream:
                pq.write_table(rows, stream)
            append.append_data_file(DataFile.from_args(
                content=DataFileContent.DATA, file_path=file.location, file_format=FileFormat.PARQUET, partition=Record(bucket),
                record_count=len(rows), file_size_in_bytes=len(file), spec_id=0))


def test_another_programs_buckets_are_believed_once_they_have_been_checked(lake):
    true_bucket = BucketTransform(8).transform(LongType())
    for name, stated_bucket in ("sound", true_bucket), ("faulty", lambda key: (true_bucket(key) + (key == 77)) % 8):
        table = lake.theirs.create_table(f"sales.{name}", Schema(NestedField(1, "k", LongType())),
                                         partition_spec=PartitionSpec(PartitionField(1, 1000, BucketTransform(8), "bucket")))
        append_in_buckets(table, range(20_000), stated_bucket)
    connection = small_tasks(lake.cluster)
    connection.execute("CREATE TABLE ours PARTITION BY (bucket(8, k)) AS SELECT k::bigint FROM generate_series(0, 19999) s(k)")
    for name, is_sound in ("sound", True), ("faulty", False):
        sql = f"SELECT count(*), count(theirs.k) FROM ours FULL JOIN lake.sales.{name} theirs ON ours.k = theirs.k"
        assert CHECK in plan_of(connection, sql)
        assert connection.execute(sql).fetchall() == [(20_000, 20_000)]
        ran = plan_of(connection, f"ANALYZE {sql}")
        is_moved = "moved into" in ran or "hashed into" in ran
        assert is_moved == (CHECK in ran) == (not is_sound), ran
