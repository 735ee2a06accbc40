"""Times every function, cast and aggregate on a million rows beside DuckDB, and lists those that take over twice as long.

    cargo build --release
    CROSSDOCK_PROFILE=release python benchmarks/functions.py [PATTERN]

The expressions are in functions.txt. Both engines read the same Parquet file on one core. A figure is the least CPU that
the whole query took in a few runs, scan included. The script starts its own cluster with the tests' harness, and so needs
the packages in tests/requirements.txt.
"""
import argparse
import re
import statistics
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import duckdb
import psycopg

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))
from harness import Cluster

SLOW_RATIO = 2
ZONE = "SET TimeZone = 'Europe/Berlin'"
TABLE = """
CREATE MACRO pick(n, salt, count) AS (hash(n * 64 + salt) % count::UBIGINT)::INTEGER;
CREATE MACRO word(n, salt) AS ['Al', 'be', 'Co', 'da', 'el', 'Fa', 'gu', 'ha'][1 + pick(n, salt, 8)]
    || ['ber', 'den', 'lin', 'mar', 'ner', 'ric', 'son', 'ton'][1 + pick(n, salt + 1, 8)];
CREATE TABLE source AS SELECT
    pick(n, 0, 1000) AS few, pick(n, 1, 200000) AS many, pick(n, 2, 2000000) - 1000000 AS i, 1 + pick(n, 3, 12) AS small,
    pick(n, 4, 2000000000)::BIGINT * 1001 AS big, nullif(pick(n, 5, 10), 0) AS maybe, pick(n, 6, 2) = 0 AS flag,
    (1 + pick(n, 7, 100000000)) / 997 AS x, (1 + pick(n, 8, 999998)) / 1000000 AS unit, x::REAL AS r,
    ((1 + pick(n, 9, 10000000)) / 100)::DECIMAL(12, 2) AS price, ((5000 + pick(n, 10, 15000)) / 10000)::DECIMAL(10, 4) AS rate,
    make_timestamp(1500000000000000 + pick(n, 11, 300000000)::BIGINT * 1000003) AS ts, ts AT TIME ZONE 'UTC' AS tz,
    (DATE '2000-01-01' + pick(n, 12, 9000)) AS d, ts::TIME AS clock,
    word(n, 13) || ' ' || word(n, 15) || ' ' || pick(n, 17, 1000000) || ' ' || word(n, 18) AS s, replace(s, 'e', 'é') AS accented,
    'https://www.' || word(n, 20) || '.org/' || word(n, 22) || '/' || pick(n, 24, 1000000) || '?q=' || word(n, 25) AS url,
    encode(s) AS bytes, i::VARCHAR AS i_text, x::VARCHAR AS x_text, price::VARCHAR AS price_text, d::VARCHAR AS d_text,
    ts::VARCHAR AS ts_text, clock::VARCHAR AS clock_text, flag::VARCHAR AS flag_text, strftime(ts, '%d/%m/%Y %H:%M:%S') AS written,
    pick(n, 26, 1000) || ' days ' || clock_text AS span_text, md5(s) AS digest, digest::UUID::VARCHAR AS uuid_text,
    [pick(n, 30 + k, 1000) FOR k IN range(1 + pick(n, 27, 7))] AS numbers, [word(n, 40 + 2 * k) FOR k IN range(pick(n, 28, 6))] AS words,
    to_json({'id': i, 'name': s, 'owner': {'plan': word(n, 52), 'age': small}, 'numbers': numbers, 'price': price})::VARCHAR AS doc
FROM range(ROWS) t(n)"""
# For each section of functions.txt, the queries that each of its expressions is put into. A dialect may come before its name.
QUERIES = {
    "values": {"": "SELECT count({}) FROM t"},
    "sets": {"": "SELECT count(v) FROM (SELECT {} AS v FROM t) q"},
    "aggregates": {
        "": "SELECT count(v) FROM (SELECT {} AS v FROM t GROUP BY few) q",
        " in many groups": "SELECT count(v) FROM (SELECT {} AS v FROM t GROUP BY many) q",
    },
    "windows": {"": "SELECT count(v) FROM (SELECT {} AS v FROM t WINDOW w AS (PARTITION BY few ORDER BY big)) q"},
}


def cases() -> Iterator[tuple[str, str, str, str]]:
    """Yields each case's name, its dialect, its query, and DuckDB's."""
    queries: dict[str, str] = {}
    dialect = ""
    for line in Path(__file__).with_suffix(".txt").read_text().splitlines():
        if line.startswith("["):
            dialect, _, section = line.strip("[]").rpartition(" ")
            queries = QUERIES[section]
        elif line and not line.startswith("#"):
            for case in line.split(" ; "):
                ours, _, theirs = case.partition(" => ")
                for suffix, query in queries.items():
                    yield f"{dialect} {ours}{suffix}".strip(), dialect or "postgresql", query.format(ours), query.format(theirs or ours)


def least_cpu(query: Callable[[str], list], sql: str, clock: int, runs: int) -> tuple[float, int]:
    """The least CPU seconds that a query took by `clock`, and its answer."""
    seconds = []
    for _ in range(runs):
        before = time.clock_gettime(clock)
        [(count,)] = query(sql)
        seconds.append(time.clock_gettime(clock) - before)
    return min(seconds), count


def compare(cluster: Cluster, peer: duckdb.DuckDBPyConnection, arguments: argparse.Namespace) -> None:
    session = cluster.connect()
    session.execute(ZONE)
    # This is how Linux numbers the clock of another process's CPU time.
    worker_clock = ~cluster.workers[0].process.pid << 3 | 2
    ratios, failures = {}, 0
    print("ns a row   DuckDB  ratio")
    for name, dialect, sql, peer_sql in cases():
        if not re.search(arguments.pattern, name):
            continue
        try:
            session.execute(f"SET dialect = '{dialect}'")
            ours, count = least_cpu(lambda sql: session.execute(sql).fetchall(), sql, worker_clock, arguments.runs)
            theirs, expected = least_cpu(lambda sql: peer.sql(sql).fetchall(), peer_sql, time.CLOCK_PROCESS_CPUTIME_ID, arguments.runs)
            if count != expected:
                raise ValueError(f"{count} values are not null, and in DuckDB {expected}")
        except (psycopg.Error, duckdb.Error, ValueError) as error:
            failures += 1
            print(f"FAILED {name}: {str(error).splitlines()[0]}", flush=True)
            continue
        ratios[name] = ours / theirs
        print(f"{ours / arguments.rows * 1e9:8.0f} {theirs / arguments.rows * 1e9:8.0f} {ratios[name]:6.2f}  {name}", flush=True)
    slow = sorted((name for name in ratios if ratios[name] > SLOW_RATIO), key=lambda name: -ratios[name])
    print(f"{len(ratios)} cases, geometric mean {statistics.geometric_mean(ratios.values()):.2f}, {len(slow)} over {SLOW_RATIO}:")
    print(*(f"  {ratios[name]:.1f}x {name}" for name in slow), sep="\n")
    if failures:
        sys.exit(f"{failures} cases failed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("pattern", nargs="?", default="", help="a regular expression that picks cases by their text")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        file = f"{folder}/t.parquet"
        duckdb.connect().execute(f"SET enable_progress_bar = false; {TABLE.replace('ROWS', str(arguments.rows))}; COPY source TO '{file}'")
        peer = duckdb.connect(config={"threads": 1})
        # From statistics, DuckDB would know that a value is never null, and count the rows without computing it.
        peer.execute(f"SET disabled_optimizers = 'statistics_propagation'; SET enable_progress_bar = false; {ZONE}")
        peer.execute(f"SET parquet_metadata_cache = true; CREATE VIEW t AS FROM '{file}'")
        cluster = Cluster(folder, workers=1, cores=1, memory_mib=2048)
        try:
            cluster.restore().load("t", file)
            compare(cluster, peer, arguments)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
