"""Gives one machine the shapes of a very large query, and checks every answer.

    python benchmarks/scale.py shuffle --tb 30          what an exchange of that size costs the coordinator
    python benchmarks/scale.py sort                     how often a sort on 1,200 cores reads each row
    python benchmarks/scale.py growth                   whether a query that began on one worker uses those that join
    python benchmarks/scale.py deep --data data         the main job on a shuffle larger than the workers' memory

Workers claim more cores than they have, so the plans are those of a large cluster. The large table is many links to one
file, nearly all of whose row groups the workers skip, so it has real tasks and metadata but few bytes. The last line holds
the figures as JSON. Run it as `network.py`, which times the deep job on capped links if given `--memory-mib 256`.
"""
import argparse
import json
import os
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
os.environ.setdefault("CROSSDOCK_PROFILE", "release")
from harness import Cluster, Reference, harrowgate_query, wait_until  # noqa: E402
from harness.network import Network, enter_namespaces  # noqa: E402

GROUP_ROWS = 1 << 24
SKIPPED_GROUPS = 24
FILE_BYTES = GROUP_ROWS * SKIPPED_GROUPS * 8
# Some file systems allow only 65,000 links to a file.
MOST_LINKS = 50_000
# Without this, the planner would merge partitions because they are nearly empty.
SMALL_TASKS = "SET crossdock.task_bytes = 1024"


@contextmanager
def running(folder: Path, network: Network, workers: int, cores: int, memory_mib: int) -> Iterator[Cluster]:
    cluster = Cluster(folder, workers, cores, memory_mib, network=network, worker_options=["--cache-limit", "0"])
    try:
        yield cluster.restore()
    finally:
        cluster.stop()


def answer(cluster: Cluster, sql: str) -> list[tuple]:
    with cluster.connect() as connection:
        connection.execute(SMALL_TASKS)
        return connection.execute(sql).fetchall()


def last_stages(cluster: Cluster, column: str) -> list[int]:
    """Returns that figure for each stage of the query that last used the workers."""
    rows = cluster.query(f"""SELECT stages.{column} FROM system.stages JOIN system.queries USING (query_id)
                             WHERE submitted_at = (SELECT max(submitted_at) FROM system.queries WHERE tasks > 0) ORDER BY stage""")
    return [value for value, in rows]


def link_table(lake: Path, files: int, rows: int) -> None:
    """Each file has the keys from 1 to `rows`, after many row groups of zeros."""
    lake.mkdir()
    skipped = pa.table({"k": pa.repeat(0, GROUP_ROWS)})
    for first in range(0, files, MOST_LINKS):
        with pq.ParquetWriter(lake / f"{first}.parquet", skipped.schema) as writer:
            for group in [skipped] * SKIPPED_GROUPS + [pa.table({"k": range(1, rows + 1)})]:
                writer.write_table(group, GROUP_ROWS)
        for link in range(first + 1, min(first + MOST_LINKS, files)):
            (lake / f"{link}.parquet").hardlink_to(lake / f"{first}.parquet")


def shuffle(options: argparse.Namespace, folder: Path, network: Network) -> dict:
    lake = folder / "lake"
    files = round(options.tb * 1e12 / FILE_BYTES)
    link_table(lake, files, options.rows)
    sql = f"SELECT count(*), sum(place) FROM (SELECT row_number() OVER (PARTITION BY k) AS place FROM '{lake}/*.parquet' WHERE k > 0)"
    with running(folder, network, options.workers, options.cores, 768) as cluster:
        cluster.query(f"CREATE LOCATION lake 'file://{lake}'")
        with ThreadPoolExecutor() as pool:
            for rows in pool.map(lambda _: answer(cluster, sql), range(options.at_once)):
                assert rows == [(files * options.rows, sum(range(files + 1)) * options.rows)], rows
        received, sent = network.traffic(cluster.coordinator.name)
        return {"tasks": last_stages(cluster, "tasks"), "coordinator_cpu_s": cluster.coordinator.cpu_seconds(),
                "coordinator_peak_mib": cluster.coordinator.peak_memory() >> 20,
                "coordinator_received_mb": received // 10**6, "coordinator_sent_mb": sent // 10**6}


def sort(options: argparse.Namespace, folder: Path, network: Network) -> dict:
    # The count is a prime, so the products are each number below it once.
    count = 10_000_019
    sql = f"SELECT n * 7919 % {count} FROM generate_series(1::bigint, {count}) AS s(n) ORDER BY 1"
    with running(folder, network, options.workers, options.cores, 768) as cluster:
        assert [number for number, in answer(cluster, sql)] == list(range(count))
        return {"tasks": last_stages(cluster, "tasks"),
                "reads_of_each_row": [round(rows / count, 2) for rows in last_stages(cluster, "input_rows")]}


def growth(options: argparse.Namespace, folder: Path, network: Network) -> dict:
    count = 400_000_000
    sql = f"SELECT count(*) FROM (SELECT DISTINCT n FROM generate_series(1, {count}) AS s(n))"
    with running(folder, network, 1, 1, 1024) as cluster, ThreadPoolExecutor() as pool:
        job = pool.submit(cluster.value, sql)
        wait_until(cluster.workers[0].attempt_threads, "the query to start")
        cluster.cores = 4
        for _ in range(options.workers):
            cluster.add_worker()
        cluster.restore()
        assert job.result() == count
        return {"tasks": last_stages(cluster, "tasks"), "cpu_s_by_worker": [worker.cpu_seconds() for worker in cluster.workers]}


def deep(options: argparse.Namespace, folder: Path, network: Network) -> dict:
    job = harrowgate_query("reconciliation")
    with running(folder, network, options.workers, 1, 256) as cluster:
        Reference(options.data).check(job, cluster.load_folders(options.data).query(job))
        return {column: last_stages(cluster, column) for column in ("tasks", "output_bytes", "spilled_bytes")}


def main() -> None:
    shapes = {shape.__name__: shape for shape in (shuffle, sort, growth, deep)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("shape", choices=shapes)
    parser.add_argument("--workers", type=int, default=6)
    parser.add_argument("--cores", type=int, default=200, help="that each worker claims, for shuffle and sort")
    parser.add_argument("--tb", type=float, default=30, help="of the scan; at least 3.4")
    parser.add_argument("--rows", type=int, default=8192, help="that are really shuffled, of each file")
    parser.add_argument("--at-once", type=int, default=1, help="copies of the shuffle")
    parser.add_argument("--data", type=Path, default=Path("data"), help="a folder of Harrowgate tables")
    options = parser.parse_args()
    enter_namespaces()
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        print(json.dumps(shapes[options.shape](options, Path(folder), Network())))


if __name__ == "__main__":
    main()
