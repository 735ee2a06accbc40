"""Measures the CPU that a row of exact arithmetic costs, with the scan of its operands.

    cargo build --release
    CROSSDOCK_PROFILE=release python benchmarks/arithmetic.py

It starts its own cluster with the tests' harness, and so needs the packages in tests/requirements.txt.
"""
import argparse
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))
from harness import Cluster

RUNS = 5
TABLE = """CREATE TABLE t AS SELECT (n * 7919 % 10000000 * 0.01)::numeric(18, 2) AS a, (n * 104729 % 100000 * 0.01 + 0.01)::numeric(18, 2) AS b,
           (n * 7919 % 10000000 * 0.01)::numeric AS plain FROM generate_series(1::bigint, {rows}) AS s(n)"""
VALUES = ["sum(a * b)", "sum(a / b)", "avg(a / b)", "sum(round(a / b, 2))", "count(*) FILTER (WHERE a / b > 100)", "max(a / b)",
          "count(DISTINCT floor(a / b))", "sum(plain)", "sum(plain * b)", "max(plain)", "stddev(a)"]


def cpu_seconds(cluster: Cluster, query: str) -> float:
    before = sum(worker.cpu_seconds() for worker in cluster.workers)
    cluster.query(query)
    return sum(worker.cpu_seconds() for worker in cluster.workers) - before


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rows", type=int, default=20_000_000)
    rows = parser.parse_args().rows
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(folder)
        try:
            cluster.restore().query(TABLE.format(rows=rows))
            for value in VALUES:
                seconds = min(cpu_seconds(cluster, f"SELECT {value} FROM t") for _ in range(RUNS))
                print(f"{value:40} {seconds / rows * 1e9:6.0f} ns a row", flush=True)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
