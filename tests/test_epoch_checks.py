"""A query runs beside the check of the epoch, and nothing of it leaves before that has succeeded."""
import select
import threading
from contextlib import suppress

import psycopg
import pytest
from harness import wait_until
from harness.tap import cluster_behind_a_tap
from test_replaced_coordinator import run_at, start_successor

QUERIES = ["SELECT secret FROM t", "SELECT secret FROM t WHERE length(secret) > 9", "SELECT secret::int FROM t", "SELECT absent FROM t"]


@pytest.fixture
def tapped(start_cluster, seaweedfs):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    cluster.query("CREATE TABLE t AS SELECT 'hush' AS secret")
    return cluster, tap


def hold_checks(tap):
    is_released = threading.Event()
    tap.rule = lambda request: request.is_root("GET") and not is_released.wait(60)
    return is_released


def send_unanswered(sessions, watcher):
    for session, sql in zip(sessions, QUERIES, strict=True):
        session.pgconn.send_query(sql.encode())

    def listed():
        return watcher.execute("SELECT * FROM system.queries WHERE sql = ANY (%s)", [QUERIES]).fetchall()

    wait_until(lambda: all(sql in str(listed()) for sql in QUERIES), "the queries to be listed")
    assert "hush" not in str(listed())
    assert select.select(sessions, [], [], 1)[0] == []


def outcome_of(session):
    """Waiting inside the driver would hold up the tap's threads."""
    with suppress(psycopg.OperationalError):
        wait_until(lambda: session.pgconn.consume_input() or not session.pgconn.is_busy(), "an answer")
    return session.pgconn.get_result()


def test_no_column_row_or_error_leaves_before_the_check_has_succeeded(tapped):
    cluster, tap = tapped
    watcher, *sessions = [cluster.connect() for _ in range(len(QUERIES) + 1)]
    is_released = hold_checks(tap)
    send_unanswered(sessions, watcher)
    is_released.set()
    row, nothing, failed, unbound = map(outcome_of, sessions)
    assert (row.get_value(0, 0), nothing.ntuples) == (b"hush", 0)
    assert b"hush" in failed.error_message and b"absent" in unbound.error_message


def test_nothing_leaves_a_coordinator_whose_check_finds_a_successor(tapped):
    cluster, tap = tapped
    watcher, *sessions = [cluster.connect() for _ in range(len(QUERIES) + 1)]
    is_released = hold_checks(tap)
    send_unanswered(sessions, watcher)
    run_at(start_successor(cluster), cluster, "DROP TABLE t")
    is_released.set()
    for outcome in map(outcome_of, sessions):
        assert outcome.status == psycopg.pq.ExecStatus.FATAL_ERROR
        assert outcome.error_field(psycopg.pq.DiagnosticField.SQLSTATE) in (b"57P01", None)


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_query_with_inferred_parameters_gives_nothing_away_before_the_check(tapped, is_replaced):
    cluster, tap = tapped
    # The second fails as its parameter is decoded, and the third as its type is inferred.
    requests = [("length(secret)", b"4"), ("length(secret)", b"four"), ("absent", b"4")]
    sessions = [cluster.connect() for _ in requests]
    is_released = hold_checks(tap)
    for session, (column, value) in zip(sessions, requests, strict=True):
        session.pgconn.send_query_params(f"SELECT secret FROM t WHERE {column} = $1".encode(), [value])
    assert select.select(sessions, [], [], 1)[0] == []
    if is_replaced:
        run_at(start_successor(cluster), cluster, "DROP TABLE t")
    is_released.set()
    outcomes = list(map(outcome_of, sessions))
    codes = [outcome.error_field(psycopg.pq.DiagnosticField.SQLSTATE) for outcome in outcomes]
    if is_replaced:
        assert {outcome.status for outcome in outcomes} == {psycopg.pq.ExecStatus.FATAL_ERROR}
        assert set(codes) <= {b"57P01", None}
    else:
        assert (outcomes[0].get_value(0, 0), codes) == (b"hush", [None, b"22P02", b"42703"])


@pytest.mark.parametrize("sql", QUERIES)
def test_a_query_that_waits_for_its_check_can_be_cancelled_by_its_id(tapped, sql):
    cluster, tap = tapped
    watcher, session = cluster.connect(), cluster.connect()
    is_released = hold_checks(tap)
    session.pgconn.send_query(sql.encode())
    assert select.select([session], [], [], 1)[0] == []
    in_flight = "SELECT query_id FROM system.queries WHERE sql = %s AND state NOT IN ('finished', 'failed')"
    [(query,)] = wait_until(lambda: watcher.execute(in_flight, [sql]).fetchall(), "the statement to be listed")
    watcher.execute(f"CANCEL QUERY '{query}'")
    assert outcome_of(session).error_field(psycopg.pq.DiagnosticField.SQLSTATE) == b"57014"
    is_released.set()


def test_a_read_of_the_root_that_hangs_holds_up_no_query(tapped):
    cluster, tap = tapped
    session, held, is_released = cluster.connect(), [], threading.Event()
    turn = threading.Semaphore()

    def hold_one(request):
        if request.is_root("GET") and turn.acquire(blocking=False):
            held.append(request)
            is_released.wait(60)
            held.clear()

    tap.rule = hold_one
    assert session.execute("SELECT secret FROM t").fetchall() == [("hush",)]
    assert "if-none-match" in map(str.lower, held[0].headers)
    is_released.set()


def test_the_list_of_queries_tells_nothing_of_what_they_read_before_the_check(tapped):
    cluster, tap = tapped
    watcher, *sessions = [cluster.connect() for _ in range(len(QUERIES) + 1)]
    ended = cluster.coordinator.log().count('state="failed"')
    is_released = hold_checks(tap)
    send_unanswered(sessions, watcher)
    wait_until(lambda: cluster.coordinator.log().count('state="failed"') > ended, "a query to have run beside its check")
    listed = "SELECT state, sqlstate, result_rows, input_rows, tasks, progress, reused FROM system.queries WHERE sql = ANY (%s)"
    assert watcher.execute(listed, [QUERIES]).fetchall() == [("planning", None, 0, 0, 0, 0, None)] * len(QUERIES)
    for table in "stages", "tasks", "operators":
        details = f"SELECT 1 FROM system.{table} JOIN system.queries USING (query_id) WHERE sql = ANY (%s)"
        assert watcher.execute(details, [QUERIES]).fetchall() == []
    is_released.set()
    list(map(outcome_of, sessions))
    states = ["failed", "failed", "finished", "finished"]
    wait_until(lambda: sorted(row[0] for row in watcher.execute(listed, [QUERIES])) == states, "the true states")
