"""Measures what dashboards cost with reuse and without, while their table takes appends.

    cargo build --release
    target/release/crossdock generate DATA --orders 3000000
    CROSSDOCK_PROFILE=release python benchmarks/dashboards.py DATA

Each round appends a thousand events, and then several viewers load each tile. Every answer is compared with that of a
session in which `result_cache` is off. The CPU is that of all nodes together, and includes each tile's first run.
"""
import argparse
import statistics
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "tests"))
from harness import Cluster

# The data ends with 2026. Both sessions must see the same clock, so `{now}` stands in for now(), and never repeats.
TILES = {
    "totals of a whole table": "SELECT event_type, count(*), sum(charged_amount) FROM events GROUP BY 1 ORDER BY 1",
    "a grand total": "SELECT count(*), avg(charged_amount) FROM events",
    "a sliding window": """SELECT depot_id, count(*), avg(charged_amount) FROM events
        WHERE occurred_at > {now} - INTERVAL '180 days' AND occurred_at <= {now} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10""",
    "a window of one depot": """SELECT event_type, count(*), sum(charged_amount) FROM events
        WHERE depot_id = {depot} AND occurred_at > {now} - INTERVAL '180 days' GROUP BY 1 ORDER BY 1""",
    "totals of a join": "SELECT region, count(*), sum(charged_amount) FROM events JOIN depots USING (depot_id) GROUP BY 1 ORDER BY 1",
    "pages of a ranking": """SELECT customer_id, sum(quoted_amount) FROM orders
        GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20 OFFSET 20 * {viewer}""",
    "texts with other comments": """SELECT /* viewer {viewer} at {now} */ service_level, count(DISTINCT customer_id) FROM orders
        GROUP BY 1 ORDER BY 1""",
}
APPEND = "INSERT INTO events SELECT * FROM events WHERE occurred_at >= '2026-12-30' AND occurred_at < '2026-12-31' LIMIT 1000"


class Tally:
    def __init__(self, cluster: Cluster, setting: str) -> None:
        self.cluster = cluster
        self.connection = cluster.connect(options=f"-c result_cache={setting}")
        self.cpu_seconds = 0.0
        self.latencies: list[float] = []

    def load(self, queries: list[str]) -> list[object]:
        answers: list[object] = []
        self.cpu_seconds -= sum(node.cpu_seconds() for node in self.cluster.nodes)
        for sql in queries:
            began = time.monotonic()
            answers.append(self.connection.execute(sql).fetchall())
            self.latencies.append(time.monotonic() - began)
        self.cpu_seconds += sum(node.cpu_seconds() for node in self.cluster.nodes)
        return answers

    def __str__(self) -> str:
        cpu_ms = 1000 * self.cpu_seconds / len(self.latencies)
        return f"{cpu_ms:7.1f} CPU ms, median {1000 * statistics.median(self.latencies):6.1f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("data", type=Path)
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--viewers", type=int, default=5)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(folder, memory_mib=2048)
        try:
            cluster.restore().load_folders(arguments.data)
            tallies = {name: (Tally(cluster, "off"), Tally(cluster, "on")) for name in TILES}
            for number in range(arguments.rounds):
                cluster.query(APPEND)
                for name, (plain, reusing) in tallies.items():
                    clock = f"TIMESTAMP '2026-12-31' + INTERVAL '{number} minutes {{}} seconds'"
                    queries = [TILES[name].format(viewer=viewer, now=clock.format(viewer), depot=1 + number * arguments.viewers + viewer)
                               for viewer in range(arguments.viewers)]
                    assert plain.load(queries) == reusing.load(queries), f"{name}: the answers differ"
            for name, (plain, reusing) in tallies.items():
                print(f"{name:26} off: {plain}   on: {reusing}")
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
