"""Analysts' queries of every size beside the main job, which loses a worker in every run. Run it with the packages of
tests/requirements.txt, on a folder written by `crossdock generate`. Give the workers as many cores as the machine has.

Queries are classed by the CPU that they use alone, in tenfold steps from 10 ms to 100 s. They arrive at random, whether
or not earlier ones have ended, and each class uses the same part of the cores. A query's `slowdown` is its time, less
50 ms, over its time alone. `cpu_over_alone` is the part of that which no scheduler can help, as from caches that the job
or a lost worker has emptied. It covers the queries that system.queries still lists. Every answer is compared with DuckDB's.

`slow_percent` says where the time of the queries with a slowdown of over 2.5 went, along their critical paths.
"""
import argparse
import datetime
import json
import math
import os
import queue
import random
import sys
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean, median
from typing import Any

from psycopg.rows import dict_row

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
os.environ.setdefault("CROSSDOCK_PROFILE", "release")
from harness import Cluster, Reference, harrowgate_query  # noqa: E402

ALLOWANCE_S, ANALYSTS, CONNECTIONS_EACH, SLOW = 0.05, 25, 4, 2.5
YEAR_BEGINS, YEAR = datetime.datetime(2026, 1, 1), datetime.timedelta(365)
PERIOD = "occurred_at >= TIMESTAMP '{first}' AND occurred_at < TIMESTAMP '{end}'"
SHAPES = [
    f"SELECT count(*), min(md5(scanned_ref)) FROM events WHERE {PERIOD}",
    f"SELECT event_type, count(*), sum(charged_amount), max(scanned_weight_kg) FROM events WHERE {PERIOD} GROUP BY 1 ORDER BY 1",
    f"""SELECT service_level, count(*), sum(charged_amount), count(*) FILTER (WHERE scanned_ref <> tracking_ref)
        FROM events JOIN orders USING (order_id) WHERE {PERIOD}
        AND ordered_at BETWEEN TIMESTAMP '{{first}}' - INTERVAL '7 days' AND TIMESTAMP '{{end}}' GROUP BY 1 ORDER BY 1""",
]
JOB = harrowgate_query("reconciliation")
JOB_TOTALS = """SELECT count(*), sum(events), sum(charged * (customer_id % 97)), sum(quoted_on_delivery), sum(late), sum(misrouted),
    sum(mislabelled), sum(excess_kg) FROM {} AS result"""


@dataclass
class Query:
    sql: str
    rows: list[Any]
    cpu_s: float
    alone_s: float
    beside_s: list[float] = field(default_factory=list)
    slow_runs: list["SlowRun"] = field(default_factory=list)


@dataclass
class SlowRun:
    seconds: float
    # In the client, before it was sent.
    unsent_s: float
    # Its rows of system.queries, system.stages and system.tasks.
    status: dict[str, Any]
    stages: list[dict[str, Any]]
    attempts: list[dict[str, Any]]

    def critical_path(self) -> dict[str, float]:
        """Goes back from the end, through the stage that ended last and the attempt that ended it."""
        spent = defaultdict(float, client=self.unsent_s, frontend=self.seconds - self.unsent_s - self.status["elapsed_seconds"])
        now, step = self.status["elapsed_seconds"], "result"
        for stage in sorted((stage for stage in self.stages if stage["ended_seconds"]), key=lambda stage: -stage["ended_seconds"]):
            attempts = [attempt for attempt in self.attempts if attempt["stage"] == stage["stage"]]
            winners = [attempt for attempt in attempts if attempt["state"] == "committed"]
            if stage["ended_seconds"] > now or not winners:
                continue
            last = max(winners, key=lambda attempt: attempt["ended_seconds"])
            began = min(attempt["started_seconds"] for attempt in attempts if attempt["task"] == last["task"])
            spent[step] += now - last["ended_seconds"]
            spent["cpu"] += last["cpu_seconds"]
            spent["io"] += last["network_wait_seconds"]
            spent["core"] += last["ended_seconds"] - last["started_seconds"] - last["cpu_seconds"] - last["network_wait_seconds"]
            spent["retry"] += last["started_seconds"] - began
            spent["slot"] += began - stage["started_seconds"]
            now, step = stage["started_seconds"], "planning"
        spent["planning"] += now
        return spent


def percent_by_step(runs: list[SlowRun]) -> dict[str, int]:
    spent = defaultdict[str, float](float)
    for run in runs:
        for step, seconds in run.critical_path().items():
            spent[step] += seconds
    return {step: round(100 * spent[step] / sum(spent.values())) for step in sorted(spent, key=lambda step: -spent[step])[:5]}


def inspect(connection: Any, name: str, seconds: float, unsent_s: float) -> SlowRun:
    """The connection's latest query, which had that application's name."""
    def rows(sql: str, *parameters: Any) -> list[dict[str, Any]]:
        return list(connection.cursor(row_factory=dict_row).execute(sql, parameters, prepare=False))

    status = rows("SELECT * FROM system.queries WHERE application_name = %s AND sql LIKE '%%FROM events%%' AND sql NOT LIKE '%%system.%%' "
                  "ORDER BY submitted_at DESC LIMIT 1", name)[0]
    stages, attempts = (rows(f"SELECT * FROM system.{table} WHERE query_id = %s", status["query_id"]) for table in ("stages", "tasks"))
    return SlowRun(seconds, unsent_s, status, stages, attempts)


def time_alone(cluster: Cluster, reference: Reference, sql: str) -> Query:
    """The first run fills the caches."""
    seconds: list[float] = []
    with cluster.connect() as connection:
        rows = connection.execute(sql).fetchall()
        while len(seconds) < 5 and sum(seconds) < 1:
            began = time.monotonic()
            connection.execute(sql).fetchall()
            seconds.append(time.monotonic() - began)
    reference.check(sql, rows)
    cpu_s = cluster.value("SELECT min(cpu_seconds) FROM system.queries WHERE sql = %s", [sql])
    return Query(sql, rows, float(cpu_s), median(seconds))


def draw_classes(cluster: Cluster, reference: Reference, rng: random.Random, most_cpu_s: float) -> dict[float, list[Query]]:
    """Each shape reads ever longer periods. The keys are the classes' upper limits."""
    classes: dict[float, list[Query]] = {}
    for shape in SHAPES:
        for step in reversed(range(9)):
            length = YEAR / 3**step
            first = YEAR_BEGINS + (YEAR - length) * rng.random()
            query = time_alone(cluster, reference, shape.format(first=first, end=first + length))
            if query.cpu_s > most_cpu_s:
                break
            if query.cpu_s > 0.01:
                classes.setdefault(10.0 ** math.ceil(math.log10(query.cpu_s)), []).append(query)
            if query.cpu_s > most_cpu_s / 2:
                break
    return dict(sorted(classes.items()))


def draw_arrivals(classes: dict[float, list[Query]], rng: random.Random, cores: float, duration_s: float) -> list[tuple[float, Query]]:
    """The number in each class is fixed, so that the load is the same for every seed."""
    arrivals = []
    for queries in classes.values():
        count = max(1, round(cores / len(classes) * duration_s / mean(query.cpu_s for query in queries)))
        arrivals += [(rng.uniform(0, duration_s), queries[number % len(queries)]) for number in range(count)]
    return sorted(arrivals, key=lambda arrival: arrival[0])


def run_job(cluster: Cluster, totals: list[Any], rng: random.Random, kill_within_s: float | None) -> float:
    with ThreadPoolExecutor(1) as pool:
        began = time.monotonic()
        job = pool.submit(lambda: cluster.query(f"CREATE TABLE reconciled AS {JOB}") or time.monotonic())
        if kill_within_s:
            time.sleep(rng.uniform(0, kill_within_s))
            rng.choice(cluster.workers).restart(wipe_disk=True)
        seconds = job.result() - began
    assert cluster.query(JOB_TOTALS.format("reconciled")) == totals, "the job's answer is wrong"
    cluster.query("DROP TABLE reconciled")
    cluster.restore()
    return seconds


def serve(cluster: Cluster, arrivals: list[tuple[float, Query]]) -> None:
    """A query's time runs from when it was due."""
    arrived: queue.SimpleQueue[tuple[float, Query] | None] = queue.SimpleQueue()

    def analyst(name: str, connection: Any) -> None:
        for due, query in iter(arrived.get, None):
            unsent_s = time.monotonic() - due
            assert connection.execute(query.sql, prepare=False).fetchall() == query.rows, f"a wrong answer: {query.sql}"
            seconds = time.monotonic() - due
            query.beside_s.append(seconds)
            if seconds > SLOW * query.alone_s + ALLOWANCE_S:
                query.slow_runs.append(inspect(connection, name, seconds, unsent_s))

    users = {f"client{number}": f"analyst{number % ANALYSTS}" for number in range(ANALYSTS * CONNECTIONS_EACH)}
    connections = {name: cluster.connect(user, cluster.password, application_name=name) for name, user in users.items()}
    with ThreadPoolExecutor(len(connections)) as pool:
        analysts, began = [pool.submit(analyst, *named) for named in connections.items()], time.monotonic()
        for offset, query in arrivals:
            time.sleep(max(0, began + offset - time.monotonic()))
            arrived.put((began + offset, query))
        for _ in analysts:
            arrived.put(None)
        for served in analysts:
            served.result()


def measure(cluster: Cluster, reference: Reference, args: argparse.Namespace) -> dict[str, Any]:
    rng, is_over = random.Random(args.seed), threading.Event()
    reference.db.execute(f"SET threads = {len(os.sched_getaffinity(0))}")
    for number in range(ANALYSTS):
        cluster.query(f"CREATE USER analyst{number} PASSWORD '{cluster.password}'; GRANT SELECT ON SCHEMA public TO analyst{number}")
    classes = draw_classes(cluster, reference, rng, args.most_cpu_s)
    arrivals = draw_arrivals(classes, rng, args.load * args.workers * args.cores, args.duration_s)
    totals = reference.rows(JOB_TOTALS.format(f"({JOB})"))
    kill_within_s = 0.8 * min(run_job(cluster, totals, rng, None) for _ in range(2))
    job_alone_s = median(run_job(cluster, totals, rng, kill_within_s) for _ in range(3))

    def repeat_job() -> list[float]:
        seconds = []
        while not is_over.is_set():
            seconds.append(run_job(cluster, totals, rng, kill_within_s))
        return seconds

    with ThreadPoolExecutor(1) as pool:
        jobs = pool.submit(repeat_job)
        try:
            serve(cluster, arrivals)
        finally:
            is_over.set()
    figures: dict[str, Any] = {}
    costs = cluster.query("SELECT sql, cpu_seconds::float8 FROM system.queries WHERE user_name <> 'admin'")
    for limit, queries in classes.items():
        slowdowns = sorted((seconds - ALLOWANCE_S) / query.alone_s for query in queries for seconds in query.beside_s)
        cpu_ratios = [cpu_s / query.cpu_s for query in queries for sql, cpu_s in costs if sql == query.sql]
        figures[f"to {limit:g} CPU s"] = {"queries": len(slowdowns), "p50_slowdown": round(median(slowdowns), 2),
                                          "p99_slowdown": round(slowdowns[len(slowdowns) * 99 // 100], 2),
                                          "cpu_over_alone": round(mean(cpu_ratios), 2) if cpu_ratios else None,
                                          "slow_percent": percent_by_step([run for query in queries for run in query.slow_runs])}
    if args.slow_runs:
        runs = [{"alone_s": query.alone_s, "cpu_alone_s": query.cpu_s, "path": run.critical_path(), **vars(run)}
                for queries in classes.values() for query in queries for run in query.slow_runs]
        args.slow_runs.write_text(json.dumps(runs, default=str))
    job_s = jobs.result()
    return figures | {"job_alone_s": round(job_alone_s, 2), "job_runs": len(job_s),
                      "job_over_alone": round(median(job_s) / job_alone_s, 2), "worst_job_over_alone": round(max(job_s) / job_alone_s, 2)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--cores", type=int, default=4, help="of each worker")
    parser.add_argument("--memory-mib", type=int, default=4096, help="of each worker")
    parser.add_argument("--load", type=float, default=0.25, help="the part of the cores that the analysts use")
    parser.add_argument("--most-cpu-s", type=float, default=100, help="of one query")
    parser.add_argument("--duration-s", type=float, default=300)
    parser.add_argument("--stop-to-make-room", action="store_true", help="as the coordinator's option")
    parser.add_argument("--slow-runs", type=Path, help="write the slow queries' stages and attempts to this file, as JSON")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(folder, workers=args.workers, cores=args.cores, memory_mib=args.memory_mib,
                          coordinator_options=["--stop-to-make-room"] * args.stop_to_make_room)
        try:
            print(json.dumps(measure(cluster.restore().load_folders(args.data), Reference(args.data), args)))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
