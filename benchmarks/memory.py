"""Times the main job with much memory and with little, then runs twenty heavy queries at once with little.

    python memory.py DATA

DATA is a folder of Harrowgate tables. Run it with the Python that has the tests' packages, after
`cargo build --release`. It fails if a worker dies or passes its budget, or an answer is wrong.
"""
import os
import sys
import tempfile
import time
from contextlib import contextmanager
from pathlib import Path
from statistics import median

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
os.environ.setdefault("CROSSDOCK_PROFILE", "release")
from harness import Cluster, harrowgate_query  # noqa: E402
from test_memory_ceiling import check_twenty_at_once  # noqa: E402


@contextmanager
def loaded_cluster(data, memory_mib):
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(folder, workers=8, cores=2, memory_mib=memory_mib)
        try:
            yield cluster.restore().load_folders(data)
        finally:
            cluster.stop()


def peak_mib(nodes):
    return max(node.peak_memory() for node in nodes) >> 20


def time_main_job(cluster):
    seconds, cpu_before = [], sum(node.cpu_seconds() for node in cluster.nodes)
    with cluster.connect() as connection:
        for _ in range(5):
            start = time.monotonic()
            connection.execute(harrowgate_query("reconciliation"))
            seconds.append(time.monotonic() - start)
    cpu = (sum(node.cpu_seconds() for node in cluster.nodes) - cpu_before) / len(seconds)
    print(f"{cluster.memory_mib} MiB:", *(f"{run:.2f}" for run in seconds),
          f"s, {cpu:.0f} CPU s each, peak {peak_mib(cluster.workers)} MiB", flush=True)
    return median(seconds)


def main(data):
    with loaded_cluster(data, 2048) as cluster:
        roomy = time_main_job(cluster)
    with loaded_cluster(data, 256) as cluster:
        print(f"little memory over much: {time_main_job(cluster) / roomy:.2f}", flush=True)
        check_twenty_at_once(cluster, data)
        print(f"twenty at once: workers' peak {peak_mib(cluster.workers)} MiB,"
              f" coordinator's {peak_mib([cluster.coordinator])}, store's {peak_mib(cluster.stores)}")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
