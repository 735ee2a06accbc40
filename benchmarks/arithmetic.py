"""Measures the CPU that a row of exact arithmetic costs, with the scan of its operands, and checks each answer.

    cargo build --release
    CROSSDOCK_PROFILE=release python benchmarks/arithmetic.py

It starts its own cluster with the tests' harness, and so needs the packages in tests/requirements.txt.
"""
import argparse
import decimal
import operator
import statistics
import sys
import tempfile
from collections.abc import Callable
from decimal import Decimal
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))
from harness import Cluster

RUNS = 5
TABLE = """CREATE TABLE t AS SELECT (n * 7919 % 10000000 * 0.01)::numeric(18, 2) AS a, (n * 104729 % 100000 * 0.01 + 0.01)::numeric(18, 2) AS b,
           (n * 7919 % 10000000 * 0.01)::numeric AS plain FROM generate_series(1::bigint, {rows}) AS s(n)"""
# Each value's answer, from its columns. Python's decimals are as exact as the engine's, at the precision that `main` sets.
Column = list[Decimal]
VALUES: dict[str, Callable[[Column, Column, Column], Decimal | int]] = {
    "sum(a * b)": lambda a, b, quotients: sum(map(operator.mul, a, b)),
    "sum(a / b)": lambda a, b, quotients: sum(quotients),
    "avg(a / b)": lambda a, b, quotients: quotient(sum(quotients, Decimal()), Decimal(len(quotients))),
    "sum(round(a / b, 2))": lambda a, b, quotients: sum(round(value, 2) for value in quotients),
    "count(*) FILTER (WHERE a / b > 100)": lambda a, b, quotients: sum(value > 100 for value in quotients),
    "max(a / b)": lambda a, b, quotients: max(quotients),
    "count(DISTINCT floor(a / b))": lambda a, b, quotients: len(set(map(int, quotients))),
    "sum(plain)": lambda a, b, quotients: sum(a),
    "sum(plain * b)": lambda a, b, quotients: sum(map(operator.mul, a, b)),
    "max(plain)": lambda a, b, quotients: max(a),
    "round(stddev(a), 8)": lambda a, b, quotients: round(statistics.stdev(a), 8),
}


def quotient(dividend: Decimal, divisor: Decimal) -> Decimal:
    """Divides to PostgreSQL's scale, which depends on each operand's first digit in base 10,000."""
    weights = [value.adjusted() // 4 if value else 0 for value in (dividend, divisor)]
    is_smaller = int(dividend.scaleb(-4 * weights[0])) <= int(divisor.scaleb(-4 * weights[1]))
    scale = max(16 - 4 * (weights[0] - weights[1] - is_smaller), *(-int(value.as_tuple().exponent) for value in (dividend, divisor)))
    return round(dividend / divisor, scale)


def expected_answers(rows: int) -> dict[str, Decimal | int]:
    a = [Decimal(n * 7919 % 10000000).scaleb(-2) for n in range(1, rows + 1)]
    b = [Decimal(n * 104729 % 100000 + 1).scaleb(-2) for n in range(1, rows + 1)]
    quotients = list(map(quotient, a, b))
    return {value: answer(a, b, quotients) for value, answer in VALUES.items()}


def cpu_seconds(cluster: Cluster, value: str, expected: Decimal | int) -> float:
    before = sum(worker.cpu_seconds() for worker in cluster.workers)
    [[answer]] = cluster.query(f"SELECT ({value})::text FROM t")
    seconds = sum(worker.cpu_seconds() for worker in cluster.workers) - before
    if Decimal(answer) != expected:
        sys.exit(f"{value} is {answer}, and should be {expected}")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--rows", type=int, default=5_000_000)
    rows = parser.parse_args().rows
    decimal.setcontext(decimal.Context(prec=80, rounding=decimal.ROUND_HALF_UP))
    answers = expected_answers(rows)
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(folder)
        try:
            cluster.restore().query(TABLE.format(rows=rows))
            for value, expected in answers.items():
                seconds = min(cpu_seconds(cluster, value, expected) for _ in range(RUNS))
                print(f"{value:40} {seconds / rows * 1e9:6.0f} ns a row", flush=True)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
