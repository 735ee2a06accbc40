"""Measures what a row policy costs: in bytes for a query of one day, and in time for the main job.

    cargo build --release
    target/release/crossdock generate DATA --orders 30000000
    CROSSDOCK_PROFILE=release python benchmarks/policies.py DATA

An administrator and a user whom the policy restricts take turns, with reuse off.
"""
import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))
from harness import ROOT, Cluster

ANALYST = "ana", "a-long-phrase"
ONE_DAY = """SELECT carrier_id, count(*), sum(weight_kg) FROM orders
             WHERE ordered_at >= '2026-06-01' AND ordered_at < '2026-06-02'{} GROUP BY 1"""
DEPOTS = {"orders": "dest_depot_id", "events": "depot_id"}
LOOKUP = "{} IN (SELECT depot_id FROM staff_depots WHERE who = current_user AND depot_id <= {})"


def set_policies(cluster: Cluster, condition: str, last_depot: int) -> None:
    for table, column in DEPOTS.items():
        cluster.query(f"DROP POLICY IF EXISTS depots ON {table}")
        cluster.query(f"CREATE POLICY depots ON {table} USING ({condition.format(column, last_depot)})")


def run(cluster: Cluster, login: tuple[str, ...], sql: str) -> tuple[float, float, int, int]:
    """Returns the seconds, the CPU seconds of all nodes, the bytes scanned and the rows."""
    cpu_before = sum(node.cpu_seconds() for node in cluster.nodes)
    with cluster.connect(*login) as connection:
        start = time.monotonic()
        rows = connection.execute(sql, binary=True).rowcount
        seconds = time.monotonic() - start
    cpu = sum(node.cpu_seconds() for node in cluster.nodes) - cpu_before
    scanned = cluster.value("SELECT input_bytes FROM system.queries WHERE sql NOT LIKE '%system.%' ORDER BY submitted_at DESC LIMIT 1")
    return seconds, cpu, scanned, rows


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    job = (ROOT / "benchmarks/harrowgate/queries/reconciliation.sql").read_text().strip()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(folder, workers=2, memory_mib=3072)
        try:
            cluster.restore()
            for table in DEPOTS:
                cluster.load(table, arguments.data / table)
            cluster.query(f"""CREATE USER ana PASSWORD '{ANALYST[1]}';
                              CREATE TABLE staff_depots AS SELECT 'ana' AS who, n::int AS depot_id FROM generate_series(1, 400) s(n)""")
            for name, condition in ("a range", "{} <= {}"), ("a lookup", LOOKUP):
                set_policies(cluster, condition, 40)
                for sql in ONE_DAY.format(" AND dest_depot_id <> 7"), ONE_DAY.format(""):
                    theirs, ours = (run(cluster, login, sql)[2] for login in ((), ANALYST))
                    print(f"{name}, one day{' by depot' * ('depot' in sql)}: {ours} bytes against {theirs}, {ours / theirs:.3f} times")
                set_policies(cluster, condition, 400)
                pairs = [(run(cluster, (), job), run(cluster, ANALYST, job)) for _ in range(arguments.runs + 1)][1:]
                assert all(theirs[3] == ours[3] for theirs, ours in pairs)
                for place, unit in enumerate(["s", "CPU s"]):
                    all_theirs, all_ours = (sorted(pair[side][place] for pair in pairs) for side in range(2))
                    ratio = statistics.median(all_ours) / statistics.median(all_theirs)
                    print(f"{name}, main job, {unit}: {[round(it, 2) for it in all_ours]} against {[round(it, 2) for it in all_theirs]},"
                          f" {ratio:.3f} times", flush=True)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
