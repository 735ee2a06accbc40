"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import json
import threading
from decimal import Decimal

import pyarrow as pa
import pytest
from lake.parties import Place, error_of
from lake.proxy import is_commit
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


def show_metadata_as(lake, change):
    """Has `change` edit the metadata of each table that the cluster loads."""
    def edit(request):
        status, headers, body = request.forward()
        if b'"metadata"' in body:
            answer = json.loads(body)
            change(answer["metadata"])
            body = json.dumps(answer).encode()
        return status, {name: value for name, value in headers.items() if name.lower() != "content-length"}, body

    lake.catalog.always(lambda request: request.method == "GET" and "/tables/" in request.path, edit)


def hide_name_mapping(lake):
    """SeaweedFS gives every table a name mapping. Iceberg's reference catalog gives none, and this makes it look so."""
    show_metadata_as(lake, lambda metadata: metadata.get("properties", {}).pop(NAME_MAPPING, None))


def run_before_next_commit(lake, sql):
    """Runs `sql` in another session, after the next statement has written its files. Returns a list that gets its error, or `None`."""
    outcome = []
    lake.catalog.once(is_commit, lambda _: outcome.append(error_of(lake.cluster, sql)))
    return outcome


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


def delay_next_commit(lake):
    """A gateway answers the next commit with 504, and still has it on its way. Returns a list that gets the request."""
    delayed = []

    def time_out(request):
        delayed.append(request)
        return 504, {}, b"{}"

    lake.catalog.once(is_commit, time_out)
    return delayed


@pytest.mark.xfail(strict=False, reason="lk1 in journal/open-bugs.md")
def test_lk1_an_insert_beside_a_change_of_scale_keeps_its_values(lake):
    hide_name_mapping(lake)
    for table, new_type in ("lake.sales.control", "numeric(12, 2)"), ("lake.sales.t", "numeric"):
        lake.cluster.query(f"CREATE TABLE {table} (id int, price numeric(9, 2))")
        lake.cluster.query(f"INSERT INTO {table} VALUES (1, 1.5)")
        altered = run_before_next_commit(lake, f"ALTER TABLE {table} ALTER COLUMN price TYPE {new_type}")
        refusal = error_of(lake.cluster, f"INSERT INTO {table} VALUES (2, 2.5)")
        assert altered
        expected = [(1, Decimal("1.5"))] + ([] if refusal else [(2, Decimal("2.5"))])
        assert lake.cluster.query(f"SELECT id, price FROM {table} ORDER BY id") == expected, new_type


@pytest.mark.xfail(strict=False, reason="lk2 in journal/open-bugs.md")
def test_lk2_a_change_of_scale_keeps_the_values_of_a_branch(lake):
    hide_name_mapping(lake)
    for name, new_type in ("sales.control", "numeric(12, 2)"), ("sales.t", "numeric"):
        rows = pa.table({"id": [1, 2], "price": pa.array([Decimal("1.5"), Decimal("2.5")], pa.decimal128(9, 2))})
        table = lake.theirs.create_table(name, rows.schema)
        table.append(rows[:1])
        table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "audit").commit()
        lake.theirs.load_table(name).append(rows[1:], branch="audit")
        error_of(lake.cluster, f"ALTER TABLE lake.{name} ALTER COLUMN price TYPE {new_type}")  # It may be refused.
        found = lake.cluster.query(f"SELECT id, price FROM lake.{name} FOR VERSION AS OF 'audit' ORDER BY id")
        assert found == [(1, Decimal("1.5")), (2, Decimal("2.5"))], new_type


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


@pytest.mark.xfail(strict=False, reason="lk5 in journal/open-bugs.md")
def test_lk5_a_delayed_try_of_an_alter_does_not_undo_a_later_one(lake):
    for table, arrives in ("lake.sales.control", False), ("lake.sales.t", True):
        lake.cluster.query(f"CREATE TABLE {table} (id int, v int)")
        delayed = delay_next_commit(lake)
        if error_of(lake.cluster, f"ALTER TABLE {table} ALTER COLUMN v SET DEFAULT 1"):
            continue  # A change that is left in doubt may land at any time.
        lake.cluster.query(f"ALTER TABLE {table} ALTER COLUMN v SET DEFAULT 2")
        if arrives:
            delayed[0].forward()
        lake.cluster.query(f"INSERT INTO {table} (id) VALUES (1)")
        assert lake.cluster.value(f"SELECT v FROM {table}") == 2, table


@pytest.mark.xfail(strict=False, reason="lk6 in journal/open-bugs.md")
def test_lk6_an_insert_beside_a_narrowing_stores_no_value_that_the_column_cannot_hold(lake):
    lake.cluster.query("CREATE TABLE lake.sales.t (n int, s text)")
    altered = run_before_next_commit(lake, "ALTER TABLE lake.sales.t ALTER COLUMN n TYPE smallint, ALTER COLUMN s TYPE varchar(2)")
    insert = "INSERT INTO lake.sales.t VALUES (100000, 'abcdef')"
    refusal = error_of(lake.cluster, insert)
    if altered == [None]:
        assert error_of(lake.cluster, insert), "the control: afterwards the same insert is refused"
        assert refusal, lake.cluster.query("TABLE lake.sales.t")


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


@pytest.mark.xfail(strict=False, reason="lk8 in journal/open-bugs.md")
def test_lk8_a_table_that_was_upgraded_from_format_1_to_3_is_read(start_cluster, spark, tmp_path):
    cluster = start_cluster(workers=1)
    for name, first_format in ("control", 2), ("t", 1):
        spark.sql(f"CREATE TABLE folder.sales.{name} TBLPROPERTIES ('format-version' = '{first_format}') AS SELECT 1 AS n")
        spark.sql(f"ALTER TABLE folder.sales.{name} SET TBLPROPERTIES ('format-version' = '3')")
        assert spark.sql(f"TABLE folder.sales.{name}").count() == 1
        register(cluster, tmp_path / "sales" / name)
        assert cluster.query(f"TABLE {name}") == [(1,)]


@pytest.mark.xfail(strict=True, reason="lk10 in journal/open-bugs.md")
def test_lk10_drop_table_restrict_keeps_an_attached_table_that_a_view_reads(lake):
    for view, table in ("of_own", "public.t"), ("of_attached", "lake.sales.t"):
        lake.cluster.query(f"CREATE TABLE {table} AS SELECT 1 AS n")
        lake.cluster.query(f"CREATE VIEW {view} AS SELECT n FROM {table}")
        assert error_of(lake.cluster, f"DROP TABLE {table} RESTRICT"), f"{table} was dropped"
        assert lake.cluster.query(f"TABLE {view}") == [(1,)]


@pytest.mark.xfail(strict=True, reason="lk11 in journal/open-bugs.md")
def test_lk11_an_attached_table_is_created_with_the_options_of_its_layout(lake):
    for table in "public.t", "lake.sales.t":
        lake.cluster.query(f"CREATE TABLE {table} (a int, b int) WITH (partitioning = 'a', sorted_by = 'b')")
        assert "sorted_by = 'b'" in lake.cluster.value(f"SHOW CREATE TABLE {table}")
