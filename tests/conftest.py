"""Fixtures for tests that need a running cluster. `scripts/test` builds the binary and runs them."""
import fcntl
import shutil

import pytest

pytest.register_assert_rewrite("harness")
from harness import BINARY, Cluster, Reference, crossdock  # noqa: E402


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Starts clusters that a test may harm. Takes `Cluster`'s options; `start=False` starts no node."""
    clusters = []

    def start(start=True, **options):
        clusters.append(Cluster(tmp_path_factory.mktemp("cluster"), **options))
        return clusters[-1].restore() if start else clusters[-1]

    yield start
    for cluster in clusters:
        cluster.stop()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory, harrowgate):
    """A cluster that tests share, with the Harrowgate tables. Do it no harm, and name new tables uniquely."""
    cluster = Cluster(tmp_path_factory.mktemp("shared"), workers=3)
    try:
        yield cluster.restore().load_folders(harrowgate)
    finally:
        cluster.stop()


@pytest.fixture(scope="session")
def reference(harrowgate):
    """DuckDB over the same files as `cluster`."""
    return Reference(harrowgate)


@pytest.fixture(scope="session")
def harrowgate():
    """A folder of Harrowgate tables with 60,000 orders."""
    return generated(60_000)


@pytest.fixture(scope="session")
def large_harrowgate():
    """The same with a million orders: enough to spool, to spill, and to be interrupted."""
    return generated(1_000_000)


@pytest.fixture
def moto():
    """The address of an S3 service that is not ours."""
    from moto.server import ThreadedMotoServer  # slow to import, and few tests need it
    server = ThreadedMotoServer("127.0.0.1", port=0, verbose=False)
    server.start()
    yield "http://%s:%d" % server.get_host_and_port()
    server.stop()


def generated(orders):
    """Made once for each build, whichever test process asks first."""
    cache = BINARY.parent.parent / "test-data"
    cache.mkdir(exist_ok=True)
    folder = cache / f"harrowgate-{orders}"
    with open(cache / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        written_last = folder / "scale.json"
        if not written_last.exists() or written_last.stat().st_mtime < BINARY.stat().st_mtime:
            shutil.rmtree(folder, ignore_errors=True)
            done = crossdock("generate", folder, "--orders", orders)
            assert done.returncode == 0, done.stderr
    return folder
