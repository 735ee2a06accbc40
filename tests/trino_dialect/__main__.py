"""Compares Trino's dialect with a Trino that is running at URL.

    python -m trino_dialect URL record             asks Trino for the answers that the files in cases/ lack
    python -m trino_dialect URL fuzz SEED COUNT    tries random expressions, and prints those that differ
    python -m trino_dialect URL fuzz SEED COUNT --keep cases/random.txt    also records them
"""
import argparse
import collections
import concurrent.futures
import pathlib
import random
import sys
import tempfile

from harness import Cluster

from . import answers, expressions, recorded


def answer_of(url, case, zone):
    """None if Trino itself gives another answer for constants than for columns, or fails on an internal error."""
    first, *others = [answers.ask_trino(url, sql, zone) for sql in answers.statements(case)]
    are_alike = all("error" in (first[0], other) and first[0] == other or first[0][1:] == other[1:] for other, _ in others)
    return first[0] if are_alike else None


def record(url, pool):
    for path in recorded.FILES:
        def line(parts, path=path):
            text, zone, case, answer = parts
            if case is None or answer is not None:
                return text
            answer = answer_of(url, case, zone)
            if answer in (None, "error"):
                print(f"{path.name}: {case}: {answer and answers.ask_trino(url, next(answers.statements(case)), zone)[1]}")
            return text if answer is None else recorded.line_for(case, answer)

        path.write_text("".join(text + "\n" for text in pool.map(line, recorded.lines_of(path))))


def fuzz(url, pool, cluster, seeds, kept):
    counts, lines = collections.Counter(), []
    for place, zone in enumerate(expressions.ZONES):
        connection = answers.connect(cluster, zone)
        cases = [expressions.expression(random.Random(seed)) for seed in seeds[place::len(expressions.ZONES)]]
        lines.append(f"ZONE {zone}")
        for case, answer in zip(cases, pool.map(lambda case, zone=zone: answer_of(url, case, zone), cases)):
            verdicts = [answers.verdict(connection, sql, answer) for sql in answers.statements(case)] if answer else [("unsure", None)]
            verdict, got = min(verdicts, key=lambda verdict: verdict[0])
            counts[verdict] += 1
            if verdict in ("differs", "refused"):
                print(f"{verdict} in {zone}: {case}\n    {got}\n    Trino: {answer}", flush=True)
            if verdict in recorded.MARKS:
                lines.append(recorded.line_for(recorded.MARKS[verdict] + case, answer))
    if kept:
        kept.write_text("".join(line + "\n" for line in lines))
    print(dict(counts))
    return counts["differs"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("url")
    parser.add_argument("action", choices=["record", "fuzz"])
    parser.add_argument("seed", type=int, nargs="?", default=0)
    parser.add_argument("count", type=int, nargs="?", default=1000)
    parser.add_argument("--keep", type=pathlib.Path)
    options = parser.parse_args()
    with concurrent.futures.ThreadPoolExecutor(6) as pool, tempfile.TemporaryDirectory() as folder:
        if options.action == "record":
            return record(options.url, pool)
        cluster = Cluster(pathlib.Path(folder), workers=1).restore()
        try:
            return fuzz(options.url, pool, cluster, range(options.seed, options.seed + options.count), options.keep) > 0
        finally:
            cluster.stop()


sys.exit(main())
