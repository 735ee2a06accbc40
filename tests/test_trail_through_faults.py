"""What the audit trail and the logs keep. Each test asserts what docs/security.md promises."""
import itertools
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import psycopg
import pyarrow as pa
import pytest
from harness.clients import Wire, flight, message


@pytest.mark.parametrize("scheme", ["file://", ""], ids=["control", "plain path"])
def test_the_trail_says_where_an_export_went(start_cluster, tmp_path, scheme):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}' WITH (writable)")
    cluster.query(f"COPY (SELECT 1 AS a) TO '{scheme}{tmp_path}/taken.csv'")
    assert "taken.csv" in str(cluster.query("SELECT sql, objects, error FROM system.audit WHERE sql LIKE 'COPY%'"))


@pytest.mark.parametrize("sql", [
    "SELECT zone::int FROM t",
    "SELECT current_setting(zone) FROM t",
    "SELECT now() AT TIME ZONE coalesce(nullif(zone, zone), 'private9z') FROM t",
], ids=["control", "value of a row", "literal"])
def test_no_error_leaves_a_value_in_the_trail_or_a_log(start_cluster, sql):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 'private9z' AS zone")
    with pytest.raises(psycopg.Error, match="private9z"):
        cluster.query(sql)
    kept = {"trail": str(cluster.query("TABLE system.audit"))} | {node.name: node.log() for node in cluster.nodes}
    assert [place for place, text in kept.items() if "private9z" in text] == []


def stop(cluster, how):
    getattr(cluster.coordinator, how)()
    cluster.coordinator.wait()


@pytest.mark.parametrize("how", ["terminate", "kill"])
def test_a_read_in_flight_keeps_its_objects(start_cluster, how):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE pay AS SELECT n, md5(n::text) AS m FROM generate_series(1, 2000000) s(n); CREATE VIEW v AS TABLE pay")
    with Wire(cluster) as reader:
        reader.send(message(b"Q", "TABLE v"))
        assert [tag for tag, _ in itertools.islice(reader.until_ready(), 2)] == ["T", "D"]
        stop(cluster, how)
    assert cluster.restore().query("SELECT objects FROM system.audit WHERE sql = 'TABLE v'") == [("public.pay, public.v",)]
    assert cluster.value("SELECT count(*) FROM system.history WHERE sql = 'TABLE v'") == 1


@pytest.mark.parametrize("how", ["terminate", "kill"])
def test_a_load_in_flight_enters_the_trail(start_cluster, how):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (a text)")
    stopped, batch = Event(), pa.record_batch({"a": ["x"]})

    def batches():
        yield batch
        stopped.wait(60)

    def load():
        with suppress(Exception), flight(cluster) as connection, connection.cursor() as cursor:
            cursor.adbc_ingest("t", pa.RecordBatchReader.from_batches(batch.schema, batches()), mode="append")

    with ThreadPoolExecutor(1) as pool:
        pool.submit(load)
        time.sleep(3)
        stop(cluster, how)
        stopped.set()
    assert cluster.restore().query("SELECT sqlstate FROM system.audit WHERE action = 'load'") == [("57P01",)]


@pytest.mark.parametrize("crashes", [False, True], ids=["control", "crash"])
def test_the_trail_calls_no_load_a_success_that_never_committed(start_cluster, crashes):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (a text)")

    def load(stopped):
        with suppress(Exception), flight(cluster) as connection, connection.cursor() as cursor:
            while not stopped.is_set():
                cursor.adbc_ingest("t", pa.table({"a": ["x"]}), mode="append")

    for _ in range(3):
        stopped = Event()
        with ThreadPoolExecutor(8) as pool:
            for _ in range(8):
                pool.submit(load, stopped)
            time.sleep(2)
            if crashes:
                cluster.coordinator.kill()
            stopped.set()
        cluster.restore()
    succeeded = cluster.value("SELECT count(*) FROM system.audit WHERE action = 'load' AND sqlstate IS NULL")
    failed_commits = cluster.value("SELECT count(*) FROM system.audit WHERE action = 'commit' AND sqlstate IS NOT NULL")
    assert succeeded - failed_commits <= cluster.value("SELECT count(*) FROM t")


def copy_a_row(connection):
    with connection.cursor().copy("COPY t FROM STDIN") as copy:
        copy.write("1\n")


@pytest.mark.parametrize("write", [
    lambda connection: connection.execute("INSERT INTO t SELECT 1"),
    lambda connection: connection.execute("INSERT INTO t SELECT 1; SELECT 1"),
    copy_a_row,
], ids=["control", "two statements", "copy"])
def test_the_trail_calls_no_write_a_success_that_never_committed(start_cluster, write):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (n int)")

    def keep_writing():
        with suppress(psycopg.Error), cluster.connect() as connection:
            while True:
                write(connection)

    for _ in range(3):
        with ThreadPoolExecutor(6) as pool:
            for _ in range(6):
                pool.submit(keep_writing)
            time.sleep(1.5)
            cluster.coordinator.kill()
        cluster.restore()
    succeeded = cluster.value("SELECT count(*) FROM system.audit WHERE sql ~ '^(INSERT|COPY)' AND sqlstate IS NULL")
    failed_commits = cluster.value("SELECT count(*) FROM system.audit WHERE action = 'commit' AND sqlstate IS NOT NULL")
    failed_later = cluster.value("SELECT count(*) FROM system.audit WHERE sql = 'SELECT ...' AND sqlstate IS NOT NULL")
    assert succeeded - failed_commits - failed_later <= cluster.value("SELECT count(*) FROM t")


@pytest.mark.parametrize("how", ["terminate", "kill"])
def test_a_statement_that_waits_for_the_store_enters_the_trail(start_cluster, how):
    cluster = start_cluster(workers=1)
    with Wire(cluster) as client:
        cluster.stores[0].pause()
        client.send(message(b"Q", "CREATE SCHEMA s"))
        time.sleep(1)
        stop(cluster, how)
        cluster.stores[0].kill()
    assert cluster.restore().query("SELECT sqlstate FROM system.audit WHERE sql = 'CREATE SCHEMA s'") == [("57P01",)]
