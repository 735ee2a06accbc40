#!/usr/bin/env python3
"""How often `system.queries.seconds_left` has a value, and how far off it is.

    benchmarks/time_left.py postgresql://admin@localhost/crossdock benchmarks/harrowgate/queries/heavy/*.sql

Runs each file's query on a cluster that has its tables, and compares each estimate with the time that was really left.
The last second of a query is left out, since nobody waits on an estimate there.
"""
import argparse
import statistics
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg

POLL_SECONDS = 0.2


def ratios(url: str, sql: str) -> list[float | None]:
    """Each look's estimate over the truth, or None where there was no estimate."""
    looks = []
    with psycopg.connect(url, autocommit=True, application_name="time_left") as runner, psycopg.connect(url, autocommit=True) as watcher:
        runner.execute("SET result_cache = off")
        with ThreadPoolExecutor() as pool:
            run = pool.submit(runner.execute, f"EXPLAIN ANALYZE {sql}".encode())
            while not run.done():
                rows = watcher.execute("SELECT seconds_left FROM system.queries WHERE application_name = 'time_left' AND state = 'running'")
                looks += [(time.monotonic(), left) for (left,) in rows]
                time.sleep(POLL_SECONDS)
        end = time.monotonic() - POLL_SECONDS / 2
        run.result()
    return [left and left / (end - at) for at, left in looks if end - at > 1]


def summary(looks: list[float | None]) -> str:
    shown = [ratio for ratio in looks if ratio]
    if len(shown) < 2:
        return f"{len(looks)} looks, no estimates"
    deciles = statistics.quantiles(shown, n=10)
    close = sum(0.5 <= ratio <= 2 for ratio in shown) / len(shown)
    return (f"{len(looks)} looks, {len(shown) / len(looks):.0%} with an estimate; over the truth p10 {deciles[0]:.2f}, "
            f"median {deciles[4]:.2f}, p90 {deciles[8]:.2f}; {close:.0%} within a factor of two")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("files", type=Path, nargs="+")
    arguments = parser.parse_args()
    every_look = []
    for file in arguments.files:
        looks = ratios(arguments.url, file.read_text())
        print(f"{file.stem}: {summary(looks)}", flush=True)
        every_look += looks
    print(f"all: {summary(every_look)}")


if __name__ == "__main__":
    main()
