"""Times each query on a local cluster and in DuckDB, as written and with its FROM lists shuffled.

    python run.py tpch 10

Run it with the Python that has the tests' packages, after `cargo build --release`.
"""
import argparse
import os
import random
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "tests"))
os.environ.setdefault("CROSSDOCK_PROFILE", "release")
from harness import Cluster, Reference, check_answer, tpc  # noqa: E402


def cpu_seconds(cluster):
    stats = (Path(f"/proc/{node.process.pid}/stat").read_text().rsplit(")", 1)[1].split() for node in cluster.nodes)
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def best_of(runs, run, cpu_clock):
    """The least wall seconds, and the least CPU seconds."""
    samples = []
    for _ in range(runs):
        wall, cpu = time.monotonic(), cpu_clock()
        run()
        samples.append((time.monotonic() - wall, cpu_clock() - cpu))
    return [min(column) for column in zip(*samples)]


def measure(cluster, reference, sql, runs):
    shuffled = tpc.with_tables_shuffled(sql, random.Random(1))
    check_answer(reference, sql, cluster.query(sql))
    with cluster.connect() as connection:
        ours = [best_of(runs, lambda: connection.execute(text).fetchall(), lambda: cpu_seconds(cluster))
                for text in (sql, shuffled)]
    return [*ours[0], *ours[1], *best_of(runs, lambda: reference.rows(sql), time.process_time)]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suite", choices=["tpch", "tpcds"])
    parser.add_argument("scale")
    parser.add_argument("only", nargs="*", help="names of queries, such as q01")
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()

    tables, queries = tpc.generated(arguments.suite, arguments.scale)
    reference = Reference(tables)
    reference.db.execute(f"SET threads = {os.cpu_count()}")
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(folder, workers=8, cores=4, memory_mib=2048)
        try:
            cluster.restore().load_folders(tables)
            print("| Query | Seconds | CPU s | Shuffled | CPU s | DuckDB | CPU s |\n" + "|---" * 7 + "|")
            rows = []
            for name in arguments.only or queries:
                rows.append(measure(cluster, reference, queries[name], arguments.runs))
                print(f"| {name} |", *(f"{figure:.2f} |" for figure in rows[-1]), flush=True)
            print("| All |", *(f"{sum(column):.2f} |" for column in zip(*rows)))
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
