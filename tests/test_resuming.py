"""What `RESUME QUERY` finds after a coordinator has stopped in good order, has crashed twice, or has acknowledged a cancel."""
import time

import psycopg
import pytest
from harness import Running, wait_until
from harness.exchange import SMALL_TASKS
from harness.failover import DIGEST, SETTINGS, checkpoints, crash_before_any_task, fail_over
from test_standby import Pair

ENDLESS = "SELECT count(*) FROM generate_series(1, 10000000000000) AS s(n) WHERE n % 7 = 9"


def begin_long(cluster, sql):
    """Returns the statement in flight and its query's id, once that has a checkpoint."""
    earlier = set(checkpoints(cluster))
    running = Running(cluster, sql)
    saved = lambda: {query for query, in cluster.query("SELECT query_id FROM system.queries WHERE state = 'running'")} & set(checkpoints(cluster)) - earlier  # noqa: E731
    [query] = running.wait_until(saved, "it had a checkpoint")
    return running, query


def assert_goes_on(cluster, query):
    """An endless query that has been resumed ends only by its cancel."""
    resumed = Running(cluster, f"RESUME QUERY '{query}'")
    time.sleep(4)
    wait_until(lambda: resumed.is_done() or resumed.cancel(), "the cancel", interval_s=0.5)
    assert resumed.error.sqlstate == "57014", f"RESUME QUERY gave {resumed.error.sqlstate}: {resumed.error}"


def test_a_replaced_coordinator_leaves_the_versions_that_its_queries_had_pinned(start_cluster):
    pair = Pair(start_cluster)
    cluster = pair.cluster
    cluster.query("CREATE TABLE rates AS SELECT 7 AS rate; CREATE TABLE totals (n bigint)")
    # The crash is the control. A coordinator that wakes has only a moment before it restarts, so it gets several chances.
    for fault in "crash", "pause", "pause", "pause", "pause":
        old = pair.serving()
        [new] = [node for node in pair.coordinators if node is not old]
        terms = new.log().count("coordinating")
        read, query = begin_long(cluster, f"SELECT ({ENDLESS}), sum(rate) FROM rates")
        Running(cluster, f"INSERT INTO totals {ENDLESS}")
        with cluster.connect() as connection:
            for _ in range(110):
                connection.execute("INSERT INTO rates VALUES (1)")
        old.kill() if fault == "crash" else old.pause()
        wait_until(lambda: new.log().count("coordinating") > terms, "the standby to take over")  # noqa: B023
        old.start() if fault == "crash" else old.resume()
        with pytest.raises(psycopg.OperationalError):
            read.rows()
        time.sleep(2)
        pair.stand_by(old)
        assert pair.serving() is new
        assert_goes_on(cluster, query)


@pytest.mark.parametrize("what", ["insert", "export"])
def test_a_write_that_a_shutdown_interrupts_can_be_resumed_as_its_error_says(start_cluster, tmp_path, what):
    cluster = start_cluster(workers=1)
    (exports := tmp_path / "exports").mkdir()
    cluster.query(f"CREATE LOCATION exports '{exports}' WITH (writable)")
    cluster.query("CREATE TABLE totals (n bigint)")
    # The crash is the control.
    for stop in cluster.coordinator.kill, cluster.coordinator.terminate:
        write, query = begin_long(cluster, f"INSERT INTO totals {ENDLESS}" if what == "insert" else f"COPY ({ENDLESS}) TO '{exports}/{stop.__name__}'")
        stop()
        with pytest.raises(psycopg.OperationalError):
            write.rows()
        wait_until(lambda: not cluster.coordinator.is_running(), "the coordinator to exit")
        cluster.restore()
        assert_goes_on(cluster, query)


def test_a_write_that_outlasts_a_handover_can_be_resumed_as_its_error_says(start_cluster):
    pair = Pair(start_cluster)
    old = pair.serving()
    pair.cluster.query("CREATE TABLE totals (n bigint)")
    write, query = begin_long(pair.cluster, f"INSERT INTO totals {ENDLESS}")
    old.terminate()
    with pytest.raises(psycopg.errors.AdminShutdown, match=f"RESUME QUERY '{query}'"):
        write.rows()
    time.sleep(3)
    assert pair.serving() is not old
    assert_goes_on(pair.cluster, query)


UPDATE = f"UPDATE t SET v = v + 1 WHERE {DIGEST} <> ''"


def with_sorted_table(cluster):
    """An UPDATE of this table takes two queries."""
    cluster.query(SETTINGS + """CREATE TABLE t WITH (sorted_by = 's', maintenance = 'off') AS
                                SELECT n::bigint, 0 AS v, md5(n::text) AS s FROM generate_series(1, 2000000) AS g(n)""")
    return cluster


def queries_of_update(cluster, state):
    return [id for id, in cluster.query("SELECT query_id FROM system.queries WHERE state = %s AND sql = %s", [state, UPDATE])]


def pause_at_checkpoint(cluster, earlier=None):
    """The worker stands still, so that the query is a long one on any machine."""
    [query] = wait_until(lambda: [id for id in queries_of_update(cluster, "running") if id != earlier], "the next query of the statement")
    cluster.workers[0].pause()
    return wait_until(lambda: checkpoints(cluster).get(query), "a checkpoint")


def test_one_update_can_be_resumed_only_once(start_cluster):
    cluster = with_sorted_table(start_cluster(workers=1))
    Running(cluster, UPDATE, SMALL_TASKS)
    first = pause_at_checkpoint(cluster)
    saved = first.read_bytes()
    cluster.workers[0].resume()
    second = pause_at_checkpoint(cluster, first.name)
    cluster.coordinator.kill()
    cluster.workers[0].resume()
    # As if the sweep of the first query's checkpoint had been held up.
    first.parent.mkdir(exist_ok=True)
    first.write_bytes(saved)
    cluster.restore().query(f"RESUME QUERY '{second.name}'")
    with pytest.raises(psycopg.errors.UndefinedObject):
        cluster.query(f"RESUME QUERY '{first.name}'")
    assert cluster.query("SELECT DISTINCT v FROM t") == [(1,)]


def test_an_update_takes_effect_once_after_two_crashes(start_cluster):
    cluster, statement = with_sorted_table(start_cluster(workers=1)), UPDATE
    for _ in range(2):
        # A query that adopts all its work could otherwise end unseen.
        Running(cluster, statement, SMALL_TASKS, before_sending=cluster.workers[0].pause)
        first = pause_at_checkpoint(cluster)
        cluster.workers[0].resume()
        pause_at_checkpoint(cluster, first.name)
        cluster.coordinator.kill()
        cluster.workers[0].resume()
        cluster.restore()
        [query] = wait_until(lambda: queries_of_update(cluster, "failed"), "the successor to list the query")
        statement = f"RESUME QUERY '{query}'"
    cluster.query(statement)
    with pytest.raises(psycopg.errors.UndefinedObject):
        cluster.query(f"RESUME QUERY '{first.name}'")
    assert cluster.query("SELECT DISTINCT v FROM t") == [(1,)]


@pytest.mark.parametrize("prepare", [False, True], ids=["simple", "prepared"])
def test_a_resumed_query_that_was_read_to_its_end_keeps_no_files(start_cluster, prepare):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 'erase me' AS note")
    [data_file] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    query = crash_before_any_task(cluster, "SELECT upper(note) FROM t")
    with cluster.connect() as connection:
        assert connection.execute(f"RESUME QUERY '{query}'", prepare=prepare).fetchall() == [("ERASE ME",)]
        cluster.query("DELETE FROM t")
        cluster.query("CALL expire_versions(t, 1)")
        wait_until(lambda: not data_file.exists(), "the row to be erased")


def test_a_prepared_resumption_that_has_ended_keeps_no_files(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 'erase me' AS note")
    data_files = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    _, query = begin_long(cluster, f"SELECT ({ENDLESS}), max(note) FROM t")
    with fail_over(cluster).connect() as connection:
        connection.pgconn.prepare(b"kept", f"RESUME QUERY '{query}'".encode())
        connection.pgconn.send_query_prepared(b"kept", None)
        running = "SELECT max(query_id) FROM system.queries WHERE state = 'running' AND sql LIKE 'SELECT (%'"
        cluster.query(f"CANCEL QUERY '{wait_until(lambda: cluster.value(running), 'the query to go on')}'")
        while connection.pgconn.get_result():
            pass
        cluster.query("DELETE FROM t")
        cluster.query("CALL expire_versions(t, 1)")
        wait_until(lambda: data_files and not any(path.exists() for path in data_files), "the row to be erased")


@pytest.mark.parametrize("way", ["statement", "request", "after a failover"])
def test_a_read_that_was_cancelled_just_before_a_crash_cannot_be_resumed(start_cluster, way):
    cluster = start_cluster(workers=1)
    read, query = begin_long(cluster, ENDLESS)
    if way == "after a failover":
        fail_over(cluster)
    read.cancel() if way == "request" else cluster.query(f"CANCEL QUERY '{query}'")
    with pytest.raises(psycopg.OperationalError):
        read.rows()
    resumed = Running(fail_over(cluster), f"RESUME QUERY '{query}'")
    wait_until(resumed.is_done, "the refusal")
    assert resumed.error.sqlstate == "42704"


def test_a_resumed_refresh_does_not_undo_a_later_one_that_had_nothing_to_do(start_cluster):
    cluster = start_cluster(workers=1, reuse=True)
    cluster.query("CREATE TABLE s AS SELECT 1 AS n; CREATE MATERIALIZED VIEW m AS SELECT * FROM s")
    cluster.query("INSERT INTO s VALUES (2)")
    query = crash_before_any_task(cluster, "REFRESH MATERIALIZED VIEW public.m")
    cluster.query("DELETE FROM s WHERE n = 2")
    cluster.query("REFRESH MATERIALIZED VIEW m")
    cluster.query(f"RESUME QUERY '{query}'")
    assert cluster.query("TABLE m") == [(1,)]
