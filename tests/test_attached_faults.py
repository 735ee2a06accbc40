"""Commits to another party's catalog when answers are lost, doubled or forged, and while its owner changes the table."""
import json
import os
import random
import secrets
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pyarrow as pa
import pytest
from harness import paths_under, wait_until
from harness.clients import new_user
from harness.s3 import CREDENTIALS
from lake.catalogs import KEYS
from lake.parties import Lake, Place, admits_doubt, error_of, kill_coordinator, refuse_staging
from lake.proxy import Proxy, is_commit, lose_the_answer, s3_error
from pyiceberg.exceptions import CommitFailedException
from pyiceberg.schema import Schema
from pyiceberg.table.update import AddSchemaUpdate, AddSnapshotUpdate, RemoveSnapshotRefUpdate, SetCurrentSchemaUpdate, SetSnapshotRefUpdate
from pyiceberg.types import NestedField, StringType
from test_exports import outage
from test_old_disks import restore_from, restore_on_new_machines

SEEDS = range(*map(int, os.environ.get("FAULTY_RUNS", "0:2").split(":")))


def expire_all_but_the_newest(lake, name="sales.t"):
    table = lake.theirs.load_table(name)
    older = [each.snapshot_id for each in table.snapshots() if each.snapshot_id != table.current_snapshot().snapshot_id]
    table.maintenance.expire_snapshots().by_ids(older).commit()


def wait_for_cleaning(lake):
    """The cleaning of failed writes begins in the order in which they end. So this fails one more, and waits for its files to go."""
    lake.make([0], "sales.later")
    before = lake.warehouse.keys()
    lake.catalog.once(is_commit, lambda _: (403, {}, b"{}"))
    assert error_of(lake.cluster, "INSERT INTO lake.sales.later VALUES (1)")
    wait_until(lambda: lake.warehouse.keys() <= before, "the files of a refused write to be deleted")


def test_a_write_does_not_land_after_its_right_was_revoked(lake):
    lake.make([1])
    login = new_user(lake.cluster, "none")
    for change in "INSERT INTO lake.sales.t VALUES (2)", "CREATE TABLE lake.sales.u AS SELECT 2 AS n":
        def revoke(request):
            lake.cluster.query(f"REVOKE ALL ON SCHEMA lake.sales FROM {login[0]}")
            was_revoked.set()
            return request.forward()

        was_revoked = threading.Event()
        lake.cluster.query(f"GRANT INSERT, CREATE ON SCHEMA lake.sales TO {login[0]}")
        lake.files.once(lambda request: request.method in ("PUT", "POST") and ".parquet" in request.path, revoke)
        with lake.cluster.connect(*login) as connection, pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(change)
        assert was_revoked.is_set()
    assert lake.their_numbers() == [1] and lake.theirs.list_tables("sales") == [("sales", "t")]


def test_a_grant_on_an_attached_catalog_does_not_commit_after_a_demotion(lake):
    login = new_user(lake.cluster, "administer")
    with lake.cluster.connect(*login) as connection:
        connection.execute(f"BEGIN; GRANT ALL ON CATALOG lake TO {login[0]}")
        lake.cluster.query(f"ALTER USER {login[0]} ROLE none")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("COMMIT")


def test_a_new_table_does_not_inherit_the_grants_of_one_that_was_dropped(lake):
    lake.make([1])
    login = new_user(lake.cluster, "none")
    lake.cluster.query(f"GRANT SELECT ON lake.sales.t TO {login[0]}")
    with lake.cluster.connect(*login) as connection:
        assert connection.execute("TABLE lake.sales.t").fetchall() == [(1,)]
        lake.cluster.query("DROP TABLE lake.sales.t")
        lake.cluster.query("CREATE TABLE lake.sales.t AS SELECT 2 AS n")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("TABLE lake.sales.t")


def test_whoever_creates_something_owns_it_until_another_engine_replaces_it(lake):
    login = new_user(lake.cluster, "none")
    lake.cluster.query(f"GRANT CREATE ON CATALOG lake TO {login[0]}")
    with lake.cluster.connect(*login) as connection:
        connection.execute("CREATE SCHEMA lake.mine")
        lake.make([1], "mine.theirs")
        assert connection.execute("TABLE lake.mine.theirs").fetchall() == [(1,)]
        for use in "TABLE lake.sales.t", "INSERT INTO lake.sales.t VALUES (2)", "DROP TABLE lake.sales.t":
            connection.execute("CREATE TABLE lake.sales.t AS SELECT 1::bigint AS n")
            connection.execute(use)
            lake.cluster.query("DROP TABLE IF EXISTS lake.sales.t")
            connection.execute("CREATE TABLE lake.sales.t (n bigint)")
            connection.execute(f"GRANT ALL ON lake.sales.t TO {login[0]}")
            lake.theirs.drop_table("sales.t")
            lake.make([7])
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(use)
            assert lake.our_numbers() == [7]
            lake.theirs.drop_table("sales.t")


@pytest.mark.parametrize("use", ["TABLE lake.mine.t", "INSERT INTO lake.mine.t VALUES (2)", "DROP TABLE lake.mine.t"])
def test_a_schema_that_another_engine_makes_again_is_not_its_first_makers(lake, use):
    login = new_user(lake.cluster, "none")
    lake.cluster.query(f"GRANT CREATE ON CATALOG lake TO {login[0]}")
    with lake.cluster.connect(*login) as connection:
        connection.execute("CREATE SCHEMA lake.mine")
        lake.theirs.drop_namespace("mine")
        lake.theirs.create_namespace("mine")
        lake.make([7], "mine.t")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(use)
    assert lake.their_numbers("mine.t") == [7]


def test_a_reader_of_a_dropped_table_does_not_end_the_rights_on_its_successor(lake):
    login = new_user(lake.cluster, "none")
    lake.cluster.query("CREATE TABLE lake.sales.t AS SELECT 1 AS n")
    with lake.cluster.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE lake.sales.t")
        for statement in "DROP TABLE lake.sales.t", "CREATE TABLE lake.sales.t AS SELECT 2 AS n", f"GRANT SELECT ON lake.sales.t TO {login[0]}":
            lake.cluster.query(statement)
        with suppress(psycopg.Error):
            reader.execute("TABLE lake.sales.t")
        reader.execute("ROLLBACK")
    with lake.cluster.connect(*login) as connection:
        assert connection.execute("TABLE lake.sales.t").fetchall() == [(2,)]


@pytest.mark.parametrize("is_dropped_here", [False, True])
def test_having_once_owned_a_name_gives_no_say_in_another_engines_list(lake, is_dropped_here):
    login = new_user(lake.cluster, "none")
    lake.cluster.query(f"GRANT CREATE, ALTER ON SCHEMA lake.sales TO {login[0]}")
    with lake.cluster.connect(*login) as connection:
        connection.execute("CREATE TABLE lake.sales.t (n bigint)")
        lake.cluster.query("""CREATE TABLE staff AS SELECT 2 AS n; CREATE VIEW v AS SELECT n FROM staff JOIN lake.sales.t USING (n);
                              GRANT SELECT ON v TO public""")
        connection.execute("DROP TABLE lake.sales.t") if is_dropped_here else lake.theirs.drop_table("sales.t")
        lake.make([1])
        connection.execute("DROP TABLE lake.sales.t")
        connection.execute("CREATE TABLE lake.sales.t AS SELECT 2::bigint AS n")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="has been replaced"):
            connection.execute("TABLE v")


def test_an_old_snapshot_can_create_a_table_and_grant_it(lake):
    login = new_user(lake.cluster, "none")
    lake.cluster.query(f"GRANT CREATE ON SCHEMA lake.sales TO {login[0]}")
    with lake.cluster.connect(*login) as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; CREATE TABLE lake.sales.t (n bigint)")
        connection.execute("GRANT SELECT ON lake.sales.t TO public; INSERT INTO lake.sales.t VALUES (1); COMMIT")
    assert lake.their_numbers() == [1]


@pytest.mark.parametrize("beginning", ["", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"], ids=["a new snapshot", "an old snapshot"])
def test_an_empty_table_in_the_place_of_a_list_shows_no_hidden_row(lake, beginning):
    """A catalog that cannot stage a table is given it at once."""
    refuse_staging(lake)
    lake.make([1], "sales.closed")
    login = new_user(lake.cluster, "none")
    lake.cluster.query(f"""CREATE TABLE t AS SELECT 1 AS n; CREATE VIEW v AS SELECT n FROM t WHERE n NOT IN (TABLE lake.sales.closed);
                           GRANT SELECT ON v TO {login[0]}; GRANT CREATE, ALTER ON SCHEMA lake.sales TO {login[0]}""")
    with lake.cluster.connect(*login) as connection:
        assert connection.execute("TABLE v").fetchall() == []
        connection.execute(beginning)
        connection.execute("DROP TABLE lake.sales.closed")
        connection.execute("CREATE TABLE lake.sales.closed (n bigint)")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="has been replaced"):
            connection.execute("TABLE v")
        connection.close()


def test_the_audit_trail_names_an_attached_table_whatever_its_schema_is_called(lake):
    for statement in "CREATE SCHEMA lake.pg_copy", "CREATE TABLE lake.pg_copy.t AS SELECT 1 AS n", "TABLE lake.pg_copy.t":
        lake.cluster.query(statement)
    assert lake.cluster.query("SELECT objects FROM system.audit WHERE sql = 'TABLE lake.pg_copy.t'") == [("lake.pg_copy.t",)]


@pytest.mark.parametrize("restore", [restore_from, restore_on_new_machines])
def test_restoring_a_backup_from_during_an_insert_deletes_none_of_its_files(lake, tmp_path, restore):
    lake.make([1])
    [store] = lake.cluster.stores
    lake.files.once(lambda request: request.method in ("PUT", "POST") and ".parquet" in request.path,
                    lambda request: store.copy_disk(tmp_path / "backup") and request.forward())
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    restore(lake.cluster, tmp_path / "backup")
    wait_for_cleaning(lake)
    assert lake.their_numbers() == [1, 2]


@pytest.mark.parametrize("is_completed", [True, False])
def test_restoring_a_backup_from_during_a_creation_leaves_its_table_whole_or_not_at_all(lake, tmp_path, is_completed):
    refuse_staging(lake)
    cluster, is_dead = lake.cluster, threading.Event()

    def back_up(request):
        cluster.stores[0].copy_disk(tmp_path / "backup")
        if not is_completed:
            cluster.query("CREATE SCHEMA given_up")
            kill_coordinator(cluster, is_dead)

    lake.files.once(lambda request: request.method == "PUT" and ".parquet" in request.path, back_up)
    error = error_of(cluster, "CREATE TABLE lake.sales.t AS SELECT 1::bigint AS n")
    assert error is None if is_completed else is_dead.wait(10)
    restore_from(cluster, tmp_path / "backup")
    wait_for_cleaning(lake)
    tables = lambda: {name for _, name in lake.theirs.list_tables("sales")} - {"later"}
    wait_until(lambda: tables() == ({"t"} if is_completed else set()), "an unfinished table to be dropped")
    assert not is_completed or lake.their_numbers() == [1]


def test_replacing_an_attached_table_shows_no_row_that_a_view_hides(lake):
    lake.make([1])
    login = new_user(lake.cluster, "none")
    view = "CREATE OR REPLACE VIEW v AS SELECT n FROM staff JOIN lake.sales.t USING (n)"
    lake.cluster.query(f"CREATE TABLE staff AS SELECT 2 AS n; {view}; GRANT SELECT ON v TO public; GRANT CREATE, ALTER ON SCHEMA lake.sales TO public")
    with lake.cluster.connect(*login) as connection:
        def replace():
            connection.execute("DROP TABLE lake.sales.t")
            connection.execute("CREATE TABLE lake.sales.t AS SELECT 2 AS n")
            return connection.execute("TABLE v").fetchall()

        with pytest.raises(psycopg.errors.DuplicateTable):
            connection.execute("CREATE TABLE lake.sales.t AS SELECT 2 AS n")
        assert connection.execute("TABLE v").fetchall() == []
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="has been replaced"):
            replace()
        lake.cluster.query(view)
        assert replace() == [(2,)]


def test_an_insert_keeps_the_counts_in_a_version_1_manifest_list(lake):
    lake.make([1], properties={"format-version": "1"})
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    lake.theirs.load_table("sales.t").transaction().upgrade_table_version(2).commit_transaction()
    assert lake.our_numbers() == [1, 2]
    lake.append([3])
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (4)")
    assert lake.their_numbers() == [1, 2, 3, 4]


@pytest.mark.parametrize("can_stage", [True, False])
def test_defaults_and_types_stay_with_their_columns_when_the_catalog_numbers_them_anew(lake, can_stage):
    can_stage or refuse_staging(lake)
    lake.cluster.query("""CREATE TABLE lake.sales.t (tags text[], price int DEFAULT 100, discount int DEFAULT 5,
                          exact timestamp, rough timestamp(0), id int PRIMARY KEY) PARTITION BY (discount)""")
    table = lake.theirs.load_table("sales.t")
    assert table.schema().find_field("price").field_id != 2, "the catalog kept our ids"
    assert table.spec().fields[0].source_id == table.schema().find_field("discount").field_id
    assert json.loads(table.properties["crossdock.key.t_pkey"])["field_ids"] == [table.schema().find_field("id").field_id]
    lake.cluster.query("INSERT INTO lake.sales.t (id, exact, rough) VALUES (1, '2020-01-01 00:00:00.7', '2020-01-01 00:00:00.7')")
    assert lake.cluster.query("SELECT price, discount, exact::text, rough::text FROM lake.sales.t") == [
        (100, 5, "2020-01-01 00:00:00.7", "2020-01-01 00:00:01")]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="keep_versions"):
        lake.cluster.query("CREATE TABLE lake.sales.kept (n int) WITH (keep_versions = 3)")


@pytest.mark.parametrize("format_version", ["1", "2"])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_a_commit_whose_answer_was_lost_lands_once_though_its_snapshot_has_expired(lake, format_version, is_deleted):
    lake.make([1], properties={"format-version": format_version})

    def answer_late(request):
        answer = lose_the_answer(request)
        if is_deleted:
            lake.theirs.load_table("sales.t").delete("n = 2")
        lake.append([3])
        expire_all_but_the_newest(lake)
        return answer

    lake.catalog.once(is_commit, answer_late)
    error = error_of(lake.cluster, "INSERT INTO lake.sales.t VALUES (2)")
    assert admits_doubt(error) if is_deleted else error is None
    assert lake.their_numbers() == ([1, 3] if is_deleted else [1, 2, 3])


def test_the_first_commit_to_a_version_1_table_lands_once_though_its_child_has_lost_its_parent(lake):
    """PyIceberg's catalogs erase the parent of a snapshot when it expires."""
    lake.theirs.create_table("sales.t", pa.schema({"n": pa.int64()}), properties={"format-version": "1"})

    def without_parents(request):
        status, headers, body = request.forward()
        loaded = json.loads(body)
        for snapshot in loaded["metadata"]["snapshots"]:
            snapshot.pop("parent-snapshot-id", None)
        return status, {}, json.dumps(loaded).encode()

    def answer_late(request):
        answer = lose_the_answer(request)
        lake.theirs.load_table("sales.t").delete("n = 2")
        lake.append([3])
        expire_all_but_the_newest(lake)
        lake.catalog.always(lambda request: request.method == "GET" and request.path.endswith("/tables/t"), without_parents)
        return answer

    lake.catalog.once(is_commit, answer_late)
    assert admits_doubt(error_of(lake.cluster, "INSERT INTO lake.sales.t VALUES (2)"))
    assert lake.their_numbers() == [3]


@pytest.mark.parametrize("name", ["sales.t", "sales.renamed"])
def test_the_files_of_a_commit_that_a_proxy_sent_twice_are_not_deleted(lake, name):
    lake.make([1])

    def send_twice(request):
        first, second = request.forward(), request.forward()
        assert (first[0], second[0]) == (200, 409)
        if name != "sales.t":
            lake.theirs.rename_table("sales.t", name)
        return second

    lake.catalog.once(is_commit, send_twice)
    error = error_of(lake.cluster, "INSERT INTO lake.sales.t VALUES (2)")
    wait_for_cleaning(lake)
    assert lake.their_numbers(name) == [1, 2]
    assert error is None or admits_doubt(error)


def test_a_commit_that_was_sent_again_has_deleted_its_first_manifest_list_when_it_ends(lake):
    lake.make([1])
    lake.catalog.once(is_commit, lambda _: (502, {}, b"{}"))
    lake.files.once(lambda request: request.method == "DELETE" or b"<Delete" in request.body, lambda _: time.sleep(1))
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    assert not lake.files.rules and sum("/snap-" in key for key in lake.warehouse.keys()) == 2


def test_a_manifest_list_that_could_not_be_deleted_at_once_is_deleted_later(lake):
    lake.make([1])
    lake.catalog.once(is_commit, lambda _: (502, {}, b"{}"))
    lake.files.once(lambda request: request.method == "DELETE" or b"<Delete" in request.body, lambda _: s3_error(403, "AccessDenied"))
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    assert not lake.files.rules
    wait_until(lambda: sum("/snap-" in key for key in lake.warehouse.keys()) == 2, "the list of the first try to be deleted")
    assert lake.their_numbers() == [1, 2]


@pytest.mark.parametrize("is_late", [False, True], ids=["at once", "late"])
def test_a_commit_keeps_its_files_if_it_lands_after_its_coordinator_died(lake, is_late):
    table = lake.theirs.create_table("sales.t", pa.schema([("n", pa.int64())]))
    requests, is_done = [], threading.Event()

    def die(request):
        requests.append(request)
        lake.cluster.coordinator.kill()
        assert is_late or request.forward()[0] == 200
        is_done.set()
        return 504, {}, b"{}"

    lake.catalog.once(is_commit, die)
    assert error_of(lake.cluster, "INSERT INTO lake.sales.t VALUES (2)") and is_done.wait(10)
    if is_late:
        # This takes the sequence number of our commit, which a catalog accepts all the same since it has no parent.
        other = lake.make([3], "sales.other").current_snapshot()
        branch = SetSnapshotRefUpdate(ref_name="audit", type="branch", snapshot_id=other.snapshot_id)
        lake.theirs.commit_table(table, (), (AddSnapshotUpdate(snapshot=other), branch))
    lake.cluster.restore()
    wait_for_cleaning(lake)
    assert not is_late or requests[0].forward()[0] == 200
    assert lake.their_numbers() == [2]


FAILING_CREATION = "CREATE TABLE lake.sales.t AS SELECT 1 / (100 - n) AS n FROM generate_series(1::bigint, 100) g(n)"


def test_a_table_that_is_created_after_a_failed_attempt_stays(lake):
    refuse_staging(lake)
    with lake.cluster.connect() as connection:
        # The catalog takes a moment to drop a table.
        lake.catalog.once(lambda request: request.method == "DELETE", lambda _: time.sleep(2))
        with pytest.raises(psycopg.errors.DivisionByZero):
            connection.execute(FAILING_CREATION)
        connection.execute("CREATE TABLE IF NOT EXISTS lake.sales.t (n bigint)")
        connection.execute("INSERT INTO lake.sales.t VALUES (5)")
    wait_until(lambda: any(method == "DELETE" for method, *_ in lake.catalog.seen), "the failed attempt's table to be dropped")
    assert lake.theirs.list_tables("sales") == [("sales", "t")]
    assert lake.their_numbers() == [5]


def test_a_creation_that_was_cut_short_is_not_taken_for_a_finished_one(lake):
    refuse_staging(lake)
    create = "CREATE TABLE IF NOT EXISTS lake.sales.t AS SELECT 1::bigint AS n"
    is_dead = threading.Event()
    lake.files.once(lambda request: request.method == "PUT" and ".parquet" in request.path, lambda _: kill_coordinator(lake.cluster, is_dead))
    assert error_of(lake.cluster, create) and is_dead.wait(10)
    lake.cluster.restore()
    lake.cluster.query(create)
    assert lake.our_numbers() == [1]
    wait_until(lambda: lake.theirs.list_tables("sales") == [("sales", "t")], "the successor to drop the unfinished table")


def replace_table(lake, field, rows):
    """What Spark's CREATE OR REPLACE TABLE commits. The table keeps its UUID, and a column of the same name its id."""
    updates = (AddSchemaUpdate(schema=Schema(field, schema_id=1)), SetCurrentSchemaUpdate(schema_id=-1), RemoveSnapshotRefUpdate(ref_name="main"))
    lake.theirs.commit_table(lake.theirs.load_table("sales.t"), (), updates)
    table = lake.theirs.load_table("sales.t")
    table.append(pa.Table.from_pylist(rows, table.schema().as_arrow()))


def test_an_insert_does_not_put_files_of_the_old_type_into_a_table_that_was_replaced(lake):
    lake.make([1])
    lake.catalog.once(is_commit, lambda _: replace_table(lake, NestedField(1, "n", StringType()), [{"n": "x"}]))
    error = error_of(lake.cluster, "INSERT INTO lake.sales.t VALUES (2)")
    assert lake.their_numbers() == (["x"] if error else ["2", "x"])


@pytest.mark.parametrize("body", [b"<html></html>", b"", b"{}"])
def test_an_answer_that_is_not_the_catalogs_does_not_acknowledge_a_commit(lake, body):
    """Something in between answers 200, and the request never reaches the catalog."""
    lake.make([1])
    lake.catalog.once(is_commit, lambda _: (200, {}, body))
    error = error_of(lake.cluster, "INSERT INTO lake.sales.t VALUES (2)")
    assert lake.their_numbers() == ([1] if error else [1, 2])


def test_a_gateway_without_a_route_does_not_acknowledge_a_drop(lake):
    lake.make([1])
    lake.catalog.once(lambda request: request.method == "DELETE", lambda _: (404, {}, b"no route"))
    assert error_of(lake.cluster, "DROP TABLE IF EXISTS lake.sales.t") or lake.theirs.list_tables("sales") == []


def test_a_drop_whose_second_copy_is_turned_away_does_not_end_in_a_plain_error(lake):
    lake.make([1])
    lake.catalog.once(lambda request: request.method == "DELETE", lambda request: request.forward() and (429, {}, b"{}"))
    lake.cluster.query("DROP TABLE lake.sales.t")
    assert lake.theirs.list_tables("sales") == []


def test_the_files_of_an_insert_whose_coordinator_dies_are_deleted(lake):
    lake.make([1])
    before, is_dead = lake.warehouse.keys(), threading.Event()

    def store_and_die(request):
        answer = request.forward()
        kill_coordinator(lake.cluster, is_dead)
        return answer

    lake.files.once(lambda request: request.method == "PUT" and ".parquet" in request.path, store_and_die)
    assert error_of(lake.cluster, "INSERT INTO lake.sales.t VALUES (2)") and is_dead.wait(10)
    assert lake.warehouse.keys() > before
    lake.cluster.restore()
    wait_until(lambda: lake.warehouse.keys() == before, "the successor to delete the file")


def test_an_insert_that_succeeds_leaves_no_file_of_a_losing_attempt_or_a_lost_race(lake):
    lake.make([1])
    lake.catalog.once(is_commit, lambda _: lake.append([3]))
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    table, client = lake.theirs.load_table("sales.t"), lake.server.client
    [ours] = [task.file.file_path for task in table.scan(row_filter="n = 2").plan_files()]
    # What attempts that had stalled write late.
    late = ours.removeprefix(f"s3://{lake.bucket}/").replace(".parquet", "-late.parquet")
    client.put_object(Bucket=lake.bucket, Key=late, Body=b"rows")
    client.create_multipart_upload(Bucket=lake.bucket, Key=late)
    lists = lambda: [key for key in lake.warehouse.keys() if "/snap-" in key]
    wait_until(lambda: late not in lake.warehouse.keys() and len(lists()) == 3, "the files to be deleted")
    wait_until(lambda: not client.list_multipart_uploads(Bucket=lake.bucket).get("Uploads"), "the upload to be aborted")
    assert lake.their_numbers() == [1, 2, 3]


def fail_after_writing_files(cluster, statement):
    """`statement` has a `{}` for its rows."""
    with cluster.connect() as connection, pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute("SET crossdock.task_bytes = 1048576")
        connection.execute(statement.format("SELECT n / (3000000 - n) AS n FROM generate_series(1, 3000000) s(n)"))


def owner_and_writer(start_cluster):
    owner, writer = start_cluster(workers=1), start_cluster(workers=1, cores=1)
    owner.query("CREATE TABLE t (n bigint)")
    writer.query(f"CREATE CATALOG lake '{owner.http_url}/iceberg' WITH (user = 'admin', password = '{owner.password}')")
    return owner, writer


def test_a_failed_write_to_another_clusters_table_leaves_no_file(start_cluster):
    owner, writer = owner_and_writer(start_cluster)
    fail_after_writing_files(writer, "INSERT INTO lake.public.t {}")
    has_files = lambda: any(file.suffix == ".parquet" for file in owner.table_files())
    wait_until(lambda: not has_files() or "NotImplemented" in writer.coordinator.log(), "the writer to clean up")
    assert "NotImplemented" not in writer.coordinator.log()
    wait_until(lambda: owner.value("SELECT count(*) FROM system.audit WHERE action = 'delete file'"), "proof that there were files")


def test_a_catalog_that_is_away_holds_up_no_other_cleaning(start_cluster, tmp_path):
    owner, writer = owner_and_writer(start_cluster)
    writer.query(f"CREATE LOCATION here '{tmp_path}' WITH (writable)")
    for _ in range(20):
        writer.query("INSERT INTO lake.public.t SELECT * FROM generate_series(1, 3)")
    owner.coordinator.pause()
    time.sleep(3)  # Those writes are then due to be cleaned again.
    fail_after_writing_files(writer, f"COPY ({{}}) TO '{tmp_path}/out'")
    wait_until(lambda: not paths_under(tmp_path, "*.parquet"), "the export's files to go", timeout_s=10)


def test_a_catalog_that_ignores_the_request_to_stage_shows_no_empty_table(lake):
    def create_at_once(request):
        request.body = request.body.replace(b'"stage-create":true', b'"stage-create":null')

    lake.catalog.always(lambda request: b'"stage-create":true' in request.body, create_at_once)
    assert isinstance(error_of(lake.cluster, FAILING_CREATION), psycopg.errors.DivisionByZero)
    assert ("sales", "t") not in lake.theirs.list_tables("sales")
    lake.cluster.query("CREATE TABLE lake.sales.t AS SELECT 1::bigint AS n")
    assert any(path.endswith("/tables/rename") for _, path, _ in lake.catalog.seen)
    wait_for_cleaning(lake)
    assert lake.their_numbers() == [1]


@pytest.mark.parametrize("staging", ["refused", "ignored"])
def test_a_creation_that_ends_in_a_plain_error_leaves_no_table(lake, staging):
    """The catalog makes the table at once, spells its column otherwise, and lets nobody drop it."""
    def create_at_once(request):
        request.body = request.body.replace(b'"stage-create":true', b'"stage-create":null')
        status, headers, body = request.forward()
        return status, headers, body.replace(b'"n"', b'"N"')

    if staging == "refused":
        refuse_staging(lake)
    lake.catalog.always(lambda request: b'"stage-create"' in request.body, create_at_once)
    lake.catalog.always(lambda request: request.method == "DELETE", lambda _: (403, {}, b"{}"))
    error = error_of(lake.cluster, "CREATE TABLE lake.sales.t (n int)")
    assert lake.theirs.list_tables("sales") == [("sales", "t")]
    assert not error or admits_doubt(error)


def test_a_commit_that_is_turned_away_can_be_cancelled_and_shows_as_failed(lake):
    lake.make([1])
    lake.catalog.always(is_commit, lambda _: (429, {}, b"{}"))
    insert = "INSERT INTO lake.sales.t VALUES (2)"
    with lake.cluster.connect() as connection, ThreadPoolExecutor(1) as threads:
        running = threads.submit(connection.execute, insert)
        wait_until(lambda: any(status == 429 for *_, status in lake.catalog.seen), "the commit to be turned away")
        connection.cancel()
        assert isinstance(running.exception(), psycopg.errors.QueryCanceled)
    assert lake.cluster.value("SELECT count(*) FROM system.queries WHERE sql = %s AND state = 'cancelled'", [insert]) >= 1


@pytest.mark.parametrize("sql", ["DROP TABLE lake.sales.t", "CREATE SCHEMA lake.reports", "CREATE TABLE lake.sales.u AS SELECT 1 AS n"],
                         ids=["drop", "schema", "create"])
def test_a_change_whose_answer_was_lost_does_not_end_in_a_plain_error(lake, sql):
    lake.make([1])
    before = lake.cluster.query("SELECT * FROM system.attached_tables"), lake.theirs.list_namespaces()
    refuse_staging(lake)
    lake.catalog.once(lambda request: request.method != "GET" and "/namespaces" in request.path, lose_the_answer)
    error = error_of(lake.cluster, sql)
    assert len(lake.catalog.rules) == 1, "no answer was lost"
    after = lake.cluster.query("SELECT * FROM system.attached_tables"), lake.theirs.list_namespaces()
    assert error is None or admits_doubt(error) or after == before, error


@pytest.mark.parametrize("branch", ["main", "audit"])
def test_an_insert_that_meets_a_writer_of_another_branch_tries_again(lake, branch):
    table = lake.make([1])
    table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "audit").commit()
    lake.catalog.once(is_commit, lambda _: lake.append([9], branch=branch))
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    assert lake.their_numbers().count(2) == 1


class Succession:
    """A cluster whose coordinator can be cut off from its store, and from nothing else, and then be replaced."""

    def __init__(self, start_cluster, server):
        bucket, self.proxy = f"store-{secrets.token_hex(4)}", Proxy(server.url)
        server.client.create_bucket(Bucket=bucket)
        self.cluster = start_cluster(start=False, store_urls=[f"s3://{bucket}/crossdock"], environment=CREDENTIALS | {"AWS_ENDPOINT_URL": server.url})
        self.cluster.coordinator.environment = self.cluster.environment | {"AWS_ENDPOINT_URL": self.proxy.url}
        self.cluster.restore()

    def replace(self):
        """Returns once the successor has acknowledged a write."""
        cluster = self.cluster
        self.proxy.always(lambda _: True, lambda _: s3_error(500, "InternalError"))
        cluster.coordinator.should_run = False
        successor = cluster.add_silent_successor().start()

        def takes_a_write():
            with suppress(psycopg.OperationalError), psycopg.connect(cluster.url().replace(cluster.host, successor.host), autocommit=True) as connection:
                return connection.execute("CREATE SCHEMA IF NOT EXISTS later")

        wait_until(takes_a_write, "the successor")


def test_a_coordinator_that_was_replaced_commits_nothing_to_another_catalog(start_cluster, seaweedfs, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    succession = Succession(start_cluster, seaweedfs)
    lake = Lake(succession.cluster, seaweedfs)
    lake.make([1])

    def turn_away(_):
        """The first try is refused for certain. The next is sent after the successor has taken over."""
        succession.replace()
        # The old coordinator can reach its store again once it has begun that try.
        lake.catalog.once(lambda _: True, lambda _: None)
        lake.catalog.once(lambda _: True, lambda _: succession.proxy.rules.clear())
        return 429, {}, b"{}"

    lake.catalog.once(is_commit, turn_away)
    assert error_of(lake.cluster, "INSERT INTO lake.sales.t VALUES (2)")
    assert not lake.catalog.rules
    assert lake.their_numbers() == [1]


def tagged_table(lake, format_version, tag):
    """The tag is on the second of three versions."""
    lake.make([1], properties={"format-version": format_version})
    lake.append([2])
    table = lake.theirs.load_table("sales.t")
    table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, tag).commit()
    lake.append([3])
    return lake.theirs.load_table("sales.t")


@pytest.mark.parametrize("format_version, tag", [("1", "audited"), ("2", "1")])
def test_a_tag_is_found_in_any_format_version_and_whatever_its_name(lake, format_version, tag):
    table = tagged_table(lake, format_version, tag)
    assert lake.our_numbers(f"lake.sales.t FOR VERSION AS OF '{tag}'") == [1, 2]
    with lake.cluster.connect() as connection:
        connection.execute(f"CREATE LOCATION theirs 's3://{lake.bucket}' WITH ({KEYS}, endpoint = '{lake.server.url}')")
        connection.execute("CREATE SCHEMA private; SET search_path = private")
        connection.execute(f"CALL register_table(adopted, '{table.metadata_location}')")
        connection.execute("CALL expire_versions(adopted, 1)")
    assert lake.our_numbers(f"private.adopted FOR VERSION AS OF '{tag}'") == [1, 2]


def test_a_table_that_was_dropped_and_made_again_is_read_anew(lake):
    """This catalog numbers its metadata files v1, v2 and so on, so both tables have the same metadata location."""
    options = {"location": f"s3://{lake.bucket}/sales/t"}
    lake.make([1, 2, 3], **options)
    assert lake.our_numbers() == [1, 2, 3]
    old_files = {item["Key"]: lake.server.client.get_object(Bucket=lake.bucket, Key=item["Key"])["Body"].read()
                 for item in lake.server.client.list_objects_v2(Bucket=lake.bucket)["Contents"] if item["Key"].endswith((".avro", ".parquet"))}
    lake.theirs.drop_table("sales.t")
    lake.make([7, 8], **options)
    # Most catalogs leave a dropped table's files. This one deletes them, and the query then fails with XX001.
    for key, body in old_files.items():
        lake.server.client.put_object(Bucket=lake.bucket, Key=key, Body=body)
    assert lake.their_numbers() == [7, 8]
    assert lake.our_numbers() == [7, 8]


def test_a_query_that_names_an_attached_table_in_two_ways_reads_one_version_of_it(lake):
    lake.make([1])

    def append_after_the_load(request):
        answer = request.forward()
        lake.append([2])
        return answer

    lake.catalog.once(lambda request: request.method == "GET" and "/tables/t" in request.path, append_after_the_load)
    both = "SELECT (SELECT count(*) FROM lake.sales.t), (SELECT count(*) FROM lake.sales.t FOR VERSION AS OF 'main')"
    assert lake.cluster.query(both) in ([(1, 1)], [(2, 2)])
    assert not lake.catalog.rules and lake.cluster.query(both) == [(2, 2)]


def test_repeatable_read_holds_for_an_attached_table_and_shows_its_own_inserts(lake):
    lake.make([1])
    with lake.cluster.connect() as connection:
        numbers = lambda: [n for n, in connection.execute("SELECT n FROM lake.sales.t ORDER BY n")]
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert numbers() == [1]
        connection.execute("INSERT INTO lake.sales.t VALUES (2)")
        lake.append([3])
        assert numbers() == numbers() == [1, 2]
        connection.execute("INSERT INTO lake.sales.t VALUES (4)")
        assert numbers() == [1, 2, 4]
        connection.execute("COMMIT")
    with lake.cluster.connect() as connection:
        assert numbers() == [1, 2, 3, 4]
        connection.execute("BEGIN")
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="cannot lock"):
            connection.execute("SELECT * FROM lake.sales.t FOR UPDATE")


def test_repeatable_read_sees_attached_tables_as_they_were_at_the_first_statement(lake):
    for name in "appended", "written", "expired", "again", "again_empty", "replaced", "emptied":
        lake.make([1], f"sales.{name}")
    lake.theirs.create_table("sales.empty", pa.schema([("n", pa.int64())]))
    with lake.cluster.connect() as connection:
        numbers = lambda name: [n for n, in connection.execute(f"SELECT n FROM lake.sales.{name} ORDER BY n")]
        names = "appended", "written", "expired", "again", "again_empty", "replaced", "emptied", "empty"
        connection.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM {', '.join(f'lake.sales.{name}' for name in names)} LIMIT 0")
        connection.execute("INSERT INTO lake.sales.written VALUES (0)")
        for name in "appended", "written", "expired", "empty", "replaced":
            lake.append([2], f"sales.{name}")
        lake.append([3], "sales.appended")
        expire_all_but_the_newest(lake, "sales.expired")
        lake.theirs.drop_table("sales.again")
        lake.make([2], "sales.again")
        lake.theirs.drop_table("sales.again_empty")
        lake.theirs.create_table("sales.again_empty", pa.schema([("n", pa.int64())]))
        schema = AddSchemaUpdate(schema=Schema(NestedField(2, "n", StringType()), schema_id=1))
        for name, updates in ("replaced", (schema, SetCurrentSchemaUpdate(schema_id=-1))), ("emptied", ()):
            lake.theirs.commit_table(lake.theirs.load_table(f"sales.{name}"), (), (*updates, RemoveSnapshotRefUpdate(ref_name="main")))
        assert [numbers("appended"), numbers("written"), numbers("empty")] == [[1], [0, 1], []]
        assert [numbers(name) for name in ("expired", "replaced", "emptied")] == [[1]] * 3
        connection.execute("SAVEPOINT s")
        for name in "again", "again_empty":
            with suppress(psycopg.errors.DataCorrupted):  # A catalog may delete the files of a dropped table.
                assert numbers(name) == [1]
            connection.execute("ROLLBACK TO s")
        connection.execute("COMMIT")
        assert numbers("appended") == [1, 2, 3]


def test_repeatable_read_leaves_out_another_sessions_insert_at_once_and_sees_the_tables_that_it_made(lake):
    for name in "sales.t", "sales.old":
        table = lake.make([1], name, properties={"format-version": "1" if name == "sales.old" else "2"})
    table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "kept").commit()
    with lake.cluster.connect() as connection:
        numbers = lambda name: [n for n, in connection.execute(f"SELECT n FROM lake.sales.{name} ORDER BY n")]
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM lake.sales.t, lake.sales.old, lake.sales.old FOR VERSION AS OF 'kept' AS kept")
        lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
        connection.execute("""CREATE TABLE lake.sales.made AS SELECT 5 AS n; CREATE TABLE lake.sales.no_rows AS SELECT 5 AS n WHERE false;
                              CREATE TABLE lake.sales.bare (n int); CREATE TABLE lake.sales.filled (n int);
                              INSERT INTO lake.sales.filled VALUES (6); CREATE TABLE lake.sales.taken (n bigint)""")
        read = {"t": [1], "old": [1], "old FOR VERSION AS OF 'kept'": [1], "made": [5], "no_rows": [], "bare": [], "filled": [6]}
        assert {name: numbers(name) for name in read} == read
        lake.append([7], "sales.taken")
        assert numbers("taken") == []
        connection.close()


def test_a_schema_and_a_table_name_our_own_table_before_an_attached_one(lake):
    lake.make([1])
    lake.cluster.query("CREATE SCHEMA sales; CREATE TABLE sales.t AS SELECT n FROM generate_series(1, 3) s(n)")
    lake.cluster.query("DELETE FROM sales.t WHERE EXISTS (SELECT FROM lake.sales.t WHERE lake.sales.t.n = sales.t.n)")
    assert lake.cluster.query("SELECT sales.t.*, lake.sales.t.n FROM lake.sales.t, sales.t ORDER BY 1") == [(2, 1), (3, 1)]
    assert lake.cluster.query("SELECT sales.t.n FROM lake.sales.t") == [(1,)]
    with pytest.raises(psycopg.errors.UndefinedTable):
        lake.cluster.query("DELETE FROM sales.t AS ours WHERE EXISTS (SELECT FROM lake.sales.t WHERE lake.sales.t.n = sales.t.n)")


def nested_table(lake):
    lake.theirs.create_namespace(("sales", "eu"))
    lake.make([1], ("sales", "eu", "t"))


def test_a_table_of_a_nested_namespace_is_listed_once(lake):
    """This catalog names namespaces of every depth when it is asked for those at the top."""
    nested_table(lake)
    assert lake.cluster.query("SELECT * FROM system.attached_tables") == [("lake", "sales.eu", "t")]


def test_a_listing_that_fails_does_not_hide_tables(lake):
    nested_table(lake)
    lake.catalog.always(lambda request: request.path.endswith("/namespaces"), lambda _: (200, {}, b'{"namespaces": [["sales"]]}'))
    assert lake.cluster.query("SELECT * FROM system.attached_tables") == [("lake", "sales.eu", "t")]
    lake.catalog.always(lambda request: "parent=" in request.path, lambda _: (503, {}, b"{}"))
    with suppress(psycopg.errors.IoError):
        assert lake.cluster.query("SELECT * FROM system.attached_tables") == [("lake", "sales.eu", "t")]


def test_a_namespace_of_one_level_may_have_a_dot_in_its_name(start_cluster):
    """Our own catalog has such namespaces."""
    cluster = start_cluster(workers=1)
    cluster.query('CREATE SCHEMA "eu.sales"; CREATE TABLE "eu.sales".t AS SELECT 1 AS n')
    cluster.query(f"CREATE CATALOG own '{cluster.http_url}/iceberg' WITH (user = 'admin', password = '{cluster.password}')")
    assert cluster.query("SELECT * FROM system.attached_tables") == [("own", "eu.sales", "t")]
    assert cluster.query('SELECT n FROM own."eu.sales".t') == [(1,)]


class Mischief:
    """Loses, delays, doubles and forges a share of the requests that pass through some proxies."""

    def __init__(self, seed, *proxies):
        self.random, self.done, self.late = random.Random(seed), Counter(), []
        self.is_on = True
        for proxy in proxies:
            proxy.always(self.chooses, self.act)

    def chooses(self, request):
        is_change = request.method in ("POST", "DELETE") and "/v1/" in request.path
        return self.is_on and self.random.random() < (0.4 if is_change else 0.04)

    def act(self, request):
        faults = ["lose the request", "lose the answer", "double", "delay", "deliver late"]
        # An object store's word that it has stored a file is believed.
        fault = self.random.choice(faults + ["forge", "no route"] * ("/v1/" in request.path))
        self.done[fault] += 1
        if fault == "delay":
            return time.sleep(self.random.random() / 4)
        if fault == "deliver late":
            self.late.append(threading.Timer(self.random.random() / 2, request.forward))
            self.late[-1].start()
        if fault in ("lose the answer", "double"):
            request.forward()
        return {"double": None, "forge": (200, {}, b"{}"), "no route": (404, {}, b"")}.get(fault, (504, {}, b""))

    def stop(self):
        self.is_on = False
        for delivery in self.late:
            delivery.join()


@pytest.mark.parametrize("seed", SEEDS)
def test_random_writes_through_a_faulty_proxy_land_once_or_say_that_they_did_not(lake, seaweedfs, seed):
    """`FAULTY_RUNS=0:50` tries more seeds. Odd ones have a table of format version 1, in a catalog that cannot stage."""
    cluster, place = lake.cluster, Place(lake.cluster, seaweedfs.client, seaweedfs.url)
    lake.make([0], properties={"format-version": str(2 - seed % 2)})
    if seed % 2:
        refuse_staging(lake)
    mischief, choices = Mischief(seed, lake.catalog, lake.files, place.proxy), random.Random(seed)
    statements = {"insert": "INSERT INTO lake.sales.t VALUES ({n})",
                  "create": "CREATE TABLE lake.sales.t{n} AS SELECT {n}::bigint AS n",
                  "export": "COPY (SELECT i AS n, i % 3 AS k FROM generate_series(1, 9) g(i)) TO '{url}/out{n}' (PARTITION_BY (k))"}
    writes = {n: choices.choice(["insert", "insert", "create", "export"]) for n in range(1, 61)}
    appended, is_over = [0], threading.Event()

    def write_as_the_owner():
        while not is_over.wait(0.3):
            with suppress(CommitFailedException):
                lake.append([number := -len(appended)])
                appended.append(number)
                if number % 3 == 0:
                    expire_all_but_the_newest(lake)

    with ThreadPoolExecutor(4) as threads:
        owner = threads.submit(write_as_the_owner)
        try:
            errors = dict(zip(writes, threads.map(lambda n: error_of(cluster, statements[writes[n]].format(n=n, url=place.url)), writes)))
        finally:
            is_over.set()
        owner.result()
    mischief.stop()
    assert len(mischief.done) >= 6 and list(errors.values()).count(None) >= 15, (mischief.done, errors)
    wait_for_cleaning(lake)

    rows, tables = Counter(lake.their_numbers()), lake.theirs.list_tables("sales")
    assert [rows.pop(number, 0) for number in appended] == [1] * len(appended)
    for n, kind in writes.items():
        if kind == "insert":
            times = rows.pop(n, 0)
        elif kind == "create":
            times = ("sales", f"t{n}") in tables
            assert not times or lake.their_numbers(f"sales.t{n}") == [n]
        else:
            read = f"SELECT n FROM '{place.url}/out{n}' ORDER BY n"
            times = not isinstance(error_of(cluster, read), psycopg.errors.UndefinedTable)
            assert not times or cluster.query(read) == [(number,) for number in range(1, 10)]
        assert times in ([1] if errors[n] is None else [0, 1] if admits_doubt(errors[n]) else [0]), (kind, n, errors[n])
    assert not rows
    place.proxy.stop()


def test_a_catalog_that_throttles_and_cannot_vend_credentials_is_read_with_the_keys_that_were_given(lake):
    lake.make([1])
    is_about_table = lambda request: "/tables/" in request.path
    asks_for_keys = lambda request: is_about_table(request) and "x-iceberg-access-delegation" in map(str.lower, request.headers)
    for _ in range(6):
        lake.catalog.once(is_about_table, lambda _: (429, {}, b"{}"))
    lake.catalog.always(asks_for_keys, lambda _: (400, {}, b'{"error": {"type": "IllegalArgumentException"}}'))
    assert lake.our_numbers() == [1]
    assert Counter(status for *_, status in lake.catalog.seen) >= Counter({429: 6, 400: 1})


def test_a_table_is_read_after_its_former_partition_column_was_dropped(lake):
    def with_void_field(request):
        status, _, body = request.forward()
        loaded, fields = json.loads(body), [{"name": "depot", "transform": "void", "source-id": 2, "field-id": 1000}]
        loaded["metadata"]["partition-specs"].append({"spec-id": 1, "fields": fields})
        loaded["metadata"] |= {"default-spec-id": 1, "last-partition-id": 1000, "last-column-id": 2}
        changed.append(request)
        return status, {}, json.dumps(loaded).encode()

    changed = []
    lake.make([1, 2])
    lake.catalog.always(lambda request: "/tables/" in request.path, with_void_field)
    assert lake.our_numbers() == [1, 2] and changed
    assert lake.cluster.query("SELECT n FROM lake.sales.t WHERE n = 2") == [(2,)]


def test_an_insert_outlasts_an_outage_while_its_manifests_are_written(lake):
    lake.make([1])
    lake.files.always(lambda request: request.method == "PUT" and ".avro" in request.path, outage(30))
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    assert lake.their_numbers() == [1, 2]
    assert any(status >= 500 for *_, status in lake.files.seen)


SLOW_DOWN = b'{"error": {"message": "busy", "type": "SlowDownException", "code": 503}}'


@pytest.mark.parametrize("headers, body", [({}, SLOW_DOWN), ({"Retry-After": "5"}, b"")])
def test_a_query_waits_for_a_catalog_that_throttles_by_503(lake, headers, body):
    lake.make([1])
    for _ in range(7):  # The pauses after so many take 6 s.
        lake.catalog.once(lambda _: True, lambda _: (503, headers, body))
    assert lake.our_numbers() == [1]
    assert not lake.catalog.rules


def test_a_commit_that_is_told_to_slow_down_by_503_may_still_land(lake):
    lake.make([1])
    held = []
    lake.catalog.once(is_commit, lambda request: held.append(request) or (503, {"Retry-After": "1"}, SLOW_DOWN))
    lake.catalog.once(is_commit, lambda _: (403, {}, b"{}"))
    assert admits_doubt(error_of(lake.cluster, "INSERT INTO lake.sales.t VALUES (2)"))
    wait_for_cleaning(lake)
    assert held[0].forward()[0] == 200
    assert lake.their_numbers() == [1, 2]
