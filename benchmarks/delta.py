"""Times the planning of a large Delta Lake table, or the main job on the same files as Delta Lake and as Iceberg.

Run it with the packages of tests/requirements.txt. `--data` is a folder from `crossdock generate`, on the file system of TMPDIR.
"""
import argparse
import json
import os
import shutil
import statistics
import sys
import tempfile
import time
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, convert_to_deltalake, write_deltalake
from pyiceberg.catalog.sql import SqlCatalog

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from many_files import measure  # noqa: E402
from harness import Cluster, Running, harrowgate_query  # noqa: E402

FILES_A_DAY, COLUMNS = 1000, 8


def plan(cluster: Cluster, folder: Path, files: int) -> None:
    """Only the first file exists, and only its day is asked for."""
    names = [f"c{number}" for number in range(COLUMNS)]
    row = pa.table({name: [0] for name in [*names, "day"]})
    write_deltalake(folder, row, partition_by=["day"])
    with open(folder / f"_delta_log/{1:020}.json", "w") as log:
        for number in range(1, files):
            day, values = 1 + number // FILES_A_DAY, dict.fromkeys(names, number)
            stats = json.dumps({"numRecords": 1, "minValues": values, "maxValues": values, "nullCount": dict.fromkeys(names, 0)})
            print(json.dumps({"add": {"path": f"day={day}/part-{number:036}-c000.snappy.parquet", "size": 1, "modificationTime": 1,
                                      "dataChange": True, "partitionValues": {"day": str(day)}, "stats": stats}}), file=log)
    DeltaTable(folder).create_checkpoint()
    sql = f"EXPLAIN SELECT c0 FROM read_delta('{folder}') WHERE day = 0"
    measure(cluster, "plan one day, cold", sql, cold=True)
    measure(cluster, "plan one day, warm", sql, runs=5)
    for _ in range(3):
        write_deltalake(folder, row, mode="append")
        measure(cluster, "plan one day, after a commit", sql, runs=1)
    print(f"the coordinator's peak memory: {cluster.coordinator.peak_memory() >> 20} MiB")


def main_job(cluster: Cluster, folder: Path, data: Path, runs: int) -> None:
    catalog = SqlCatalog("other", uri="sqlite:///:memory:", warehouse=f"file://{folder}")
    catalog.create_namespace("lake")
    cluster.query("CREATE SCHEMA iceberg; CREATE SCHEMA delta")
    for name in "orders", "events", "customers", "depots":
        files = sorted(shutil.copytree(data / name, folder / name, copy_function=os.link).glob("*.parquet"))
        table = catalog.create_table(f"lake.{name}", pq.read_schema(files[0]))
        table.add_files([f"file://{file}" for file in files])
        convert_to_deltalake(folder / name)
        cluster.query(f"CALL register_table(iceberg.{name}, '{table.metadata_location}')")
        cluster.query(f"CREATE EXTERNAL TABLE delta.{name} LOCATION '{folder / name}' WITH (format = 'delta')")
    times: dict[str, list[float]] = {"iceberg": [], "delta": []}
    answers = set()
    for schema in [*times] * runs:
        for worker in cluster.workers:
            worker.kill(wipe_disk=True)
        victim, start = cluster.restore().workers[0], time.monotonic()
        query = Running(cluster, harrowgate_query("reconciliation"), {"search_path": schema})
        query.wait_until(lambda victim=victim: victim.cpu_seconds() > 1, "a worker has done some work")
        victim.kill(wipe_disk=True)
        rows = query.rows()
        times[schema].append(time.monotonic() - start)
        answers.add(hash(tuple(rows)))
    assert len(answers) == 1
    for schema, seconds in times.items():
        print(f"{schema:8} median {statistics.median(seconds):.2f} s, worst {max(seconds):.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=100_000)
    parser.add_argument("--data", type=Path)
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as files, tempfile.TemporaryDirectory() as nodes:
        cluster = Cluster(nodes, workers=3, cores=1, memory_mib=2048)
        try:
            cluster.restore().query(f"CREATE LOCATION files '{files}'")
            if arguments.data:
                main_job(cluster, Path(files), arguments.data, arguments.runs)
            else:
                plan(cluster, Path(files), arguments.files)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
