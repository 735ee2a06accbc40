"""Times planning on a table of 700,000 files. Run it with the packages of tests/requirements.txt.

PyIceberg writes the manifests, a day to each, so they are real and not ours. The table is not
partitioned, which leaves only column bounds to prune by. Only one day's data files exist.
With `--elsewhere` it is in SeaweedFS's catalog, behind a proxy with S3's latency. `--partitioned` partitions it by day.
"""
import argparse
import datetime
import io
import os
import random
import statistics
import sys
import tempfile
import time
import uuid
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.conversions import to_bytes
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestEntry, ManifestEntryStatus
from pyiceberg.manifest import write_manifest, write_manifest_list
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate
from pyiceberg.transforms import DayTransform
from pyiceberg.typedef import Record

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
os.environ.setdefault("CROSSDOCK_PROFILE", "release")
from harness import Bucket, Cluster, Reading, SeaweedFS  # noqa: E402
from lake.catalogs import Warehouse  # noqa: E402

DAYS, REAL_DAY, SNAPSHOT = 365, 180, 1
DAY_MICROSECONDS = 86_400_000_000
SCHEMA = pa.schema([("at", pa.timestamp("us")), *[(f"n{n}", pa.int64()) for n in range(8)], *[(f"s{n}", pa.string()) for n in range(4)]])


def write_day(properties, files, day):
    table = RestCatalog("catalog", **properties).load_table("public.wide")
    step, entries, uploads = DAY_MICROSECONDS // files, [], []
    for start in range(day * DAY_MICROSECONDS, day * DAY_MICROSECONDS + files * step, step):
        low = [start, *(random.getrandbits(20) for _ in range(8)), *(f"a{random.getrandbits(60):015x}" for _ in range(4))]
        high = [start + step - 1, *(value + (1 << 40) for value in low[1:9]), *("z" + value[1:] for value in low[9:])]
        path, size, rows = f"{table.location()}/data/{uuid.uuid4()}.parquet", 128 << 20, 6_000_000
        if day == REAL_DAY:
            pq.write_table(pa.table(list(map(list, zip(low, high))), schema=SCHEMA), content := io.BytesIO())
            size, rows = content.tell(), 2
            uploads.append((path, content.getvalue()))
        fields = table.schema().fields
        low, high = ({field.field_id: to_bytes(field.field_type, value) for field, value in zip(fields, side)} for side in (low, high))
        entries.append(DataFile.from_args(
            content=DataFileContent.DATA, file_path=path, file_format=FileFormat.PARQUET, partition=Record(*[day] * len(table.spec().fields)),
            record_count=rows, file_size_in_bytes=size, lower_bounds=low, upper_bounds=high,
            column_sizes={id: random.randrange(size // 10) for id in low}, value_counts=dict.fromkeys(low, rows),
            null_value_counts=dict.fromkeys(low, 0)))

    def upload(file):
        with table.io.new_output(file[0]).create(overwrite=True) as output:
            output.write(file[1])

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(upload, uploads))
    output = table.io.new_output(f"{table.location()}/metadata/{day}.avro")
    with write_manifest(2, table.spec(), table.schema(), output, SNAPSHOT, "deflate") as manifest:
        for entry in entries:
            manifest.add(ManifestEntry.from_args(status=ManifestEntryStatus.ADDED, data_file=entry))
    return manifest.to_manifest_file()


def build(properties, files, is_partitioned):
    catalog = RestCatalog("catalog", **properties)
    catalog.create_namespace_if_not_exists("public")
    table = catalog.create_table("public.wide", SCHEMA)
    if is_partitioned:
        table.update_spec().add_field("at", DayTransform()).commit()
    with ProcessPoolExecutor(8) as pool:
        manifests = list(pool.map(partial(write_day, properties, -(-files // DAYS)), range(DAYS)))
    path = f"{table.location()}/metadata/list.avro"
    with write_manifest_list(2, table.io.new_output(path), SNAPSHOT, None, 1, "deflate") as writer:
        writer.add_manifests(manifests)
    snapshot = Snapshot(snapshot_id=SNAPSHOT, sequence_number=1, schema_id=0, manifest_list=path, summary=Summary(Operation.APPEND))
    table.catalog.commit_table(table, (), (AddSnapshotUpdate(snapshot=snapshot), SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=SNAPSHOT)))


def one_day(table, day):
    return f"SELECT count(*) FROM {table} WHERE at::date = '{datetime.date(1970, 1, 1) + datetime.timedelta(day)}'"


def measure(cluster, label, sql, runs=3, cold=False):
    times, cpu = [], []
    for _ in range(runs):
        if cold:
            cluster.coordinator.restart(wipe_disk=True)
            cluster.restore()
        with cluster.connect() as connection:
            used, start = cluster.coordinator.cpu_seconds(), time.monotonic()
            connection.execute(sql).fetchall()
            times.append(time.monotonic() - start)
            cpu.append(cluster.coordinator.cpu_seconds() - used)
    print(f"{label:44} median {statistics.median(times):.3f} s, worst {max(times):.3f} s, {statistics.median(cpu):.2f} CPU s", flush=True)


def crowd(cluster, table, count=300):
    """Full scans that cannot end, since the workers stand still. All must queue, and hold up nobody else."""
    for worker in cluster.workers:
        worker.pause()
    sql = f"SELECT sum(n0) FROM {table}"
    queries = [Reading(cluster, sql) for _ in range(count)]
    measure(cluster, f"plan one day, beside {count} full scans", f"EXPLAIN {one_day(table, REAL_DAY)}", runs=200)
    time.sleep(3)
    states = cluster.query("SELECT state, count(*) FROM system.queries WHERE sql = %s GROUP BY 1", [sql])
    print(f"those scans: {dict(states)}; the coordinator's peak memory: {cluster.coordinator.peak_memory() >> 20} MiB")
    for query in queries:
        query.connection.close()


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=700_000)
    # Both are off so that the plain command times the harder case in our own catalog, which needs no S3 server. Turn them on to
    # time an attached table: partitions cut its planning from 16 s to 0.68 s. See journal/data-in-place.md.
    parser.add_argument("--elsewhere", action="store_true")
    parser.add_argument("--partitioned", action="store_true")
    options = parser.parse_args()
    os.environ["no_proxy"] = "*"
    with tempfile.TemporaryDirectory() as folder, ExitStack() as cleanup:
        cluster = Cluster(folder, workers=2)
        cleanup.callback(cluster.stop)
        cluster.restore()
        properties = {"uri": f"{cluster.http_url}/iceberg", "auth": {"type": "basic", "basic": {"username": "admin", "password": cluster.password}}}
        if options.elsewhere:
            proxy = Bucket(SeaweedFS(tempfile.mkdtemp(dir=folder)))
            cleanup.callback(proxy.server.stop)
            cleanup.callback(proxy.stop)
            warehouse = Warehouse(proxy.server)
            warehouse.attach(cluster, endpoint=proxy.url)
            properties = warehouse.properties
        build(properties, options.files, options.partitioned)
        table = "lake.public.wide" if options.elsewhere else "wide"
        measure(cluster, "plan one day, first ever", f"EXPLAIN {one_day(table, 7)}", runs=1)
        measure(cluster, "plan one day, cold", f"EXPLAIN {one_day(table, REAL_DAY)}", cold=True)
        measure(cluster, "plan one day, warm", f"EXPLAIN {one_day(table, REAL_DAY)}", runs=20)
        measure(cluster, "run one day", one_day(table, REAL_DAY))
        assert cluster.value(one_day(table, REAL_DAY)) == 2 * -(-options.files // DAYS)
        measure(cluster, "plan the whole table, cold", f"EXPLAIN SELECT sum(n0) FROM {table}", cold=True)
        measure(cluster, "plan the whole table, warm", f"EXPLAIN SELECT sum(n0) FROM {table}")
        print(f"the coordinator's peak memory: {cluster.coordinator.peak_memory() >> 20} MiB")
        crowd(cluster, table)


if __name__ == "__main__":
    main()
