"""Times queries on data that lies elsewhere: in SeaweedFS, behind a proxy with S3's latency.

    crossdock generate data --orders 2000000
    python benchmarks/in_place.py data      # the main job on tables that Spark wrote, with each kind of delete file
    python benchmarks/in_place.py           # a sum over a folder of 4,000 small files

Every run starts with empty caches, and the kinds of table take turns. Every answer is compared with Spark's.
Run it with the Python that has the tests' packages, after `cargo build --release`. It needs Go, Java and Maven.
"""
import argparse
import io
import os
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from statistics import median

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
os.environ.setdefault("CROSSDOCK_PROFILE", "release")
from harness import Bucket, Cluster, SeaweedFS, harrowgate_query  # noqa: E402
from lake.catalogs import KEYS, Warehouse  # noqa: E402
from lake.spark import attach, java_table, start_spark  # noqa: E402

MAIN_JOB = harrowgate_query("reconciliation")
DELETED = "event_id % 100 = 7"
SMALL_FILES, ROWS_IN_EACH = 4000, 1000


def run_cold(cluster, bucket, sql, kill_after_s=None):
    """Returns the rows, the seconds, the nodes' CPU seconds and the number of reads."""
    for node in [cluster.coordinator, *cluster.workers]:
        node.kill(wipe_disk=True)
    cluster.restore()
    bucket.requests(reset=True)
    survivors = [cluster.coordinator, *cluster.workers[kill_after_s is not None:]]
    cpu_before = sum(node.cpu_seconds() for node in survivors)
    with cluster.connect() as connection, ThreadPoolExecutor(1) as pool:
        began = time.monotonic()
        job = pool.submit(lambda: (connection.execute(sql), time.monotonic()))
        if kill_after_s is not None:
            assert not wait([job], kill_after_s).done, "it ended before the kill"
            cluster.workers[0].kill(wipe_disk=True)
        cursor, ended = job.result()
        cpu = sum(node.cpu_seconds() for node in survivors) - cpu_before
        return cursor.fetchall(), ended - began, cpu, sum(count for (kind, _), count in bucket.requests().items() if kind != "PUT")


def report(label, runs):
    seconds, cpu, requests = zip(*runs)
    print(f"{label:30} median {median(seconds):.2f} s ({min(seconds):.2f} to {max(seconds):.2f}), "
          f"{median(cpu):.1f} CPU s, {median(requests):.0f} requests", flush=True)


def delete_by_equality(spark, name, warehouse, data):
    """As `lake.spark.delete_by_equality`, which is too slow for so many keys."""
    table, iceberg = java_table(spark, name), spark._jvm.org.apache.iceberg
    field_id = table.schema().findField("event_id").fieldId()
    keys = duckdb.sql(f"SELECT event_id FROM '{data}/events/*.parquet' WHERE {DELETED} ORDER BY random()").fetchnumpy()["event_id"]
    schema = pa.schema([pa.field("event_id", pa.int64(), metadata={"PARQUET:field_id": str(field_id)})])
    pq.write_table(pa.table([keys], schema=schema), content := io.BytesIO())
    url = f"{table.location()}/data/equality-deletes.parquet"
    warehouse.server.client.put_object(Bucket=warehouse.name, Key=url.split("/", 3)[3], Body=content.getvalue())
    field_ids = spark.sparkContext._gateway.new_array(spark._jvm.int, 1)
    field_ids[0] = field_id
    file = iceberg.FileMetadata.deleteFileBuilder(table.spec()).ofEqualityDeletes(field_ids).withPath(url)
    table.newRowDelta().addDeletes(file.withFileSizeInBytes(content.tell()).withRecordCount(len(keys)).build()).commit()


def write_with_spark(folder, warehouse, data):
    """Tags one snapshot of `events` for each kind of delete file, and returns Spark's answer at each tag."""
    spark = start_spark(folder, cores=4, memory="4g")
    spark.sql(f"USE {attach(spark, warehouse.properties)}")
    spark.sql("CREATE NAMESPACE harrowgate")
    spark.sql("USE harrowgate")
    for table in ("orders", "events"):
        spark.read.parquet(str(data / table)).writeTo(table).tableProperty("write.delete.mode", "merge-on-read").create()
    first, answers = java_table(spark, "events").currentSnapshot().snapshotId(), {}
    for tag in ["whole", "positions", "equality", "vectors"]:
        if tag == "vectors":
            spark.sql("ALTER TABLE events SET TBLPROPERTIES ('format-version' = '3')")
        if tag == "equality":
            delete_by_equality(spark, "events", warehouse, data)
        elif tag != "whole":
            spark.sql(f"DELETE FROM events WHERE {DELETED}")
        spark.sql(f"ALTER TABLE events CREATE TAG {tag}")
        answers[tag] = list(map(tuple, spark.sql(MAIN_JOB).collect()))
        java_table(spark, "events").manageSnapshots().setCurrentSnapshot(first).commit()
    spark.stop()
    return answers


def main_job(cluster, bucket, folder, options):
    warehouse = Warehouse(bucket.server)
    warehouse.attach(cluster, endpoint=bucket.url)
    for table in ("orders", "events"):
        cluster.load(table, options.data / table)
    answers = write_with_spark(folder, warehouse, options.data)
    cases = {"loaded": (MAIN_JOB, answers["whole"])}
    for tag, answer in answers.items():
        sql = MAIN_JOB.replace("FROM events", f"FROM lake.harrowgate.events FOR VERSION AS OF '{tag}'")
        cases[f"in place, {tag}"] = sql.replace("JOIN orders", "JOIN lake.harrowgate.orders"), answer
    runs = {}
    for _ in range(options.runs):
        for label, (sql, answer) in cases.items():
            rows, *figures = run_cold(cluster, bucket, sql)
            rows_after_kill, *figures_with_kill = run_cold(cluster, bucket, sql, kill_after_s=figures[0] / 3)
            assert rows == rows_after_kill == answer, f"{label}: not Spark's answer"
            runs.setdefault(label, []).append(figures)
            runs.setdefault(f"{label}, killed", []).append(figures_with_kill)
    for label, figures in runs.items():
        report(label, figures)


def small_files(cluster, bucket, options):
    def put(number):
        ids = range(number * ROWS_IN_EACH, (number + 1) * ROWS_IN_EACH)
        pq.write_table(pa.table({"id": ids, "note": [f"note {id}" for id in ids]}), content := io.BytesIO(), compression="zstd")
        bucket.client.put_object(Bucket=bucket.name, Key=f"small/day={number // 40}/{number}.parquet", Body=content.getvalue())

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(put, range(SMALL_FILES)))
    cluster.query(f"CREATE LOCATION small 's3://{bucket.name}/small' WITH ({KEYS}, endpoint = '{bucket.url}')")
    runs = [run_cold(cluster, bucket, f"SELECT sum(id) FROM 's3://{bucket.name}/small'") for _ in range(options.runs)]
    assert all(rows == [(sum(range(SMALL_FILES * ROWS_IN_EACH)),)] for rows, *_ in runs)
    report(f"{SMALL_FILES} small files", [figures for _, *figures in runs])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path, nargs="?", help="a folder of Harrowgate tables")
    parser.add_argument("--runs", type=int, default=5, help="of each kind")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--cores", type=int, default=1)
    options = parser.parse_args()
    os.environ.update(no_proxy="*", TZ="UTC")
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        (Path(folder) / "s3").mkdir()
        bucket = Bucket(SeaweedFS(Path(folder) / "s3"))
        cluster = Cluster(folder, options.workers, options.cores, 2048, **bucket.cluster_options)
        try:
            cluster.restore()
            main_job(cluster, bucket, folder, options) if options.data else small_files(cluster, bucket, options)
        finally:
            bucket.stop()
            bucket.server.stop()
            cluster.stop()


if __name__ == "__main__":
    main()
