"""Delta Lake tables are read as their writers read them: delta-rs, and Spark for what only it writes."""
# ruff: noqa: F811
import base64
import json
import os
import shutil
import struct
import threading
from collections import Counter
from datetime import UTC, date, datetime
from decimal import Decimal
from random import Random

import psycopg
import pyarrow as pa
import pytest
from deltalake import DeltaTable, write_deltalake
from harness import Running
from harness.clients import flight, new_user
from harness.failover import crash_before_any_task
from harness.s3 import CREDENTIALS
from lake.catalogs import KEYS
from lake.files import lake, trusting_lake, write  # noqa: F401
from lake.hive import Spark
from lake.measurements import restart_coordinator, rows_read, wait_until_stored
from lake.proxy import Proxy, s3_error

FILE_ROWS = 1000


def our_rows(cluster, sql):
    with flight(cluster) as connection, connection.cursor() as cursor:
        return cursor.execute(sql).fetch_arrow_table().to_pylist()


def counted(rows):
    return Counter(json.dumps(row, default=str) for row in rows)


def events(number):
    ids = range(number * FILE_ROWS, (number + 1) * FILE_ROWS)
    return pa.table({"id": pa.array(ids, pa.int64()), "ref": [f"ref-{n:06}" for n in ids]})


def write_events(folder, files, **options):
    for number in range(files):
        write_deltalake(folder, events(number), mode="append", **options)
    return f"read_delta('{folder}')"


def edit_commit(folder, version, edit):
    """Has `edit` change each of a commit's actions."""
    path = folder / f"_delta_log/{version:020}.json"
    actions = [json.loads(line) for line in path.read_text().splitlines()]
    for action in actions:
        edit(action)
    path.write_text("\n".join(map(json.dumps, actions)))


def test_every_version_of_a_table_is_read_as_delta_rs_reads_it(lake, tmp_path):
    folder = tmp_path / "t"
    rows = pa.table({
        "id": [1, 2, 3, 4], "place": ["a b/c", "ü=%41:", None, "x"], "day": [date(2026, 1, 1), None, date(1, 1, 1), date(2026, 1, 2)],
        "at": pa.array([datetime(2026, 1, 1, 1, 2, 3, 456789, UTC), None] * 2), "tiny": pa.array([-128, 127, None, 0], pa.int8()),
        "price": pa.array([Decimal("1.50"), None, Decimal("-0.01"), Decimal(7)], pa.decimal128(9, 2)),
        "local": [datetime(2026, 3, 29, 2, 30)] * 4, "bytes": [b"\xff", None, b"", b"a"], "ratio": [float("nan"), -0.5, None, 1e300],
        "inner": [{"a": [1, None], "b": "x"}, None, {"a": None, "b": None}, {"a": [], "b": ""}],
        "tags": pa.array([[("k", 1)], None, [], [("l", None)]], pa.map_(pa.string(), pa.int32()))})
    steps = [lambda: write_deltalake(folder, rows, partition_by=["place", "day", "at", "tiny"]),
             lambda: write_deltalake(folder, rows, mode="append"),
             lambda: DeltaTable(folder).delete("id = 2"),
             lambda: DeltaTable(folder).create_checkpoint(),
             lambda: DeltaTable(folder).update({"id": "id + 10"}, predicate="id = 3"),
             lambda: write_deltalake(folder, rows.append_column("late", [[True] * 4]), mode="append", schema_mode="merge"),
             lambda: DeltaTable(folder).optimize.compact(),
             lambda: DeltaTable(folder).create_checkpoint(),
             lambda: DeltaTable(folder).delete()]
    expected = {}
    for step in steps:
        step()
        table = DeltaTable(folder)
        expected[table.version()] = counted(table.to_pyarrow_table(engine="datafusion").to_pylist())
        assert counted(our_rows(lake, f"SELECT * FROM read_delta('{folder}')")) == expected[table.version()]
    assert len(expected) == 7
    folder = folder.rename(tmp_path / "a table [1] 100%")
    for version, theirs in expected.items():
        assert counted(our_rows(lake, f"SELECT * FROM read_delta('{folder}', version => {version})")) == theirs
    assert lake.query(f"SELECT id FROM read_delta('{folder}', version => 0) WHERE place IS NULL OR day > '2026-01-01' ORDER BY 1") == [(3,), (4,)]


def test_a_version_is_found_by_its_number_or_its_time_or_is_said_to_be_gone(lake, tmp_path):
    write_events(tmp_path, 4)
    DeltaTable(tmp_path).create_checkpoint()
    write_deltalake(tmp_path, events(4), mode="append")
    for version in range(5):
        moment = datetime(2026, 1, 1 + version, tzinfo=UTC).timestamp()
        os.utime(tmp_path / f"_delta_log/{version:020}.json", (moment, moment))

    def files(option):
        return lake.value(f"SELECT count(*) FROM read_delta('{tmp_path}', {option})") // FILE_ROWS

    assert [files("timestamp => '2026-01-02 12:00'"), files("timestamp => '2026-01-02 00:30+01'"), files("timestamp => '2030-01-01'")] == [2, 1, 5]
    for version in range(2):
        (tmp_path / f"_delta_log/{version:020}.json").unlink()
    assert files("version => 3") == 4
    for option in "version => 1", "version => 2", "version => 5", "version => -1", "timestamp => '2026-01-03 12:00'":
        with pytest.raises(psycopg.errors.UndefinedObject, match="expired"):
            files(option)
    for option in "version => 'x'", "timestamp => 'x'", "version => 3, timestamp => '2030-01-01'", "columns => 'id int'", "header => true":
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            files(option)
    with pytest.raises(psycopg.Error):
        lake.query(f"SELECT * FROM read_delta('{tmp_path}') FOR VERSION AS OF 3")
    with pytest.raises(psycopg.errors.UndefinedTable, match="no Delta Lake table"):
        lake.query(f"SELECT * FROM read_delta('{tmp_path}/elsewhere')")


def test_false_statistics_lose_no_row_and_measured_bounds_skip_files(start_cluster, tmp_path):
    cluster, source = start_cluster(workers=1), write_events(tmp_path, 8)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    cluster.query(f"CREATE EXTERNAL TABLE events LOCATION '{tmp_path}' WITH (format = 'delta')")
    false = json.dumps({"numRecords": FILE_ROWS, "minValues": {"id": -2}, "maxValues": {"id": -1}, "nullCount": {"id": FILE_ROWS}})
    edit_commit(tmp_path, 3, lambda action: action.get("add", {}).update(stats=false))
    edit_commit(tmp_path, 4, lambda action: action.get("add", {}).pop("stats", None))
    assert rows_read(cluster, f"SELECT ref FROM {source} WHERE id = 3333", [("ref-003333",)]) >= 8 * FILE_ROWS
    cluster.query("ANALYZE events")
    assert rows_read(cluster, f"SELECT ref FROM {source} WHERE id = 3334", [("ref-003334",)]) < 2 * FILE_ROWS
    assert rows_read(cluster, f"SELECT count(*), max(id) FROM {source}", [(8 * FILE_ROWS, 8 * FILE_ROWS - 1)]) < 2 * FILE_ROWS
    for number in range(8):
        wait_until_stored(cluster, b"ref-00%d999" % number)
    DeltaTable(tmp_path).create_checkpoint()
    restart_coordinator(cluster)
    assert rows_read(cluster, "SELECT id FROM events WHERE ref = 'ref-004444'", [(4444,)]) < 2 * FILE_ROWS


@pytest.mark.parametrize("change", ["a later commit", "a new table"])
def test_a_file_with_an_earlier_ones_name_and_size_meets_nothing_that_was_cached(lake, tmp_path, change):
    def add(first, **changed):
        size = write(tmp_path / "a.parquet", {"id": [first, first + 1]}, compression="none").stat().st_size
        return {"add": {"path": "a.parquet", "size": size, "partitionValues": {}, "modificationTime": 1, "dataChange": True} | changed}

    def commit(version, *actions):
        write(tmp_path / f"_delta_log/{version:020}.json", "\n".join(map(json.dumps, actions)))

    def create(table_id, first):
        schema = {"type": "struct", "fields": [{"name": "id", "type": "long", "nullable": True, "metadata": {}}]}
        metadata = {"id": table_id, "format": {"provider": "parquet", "options": {}}, "schemaString": json.dumps(schema),
                    "partitionColumns": [], "configuration": {}}
        commit(0, {"protocol": {"minReaderVersion": 1, "minWriterVersion": 2}}, {"metaData": metadata}, add(first))

    create("one", 10)
    for _ in range(3):
        assert lake.query(f"SELECT id FROM read_delta('{tmp_path}') WHERE id IN (10, 20)") == [(10,)]
    if change == "a new table":
        shutil.rmtree(tmp_path / "_delta_log")
        create("two", 20)
    else:
        commit(1, add(20, modificationTime=2))
    assert lake.query(f"SELECT id FROM read_delta('{tmp_path}') WHERE id IN (10, 20)") == [(20,)]


def test_a_trusted_writers_statistics_skip_files_though_it_cuts_them_short(trusting_lake, tmp_path):
    for number in range(6):
        late = datetime(2026, 1, 1 + number, 0, 0, 0, 999, UTC)
        write_deltalake(tmp_path, events(number).append_column("at", [[late] * FILE_ROWS])
                        .append_column("long", [[f"{number}" + "\U0001F69A" * 70] * FILE_ROWS]), mode="append")
    for condition in "id BETWEEN 2000 AND 2999", "at = '2026-01-03 00:00:00.000999+00'":
        assert rows_read(trusting_lake, f"SELECT sum(id / 1000) FROM read_delta('{tmp_path}') WHERE {condition}", [(2 * FILE_ROWS,)]) < 2 * FILE_ROWS
    assert trusting_lake.value(f"SELECT count(*) FROM read_delta('{tmp_path}') WHERE long = '2' || repeat('\U0001F69A', 70)") == FILE_ROWS


def z85(data):
    letters = b"0123456789abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ.-:+=^!/*?&<>()[]{}@%$#"
    return base64.a85encode(data).replace(b"z", b"!!!!!").translate(bytes.maketrans(bytes(range(33, 118)), letters)).decode()


def with_features(*features):
    protocol = {"minReaderVersion": 3, "minWriterVersion": 7, "readerFeatures": features, "writerFeatures": features}
    return lambda action: action.get("protocol", {}).update(protocol)


def managed_by_a_catalog(action):
    with_features("catalogManaged")(action)
    action.get("protocol", {}).update(writerFeatures=["catalogManaged", "inCommitTimestamp"])
    action.get("metaData", {}).update(configuration={"delta.enableInCommitTimestamps": "true"})


def test_a_deletion_vector_inside_the_log_is_applied(lake, tmp_path):
    source, positions = write_events(tmp_path, 2), [0, 7, 8, 999]
    bitmap = struct.pack("<IQIIIHHI4H", 1681511377, 1, 0, 12346, 1, 0, len(positions) - 1, 16, *positions)
    vector = {"storageType": "i", "pathOrInlineDv": z85(bitmap), "sizeInBytes": len(bitmap), "cardinality": len(positions)}
    edit_commit(tmp_path, 0, with_features("deletionVectors"))
    edit_commit(tmp_path, 1, lambda action: action.get("add", {}).update(deletionVector=vector))
    for _ in range(2):
        assert lake.query(f"SELECT count(*), max(id) FROM {source}") == [(1996, 1998)]
        assert lake.query(f"SELECT id FROM {source} WHERE id BETWEEN 1006 AND 1009 ORDER BY 1") == [(1006,), (1009,)]


@pytest.mark.parametrize("edit, error, message", [
    (with_features("teleportation"), psycopg.errors.FeatureNotSupported, "teleportation"),
    (managed_by_a_catalog, psycopg.errors.FeatureNotSupported, "(?i)catalog.?managed"),
    (lambda action: action.get("protocol", {}).update(minReaderVersion=9), psycopg.errors.FeatureNotSupported, "9"),
    (lambda action: action.get("add", {}).update(partitionValues={"k": "seven"}), psycopg.errors.DataCorrupted, "seven"),
    (lambda action: action.get("add", {}).update(stats='{"numRecords": 3}'), psycopg.errors.DataCorrupted, "rows"),
    (lambda action: action.get("add", {}).update(path="gone.parquet"), psycopg.errors.DataCorrupted, "gone.parquet is missing"),
    (lambda action: action.get("add", {}).update(path="../../outside.parquet"), psycopg.errors.InsufficientPrivilege, "outside"),
    (lambda action: action.get("add", {}).update(path="file:///outside.parquet"), psycopg.errors.InsufficientPrivilege, "outside"),
])
def test_what_cannot_be_read_exactly_is_refused_by_name(lake, tmp_path, edit, error, message):
    write_deltalake(tmp_path, pa.table({"id": [1, 2], "k": [7, 7]}), partition_by=["k"])
    edit_commit(tmp_path, 0, edit)
    with pytest.raises(error, match=message):
        lake.query(f"SELECT * FROM read_delta('{tmp_path}')")


@pytest.mark.parametrize("damage", [lambda path: path.unlink(), lambda path: path.write_text(path.read_text()[:-40])])
def test_a_log_that_lacks_a_commit_or_its_end_gives_no_answer(lake, tmp_path, damage):
    source = write_events(tmp_path, 3)
    damage(tmp_path / f"_delta_log/{1:020}.json")
    with pytest.raises(psycopg.errors.DataCorrupted):
        lake.query(f"SELECT count(*) FROM {source}")


def test_a_table_needs_a_location_that_its_reader_may_use_even_when_it_is_cached(start_cluster, tmp_path):
    cluster, source = start_cluster(workers=1, reuse=True), write_events(tmp_path, 1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}' WITH (administrators_only)")
    assert cluster.value(f"SELECT count(*) FROM {source}") == FILE_ROWS
    with cluster.connect(*new_user(cluster, "read")) as reader, pytest.raises(psycopg.errors.InsufficientPrivilege):
        reader.execute(f"SELECT count(*) FROM {source}")


class InBucket:
    """A table of four files, which a cluster reaches through a proxy."""

    def __init__(self, cluster, bucket):
        self.cluster, self.bucket, self.url, self.proxy = cluster, bucket, f"s3://{bucket.name}/t", Proxy(bucket.server.url)
        self.options = {"storage_options": CREDENTIALS | {"AWS_ENDPOINT_URL": bucket.server.url, "AWS_ALLOW_HTTP": "true",
                                                          "AWS_EC2_METADATA_DISABLED": "true"}}
        self.source = write_events(self.url, 4, configuration={"delta.logRetentionDuration": "interval 0 seconds"}, **self.options)
        cluster.query(f"CREATE LOCATION lake 's3://{bucket.name}' WITH ({KEYS}, endpoint = '{self.proxy.url}', region = 'us-east-1')")

    def theirs(self):
        return DeltaTable(self.url, **self.options)

    def replace_rows(self):
        write_deltalake(self.url, events(9), mode="overwrite", **self.options)

    def run_around(self, suffix, meanwhile, sql):
        """Holds the query's requests for such files until `meanwhile` has returned."""
        reached, released = threading.Event(), threading.Event()
        self.proxy.always(lambda request: request.path.endswith(suffix), lambda _: reached.set() or released.wait() and None)
        query = Running(self.cluster, sql)
        try:
            query.wait_until(reached.is_set, f"it reads {suffix}")
            meanwhile()
        finally:
            released.set()
        return query.rows()


@pytest.fixture
def in_bucket(start_cluster, bucket, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    table = InBucket(start_cluster(workers=1), bucket)
    yield table
    table.proxy.stop()


def test_a_query_reads_one_version_under_all_its_names_while_the_table_is_written(in_bucket):
    sql = f"SELECT sum(id) FROM {in_bucket.source} UNION ALL SELECT sum(id) FROM read_files('{in_bucket.url}/', format => 'delta')"
    assert in_bucket.run_around(".parquet", in_bucket.replace_rows, sql) == [(sum(range(4000)),)] * 2
    assert in_bucket.cluster.value(f"SELECT min(id) FROM {in_bucket.source}") == 9000


def test_a_query_whose_files_are_vacuumed_fails_and_names_one(in_bucket):
    def vacuum():
        in_bucket.replace_rows()
        assert len(in_bucket.theirs().vacuum(0, dry_run=False, enforce_retention_duration=False, full=True)) == 4

    with pytest.raises(psycopg.errors.DataCorrupted, match="parquet is missing"):
        in_bucket.run_around(".parquet", vacuum, f"SELECT sum(id) FROM {in_bucket.source}")


def test_a_query_whose_log_is_cleaned_up_reads_the_new_checkpoint(in_bucket):
    def clean_up():
        in_bucket.replace_rows()
        in_bucket.theirs().create_checkpoint()
        for version in range(4):
            in_bucket.bucket.client.delete_object(Bucket=in_bucket.bucket.name, Key=f"t/_delta_log/{version:020}.json")

    assert in_bucket.run_around(".json", clean_up, f"SELECT min(id), count(*) FROM {in_bucket.source}") == [(9000, FILE_ROWS)]
    assert any(path.endswith(".json") and status in (404, 412) for _, path, status in in_bucket.proxy.seen)


def test_a_repeatable_transaction_keeps_its_version_and_a_known_log_is_only_listed(in_bucket):
    count = f"SELECT count(*) FROM {in_bucket.source}"
    with in_bucket.cluster.connect() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert connection.execute(count).fetchone() == (4 * FILE_ROWS,)
        in_bucket.replace_rows()
        assert connection.execute(count).fetchone() == (4 * FILE_ROWS,)
    assert in_bucket.cluster.value(count) == FILE_ROWS
    in_bucket.proxy.always(lambda request: request.path.endswith(".json"), lambda _: s3_error(403, "AccessDenied"))
    assert in_bucket.cluster.value(count) == FILE_ROWS
    in_bucket.replace_rows()
    with pytest.raises(psycopg.errors.ConfigFileError):
        in_bucket.cluster.query(count)


def test_only_the_new_commits_are_read_even_across_a_checkpoint(in_bucket):
    count = f"SELECT count(*) FROM {in_bucket.source}"
    assert in_bucket.cluster.value(count) == 4 * FILE_ROWS
    in_bucket.proxy.seen.clear()
    in_bucket.replace_rows()
    write_deltalake(in_bucket.url, events(5), mode="append", **in_bucket.options)
    in_bucket.theirs().create_checkpoint()
    assert in_bucket.cluster.value(count) == 2 * FILE_ROWS
    read = {path.rpartition("/")[2] for _, path, _ in in_bucket.proxy.seen if "/_delta_log/0" in path and "?" not in path}
    assert read == {f"{version:020}.json" for version in (4, 5)}


@pytest.mark.parametrize("location", ["lake", "trusting_lake"])
def test_a_version_that_follows_from_the_last_has_the_rows_of_a_model(request, tmp_path, location):
    """Commits add and remove files and deletion vectors, and some are taken back, or spell a path in another way."""
    cluster, random, live, history = request.getfixturevalue(location), Random(71), {}, []
    source = f"read_delta('{tmp_path}')"
    write_deltalake(tmp_path, pa.table({"id": pa.array([], pa.int64()), "k": pa.array([], pa.int64())}), partition_by=["k"])
    edit_commit(tmp_path, 0, with_features("deletionVectors"))
    sizes = [write(tmp_path / f"f {n}.parquet", {"id": range(10 * n, 10 * n + 10)}).stat().st_size for n in range(12)]

    def action(kind, number, deleted, spelling="f%20"):
        bitmap = struct.pack("<IQIIIHHI2H", 1681511377, 1, 0, 12346, 1, 0, 1, 16, *deleted or (0, 0))
        vector = {"storageType": "i", "pathOrInlineDv": z85(bitmap), "sizeInBytes": len(bitmap), "cardinality": 2}
        stats = {"numRecords": 10, "minValues": {"id": 10 * number}, "maxValues": {"id": 10 * number + 9}}
        return {kind: {"path": f"{spelling}{number}.parquet", "size": sizes[number], "partitionValues": {"k": str(number % 3)}, "dataChange": True,
                       "modificationTime": 1, "stats": json.dumps(stats), "deletionVector": vector if deleted else None}}

    for _ in range(80):
        if history and random.random() < 0.1:
            (tmp_path / f"_delta_log/{len(history):020}.json").unlink()
            live = history.pop()
        for _ in range(random.randint(0, 2)):
            history.append(dict(live))
            actions = []
            for number in random.sample(range(12), 4):
                deleted, choice = random.choice([None, sorted(random.sample(range(10), 2))]), random.random()
                if number not in live:
                    actions.append(action("add", number, live.setdefault(number, deleted)))
                elif choice < 0.03:
                    actions.append(action("remove", number, live[number], "%66%20"))
                elif deleted != live[number] and choice < 0.06:
                    actions.append(action("remove", number, deleted))
                elif deleted != live[number] and choice < 0.6:
                    actions += [action("remove", number, live.pop(number)), action("add", number, live.setdefault(number, deleted))]
                else:
                    actions.append(action("remove", number, live.pop(number)))
            write(tmp_path / f"_delta_log/{len(history):020}.json", "\n".join(map(json.dumps, actions)))
        rows = sorted((10 * number + row, number % 3) for number, deleted in live.items() for row in range(10) if row not in (deleted or ()))
        assert cluster.query(f"SELECT id, k FROM {source} ORDER BY 1") == rows
        assert cluster.query(f"SELECT count(*), max(id) FROM {source}") == [(len(rows), rows[-1][0] if rows else None)]
        assert cluster.value(f"SELECT count(*) FROM {source} WHERE k = 1 AND id > 45") == sum(k == 1 and n > 45 for n, k in rows)


def test_a_resumed_query_reads_the_version_that_it_had_pinned(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    write_events(tmp_path, 2)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    cluster.query(f"CREATE EXTERNAL TABLE events LOCATION '{tmp_path}' WITH (format = 'delta')")
    query = crash_before_any_task(cluster, f"SELECT sum(id), (SELECT sum(id) FROM events) FROM read_delta('{tmp_path}')")
    write_deltalake(tmp_path, events(9), mode="overwrite")
    assert cluster.query(f"RESUME QUERY '{query}'") == [(sum(range(2 * FILE_ROWS)),) * 2]


def test_a_trusted_bound_of_a_float_skips_nothing_once_that_is_a_double(trusting_lake, tmp_path):
    def widen(action):
        with_features("typeWidening")(action)
        field = {"name": "x", "type": "double", "nullable": True, "metadata": {"delta.typeChanges": [{"fromType": "float", "toType": "double"}]}}
        action.get("metaData", {}).update(schemaString=json.dumps({"type": "struct", "fields": [field]}))
        action.get("add", {}).update(stats=json.dumps({"numRecords": 1, "minValues": {"x": 0.7}, "maxValues": {"x": 0.7}}))

    write_deltalake(tmp_path, pa.table({"x": pa.array([0.7], pa.float32())}))
    edit_commit(tmp_path, 0, widen)
    assert trusting_lake.value(f"SELECT count(*) FROM read_delta('{tmp_path}') WHERE x < 0.7") == 1


@pytest.fixture
def spark(tmp_path):
    spark = Spark(tmp_path / "spark")
    yield spark
    spark.stop()


@pytest.mark.long
@pytest.mark.timeout(1200)
@pytest.mark.parametrize("mapping, checkpoints", [("name", "v2"), ("id", "classic")])
def test_vectors_mapped_columns_and_checkpoints_are_read_as_spark_reads_them(lake, spark, tmp_path, mapping, checkpoints):
    folder = tmp_path / "t"
    table = f"delta.`{folder}`"
    spark.sql("SET spark.databricks.delta.checkpoint.partSize = 2", f"""
        CREATE TABLE {table} (id bigint, k string, n int, day date, at timestamp, s struct<a: int, l: array<struct<x: string, y: float>>>)
        USING delta PARTITIONED BY (k) TBLPROPERTIES (delta.enableDeletionVectors = true, delta.enableTypeWidening = true,
            delta.feature.timestampNtz = 'supported',
            delta.columnMapping.mode = '{mapping}', delta.checkpointPolicy = '{checkpoints}', delta.checkpointInterval = 4)""")
    values = "id, nullif(concat('k ', id % 3), 'k 0'), id, date'2026-01-01' + int(id), timestamp_micros(id), struct(int(id), array(struct('x', float(0.5))))"
    spark.sql(f"INSERT INTO {table} SELECT {values} FROM range(0, 300, 1, 1)",
              f"DELETE FROM {table} WHERE id % 7 = 0 OR id > 290",
              f"UPDATE {table} SET n = -n WHERE id % 10 = 1",
              f"ALTER TABLE {table} RENAME COLUMN s.l.element.x TO z",
              f"ALTER TABLE {table} RENAME COLUMN k TO kind",
              f"ALTER TABLE {table} DROP COLUMN n",
              f"ALTER TABLE {table} ADD COLUMN n int AFTER kind",
              f"ALTER TABLE {table} ALTER COLUMN s.a TYPE bigint",
              f"ALTER TABLE {table} ALTER COLUMN day TYPE timestamp_ntz",
              f"INSERT INTO {table} SELECT id, 'new', 1, timestamp_ntz'2026-05-05 05:05', null, null FROM range(300, 310, 1, 1)",
              f"CREATE TABLE delta.`{tmp_path}/clone` SHALLOW CLONE {table}")
    assert list(folder.rglob("deletion_vector_*.bin"))
    assert list(folder.glob("_delta_log/_sidecars/*" if checkpoints == "v2" else "_delta_log/*.checkpoint.0*.0*.parquet"))
    for place, version in [(folder, 0), (folder, 2), (folder, 3), (folder, 4), (folder, 8), (folder, 10), (tmp_path / "clone", 0)]:
        theirs, source = spark.sql(f"SELECT * FROM delta.`{place}` VERSION AS OF {version}"), f"read_delta('{place}', version => {version})"
        ids = sorted(row["id"] for row in theirs)
        assert counted(our_rows(lake, f"SELECT * FROM {source}")) == counted(theirs), version
        assert lake.query(f"SELECT count(*), min(id), max(id) FROM {source}") == [(len(ids), min(ids, default=None), max(ids, default=None))]
        assert lake.query(f"SELECT id FROM {source} WHERE id < 295 ORDER BY id DESC LIMIT 3") == [(n,) for n in ids[::-1] if n < 295][:3]
    assert lake.query(f"SELECT id FROM read_delta('{folder}') WHERE day = '2026-01-03' AND kind = 'k 2' AND (s).a = 2") == [(2,)]


@pytest.mark.long
@pytest.mark.timeout(1200)
def test_a_variant_is_jsonb_and_an_unreadable_column_fails_only_its_queries(lake, spark, tmp_path):
    documents = ['{"b": [1, 2.50, null], "a": "é"}', '{"a": 1, "c": {"d": true}}', "7", "null", None]
    values = ", ".join(f"({place}, {'NULL' if text is None else repr(text)})" for place, text in enumerate(documents))
    for name, properties in ("plain", ""), ("shredded", "TBLPROPERTIES (delta.enableVariantShredding = true)"):
        spark.sql("SET spark.sql.variant.forceShreddingSchemaForTest = a int" if properties else "SELECT 1",
                  f"""CREATE TABLE delta.`{tmp_path}/{name}` USING delta {properties}
                      AS SELECT id, parse_json(text) AS v, array(parse_json(text)) AS many FROM VALUES {values} t(id, text)""")
        source = f"read_delta('{tmp_path}/{name}')"
        assert lake.query(f"SELECT v, v IS NULL FROM {source} ORDER BY id") == [(text and json.loads(text), text is None) for text in documents]
        assert lake.query(f"SELECT id, pg_typeof(v)::text FROM {source} WHERE v ->> 'a' = 'é' OR v = '7' ORDER BY 1") == [(0, "jsonb"), (2, "jsonb")]
        with pytest.raises(psycopg.errors.FeatureNotSupported, match='"many" holds a variant inside'):
            lake.query(f"SELECT * FROM {source}")
    assert b"typed_value" in next((tmp_path / "shredded").glob("*.parquet")).read_bytes()
