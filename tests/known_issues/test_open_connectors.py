"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import threading

import pyarrow as pa
import pytest
from lake.parties import Place, error_of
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


def run_job(lake, name, sql, crashes, meanwhile=lambda: None):
    """Runs a job, and if it `crashes`, restarts the coordinator while the job reads its first data file. Returns its error, or `None`."""
    is_reading, may_go_on = threading.Event(), threading.Event()

    def hold(_):
        is_reading.set()
        may_go_on.wait(60)

    lake.files.always(lambda request: request.method == "GET" and ".parquet" in request.path and not may_go_on.is_set(), hold)
    lake.cluster.query(f"SUBMIT JOB '{name}' AS {sql}")
    assert is_reading.wait(30)
    if crashes:
        lake.cluster.coordinator.kill()
        meanwhile()
    may_go_on.set()
    return error_of(lake.cluster.restore(), f"WAIT FOR JOB '{name}'")


@pytest.mark.xfail(strict=False, reason="lk3 in journal/open-bugs.md")
def test_lk3_a_job_reads_the_same_columns_of_an_attached_table_after_a_crash(lake):
    for name, crashes in ("control", False), ("t", True):
        rows = pa.table({"id": [1], "dropped": ["gone"]})
        lake.theirs.create_table(f"sales.{name}", rows.schema).append(rows)
        lake.cluster.query(f"ALTER TABLE lake.sales.{name} DROP COLUMN dropped, ADD COLUMN note text")
        lake.cluster.query(f"CREATE TABLE {name} (id bigint, note text)")
        assert not run_job(lake, name, f"INSERT INTO {name} SELECT * FROM lake.sales.{name}", crashes)
        assert lake.cluster.query(f"TABLE {name}") == lake.cluster.query(f"TABLE lake.sales.{name}") == [(1, None)], name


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


@pytest.mark.xfail(strict=False, reason="lk7 in journal/open-bugs.md")
def test_lk7_a_job_starts_over_if_its_attached_table_was_replaced(lake):
    lake.make([1], "sales.control")
    assert not run_job(lake, "control", "CREATE TABLE control AS SELECT n FROM lake.sales.control", True)

    def replace():
        lake.theirs.drop_table("sales.t")
        lake.make([2])

    lake.make([1])
    assert run_job(lake, "copy", "CREATE TABLE copy AS SELECT n FROM lake.sales.t", True, replace) is None
    assert lake.cluster.query("TABLE copy") == [(2,)]
