"""`FOR TIMESTAMP AS OF` the time of a read gives what that read saw, even if a commit was under way."""
import json
import threading
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pytest
from harness import Relay, wait_until
from harness.tap import cluster_behind_a_tap
from lake.files import catalog_of
from psycopg.errors import QueryCanceled, UndefinedObject


def count_as_of(cluster, moment):
    return cluster.value(f"SELECT count(*) FROM t FOR TIMESTAMP AS OF timestamptz '{moment}'")


def test_an_earlier_time_has_the_rows_that_were_read_while_a_commit_waited(start_cluster, seaweedfs):
    """The commit's first attempt cannot end before the read has."""
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    seen, has_begun, has_read = [], threading.Lock(), threading.Event()

    def read_meanwhile(request):
        if "/snapshot-" in request.path and request.method == "PUT":
            if has_begun.acquire(blocking=False):
                seen.extend(cluster.query("SELECT now(), count(*) FROM t"))
                has_read.set()
            has_read.wait(60)

    tap.rule = read_meanwhile
    cluster.query("INSERT INTO t VALUES (2)")
    [(moment, rows)] = seen
    assert (rows, count_as_of(cluster, moment), cluster.value("SELECT count(*) FROM t FOR TIMESTAMP AS OF now()")) == (1, 1, 2)

    def manifest_lists():
        keys = [found["Key"] for found in seaweedfs.client.list_objects_v2(Bucket=tap.bucket)["Contents"]]
        return [key for key in keys if "/snapshot-" in key and key.endswith(".avro")]

    wait_until(lambda: len(manifest_lists()) == 2, "the first attempt's files to go")


def test_only_reads_of_its_table_wait_for_a_commit_that_may_land(start_cluster, seaweedfs):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE other AS SELECT 1 AS n; CREATE VIEW v AS TABLE t")
    is_held, may_go_on = threading.Event(), threading.Event()

    def hold(request):
        if request.is_root("PUT") and b'"marker"' in request.body:
            is_held.set()
            may_go_on.wait(60)

    def read_in_a_later_statement():
        with cluster.connect() as connection:
            connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
            connection.execute("SELECT count(*) FROM other AS first")
            return connection.execute("SELECT count(*) FROM t").fetchone()[0]

    tap.rule = hold
    with ThreadPoolExecutor(4) as threads:
        commit = threads.submit(cluster.query, "INSERT INTO t VALUES (2); CREATE SCHEMA marker")
        assert is_held.wait(60)
        reads = [threads.submit(cluster.value, f"SELECT count(*) FROM {name}") for name in "tv"] + [threads.submit(read_in_a_later_statement)]
        wait_until(lambda: len(cluster.query("SELECT 1 FROM system.queries WHERE starts_with(sql, 'SELECT count(*) FROM') AND state = 'planning'")) == 3, "the reads to wait")
        assert cluster.query("TABLE other") == [(1,)] and not commit.done()
        may_go_on.set()
        assert [read.result() for read in reads] == [2, 2, 2]


@pytest.mark.parametrize("harm, heal", [("kill", "start"), ("pause", "resume")])
def test_a_commit_that_waits_for_the_second_store_stops_no_read(start_cluster, harm, heal):
    cluster = start_cluster(workers=1, stores=2)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    with cluster.connect() as writer, cluster.connect(options="-c statement_timeout=30s") as reader, ThreadPoolExecutor() as threads:
        reader.execute("SELECT count(*) FROM t")
        writer.execute("BEGIN; INSERT INTO t SELECT n + 1 FROM t; TABLE t")
        getattr(cluster.stores[1], harm)()
        commit = threads.submit(writer.execute, "COMMIT")
        try:
            wait_until(lambda: reader.execute("SELECT 1 FROM pg_stat_activity WHERE query = 'COMMIT' AND state = 'active'").fetchall(), "the commit")
            seen = [reader.execute("SELECT now(), count(*) FROM t").fetchone() for _ in range(5)]
        finally:
            getattr(cluster.stores[1], heal)()
        commit.result()
    assert [(rows, count_as_of(cluster, moment)) for moment, rows in seen] == [(1, 1)] * 5
    assert cluster.value("SELECT count(*) FROM t") == 2


def test_reads_among_commits_are_repeated_by_their_times(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 0 AS n")
    seen = []
    with cluster.connect() as writer, cluster.connect() as reader, ThreadPoolExecutor() as threads:
        writing = threads.submit(lambda: [writer.execute("INSERT INTO t VALUES (1)") for _ in range(40)])
        while not writing.done():
            seen.append(reader.execute("SELECT now(), count(*) FROM t").fetchone())
        writing.result()
    # A read may also see a commit that was dated just after it began.
    assert len({rows for _, rows in seen}) > 1 and all(count_as_of(cluster, moment) <= rows for moment, rows in seen)


def has_marker(cluster, position):
    return "marker" in json.loads((cluster.stores[position].dir / "objects/catalog" / ("root.json", "root-copy.json")[position]).read_bytes())["schemas"]


def cluster_that_loses_the_second_store(start_cluster, position):
    """The coordinator loses it as soon as the store at `position` has the commit that creates the schema `marker`."""
    cluster = start_cluster(workers=2, stores=2, start=False)
    relay = Relay(cluster.stores[1].host, cluster.store_port)
    cluster.coordinator.options[1] = f"{cluster.store_urls[0]},http://{relay.address}"
    cluster.restore().query("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE other AS SELECT 1 AS n")
    relay.cut_when(lambda: has_marker(cluster, position))
    return cluster, relay


def leave_in_the_middle_of_a_commit(cluster, relay):
    leaver = cluster.connect()
    leaver.pgconn.send_query(b"INSERT INTO t VALUES (2); CREATE SCHEMA marker")
    wait_until(relay.is_cut, "the commit to reach the store")
    leaver.close()


@pytest.mark.parametrize("position", [0, 1])
def test_losing_the_second_store_between_the_roots_two_writes_stops_no_read(start_cluster, position):
    cluster, relay = cluster_that_loses_the_second_store(start_cluster, position)
    timeouts = []

    def keep_trying(sql):
        with cluster.connect(options="-c statement_timeout=1s") as connection:
            while relay.is_cut():
                try:
                    connection.execute(sql)
                except QueryCanceled:
                    timeouts.append(sql)

    with cluster.connect(options="-c statement_timeout=30s") as reader, ThreadPoolExecutor() as threads:
        commit = threads.submit(cluster.query, "INSERT INTO t VALUES (2); CREATE SCHEMA marker")
        wait_until(relay.is_cut, "the commit to reach the store")
        writers = [threads.submit(keep_trying, sql) for sql in ("UPDATE t SET n = 0 WHERE n = 1", "ALTER TABLE other ADD COLUMN IF NOT EXISTS m int")]
        seen = []
        try:
            while len(seen) < 5 or len(set(timeouts)) < len(writers) and not any(writer.done() for writer in writers):
                seen.append(reader.execute("SELECT now(), count(*) FROM t, other").fetchone())
            reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t; COMMIT")
            assert not commit.done() and [has_marker(cluster, store) for store in (0, 1)] == [False, position == 1]
        finally:
            relay.heal()
        for write in commit, *writers:
            write.result()
    assert {(rows, count_as_of(cluster, moment)) for moment, rows in seen} == {(1, 1)}
    assert cluster.value("SELECT count(*) FROM t") == 2 and has_marker(cluster, 0) and has_marker(cluster, 1)


@pytest.mark.parametrize("position", [0, 1])
@pytest.mark.parametrize("has_crashed", [False, True])
def test_a_commit_whose_client_left_without_the_second_store_stops_no_read_and_stays_undone(start_cluster, position, has_crashed):
    cluster, relay = cluster_that_loses_the_second_store(start_cluster, position)
    leave_in_the_middle_of_a_commit(cluster, relay)
    with cluster.connect(options="-c statement_timeout=30s") as reader:
        assert reader.execute("SELECT count(*) FROM t, other").fetchall() == [(1,)]
    if has_crashed:
        cluster.coordinator.kill(wipe_disk=True)
    relay.heal()
    cluster.restore().query("INSERT INTO t VALUES (3); CREATE SCHEMA marker")
    assert cluster.query("SELECT n FROM t ORDER BY n") == [(1,), (3,)]


def test_a_withdrawn_commit_is_not_served_from_the_second_store_when_the_first_is_lost_too(start_cluster):
    cluster, relay = cluster_that_loses_the_second_store(start_cluster, 1)
    leave_in_the_middle_of_a_commit(cluster, relay)
    assert cluster.value("SELECT count(*) FROM t") == 1
    cluster.coordinator.kill()
    cluster.stores[0].kill(wipe_disk=True)
    cluster.stores[0].start()
    relay.heal()
    assert has_marker(cluster, 1)
    assert cluster.coordinator.start().wait() != 0 and "gone back to an older copy" in cluster.coordinator.log()


def test_a_table_that_another_tool_has_staged_has_no_rows_before_its_commit(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster, rows = start_cluster(workers=1), pa.table({"n": [1]})
    with catalog_of(cluster).create_table_transaction("public.t", rows.schema) as creation:
        creation.append(rows)
        before = cluster.value("SELECT now()")
        wait_until(lambda: cluster.value("SELECT now() > %s + interval '2 ms'", [before]), "a later millisecond")
    assert count_as_of(cluster, cluster.value("SELECT now()")) == 1
    with pytest.raises(UndefinedObject):
        count_as_of(cluster, before)
