"""Keeps a cluster under many clients for a long time, to find what leaks. Run it with the packages of
tests/requirements.txt, on a folder written by `crossdock generate`.

A third of the queries are cancelled or abandoned, and a worker is killed every few seconds. The first
worker is spared, or its leaks would die with it. Every complete answer is compared with DuckDB's. Meanwhile
small writes go to a narrow and a wide table of text, whose rows are checked at the end.
"""
import argparse
import os
import random
import statistics
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
os.environ.setdefault("CROSSDOCK_PROFILE", "release")
from harness import Cluster, Reading, Reference, harrowgate_query, wait_until  # noqa: E402

TEMPLATES = {"depot_day": 45, "segment_size": 15, "dearest_orders": 15, "order_readings": 13,
             "damage_by_service": 11, "quarter_by_region": 1}
HEAVY = ["reconciliation", "heavy/a_group_for_every_order", "heavy/hot_key_in_a_window"]
QUERY_CANCELED = "57014"
# By how much a figure's median over the last third may exceed that over the middle third: a share, plus an amount.
ALLOWED_GROWTH = {"p50 ms": (0.5, 5), "p99 ms": (1, 100), "coordinator µs": (0.25, 0), "coordinator MiB": (0.1, 16), "store MiB": (0.1, 16),
                  "worker MiB": (0.1, 16), "files open": (0.1, 16), "threads": (0.1, 16), "spool MiB": (1, 256),
                  "disk MiB": (0.1, 64)}
TEXT_COLUMNS = {"narrow": 2, "wide": 200}
# Older rows are deleted and older versions expire, so that the tables have a level to keep.
ROWS_KEPT = 200


def draw_queries(reference, rng, count):
    orders = reference.rows(f"SELECT order_id, ordered_at::date FROM orders USING SAMPLE reservoir({count} ROWS) REPEATABLE (1)")
    for name, (order_id, day) in zip(rng.choices(list(TEMPLATES), TEMPLATES.values(), k=count), orders):
        yield harrowgate_query(f"interactive/{name}").format(
            day=day, order_id=order_id, depot=int(400 ** rng.random()), segment=rng.choice(["retail", "pharma", "public"]))


def mib_of(paths: Iterable[Path]) -> int:
    size = 0
    for path in paths:
        with suppress(FileNotFoundError):
            size += path.stat().st_size
    return size >> 20


class Soak:
    def __init__(self, cluster, reference, rng):
        self.cluster, self.is_over, self.lock = cluster, threading.Event(), threading.Lock()
        self.short, self.heavy = list(draw_queries(reference, rng, 1000)), list(map(harrowgate_query, HEAVY))
        self.answers = {sql: cluster.query(sql) for sql in self.short + self.heavy}
        for sql, rows in self.answers.items():
            reference.check(sql, rows)
        self.outcomes, self.latencies, self.problems = Counter(), [], []
        self.spent = cluster.coordinator.cpu_seconds(), 0

    def keep_asking(self, rng, queries, pause_s, usual_s):
        connection = None
        while not self.is_over.wait(rng.expovariate(1 / pause_s)):
            sql, intent = rng.choice(queries), rng.choices(["read", "cancel", "abandon"], [4, 1, 1])[0]
            connection = connection or self.cluster.connect()
            started, query = time.monotonic(), Reading(self.cluster, sql, connection=connection)
            if intent != "read":
                time.sleep(rng.random() * usual_s)
            if intent == "abandon":
                connection = connection.close()
                self.record("abandoned")
                continue
            if intent == "cancel":
                connection.cancel_safe()
            while query.read_some():
                pass
            if query.complete and query.rows == self.answers[sql]:
                self.record("exact" if intent == "read" else "exact before its cancel")
                if intent == "read" and queries is self.short:
                    self.latencies.append(time.monotonic() - started)
            elif not query.complete and intent == "cancel" and query.sqlstate == QUERY_CANCELED:
                self.record("cancelled")
            else:
                self.problems.append(f"{query.error or 'a wrong answer'}: {sql}")
                connection = connection.close()

    def keep_writing(self, rng: random.Random, table: str, columns: int) -> None:
        with self.cluster.connect() as connection:
            connection.execute(f"CREATE TABLE {table} (n bigint, {', '.join(f'c{i} text' for i in range(columns))}) WITH (keep_versions = 10)")
            written = 0
            while not self.is_over.wait(rng.expovariate(2)):
                texts = ", ".join(f"'{rng.randbytes(16).hex()}'" for _ in range(columns))
                end = rng.choices(["COMMIT", "ROLLBACK"], [9, 1])[0]
                connection.execute(f"BEGIN; INSERT INTO {table} VALUES ({written}, {texts}); {end}")
                self.record(f"writes with {end}")
                written += end == "COMMIT"
                if written % 20 == 0:
                    connection.execute(f"DELETE FROM {table} WHERE n < {written - ROWS_KEPT}")
                    connection.execute(f"CREATE TEMPORARY TABLE copy AS TABLE {table}; DROP TABLE copy")
            kept = range(written)[-ROWS_KEPT:]
            if connection.execute(f"SELECT n FROM {table} WHERE n >= {kept[0]} ORDER BY n").fetchall() != [(n,) for n in kept]:
                self.problems.append(f"{table} has other rows than were committed")

    def keep_killing(self, rng):
        while not self.is_over.wait(rng.uniform(2, 8)):
            victim = rng.choice(self.cluster.workers[1:])
            self.record("busy workers killed" if victim.attempt_threads() else "idle workers killed")
            victim.restart(wipe_disk=True)

    def record(self, outcome):
        with self.lock:
            self.outcomes[outcome] += 1

    def measure(self):
        cluster, (latencies, self.latencies) = self.cluster, (sorted(self.latencies), [])
        nodes = cluster.coordinator, *cluster.stores, cluster.workers[0]
        lasting = [Path(f"/proc/{node.process.pid}") for node in nodes]
        coordinator, store, worker = (int((node / "statm").read_text().split()[1]) >> 8 for node in lasting)
        files, threads = (sum(len(list((node / part).iterdir())) for node in lasting) for part in ("fd", "task"))
        spool = mib_of(cluster.spool_files())
        disk = mib_of(Path(folder, name) for node in nodes for folder, _, names in os.walk(node.dir) if "/spool" not in folder for name in names)
        # Its CPU time for each query shows a slowdown that a busy machine would hide in the latencies.
        before, self.spent = self.spent, (cluster.coordinator.cpu_seconds(), self.outcomes.total())
        cpu = round((self.spent[0] - before[0]) / (self.spent[1] - before[1]) * 1e6)
        p50, p99 = (round(latencies[len(latencies) * percent // 100] * 1000) for percent in (50, 99))
        return dict(zip(ALLOWED_GROWTH, [p50, p99, cpu, coordinator, store, worker, files, threads, spool, disk]))

    def run(self, rng, args):
        samples = []
        with ThreadPoolExecutor(args.clients + 2 + len(TEXT_COLUMNS)) as pool:
            analyst = self.short, args.clients / args.rate, 0.01
            loops = [pool.submit(self.keep_asking, random.Random(rng.random()), *habits)
                     for habits in [analyst] * args.clients + [(self.heavy, 2, 1)]]
            loops.append(pool.submit(self.keep_killing, rng))
            loops += [pool.submit(self.keep_writing, random.Random(rng.random()), *table) for table in TEXT_COLUMNS.items()]
            try:
                print("minute", *ALLOWED_GROWTH, sep="\t")
                for minute in range(1, args.minutes + 1):
                    time.sleep(60)
                    samples.append(self.measure())
                    print(minute, *samples[-1].values(), sep="\t", flush=True)
            finally:
                self.is_over.set()
            for loop in loops:
                loop.result()
        return samples


def growth(samples):
    third = len(samples) // 3
    for name, (share, amount) in ALLOWED_GROWTH.items() if third else []:
        before, after = (statistics.median(sample[name] for sample in part) for part in (samples[third:-third], samples[-third:]))
        if after > before * (1 + share) + amount:
            yield f"{name} grew from {before} to {after}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=Path)
    parser.add_argument("--minutes", type=int, default=30)
    parser.add_argument("--clients", type=int, default=300)
    parser.add_argument("--rate", type=int, default=150, help="queries a second, from all clients together")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    rng = random.Random(args.seed)
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(folder, workers=4, cores=2, memory_mib=1024)
        try:
            soak = Soak(cluster.restore().load_folders(args.data), Reference(args.data), rng)
            problems = [*growth(soak.run(rng, args)), *soak.problems]
            print(dict(soak.outcomes), *problems[:20], sep="\n")
            wait_until(lambda: not any(worker.attempt_threads() for worker in cluster.workers), "idle workers", timeout_s=5)
            wait_until(lambda: not cluster.spool_files(), "an empty spool", timeout_s=60)
        finally:
            cluster.stop()
    sys.exit(f"{len(problems)} problems" if problems else 0)


if __name__ == "__main__":
    main()
