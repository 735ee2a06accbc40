"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import time

import psycopg
import pytest
from harness import Running, wait_until
from harness.failover import checkpoints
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


@pytest.mark.xfail(strict=False, reason="pr1 in journal/open-bugs.md")
def test_pr1_a_replaced_coordinator_leaves_the_versions_that_its_queries_had_pinned(start_cluster):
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


@pytest.mark.xfail(strict=False, reason="pr2 in journal/open-bugs.md")
@pytest.mark.parametrize("what", ["insert", "export"])
def test_pr2_a_write_that_a_shutdown_interrupts_can_be_resumed_as_its_error_says(start_cluster, tmp_path, what):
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


@pytest.mark.xfail(strict=False, reason="pr2 in journal/open-bugs.md")
def test_pr2_a_write_that_outlasts_a_handover_can_be_resumed_as_its_error_says(start_cluster):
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


@pytest.mark.xfail(strict=False, reason="pr3 in journal/open-bugs.md")
def test_pr3_a_successor_does_not_mark_an_emptied_folder_as_a_complete_export(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    (exports := tmp_path / "exports").mkdir()
    cluster.query(f"CREATE LOCATION exports '{exports}' WITH (writable)")
    # The late crash is the control.
    for number, delay_s in enumerate([2] + [0] * 12):
        mark, deadline = exports / str(number) / "_SUCCESS", time.monotonic() + 30
        cluster.query(f"SUBMIT JOB AS COPY (SELECT max(md5(n::text)) FROM generate_series(1, 1000000) AS s(n)) TO '{mark.parent}'")
        while not mark.exists():
            assert time.monotonic() < deadline
        if delay_s:
            time.sleep(delay_s)
        cluster.coordinator.kill()
        # Whoever has waited for the mark takes the export away.
        for path in [*mark.parent.glob("*.parquet"), mark]:
            path.unlink()
        cluster.restore()
        time.sleep(2)
        assert not mark.exists(), f"a folder without data has the mark of a complete export, after a crash {delay_s} s after the first mark"
