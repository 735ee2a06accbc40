"""Times writing: rows from a client, many small commits, commits on S3, and a MERGE of one day's events.

    crossdock generate data --orders 2000000
    python benchmarks/writes.py data

It starts its own clusters with the tests' harness, and so needs the packages in tests/requirements.txt.
"""
import argparse
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))
from harness import Cluster
from harness.s3 import Bucket, SeaweedFS

RUNS = 3


def seconds(action, *arguments):
    started = time.perf_counter()
    action(*arguments)
    return time.perf_counter() - started


def report(name, figures, unit):
    print(f"{name:48} {', '.join(f'{figure:.3g}' for figure in figures)} {unit}", flush=True)


def client_rows(start, _):
    connection = start().connect()
    connection.execute("CREATE TABLE t (a bigint, b text, c numeric(12, 2), d timestamp, e float8)")
    rows = [(n, "x") for n in range(1000)]
    insert = "INSERT INTO t (a, b) VALUES (%s, %s)"
    report("executemany of 1,000 rows", [seconds(connection.cursor().executemany, insert, rows) for _ in range(RUNS)], "s")
    query = """SELECT n::bigint, md5(n::text), (n / 100.0)::numeric(12, 2), TIMESTAMP '2024-01-01' + n * INTERVAL '1 second',
               n * 1.5::float8 FROM generate_series(1, 3000000) n"""
    for form in ["text", "csv", "binary"]:
        with connection.cursor().copy(f"COPY ({query}) TO STDOUT (FORMAT {form})") as copy:
            data = b"".join(copy)

        def send():
            with connection.cursor().copy(f"COPY t FROM STDIN (FORMAT {form})") as copy:
                copy.write(data)
        report(f"COPY FROM, {form}", [3 / seconds(send) for _ in range(RUNS)], "million rows a second")


def small_inserts(start, _):
    cluster = start()
    connection = cluster.connect()
    connection.execute("CREATE TABLE t (n int)")
    times = [seconds(connection.execute, "INSERT INTO t VALUES (%s)", [n]) for n in range(2500)]
    report("one-row inserts, the first and last 100 of 2,500",
           [statistics.median(part) * 1000 for part in (times[:100], times[-100:])], "ms")
    time.sleep(10)  # for the sweeper
    report("what they leave in the store", [sum(file.stat().st_size for file in cluster.table_files()) / 2**20], "MiB")


def writers_on_s3(start, _):
    with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
        server = SeaweedFS(Path(folder))
        stack.callback(server.stop)
        bucket = Bucket(server)
        stack.callback(bucket.stop)
        cluster = start(**bucket.cluster_options)

        def write(number):
            with cluster.connect() as connection:
                connection.execute(f"CREATE TABLE t{number} (n int)")
                return [seconds(connection.execute, f"INSERT INTO t{number} VALUES (1)") for _ in range(10)]
        report("one writer on S3, median", [statistics.median(write(0))], "s")
        times = sum(ThreadPoolExecutor(16).map(write, range(1, 17)), [])
        report("16 writers to 16 tables, median and worst", [statistics.median(times), max(times)], "s")


def merge(start, data):
    cluster = start(workers=4, memory_mib=2048)
    cluster.load("events", data / "events")
    cluster.query("""CREATE TABLE day AS SELECT * FROM events
                     WHERE occurred_at::date = (SELECT min(occurred_at)::date + 30 FROM events)""")
    print(f"{cluster.value('SELECT count(*) FROM day')} events of {cluster.value('SELECT count(*) FROM events')}")
    statement = """MERGE INTO events e USING day d ON d.event_id = e.event_id
                   WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"""
    report("MERGE of a day that is there already", [seconds(cluster.query, statement) for _ in range(RUNS)], "s")
    times = []
    for _ in range(RUNS):
        cluster.query("UPDATE day SET event_id = event_id + 1000000000000")
        times.append(seconds(cluster.query, statement))
    report("MERGE of a new day", times, "s")


def main():
    parts = {part.__name__: part for part in (client_rows, small_inserts, writers_on_s3, merge)}
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("--only", choices=parts, nargs="+", default=list(parts))
    arguments = parser.parse_args()
    for name in arguments.only:
        with tempfile.TemporaryDirectory() as folder, ExitStack() as stack:
            def start(**options):
                cluster = Cluster(folder, **options)
                stack.callback(cluster.stop)
                return cluster.restore()
            parts[name](start, arguments.data)


if __name__ == "__main__":
    main()
