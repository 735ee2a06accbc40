"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import threading

import pytest
from lake.parties import Place
from lake.spark import start_spark

NAME_MAPPING = "schema.name-mapping.default"


@pytest.fixture
def spark(tmp_path):
    """Spark, with a catalog `folder` whose tables lie in `tmp_path`."""
    session = start_spark(tmp_path / "spark")
    session.conf.set("spark.sql.catalog.folder", "org.apache.iceberg.spark.SparkCatalog")
    for key, value in {"type": "hadoop", "warehouse": str(tmp_path), "cache-enabled": "false"}.items():
        session.conf.set(f"spark.sql.catalog.folder.{key}", value)
    yield session
    session.stop()


@pytest.fixture
def place(start_cluster, seaweedfs):
    place = Place(start_cluster(workers=1), seaweedfs.client, seaweedfs.url)
    yield place
    place.proxy.stop()


def register(cluster, folder):
    """Registers the newest version of a table of `spark`'s, under its folder's name."""
    version = (folder / "metadata/version-hint.text").read_text().strip()
    cluster.query(f"CREATE LOCATION {folder.name} '{folder}'")
    cluster.query(f"CALL register_table({folder.name}, '{folder}/metadata/v{version}.metadata.json')")


@pytest.mark.xfail(strict=False, reason="lk4 in journal/open-bugs.md")
def test_lk4_a_job_exports_once_if_its_coordinator_dies_as_the_export_ends(start_cluster, seaweedfs, bucket):
    place = Place(start_cluster(workers=1, **bucket.cluster_options), seaweedfs.client, seaweedfs.url)
    cluster = place.cluster
    # The control dies after the copy of its file, and the other one request later.
    moments = {"control": lambda request: request.is_copy, "out": lambda request: request.method == "PUT" and request.path.endswith("/_published")}
    try:
        for name, is_last_request in moments.items():
            is_dead = threading.Event()

            def die(request, is_dead=is_dead):
                answer = request.forward()
                cluster.coordinator.kill()
                is_dead.set()
                return answer

            place.proxy.once(is_last_request, die)
            cluster.query(f"SUBMIT JOB '{name}' AS COPY (SELECT n FROM generate_series(1, 3) s(n)) TO '{place.url}/{name}' (APPEND)")
            assert is_dead.wait(30)
            cluster.restore().query(f"WAIT FOR JOB '{name}'")
            assert cluster.query(f"SELECT n FROM '{place.url}/{name}' ORDER BY n") == [(1,), (2,), (3,)], name
    finally:
        place.proxy.stop()
