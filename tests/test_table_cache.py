"""Workers cache table data on disk. That saves reading the store, and can never cost an answer or a query."""
import os
import shutil
import subprocess

import pytest

from harness import ROOT, Reference, require, wait_until
from harness.cluster import preloading

SQL = "SELECT count(DISTINCT scanned_ref), sum(order_id % 1000), max(occurred_at) FROM events WHERE depot_id > 1"


@pytest.fixture
def events(start_cluster, large_harrowgate):
    """A cluster of one worker, and a function that checks the query and returns what it took from the store."""
    cluster, reference = start_cluster(workers=1), Reference(large_harrowgate)
    cluster.load("events", large_harrowgate / "events")

    def fetched_bytes():
        reference.check(SQL, cluster.query(SQL))
        return cluster.value("SELECT fetched_bytes FROM system.queries WHERE sql = %s ORDER BY submitted_at DESC LIMIT 1", [SQL])

    return cluster, fetched_bytes


def restart(cluster):
    cluster.workers[0].kill()
    cluster.wait_for_workers(0)
    cluster.restore()


def test_the_cache_outlasts_a_crash_and_its_damage_costs_only_reads(events):
    cluster, fetched_bytes = events
    folder, cold_bytes = cluster.workers[0].dir / "cache", fetched_bytes()

    def is_all_on_disk():
        restart(cluster)
        return fetched_bytes() == 0

    wait_until(is_all_on_disk, "a new process to find all on disk")
    for entry in folder.iterdir():
        with open(entry, "r+b") as file:
            file.seek(entry.stat().st_size // 2)
            file.write(b"rot" * 4)
    restart(cluster)
    assert fetched_bytes() > 0.9 * cold_bytes
    assert "does not match its checksum" in cluster.workers[0].log()

    shutil.rmtree(folder)
    folder.write_text("not a folder")
    restart(cluster)
    assert fetched_bytes() > 0.9 * cold_bytes
    assert "will not be cached on disk" in cluster.workers[0].log()


def test_the_cache_gives_its_disk_up_to_whatever_else_needs_it(events):
    cluster, fetched_bytes = events
    worker = cluster.workers[0]
    worker.kill()
    require(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400M", "none", worker.dir]).returncode == 0, "the right to mount")
    try:
        restart(cluster)
        fetched_bytes()
        wait_until(lambda: os.listdir(worker.dir / "cache"), "the cache to fill")
        with open(worker.dir / "ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, 200 << 20)
        wait_until(lambda: not os.listdir(worker.dir / "cache"), "the cache to give way")
        fetched_bytes()
        assert not os.listdir(worker.dir / "cache")
    finally:
        subprocess.run(["umount", "--lazy", worker.dir])


# As on a busy disk, each new file of the cache takes 10 ms.
SLOW_CACHE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
enum { CREATE = 0100 };
int open64(const char *path, int flags, int mode) {
    if (flags & CREATE && strstr(path, "/cache/")) usleep(10000);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}"""


def test_lookups_by_unsorted_ids_get_cheap_and_the_heavier_mix_is_exact(start_cluster, large_harrowgate, tmp_path):
    cluster = start_cluster(workers=1, environment=preloading(tmp_path, SLOW_CACHE))
    reference = Reference(large_harrowgate)
    for table in ["events", "orders"]:
        cluster.load(table, large_harrowgate / table)
    orders = reference.rows("SELECT order_id, tracking_ref, customer_id FROM orders ORDER BY ordered_at LIMIT 2 OFFSET 50000")
    rows_read = {}
    for order_id, tracking_ref, customer in orders:
        for path in sorted((ROOT / "benchmarks/harrowgate/queries/heavier_mix").iterdir()):
            sql = path.read_text().strip().format(
                order_id=order_id, tracking_ref=tracking_ref, customer=customer, unit=order_id % 90, depot=1, day="2026-03-01")
            reference.check(sql, cluster.query(sql))
            rows = cluster.value("SELECT min(input_rows) FROM system.queries WHERE sql = %s", [sql])
            rows_read.setdefault(path.stem, []).append(rows)
    for first, second in [rows_read["order_history"], rows_read["order_by_tracking"]]:
        assert second < first / 4
    # A scout would have read some rows twice.
    assert rows_read["order_history"][0] < 1.01 * cluster.value("SELECT count(*) FROM events")


def test_a_repeated_lookup_goes_to_the_worker_that_has_its_file(start_cluster, harrowgate):
    """One query runs at a time, so no warm worker is busy. If tasks went anywhere, each file would be fetched three times."""
    cluster = start_cluster(workers=3)
    cluster.load("events", harrowgate / "events")
    ids = [id for [id] in Reference(harrowgate).rows("SELECT min(event_id) FROM events GROUP BY event_id // 40000")]
    fetched = []
    for _ in range(6):
        for id in ids:
            assert len(cluster.query(f"SELECT * FROM events WHERE event_id = {id}")) == 1
        fetched.append(cluster.value("SELECT sum(fetched_bytes) FROM system.queries WHERE sql LIKE 'SELECT * FROM events%'"))
    assert 0 < fetched[-1] < 2 * fetched[0]
    # With no regard for files, every lone task would go to the same idle worker, and fetch as little.
    assert cluster.value("""SELECT count(DISTINCT worker_id) FROM system.tasks JOIN system.queries USING (query_id)
                            WHERE sql LIKE 'SELECT * FROM events%'""") > 1


def test_erased_rows_leave_the_cache_of_a_worker_that_was_away(start_cluster):
    cluster = start_cluster(workers=1)
    [worker] = cluster.workers

    def cached():
        return set((worker.dir / "cache").iterdir())

    def stored():
        return {path for path in cluster.table_files() if path.suffix == ".parquet"}

    for table, restarts in ("control", False), ("people", True):
        stored_before, cached_before = stored(), cached()
        cluster.query(f"CREATE TABLE {table} (id int, name text)")
        cluster.query(f"INSERT INTO {table} VALUES " + ", ".join(f"({n}, 'person {n}')" for n in range(100)))
        wait_until(lambda: cluster.query(f"TABLE {table}") and cached() - cached_before, "the file to be cached")  # noqa: B023
        files, entries = stored() - stored_before, cached() - cached_before
        cluster.query(f"DELETE FROM {table} WHERE id = 0")
        cluster.query(f"OPTIMIZE {table}")
        worker.kill()
        cluster.give_up_workers()
        cluster.query(f"CALL expire_versions({table}, 1)")
        wait_until(lambda: not files & stored(), "the files to leave the store")  # noqa: B023
        if restarts:
            cluster.coordinator.restart()
        cluster.restore()
        wait_until(lambda: not entries & cached(), f"the worker to forget the erased file of {table}", timeout_s=60)  # noqa: B023
