"""What other tools do through our Iceberg catalog harms no version, transaction or cursor."""
import json
import secrets
import time
from contextlib import nullcontext

import boto3
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from botocore.config import Config
from botocore.exceptions import ClientError
from harness import wait_until
from harness.clients import http, new_user
from harness.clock import ShiftedClock
from harness.s3 import ACCESS_KEY, REGION, SECRET_KEY
from pyiceberg.catalog.sql import SqlCatalog
from pyiceberg.exceptions import BadRequestError, CommitFailedException, ForbiddenError, RESTError
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.table.update import SetSnapshotRefUpdate
from pyiceberg.typedef import Record
from test_iceberg import catalog_of, commit_deletes, no_proxy, write_parquet  # noqa: F401


@pytest.fixture
def s(cluster):
    """The name of a new schema, which is dropped afterwards."""
    cluster.query(f"CREATE SCHEMA {(name := f's{secrets.token_hex(4)}')}")
    yield name
    cluster.query(f"DROP SCHEMA {name} CASCADE")


@pytest.fixture
def session(cluster, s):
    with cluster.connect() as connection:
        connection.execute(f"SET search_path = {s}")
        yield connection


def rows(connection, sql):
    return sorted(connection.execute(sql).fetchall(), key=repr)


def add_files(table, source, snapshot_id=None):
    """Appends the data files of `source` where they lie, as `add_files` does in Spark and PyIceberg."""
    files = [task.file for task in source.scan(snapshot_id=snapshot_id).plan_files()]
    with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
        for file in files:
            append.append_data_file(file)


def move_branch(name, snapshot_id):
    return SetSnapshotRefUpdate(ref_name=name, type="branch", snapshot_id=snapshot_id)


def wait_for_a_sweep(cluster, s):
    """The sweeper looks at everything in each pass. So once it has deleted two tables in turn, a whole pass has begun and ended."""
    for _ in range(2):
        cluster.query(f"CREATE TABLE {s}.swept AS SELECT 1 AS n")
        table = catalog_of(cluster).load_table(f"{s}.swept")
        cluster.query(f"DROP TABLE {s}.swept")
        wait_until(lambda: not table.io.new_input(table.metadata_location).exists(), "the sweeper")


def bucket_of(table, **options):
    """An S3 client with the keys that the catalog gave with `table`, and the table's folder in the bucket `crossdock`."""
    keys = table.io.properties
    client = boto3.client("s3", endpoint_url=keys["s3.endpoint"], aws_access_key_id=keys["s3.access-key-id"],
                          aws_secret_access_key=keys["s3.secret-access-key"], region_name="us-east-1", **options)
    return client, table.location().removeprefix("s3://crossdock/")


def begin_upload(client, key, *parts):
    """Returns the arguments of the request that completes it."""
    upload = {"Bucket": "crossdock", "Key": key}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    sent = [{"PartNumber": number, "ETag": client.upload_part(**upload, PartNumber=number, Body=part)["ETag"]} for number, part in enumerate(parts, 1)]
    return upload | {"MultipartUpload": {"Parts": sent}}


def post(cluster, route, body):
    return http(f"{cluster.http_url}/iceberg/v1/{route}", ("admin", cluster.password), json.dumps(body), {"Content-Type": "application/json"})


def test_a_commit_cannot_take_in_a_file_of_another_table(cluster, session, s):
    session.execute("CREATE TABLE staging AS SELECT 1::bigint AS id; CREATE TABLE facts (id bigint)")
    catalog = catalog_of(cluster)
    with pytest.raises(RESTError, match="belongs to another table"):
        add_files(catalog.load_table(f"{s}.facts"), catalog.load_table(f"{s}.staging"))
    assert rows(session, "SELECT * FROM facts") == []


def test_a_commit_cannot_name_a_file_by_a_path_that_leads_out_of_its_table(start_cluster, bucket):
    cluster = start_cluster(workers=1, **bucket.cluster_options)
    cluster.query("CREATE TABLE t (id bigint)")
    keys = {"s3.endpoint": bucket.url, "s3.access-key-id": ACCESS_KEY, "s3.secret-access-key": SECRET_KEY, "s3.region": REGION}
    table = catalog_of(cluster, **keys).load_table("public.t")
    for way_up in "../../../", "..\\..\\..\\":
        file = DataFile.from_args(content=DataFileContent.DATA, file_path=f"{table.location()}/data/{way_up}catalog/root.json",
                                  file_format=FileFormat.PARQUET, partition=Record(), record_count=1, file_size_in_bytes=10)
        file.spec_id = 0
        with pytest.raises(RESTError, match="lies outside"), table.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(file)


def test_a_commit_can_add_a_file_again_only_while_some_version_keeps_it(cluster, session, s):
    session.execute("CREATE TABLE t AS SELECT 1::bigint AS id")
    load = lambda: catalog_of(cluster).load_table(f"{s}.t")
    first = load()
    session.execute("DELETE FROM t")
    add_files(load(), first)
    assert rows(session, "SELECT * FROM t") == [(1,)]
    session.execute("DELETE FROM t")
    table = load()
    table.maintenance.expire_snapshots().by_ids([old.snapshot_id for old in table.snapshots() if old != table.current_snapshot()]).commit()
    with pytest.raises(CommitFailedException, match="about to be deleted"):
        add_files(load(), first)
    # Nor can a branch start from the version that has expired.
    revived = first.current_snapshot().model_copy(update={"snapshot_id": 7, "sequence_number": 9, "timestamp_ms": int(time.time() * 1000)})
    status, reply = post(cluster, f"namespaces/{s}/tables/t", {"requirements": [], "updates": [
        {"action": "add-snapshot", "snapshot": json.loads(revived.model_dump_json())}]})
    assert status == 409, reply


def test_a_commit_cannot_bring_back_a_file_of_an_earlier_write_that_was_restored(start_cluster):
    """A request to delete it may still be on its way."""
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1::bigint AS id")
    [file] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    backup, [task] = file.read_bytes(), catalog_of(cluster).load_table("public.t").scan().plan_files()
    cluster.query("TRUNCATE t")
    cluster.query("CALL expire_versions(t, 1)")
    wait_until(lambda: b'"successor"' not in (cluster.stores[0].dir / "objects/catalog/root.json").read_bytes(), "the sweeper")
    assert not file.exists()
    file.parent.mkdir(exist_ok=True)
    file.write_bytes(backup)
    with pytest.raises(BadRequestError, match="folder of an earlier write"):
        catalog_of(cluster).load_table("public.t").add_files([task.file.file_path])


@pytest.mark.parametrize("spell, refusal", [
    (lambda url: url.replace("s3:", "s3a:"), "not how the cluster names"),
    (lambda url: f"{url}/", "not how the cluster names"),
    (lambda url: url.replace("/data/", "/data/../data/"), "lies outside"),
], ids=["s3a", "final slash", "dots"])
def test_a_commit_cannot_name_a_file_by_another_spelling(cluster, session, s, spell, refusal):
    """The file would not be known to be live, and could be deleted."""
    session.execute("CREATE TABLE t (id bigint)")
    table = catalog_of(cluster).load_table(f"{s}.t")
    table.append(pa.table({"id": [1]}))
    [task] = table.scan().plan_files()
    table.delete()
    task.file[1] = spell(task.file.file_path)
    with pytest.raises((BadRequestError, ForbiddenError), match=refusal):
        with table.transaction() as transaction, transaction.update_snapshot().fast_append() as append:
            append.append_data_file(task.file)


def test_a_request_that_outgrows_its_users_memory_is_told_to_slow_down(start_cluster):
    cluster = start_cluster(workers=0, coordinator_options=["--client-memory", "16MiB"])
    cluster.query("CREATE TABLE t (id bigint)")
    table = catalog_of(cluster).load_table("public.t")
    client, folder = bucket_of(table, config=Config(retries={"total_max_attempts": 1}))
    with pytest.raises(ClientError, match="SlowDown") as refused:
        client.delete_objects(Bucket="crossdock", Delete={"Objects": [{"Key": f"{folder}/data/{'x' * 3000}"}] * 1000})
    assert refused.value.response["ResponseMetadata"]["HTTPStatusCode"] == 503


def test_a_commit_that_names_a_missing_file_is_refused(cluster, session, s):
    session.execute("CREATE TABLE t AS SELECT 1::bigint AS id")
    table = catalog_of(cluster).load_table(f"{s}.t")
    deletes = write_parquet(table, "deletes", {("id", 1): pa.array([1])})
    deletes["file_path"] += ".absent"
    with pytest.raises(RESTError, match="does not exist"):
        commit_deletes(table, content=DataFileContent.EQUALITY_DELETES, equality_ids=[1], **deletes)
    assert rows(session, "SELECT * FROM t") == [(1,)]


@pytest.mark.parametrize("move", ["publish", "roll back"])
def test_an_open_update_does_not_undo_a_move_of_the_main_branch(cluster, session, s, move):
    """The delete file is committed before the UPDATE begins, and the branch is moved onto it, or off it, afterwards."""
    session.execute("CREATE TABLE t AS SELECT n::bigint AS id, 0 AS v FROM generate_series(1, 2) AS s(n)")
    table = catalog_of(cluster).load_table(f"{s}.t")
    without = table.current_snapshot().snapshot_id
    commit_deletes(table, content=DataFileContent.EQUALITY_DELETES, equality_ids=[1], **write_parquet(table, "deletes", {("id", 1): pa.array([1])}))
    deleted = table.refresh().current_snapshot().snapshot_id
    start, end = (without, deleted) if move == "publish" else (deleted, without)
    table.catalog.commit_table(table, (), (move_branch("main", start),))
    session.execute("BEGIN; UPDATE t SET v = 1 WHERE id = 2")
    table.catalog.commit_table(table, (), (move_branch("main", end),))
    with pytest.raises(psycopg.errors.SerializationFailure):
        session.execute("COMMIT")
    assert rows(session, "SELECT id FROM t") == ([(2,)] if move == "publish" else [(1,), (2,)])


@pytest.mark.parametrize("change", [
    "UPDATE t SET v = 1", "DELETE FROM t WHERE id < 4", "MERGE INTO t USING (SELECT 2 AS k) s ON k = id WHEN MATCHED THEN UPDATE SET v = 1"])
@pytest.mark.parametrize("rolls_back", [True, False])
def test_an_open_change_conflicts_with_a_rollback_even_after_the_versions_between_have_expired(cluster, session, s, change, rolls_back):
    session.execute("CREATE TABLE t AS SELECT n::bigint AS id, 0 AS v FROM generate_series(1, 2) AS s(n)")
    table = catalog_of(cluster).load_table(f"{s}.t")
    first = table.current_snapshot().snapshot_id
    commit_deletes(table, content=DataFileContent.EQUALITY_DELETES, equality_ids=[1], **write_parquet(table, "deletes", {("id", 1): pa.array([1])}))
    session.execute(f"BEGIN; {change}")
    if rolls_back:
        table.catalog.commit_table(table.refresh(), (), (move_branch("main", first),))
    for sql in f"INSERT INTO {s}.t VALUES (8, 0)", f"INSERT INTO {s}.t VALUES (9, 0)", f"CALL expire_versions({s}.t, 1)":
        cluster.query(sql)
    assert len(table.refresh().snapshots()) == 1
    with pytest.raises(psycopg.errors.SerializationFailure) if rolls_back else nullcontext():
        session.execute("COMMIT")
    assert rows(session, "SELECT id FROM t WHERE v = 0") == [(1,), (2,)] * rolls_back + [(8,), (9,)]


def test_jsonb_that_another_tool_writes_is_compared_by_its_value(cluster, session, s):
    session.execute("""CREATE TABLE t (id bigint, body jsonb, plain json); INSERT INTO t VALUES (1, '{"a": 2, "b": 1}', '{}')""")
    table = catalog_of(cluster).load_table(f"{s}.t")
    table.append(pa.table({"id": [2], "body": ['{"b":1,   "a":2}'], "plain": ["not JSON"]}))
    assert rows(session, """SELECT id FROM t WHERE body = '{"a":2,"b":1}'""") == [(1,), (2,)]
    assert rows(session, "SELECT body::text, count(*) FROM t GROUP BY body") == [('{"a": 2, "b": 1}', 2)]
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match="plain"):
        session.execute("SELECT json_agg(plain) FROM t")


@pytest.mark.parametrize("partitioning", ["", "PARTITION BY (code)"])
def test_padding_that_another_tool_writes_does_not_count_in_a_char_column(cluster, session, s, partitioning):
    session.execute(f"CREATE TABLE t (id bigint, code char(4)) {partitioning}; INSERT INTO t VALUES (1, 'ab')")
    table = catalog_of(cluster).load_table(f"{s}.t")
    table.append(pa.table({"id": [2], "code": ["ab  "]}))
    table.append(pa.table({"id": [3, 4], "code": ["ab ", "ab\t"]}))
    assert rows(session, "SELECT id FROM t WHERE code = 'ab'") == [(1,), (2,), (3,)]
    assert rows(session, "SELECT length(code), count(*) FROM t GROUP BY code") == [(2, 3), (3, 1)]
    assert session.execute("DELETE FROM t WHERE code > 'ab'").rowcount == 1


def test_a_view_reads_no_member_to_which_another_tool_has_given_the_name_of_another(cluster, session, s):
    session.execute("CREATE TABLE t (price struct(net int, gross int)); INSERT INTO t VALUES (ROW(1, 2))")
    session.execute("CREATE VIEW v AS SELECT (price).net FROM t")
    for old, new in ("price.net", "old_net"), ("price.gross", "net"):
        catalog_of(cluster).load_table(f"{s}.t").update_schema().rename_column(old, new).commit()
    with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
        session.execute("SELECT * FROM v")


def test_a_tool_whose_clock_is_ahead_dates_no_version_in_the_future(cluster, session, s, monkeypatch):
    session.execute("CREATE TABLE t (n bigint)")
    table, real_time = catalog_of(cluster).load_table(f"{s}.t"), time.time
    with monkeypatch.context() as patch:
        patch.setattr(time, "time", lambda: real_time() + 600)
        table.append(pa.table({"n": [1]}))
    assert rows(session, "SELECT n FROM t FOR TIMESTAMP AS OF now()") == [(1,)]


def test_a_listing_gives_each_file_its_etag(cluster, session, s):
    """Another cluster that writes to our tables lists its own folder, to delete the files of attempts that lost."""
    session.execute("CREATE TABLE t AS SELECT 1 AS n")
    client, folder = bucket_of(catalog_of(cluster).load_table(f"{s}.t"))
    for listed in client.list_objects_v2(Bucket="crossdock", Prefix=folder)["Contents"]:
        assert listed["ETag"] == client.head_object(Bucket="crossdock", Key=listed["Key"])["ETag"]


def test_a_request_to_delete_many_files_takes_only_those_that_may_go(cluster, session, s):
    session.execute("CREATE TABLE t (n bigint)")
    table = catalog_of(cluster).load_table(f"{s}.t")
    table.append(pa.table({"n": [1]}))
    table.overwrite(pa.table({"n": [2]}))
    client, folder = bucket_of(table)
    keys = lambda: {listed["Key"] for listed in client.list_objects_v2(Bucket="crossdock", Prefix=folder)["Contents"]}
    delete = lambda client, keys: client.delete_objects(Bucket="crossdock", Delete={"Objects": [{"Key": key} for key in keys]})
    with cluster.connect() as reader:
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM {s}.t WHERE false")
        table.overwrite(pa.table({"n": [3]}))
        # Only the open transaction needs the earlier versions now.
        table.maintenance.expire_snapshots().by_ids([each.snapshot_id for each in table.snapshots() if each != table.current_snapshot()]).commit()
        needed, waste = keys(), {f"{folder}/data/waste.parquet", f"{folder}/metadata/waste.avro"}
        for key in waste:
            client.put_object(Bucket="crossdock", Key=key, Body=b"waste")

        name, password = new_user(cluster, "read")
        refusals = delete(bucket_of(catalog_of(cluster, name, password).load_table(f"{s}.t"))[0], waste)["Errors"]
        assert {(each["Key"], each["Code"]) for each in refusals} == {(key, "AccessDenied") for key in waste}
        assert keys() == needed | waste

        [live] = [task.file.file_path.removeprefix("s3://crossdock/") for task in table.scan().plan_files()]
        outside = {"catalog/root.json", f"{folder}/data/../../../catalog/root.json"}
        answer = delete(client, needed | waste | outside)
        assert {each["Key"] for each in answer["Errors"]} >= outside | {live}
        assert {each["Key"] for each in answer["Deleted"]} >= waste
        assert keys() == needed
        assert rows(reader, f"SELECT n FROM {s}.t") == [(2,)]
    assert rows(session, "SELECT n FROM t") == [(3,)]


def test_unfinished_uploads_can_be_listed_and_aborted(cluster, session, s):
    session.execute("CREATE TABLE t (n bigint)")
    client, folder = bucket_of(catalog_of(cluster).load_table(f"{s}.t"))
    ours, other = (begin_upload(client, f"{folder}/data/{name}/rows.parquet", b"ro", b"ws") for name in ("ours", "other"))
    listed = lambda prefix: [(each["Key"], each["UploadId"]) for each in client.list_multipart_uploads(Bucket="crossdock", Prefix=prefix).get("Uploads", [])]
    assert listed(f"{folder}/data/ours/") == [(ours["Key"], ours["UploadId"])]
    client.abort_multipart_upload(Bucket="crossdock", Key=ours["Key"], UploadId=ours["UploadId"])
    assert listed(folder) == [(other["Key"], other["UploadId"])]
    with pytest.raises(client.exceptions.ClientError, match="AccessDenied"):
        listed("")


def test_a_commit_cannot_take_in_a_part_of_an_unfinished_upload(cluster, session, s):
    """To send the part again would replace it, and to abort the upload would delete it."""
    session.execute("CREATE TABLE t (n bigint)")
    table, file = catalog_of(cluster).load_table(f"{s}.t"), pa.BufferOutputStream()
    client, folder = bucket_of(table)
    pq.write_table(pa.table({"n": [1]}), file)
    begin_upload(client, f"{folder}/data/rows.parquet", file.getvalue().to_pybytes())
    [part] = client.list_objects_v2(Bucket="crossdock", Prefix=f"{folder}/uploads")["Contents"]
    with pytest.raises(BadRequestError, match="unfinished upload"):
        table.add_files([f"s3://crossdock/{part['Key']}"])


def test_a_version_whose_id_is_given_to_another_keeps_its_files_for_its_readers(cluster, session, s):
    session.execute("CREATE TABLE t (n bigint)")
    table = catalog_of(cluster).load_table(f"{s}.t")
    table.append(pa.table({"n": [1]}))
    first = table.current_snapshot()
    table.overwrite(pa.table({"n": [2]}))
    last, [task] = table.current_snapshot(), table.scan().plan_files()
    other = first.model_copy(update={"snapshot_id": last.snapshot_id, "sequence_number": last.sequence_number + 1})
    with cluster.connect() as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        status, reply = post(cluster, f"namespaces/{s}/tables/t", {"requirements": [], "updates": [
            {"action": "remove-snapshots", "snapshot-ids": [last.snapshot_id]},
            {"action": "add-snapshot", "snapshot": json.loads(other.model_dump_json())},
            json.loads(move_branch("main", last.snapshot_id).model_dump_json())]})
        assert status == 200, reply
        table.io.delete(task.file.file_path)
        assert rows(reader, f"SELECT n FROM {s}.t") == [(2,)]
    assert rows(session, "SELECT n FROM t") == [(1,)]


def test_another_tool_can_send_an_upload_again_if_it_missed_the_answer(start_cluster):
    cluster = start_cluster(workers=1, stores=2)
    cluster.query("CREATE TABLE t (n bigint)")
    client, folder = bucket_of(catalog_of(cluster).load_table("public.t"))
    key = f"{folder}/data/rows.parquet"
    upload, rival = begin_upload(client, key, b"ro", b"ws"), begin_upload(client, key, b"co", b"ws")
    copies = lambda: [file for file in cluster.table_files() if file.name == "rows.parquet"]
    client.complete_multipart_upload(**upload)
    for repeat in lambda: client.complete_multipart_upload(**upload), lambda: client.put_object(Bucket="crossdock", Key=key, Body=b"rows"):
        repeat()
        # As if the first request had reached only one store.
        copies()[0].unlink()
        repeat()
        assert len(copies()) == 2
    with pytest.raises(client.exceptions.ClientError, match="PreconditionFailed"):
        client.complete_multipart_upload(**rival)
    for other in {"Body": b"cows"}, {"Body": b"row"}, {"Body": b"rows!"}, {"Body": b"rows", "IfNoneMatch": "*"}:
        with pytest.raises(client.exceptions.ClientError, match="PreconditionFailed"):
            client.put_object(Bucket="crossdock", Key=key, **other)
    assert client.get_object(Bucket="crossdock", Key=key)["Body"].read() == b"rows"


def test_another_tool_cannot_change_the_rows_of_a_materialized_view(cluster, session, s):
    session.execute("CREATE MATERIALIZED VIEW m AS SELECT 1::bigint AS n")
    table = catalog_of(cluster).load_table(f"{s}.m")
    for change in table.append, table.overwrite:
        with pytest.raises(RESTError, match="materialized view"):
            change(pa.table({"n": [2]}))
    table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "kept").commit()
    assert rows(session, "SELECT n FROM m") == [(1,)]


def test_a_writer_deletes_no_metadata_that_an_open_transaction_needs(cluster, session, s):
    """With this property PyIceberg and Spark delete the metadata files that leave the table's log."""
    properties = {"write.metadata.delete-after-commit.enabled": "true", "write.metadata.previous-versions-max": "1"}
    one = pa.table({"id": [1]})
    table = catalog_of(cluster).create_table(f"{s}.t", one.schema, properties=properties)
    table.append(one)
    needed = table.io.new_input(table.metadata_location)
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    for _ in range(3):
        table.append(one)
    assert rows(session, "SELECT id FROM t") == [(1,)]
    session.execute("COMMIT")
    wait_until(lambda: not needed.exists(), "the file to be deleted after all")


def test_a_name_that_is_used_again_after_expiry_gives_the_new_rows(cluster, session, s):
    session.execute("CREATE TABLE t (price bigint)")
    for prices in [10, 20], [30, 40]:
        table = catalog_of(cluster).load_table(f"{s}.t")
        with table.io.new_output(url := f"{table.location()}/data/today.parquet").create() as output:
            pq.write_table(pa.table({"price": prices}), output, compression="none")
        table.add_files([url])
        for _ in range(3):
            assert rows(session, "SELECT price FROM t") == [(price,) for price in prices]
        session.execute("TRUNCATE t")
        session.execute("CALL expire_versions(t, 1)")
        wait_until(lambda: not table.io.new_input(url).exists(), "the sweeper")
        wait_for_a_sweep(cluster, s)


@pytest.mark.parametrize("before_commit, after_commit", [
    ([], ["DROP TABLE t"]), (["DELETE FROM t WHERE id = 1"], []), ([], ["TRUNCATE t", "CALL expire_versions(t, 1)"])])
def test_a_cursor_over_a_transactions_own_rows_keeps_its_files(cluster, session, s, before_commit, after_commit):
    session.execute("BEGIN; CREATE TABLE t (id int) PARTITION BY (id); INSERT INTO t VALUES (1), (2)")
    session.execute("DECLARE c CURSOR WITH HOLD FOR SELECT id FROM t")
    for statement in *before_commit, "COMMIT", *after_commit:
        session.execute(statement)
    wait_for_a_sweep(cluster, s)
    assert rows(session, "FETCH ALL FROM c") == [(1,), (2,)]


def test_a_commit_to_several_tables_changes_all_or_none(cluster, session, s):
    session.execute("CREATE TABLE x (id int); CREATE TABLE y (id int)")
    for batch, schema_of_y, expected in ("7", 0, 204), ("8", 5, 409):
        changes = [{"identifier": {"namespace": [s], "name": name}, "updates": [{"action": "set-properties", "updates": {"batch": batch}}],
                    "requirements": [{"type": "assert-current-schema-id", "current-schema-id": schema}]} for name, schema in [("x", 0), ("y", schema_of_y)]]
        assert post(cluster, "transactions/commit", {"table-changes": changes})[0] == expected
        assert [catalog_of(cluster).load_table(f"{s}.{name}").properties["batch"] for name in "xy"] == ["7", "7"]


def test_a_drop_deletes_the_files_at_once_only_if_it_asks_for_a_purge(cluster, session, s):
    session.execute("CREATE TABLE t AS SELECT 1 AS n")
    catalog = catalog_of(cluster)
    table = catalog.load_table(f"{s}.t")
    catalog.drop_table(f"{s}.t")
    wait_for_a_sweep(cluster, s)
    assert table.scan().to_arrow()["n"].to_pylist() == [1]
    catalog.register_table(f"{s}.again", table.metadata_location)
    assert rows(session, "SELECT n FROM again") == [(1,)]
    with pytest.raises(RESTError, match="another table"):
        catalog.register_table(f"{s}.twice", table.metadata_location)
    catalog.purge_table(f"{s}.again")
    wait_until(lambda: not table.io.new_input(table.metadata_location).exists(), "the files to be deleted")


def test_a_registered_table_that_is_dropped_without_a_purge_can_be_registered_again(cluster, session, s, tmp_path):
    elsewhere = SqlCatalog("elsewhere", uri=f"sqlite:///{tmp_path}/catalog.db", warehouse=f"file://{tmp_path}")
    elsewhere.create_namespace("s")
    original = elsewhere.create_table("s.t", pa.schema({"n": pa.int64()}))
    original.append(pa.table({"n": [1]}))
    session.execute(f"CREATE LOCATION {s} '{tmp_path}'")
    catalog = catalog_of(cluster)
    catalog.register_table(f"{s}.t", original.metadata_location)
    session.execute("INSERT INTO t VALUES (2)")
    last = catalog.load_table(f"{s}.t").metadata_location
    catalog.drop_table(f"{s}.t")
    catalog.register_table(f"{s}.again", last)
    with pytest.raises(RESTError, match="another"):
        catalog.register_table(f"{s}.twice", last)
    wait_for_a_sweep(cluster, s)
    session.execute("INSERT INTO again VALUES (3)")
    assert rows(session, "SELECT n FROM again ORDER BY n") == [(1,), (2,), (3,)]
    session.execute("DROP TABLE again")
    session.execute(f"DROP LOCATION {s}")


def test_a_table_that_is_dropped_without_a_purge_leaves_no_file_after_an_hour(start_cluster, tmp_path):
    clock, cluster = ShiftedClock(tmp_path), start_cluster(start=False, workers=1)
    for node in cluster.nodes:
        node.environment |= clock.environment
    cluster.restore().query("CREATE TABLE gone AS SELECT 1 AS n; CREATE TABLE back AS SELECT 2 AS n")
    catalog = catalog_of(cluster)
    gone, back = (catalog.load_table(f"public.{name}") for name in ["gone", "back"])
    catalog.drop_table("public.back")
    catalog.drop_table("public.gone")
    catalog.register_table("public.back", back.metadata_location)
    cluster.coordinator.restart()
    cluster.restore()
    files_of = lambda table: {path for path in cluster.table_files() if table.location().rsplit("/", 1)[1] in str(path)}
    kept, dropped, dropped_at = files_of(back), files_of(gone), time.monotonic()
    assert dropped
    # A running coordinator would take these for jumps of the clocks. It has to wait out the last seconds itself.
    cluster.coordinator.kill()
    clock.move_to(minutes=50)
    cluster.restore().query("CREATE SCHEMA later")
    wait_for_a_sweep(cluster, "later")
    assert files_of(gone) == dropped
    cluster.coordinator.kill()
    clock.move_to(minutes=60, seconds=-5 - int(time.monotonic() - dropped_at))
    cluster.restore()
    wait_until(lambda: not files_of(gone), "the files to be deleted")
    assert files_of(back) == kept and cluster.query("SELECT n FROM back") == [(2,)]


def avro_file(schema, record):
    def counted(data):
        number, length = len(data) << 1, b""
        while number > 127:
            number, length = number >> 7, length + bytes([number & 127 | 128])
        return length + bytes([number]) + data

    sync = bytes(16)
    return b"Obj\x01\x02" + counted(b"avro.schema") + counted(json.dumps(schema).encode()) + b"\0" + sync + b"\x02" + counted(record) + sync


ENDLESS_SCHEMA = {"type": "record", "name": "manifest_file", "fields": [
    {"name": "a", "type": {"type": "fixed", "name": "r", "namespace": "x", "size": 1}},
    {"name": "b", "type": {"type": "record", "name": "r", "fields": [{"name": "inner", "type": "r"}]}}]}


def test_a_manifest_list_whose_schema_holds_itself_stops_no_coordinator(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (n int)")
    table = catalog_of(cluster).load_table("public.t")
    with table.io.new_output(url := f"{table.location()}/metadata/list.avro").create() as file:
        file.write(avro_file(ENDLESS_SCHEMA, b"ab"))
    snapshot = {"snapshot-id": 7, "sequence-number": 9, "timestamp-ms": int(time.time() * 1000), "manifest-list": url,
                "summary": {"operation": "append"}, "schema-id": 0}
    updates = [{"action": "add-snapshot", "snapshot": snapshot}, {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": 7}]
    status, reply = post(cluster, "namespaces/public/tables/t", {"requirements": [], "updates": updates})
    assert status == 400, reply
    assert cluster.query("SELECT * FROM t") == []


def test_a_snapshot_is_not_dated_before_its_commit(cluster, s, session):
    session.execute("CREATE TABLE t AS SELECT 1::bigint AS n")
    with catalog_of(cluster).load_table(f"{s}.t").transaction() as transaction:
        transaction.append(pa.table({"n": [2]}))
        [(moment,)] = rows(session, "SELECT now() FROM t")
    assert rows(session, f"SELECT n FROM t FOR TIMESTAMP AS OF timestamptz '{moment}'") == [(1,)]
    assert rows(session, "SELECT n FROM t FOR TIMESTAMP AS OF now()") == [(1,), (2,)]
