"""Keeps one query running for a long time while its workers die, and checks every row. It is too slow for CI.

    python tests/long_query.py --minutes 40

The query scrambles a million rows in several rounds, each a stage that reads the one before from the spool, and
at last joins them to rows that were spooled at its very start. Meanwhile a worker is killed every few seconds,
and litter is dropped in the spool to prove that the sweeper is at work. The dead are replaced only as fast as
keeps the query on time, so it lasts about as long on a busy machine as on a quiet one.
"""
import argparse
import hashlib
import os
import random
import tempfile
import time
from collections import Counter

os.environ.setdefault("CROSSDOCK_PROFILE", "release")
from harness import Cluster, Running, wait_until  # noqa: E402

ROWS, ROUNDS, PRIME, MODULUS = 1_000_003, 6, 1009, 1_000_033
SMALL_TASKS = {"crossdock.task_bytes": 1 << 14, "crossdock.broadcast_bytes": 1 << 22}
WORKERS, MIN_WORKERS, SECONDS_BETWEEN_KILLS = 6, 2, 4
TRIAL_TERMS = 500


def query(terms):
    """Each round costs `terms` multiplications for each row."""
    rounds = "".join(f""",
        round{n + 1} AS (SELECT (k * 7 + 1) % {ROWS} AS k, ((min(v) + sum(v * b % {PRIME})) % {MODULUS})::bigint AS v
                         FROM round{n}, generate_series(1, {terms}) AS terms(b) GROUP BY 1)""" for n in range(ROUNDS))
    series = f"generate_series(0, {ROWS - 1}) AS series(k)"
    return f"""WITH round0 AS (SELECT k::bigint AS k, k::bigint AS v FROM {series}){rounds},
        early AS (SELECT md5(k::text) AS digest, sum(k)::bigint AS k FROM {series} GROUP BY 1)
        SELECT k, v, digest FROM round{ROUNDS} JOIN early USING (k) ORDER BY k"""


def answer(terms):
    """The same, with no engine: a row's sum depends only on its remainder, and its terms repeat."""
    periods, rest = divmod(terms, PRIME)
    sums = [sum(v * b % PRIME * (periods + (b <= rest)) for b in range(1, PRIME + 1)) for v in range(PRIME)]
    rows = {k: k for k in range(ROWS)}
    for _ in range(ROUNDS):
        rows = {(k * 7 + 1) % ROWS: (v + sums[v % PRIME]) % MODULUS for k, v in rows.items()}
    return [(k, rows[k], hashlib.md5(str(k).encode()).hexdigest()) for k in range(ROWS)]


def terms_to_last(cluster, seconds):
    """Enough that even the fewest workers have work for that long, although the trial overstates what a term costs."""
    assert Running(cluster, query(TRIAL_TERMS), SMALL_TASKS).rows() == answer(TRIAL_TERMS)
    cpu_seconds = cluster.value("SELECT max(cpu_seconds) FROM system.queries")
    return int(TRIAL_TERMS * 1.75 * MIN_WORKERS * seconds / cpu_seconds)


def share_done(cluster, query_id):
    return cluster.value("SELECT coalesce(sum(committed_tasks::float8 / tasks), 0) FROM system.stages"
                         " WHERE query_id = %s AND plan LIKE %s", [query_id, f"%\\% {PRIME})%"]) / ROUNDS


def harass(cluster, job, query_id, seconds, rng):
    """Return, once the query has ended, what was done to it and what was seen."""
    began, seen = time.monotonic(), Counter()
    # Of query 0 of epoch 0, which no coordinator ever ran.
    litter = next(cluster.stores[0].dir.rglob("spool")) / "0/q0_0/1/0.0.0"
    while not job.is_done():
        if not litter.exists():
            seen["pieces of litter dropped"] += 1
            litter.parent.mkdir(parents=True, exist_ok=True)
            litter.write_text("left by nobody")
        time.sleep(rng.uniform(0.5, 1.5) * SECONDS_BETWEEN_KILLS)
        is_behind = share_done(cluster, query_id) < (time.monotonic() - began) / seconds
        living = [worker for worker in cluster.workers if worker.is_running()]
        victim = rng.choice(living)
        seen["kills"] += 1
        seen["kills of a worker at work"] += victim.attempt_threads() > 0
        seen["moments with the query's data in the spool"] += any(query_id in file.parts for file in cluster.spool_files())
        victim.kill(wipe_disk=True)
        dead = [worker for worker in cluster.workers if not worker.is_running()]
        for worker in dead[:max(0, (WORKERS if is_behind else MIN_WORKERS) - len(living) + 1)]:
            worker.start()
    return seen


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--minutes", type=float, default=40)
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    seconds = 60 * arguments.minutes
    cluster = Cluster(tempfile.mkdtemp(prefix="long-query-"), workers=WORKERS, cores=1)
    try:
        terms = terms_to_last(cluster.restore(), seconds)
        print(f"{terms} terms for each row; logs in {cluster.dir}", flush=True)
        job = Running(cluster, query(terms), SMALL_TASKS)
        find = "SELECT max(query_id) FROM system.queries WHERE sql = %s"
        query_id = job.wait_until(lambda: cluster.value(find, [query(terms)]), "the query to be listed")
        job.wait_until(cluster.spool_files, "the query to spool")
        seen = harass(cluster, job, query_id, 1.03 * seconds, random.Random(arguments.seed))
        assert job.rows() == answer(terms), "the answer is wrong"
        [(elapsed, cpu, tasks, attempts)] = cluster.query(
            "SELECT elapsed_seconds, cpu_seconds, tasks, attempts FROM system.queries WHERE query_id = %s", [query_id])
        print(f"exact after {elapsed / 60:.1f} minutes: {cpu:.0f} CPU s, {tasks} tasks, {attempts} attempts; {dict(seen)}")
        wait_until(lambda: not cluster.spool_files(), "an empty spool")
        assert elapsed >= seconds, "the query ended too soon to prove what was asked"
        assert min(seen.values()) > seen["kills"] / 2, "the faults or the sweeper missed"
    finally:
        cluster.stop()


if __name__ == "__main__":
    main()
