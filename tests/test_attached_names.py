"""Statements that take a name from an attached table, or give it one, beside late requests, rivals, cancels and crashes."""
import os
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import psycopg
import pytest
from harness import wait_until
from harness.clients import new_user
from lake.parties import TABLE_ENDPOINTS, error_of, kill_coordinator
from test_attached_drops import is_drop, is_rename, names

DROP = "DROP TABLE lake.sales.t"
RENAME = "ALTER TABLE lake.sales.t RENAME TO u"
either_statement = pytest.mark.parametrize("statement", [DROP, RENAME], ids=["drop", "rename"])


def is_first_step(request):
    return is_drop(request) or is_rename(request)


def is_last_step(request):
    return is_drop(request) or is_rename(request) and b'"u"' in request.body


@either_statement
@pytest.mark.parametrize("is_late", [is_first_step, is_last_step])
def test_a_late_request_spares_the_next_table_of_that_name(lake, statement, is_late):
    lake.make([1])
    held = []
    lake.catalog.once(is_late, lambda request: held.append(request) or (504, {}, b"{}"))
    assert error_of(lake.cluster, statement)
    lake.cluster.query(DROP)
    lake.cluster.query("CREATE TABLE lake.sales.t AS SELECT 5 AS n")
    held[0].forward()
    wait_until(lambda: names(lake) == ["t"], "the table to have its name")
    assert lake.our_numbers() == [5]


def refusal(status):
    return status, {}, b'{"error": {"message": "cannot rename", "type": "RuntimeException"}}'


def assert_is_refused(lake, *statements):
    """Nothing may be sent that could drop a table, or give it a lasting name."""
    sent = []
    lake.catalog.always(is_last_step, sent.append)
    for statement in statements:
        error = error_of(lake.cluster, statement)
        assert isinstance(error, psycopg.errors.FeatureNotSupported) and "catalog's own tools" in error.diag.message_hint, statement
    assert (sent, names(lake), lake.their_numbers()) == ([], ["t"], [1])


EVERY_FORM = DROP, "DROP TABLE IF EXISTS lake.sales.t", f"BEGIN; {DROP}; COMMIT", RENAME


@pytest.mark.parametrize("answer", [*map(refusal, [403, 404, 406, 409, 500, 501]), (404, {}, b"Not Found")], ids=lambda answer: answer[0])
def test_a_table_that_cannot_be_set_aside_is_neither_dropped_nor_renamed(lake, answer):
    lake.make([1])
    lake.list_endpoints(None)
    lake.catalog.always(lambda request: is_rename(request) and not is_last_step(request), lambda _: answer)
    assert_is_refused(lake, *EVERY_FORM, f"BEGIN; TABLE lake.sales.t; {DROP}; COMMIT")


@pytest.mark.parametrize("status", [400, 403, 500])
def test_a_table_that_cannot_be_loaded_is_neither_dropped_nor_renamed(lake, status):
    lake.make([1])
    lake.catalog.always(lambda request: request.method == "GET" and request.path.endswith("/tables/t"), lambda _: refusal(status))
    assert_is_refused(lake, *EVERY_FORM)


@either_statement
def test_a_catalog_that_is_away_is_sent_no_change(lake, statement):
    lake.make([1])
    sent = []
    lake.catalog.always(is_first_step, sent.append)
    lake.catalog.always(lambda request: request.path.endswith("/tables/t"), lambda _: (503, {}, b"{}"))
    assert "answered 503" in str(error_of(lake.cluster, statement))
    assert (sent, names(lake)) == ([], ["t"])


@pytest.mark.parametrize("lacking, statements", [("POST /v1/{prefix}/tables/rename", EVERY_FORM),
                                                 ("DELETE /v1/{prefix}/namespaces/{namespace}/tables/{table}", EVERY_FORM[:3])], ids=["rename", "drop"])
def test_a_route_that_the_catalog_does_not_list_counts_as_refused(lake, lacking, statements):
    lake.make([1])
    lake.list_endpoints([endpoint for endpoint in TABLE_ENDPOINTS if endpoint != lacking])
    assert_is_refused(lake, *statements)
    assert not any(path.endswith("/rename") for _, path, _ in lake.catalog.seen)
    lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")


@either_statement
@pytest.mark.parametrize("fault", ["client leaves", "crash"])
def test_rights_stay_with_their_table(lake, statement, fault):
    lake.make([1])
    user, is_done = new_user(lake.cluster, "none"), threading.Event()
    lake.cluster.query(f"GRANT SELECT ON lake.sales.t TO {user[0]}")
    with closing(lake.cluster.connect()) as connection, socket.socket(fileno=os.dup(connection.fileno())) as line:
        def interrupt(request):
            if fault == "client leaves":
                line.shutdown(socket.SHUT_RDWR)
            answer = request.forward()
            if fault == "crash":
                kill_coordinator(lake.cluster, is_done)
            is_done.set()
            return answer

        lake.catalog.once(is_last_step, interrupt)
        with pytest.raises(psycopg.OperationalError):
            connection.execute(statement)
    assert is_done.wait(60)
    lake.cluster.restore()
    lake.cluster.query("CREATE TABLE lake.sales.t AS SELECT 'private' AS pay")
    with closing(lake.cluster.connect(*user)) as connection:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("TABLE lake.sales.t")
        if statement == RENAME:
            assert connection.execute("TABLE lake.sales.u").fetchall() == [(1,)]


@either_statement
@pytest.mark.parametrize("change", ["ALTER USER {} ROLE read", "DROP USER {}", "ALTER USER {} PASSWORD 'another one'"])
@pytest.mark.parametrize("route", ["/tables/t", "/rename"])
def test_the_user_is_checked_again_before_each_step(lake, statement, change, route):
    lake.make([1])
    user = new_user(lake.cluster, "write")
    lake.catalog.once(lambda request: request.path.endswith(route), lambda _: lake.cluster.query(change.format(user[0])))
    with closing(lake.cluster.connect(*user)) as connection, pytest.raises(psycopg.Error):
        connection.execute(statement)
    assert not lake.catalog.rules
    wait_until(lambda: names(lake) == ["t"], "the table to have its name")


@pytest.mark.parametrize("statement", [DROP, RENAME, "ALTER TABLE IF EXISTS lake.sales.t RENAME TO u",
                                       "CREATE SCHEMA lake.other", "CREATE TABLE lake.sales.u (n int)"])
def test_a_statement_that_has_only_looked_can_be_cancelled(lake, statement):
    lake.make([1])
    has_ended = threading.Event()
    with closing(lake.cluster.connect()) as connection:
        [(pid,)] = connection.execute("SELECT pg_backend_pid()")

        def cancel(_):
            lake.cluster.query(f"SELECT pg_cancel_backend({pid})")
            has_ended.wait(20)

        lake.catalog.once(lambda request: request.method == "GET", cancel)
        with pytest.raises(psycopg.errors.QueryCanceled):
            connection.execute(statement)
    has_ended.set()
    assert names(lake) == ["t"] and ("other",) not in lake.theirs.list_namespaces()


@pytest.mark.parametrize("rival", ["DROP TABLE IF EXISTS lake.sales.t", "CREATE TABLE IF NOT EXISTS lake.sales.t (n int)",
                                   "ALTER TABLE IF EXISTS lake.sales.t ADD m int", "TABLE lake.sales.t"])
def test_a_table_that_is_set_aside_is_waited_for(lake, rival):
    lake.make([1])
    errors = []

    def write_and_compete(request):
        lake.append([2])
        answer = request.forward()
        errors.append(error_of(lake.cluster, f"SET statement_timeout = '1s'; {rival}"))
        return answer

    lake.catalog.once(is_rename, write_and_compete)
    assert error_of(lake.cluster, f"BEGIN; TABLE lake.sales.t; {RENAME}")
    assert isinstance(errors[0], psycopg.errors.QueryCanceled)
    assert (names(lake), lake.their_numbers()) == (["t"], [1, 2])


def test_a_table_that_a_late_request_has_set_aside_can_be_dropped(lake):
    lake.make([1])
    held = []
    lake.catalog.once(is_rename, lambda request: held.append(request) or (504, {}, b"{}"))
    assert error_of(lake.cluster, f"TABLE lake.sales.t; {DROP}")
    assert held[0].forward()[0] < 300
    lake.cluster.query("DROP TABLE IF EXISTS lake.sales.t")
    assert names(lake) == []


def may_read(lake, user, table):
    with closing(lake.cluster.connect(*user)) as connection, suppress(psycopg.errors.InsufficientPrivilege):
        return bool(connection.execute(f"TABLE lake.sales.{table}").fetchall())
    return False


def test_a_rename_that_is_settled_late_undoes_no_change_of_rights(lake):
    lake.make([1])
    kept, revoked, granted = users = [new_user(lake.cluster, "none") for _ in range(3)]
    lake.cluster.query(f"GRANT SELECT ON lake.sales.t TO {kept[0]}, {revoked[0]}")
    is_back = threading.Event()

    def go_away(request):
        request.forward()
        # The cleaner begins by asking for the temporary name, so it gets nowhere until the rule is gone.
        lake.catalog.always(lambda later: not is_back.is_set() or "crossdock_renaming" in later.path, lambda _: (504, {}, b"{}"))
        return 504, {}, b"{}"

    lake.catalog.once(is_last_step, go_away)
    assert error_of(lake.cluster, RENAME)
    is_back.set()
    lake.cluster.query(f"REVOKE ALL ON lake.sales.u FROM {revoked[0]}; GRANT SELECT ON lake.sales.u TO {granted[0]}")
    lake.catalog.rules.clear()
    wait_until(lambda: may_read(lake, kept, "u"), "the rights to follow")
    assert [may_read(lake, user, "u") for user in users] == [True, False, True]


@either_statement
def test_a_table_that_has_lost_its_name_does_not_follow_its_successor(lake, statement):
    lake.make([1])
    is_dead = threading.Event()

    def crash(request):
        answer = request.forward()
        kill_coordinator(lake.cluster, is_dead)
        return answer

    lake.catalog.once(is_rename, crash)
    assert error_of(lake.cluster, DROP) and is_dead.wait(60)
    [aside] = names(lake)
    lake.make([2])
    lake.cluster.restore()
    lake.cluster.query(statement)
    with pytest.raises(psycopg.errors.UndefinedTable):
        lake.our_numbers()
    assert aside in names(lake)


def test_a_table_that_goes_away_during_its_rename_counts_as_missing(lake):
    lake.make([1])
    lake.catalog.once(is_rename, lambda _: lake.theirs.drop_table("sales.t") or refusal(409))
    lake.cluster.query("DROP TABLE IF EXISTS lake.sales.t")
    assert not lake.catalog.rules and names(lake) == []


def test_several_sessions_can_drop_a_table_if_it_exists(lake):
    with ThreadPoolExecutor(4) as threads:
        for _ in range(20):
            lake.cluster.query("CREATE TABLE lake.sales.t (n int)")
            errors = threads.map(lambda _: error_of(lake.cluster, "DROP TABLE IF EXISTS lake.sales.t"), range(4))
            assert (list(errors), names(lake)) == ([None] * 4, [])


@pytest.mark.parametrize("status", [409, 500])
def test_a_drop_outlasts_one_failed_rename(lake, status):
    lake.make([1])
    paths = []
    lake.catalog.once(is_rename, lambda _: refusal(status))
    lake.catalog.once(is_drop, lambda request: paths.append(request.path))
    lake.cluster.query(DROP)
    assert not lake.catalog.rules and "crossdock_dropping" in paths[0]


def test_a_revoke_on_all_tables_reaches_one_that_is_being_renamed(lake):
    lake.make([1])
    user, has_listed, revokes = new_user(lake.cluster, "none"), threading.Event(), []
    lake.cluster.query(f"GRANT SELECT ON lake.sales.t TO {user[0]}")

    def list_tables(request):
        answer = request.forward()
        has_listed.set()
        return answer

    def revoke(request):
        answer = request.forward()
        lake.catalog.once(lambda later: later.path.split("?")[0].endswith("/tables"), list_tables)
        revokes.append(threads.submit(error_of, lake.cluster, f"REVOKE SELECT ON ALL TABLES IN SCHEMA lake.sales FROM {user[0]}"))
        has_listed.wait(25)
        return answer

    with ThreadPoolExecutor(1) as threads:
        lake.catalog.once(is_rename, revoke)
        lake.cluster.query(RENAME)
        assert has_listed.is_set() and revokes[0].result() is None
    assert not may_read(lake, user, "u")


def test_a_late_drop_spares_a_table_that_was_renamed_to_its_name(lake):
    lake.make([1])
    lake.make([2], "sales.u")
    held = []
    lake.catalog.once(is_drop, lambda request: held.append(request) or (504, {}, b"{}"))
    assert error_of(lake.cluster, DROP) and held
    for sql in DROP, "ALTER TABLE lake.sales.u RENAME TO t", "INSERT INTO lake.sales.t VALUES (3)":
        lake.cluster.query(sql)
    held[0].forward()
    assert lake.our_numbers() == [2, 3]


@either_statement
@pytest.mark.parametrize("following, left", [("DROP TABLE IF EXISTS lake.sales.t", []),
                                             ("CREATE TABLE IF NOT EXISTS lake.sales.t (n int)", ["t"])], ids=["then drop", "then create"])
def test_a_late_copy_of_a_successful_statements_request_is_settled(lake, statement, following, left):
    lake.make([1])
    held, answers = [], []
    lake.catalog.once(is_rename, lambda request: held.append(request) or (500, {}, b"{}"))
    lake.cluster.query(statement)
    lake.cluster.query("CREATE TABLE lake.sales.t AS SELECT 5 AS n")
    # It lands at the last moment, so that the cleaner has no time to give the name back.
    lake.catalog.once(lambda request: request.path.endswith("/tables/t"), lambda _: answers.append(held[0].forward()))
    lake.cluster.query(following)
    assert answers[0][0] < 300
    assert [name for name in names(lake) if name != "u"] == left
    assert not left or lake.our_numbers() == [5]


def test_a_drop_that_was_never_sent_blocks_no_name(start_cluster):
    home, cluster = start_cluster(workers=1), start_cluster(workers=1)
    cluster.query(f"CREATE CATALOG far '{home.http_url}/iceberg' WITH (user = 'admin', password = '{home.password}')")
    home.query("CREATE TABLE t (n int)")
    cluster.query("TABLE far.public.t")
    home.coordinator.kill()
    assert "cannot be reached" in str(error_of(cluster, "DROP TABLE IF EXISTS far.public.t"))
    home.restore()
    cluster.query("DROP TABLE far.public.t")
    cluster.query("CREATE TABLE far.public.t (n int)")
