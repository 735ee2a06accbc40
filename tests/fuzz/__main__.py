"""Compares a cluster with DuckDB and PostgreSQL on random queries, and shrinks those that differ."""
import argparse
import sys
import traceback
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from itertools import groupby

from . import rounds
from .engines import postgres_server

parser = argparse.ArgumentParser(prog="python -m fuzz", description=__doc__)
parser.add_argument("seed", type=int, help="the first seed")
parser.add_argument("count", type=int, nargs="?", default=1, help="how many seeds to run (default: replay one)")
parser.add_argument("--jobs", type=int, default=2, help="clusters at once")
parser.add_argument("--postgres-first", action="store_true", help="ask DuckDB only where PostgreSQL does not agree")


def main(arguments):
    seeds = range(arguments.seed, arguments.seed + arguments.count)
    totals = Counter()
    with postgres_server() as address, ProcessPoolExecutor(arguments.jobs) as pool:
        by_round = groupby(seeds, lambda seed: seed // rounds.SEEDS_PER_ROUND)
        groups = [list(group) for _, group in by_round]
        running = {pool.submit(rounds.run, group, address, arguments.postgres_first): group for group in groups}
        for done, future in enumerate(as_completed(running), 1):
            if error := future.exception():
                counts = Counter([rounds.WRONG])
                reports = [f"the round from seed {running[future][0]} broke off:", *traceback.format_exception(error)]
            else:
                counts, reports = future.result()
            totals += counts
            print(*reports, f"{done} of {len(running)} rounds, {totals[rounds.WRONG]} wrong", sep="\n", flush=True)
    for what, count in sorted(totals.items()):
        print(f"{count:8} {what}")
    return totals[rounds.WRONG] > 0


if __name__ == "__main__":
    sys.exit(main(parser.parse_args()))
