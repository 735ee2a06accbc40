"""Times a lookup in another program's Iceberg table of a million files, once `ANALYZE` has measured them.

Run it with the packages of tests/requirements.txt. The table is registered from a local folder. Each manifest has a day's
thousand files, which are hard links to one file, but for one that has an id of its own. No manifest has any bounds.
"""
import argparse
import os
import sys
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestEntry, ManifestEntryStatus, ManifestFile
from pyiceberg.manifest import write_manifest, write_manifest_list
from pyiceberg.table import StaticTable
from pyiceberg.table.snapshots import Operation, Snapshot, Summary
from pyiceberg.table.update import AddSnapshotUpdate, SetSnapshotRefUpdate
from pyiceberg.typedef import Record

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
from many_files import measure  # noqa: E402
from harness import Cluster  # noqa: E402

FILES_A_DAY, SNAPSHOT = 1000, 1


def write_day(metadata: str, folder: Path, day: int) -> ManifestFile:
    table, folder = StaticTable.from_metadata(metadata), folder / str(day)
    folder.mkdir()
    for number in 0, 1:
        pq.write_table(pa.table([[10 * day + number], [day]], schema=schema_to_pyarrow(table.schema())), folder / f"{number}.parquet")
    with write_manifest(2, table.spec(), table.schema(), table.io.new_output(f"file://{folder}/files.avro"), SNAPSHOT, "deflate") as manifest:
        for number in range(FILES_A_DAY):
            path = folder / f"{number}.parquet"
            if number > 1:
                path.hardlink_to(folder / "0.parquet")
            file = DataFile.from_args(content=DataFileContent.DATA, file_path=f"file://{path}", file_format=FileFormat.PARQUET,
                                      partition=Record(day), record_count=1, file_size_in_bytes=path.stat().st_size)
            manifest.add(ManifestEntry.from_args(status=ManifestEntryStatus.ADDED, data_file=file))
    return manifest.to_manifest_file()


def build(folder: Path, days: int) -> str:
    """Returns the URL of the table's metadata."""
    catalog = SqlCatalog("other", uri="sqlite:///:memory:", warehouse=f"file://{folder}")
    catalog.create_namespace("lake")
    table = catalog.create_table("lake.events", pa.schema([("id", pa.int64()), ("day", pa.int32())]))
    table.update_spec().add_identity("day").commit()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        manifests = list(pool.map(partial(write_day, table.metadata_location, folder), range(days)))
    path = f"file://{folder}/list.avro"
    with write_manifest_list(2, table.io.new_output(path), SNAPSHOT, None, 1, "deflate") as writer:
        writer.add_manifests(manifests)
    snapshot = Snapshot(snapshot_id=SNAPSHOT, sequence_number=1, schema_id=0, manifest_list=path, summary=Summary(Operation.APPEND))
    updates = AddSnapshotUpdate(snapshot=snapshot), SetSnapshotRefUpdate(ref_name="main", type="branch", snapshot_id=SNAPSHOT)
    return catalog.commit_table(table, (), updates).metadata_location


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--files", type=int, default=1_000_000)
    days = parser.parse_args().files // FILES_A_DAY
    with tempfile.TemporaryDirectory() as files, tempfile.TemporaryDirectory() as nodes:
        metadata = build(Path(files), days)
        cluster = Cluster(nodes, workers=1, cores=4, memory_mib=2048)
        try:
            cluster.restore().query(f"CREATE LOCATION files '{files}'")
            cluster.query(f"CALL register_table(events, '{metadata}')")
            one_day, lookup = "EXPLAIN SELECT id FROM events WHERE day = 7", "SELECT day FROM events WHERE id = 71"
            measure(cluster, "plan one day, first ever", one_day, runs=1)
            measure(cluster, "plan one day, warm", one_day)
            start = time.monotonic()
            cluster.query("ANALYZE events (id)")
            print(f"ANALYZE: {time.monotonic() - start:.0f} s; the coordinator's peak memory: {cluster.coordinator.peak_memory() >> 20} MiB")
            measure(cluster, "plan a lookup, cold", f"EXPLAIN {lookup}", cold=True)
            measure(cluster, "plan a lookup, warm", f"EXPLAIN {lookup}", runs=10)
            measure(cluster, "plan the greatest id, warm", "EXPLAIN SELECT max(id) FROM events")
            status = Path(f"/proc/{cluster.coordinator.process.pid}/status").read_text()
            print("the last coordinator:", next(line for line in status.splitlines() if line.startswith("VmHWM")))
            assert cluster.query(lookup) == [(7,)]
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
