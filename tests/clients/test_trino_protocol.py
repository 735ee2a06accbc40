"""Trino's client protocol, by its Python client and by hand."""
import math
import secrets
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import date, datetime, time, timedelta, timezone
from decimal import Decimal
from zoneinfo import ZoneInfo

import pytest
import trino
from dateutil.relativedelta import relativedelta
from harness import wait_until
from harness.clients import http, new_user, state_of, wait_for_state
from harness.trino_client import Pages, connect, rows
from trino.exceptions import TrinoQueryError
from trino.transaction import IsolationLevel

MANY = 2_000_000


def numbers(count):
    """The text is unique, so `state_of` can find it."""
    return (f"SELECT a * 1000 + b AS q{secrets.token_hex(8)} FROM UNNEST(sequence(0, {count // 1000 - 1})) AS x(a), "
            "UNNEST(sequence(0, 999)) AS y(b)")


def flood():
    """Has far more rows than the pages and the buffers before them can hold."""
    return f"SELECT a.order_id AS q{secrets.token_hex(8)}, b.tracking_ref FROM orders a, orders b WHERE b.order_id % 100 = 0"


def endless():
    return f"SELECT count(*) AS q{secrets.token_hex(8)} FROM events a, events b, orders c WHERE (a.event_id + b.event_id + c.order_id) % 7 = 9"


def error_of(connection, sql):
    with pytest.raises(TrinoQueryError) as caught:
        rows(connection, sql)
    return caught.value


@pytest.fixture
def table(cluster):
    name = f"paged_{secrets.token_hex(4)}"
    cluster.query(f"CREATE TABLE {name} (n bigint)")
    yield name
    cluster.query(f"DROP TABLE {name}")


BERLIN = ZoneInfo("Europe/Berlin")
VALUES = [
    ("true", "boolean", True),
    ("TINYINT '-7'", "tinyint", -7),
    ("SMALLINT '300'", "smallint", 300),
    ("1", "integer", 1),
    ("-9223372036854775807", "bigint", -9223372036854775807),
    ("REAL '0.1'", "real", 0.1),
    ("1e-300", "double", 1e-300),
    ("-infinity()", "double", -math.inf),
    ("-0.05", "decimal(2,2)", Decimal("-0.05")),
    ("DECIMAL '12345678901234567890123456789.012345678'", "decimal(38,9)", Decimal("12345678901234567890123456789.012345678")),
    ("'a\"\\' || chr(10) || chr(1) || 'é😀'", "varchar", 'a"\\\n\x01é😀'),
    ("CAST('é' AS char(3))", "char(3)", "é  "),
    ("X'00ff10'", "varbinary", b"\x00\xff\x10"),
    ("""JSON '{"a": [1, null]}'""", "json", '{"a":[1,null]}'),
    ("UUID '12151fd2-7586-11e9-8f9e-2a86e4085a59'", "uuid", uuid.UUID("12151fd2-7586-11e9-8f9e-2a86e4085a59")),
    ("DATE '0001-01-01'", "date", date(1, 1, 1)),
    ("TIME '01:02:03.40'", "time(2)", time(1, 2, 3, 400_000)),
    ("TIMESTAMP '1969-12-31 23:59:59'", "timestamp(0)", datetime(1969, 12, 31, 23, 59, 59)),
    ("TIMESTAMP '1969-12-31 23:59:59.000001'", "timestamp(6)", datetime(1969, 12, 31, 23, 59, 59, 1)),
    ("TIMESTAMP '2024-07-01 10:00:00.123 Europe/Berlin'", "timestamp(3) with time zone", datetime(2024, 7, 1, 10, 0, 0, 123_000, BERLIN)),
    ("TIMESTAMP '2024-07-01 10:00:00 -03:30'", "timestamp(0) with time zone", datetime(2024, 7, 1, 10, tzinfo=timezone(-timedelta(hours=3.5)))),
    ("INTERVAL '-14' MONTH", "interval year to month", relativedelta(months=-14)),
    ("INTERVAL '2 03:04:05.006' DAY TO SECOND", "interval day to second", timedelta(2, 11045, 6000)),
    ("ARRAY[ARRAY[1, NULL], NULL, ARRAY[]]", "array(array(integer))", [[1, None], None, []]),
    ("MAP(ARRAY[1, 2], ARRAY[DATE '2024-01-02', NULL])", "map(integer, date)", {1: date(2024, 1, 2), 2: None}),
    ("MAP(ARRAY['a'], ARRAY[ARRAY[1.5]])", "map(varchar, array(decimal(2,1)))", {"a": [Decimal("1.5")]}),
    ("ROW(1, 'a')", "row(integer, varchar)", (1, "a")),
    ("CAST(ROW(1, NULL) AS row(n bigint, day date))", "row(n bigint, day date)", (1, None)),
]


def test_each_type_has_trinos_name_and_value(cluster):
    cursor = connect(cluster).cursor()
    for sql, name, value in VALUES:
        got = cursor.execute(f"SELECT IF(n = 1, {sql}) FROM (VALUES 1, 2) AS t(n) ORDER BY n").fetchall()
        assert (sql, got, cursor.description[0].type_code) == (sql, [[value], [None]], name)
    assert math.isnan(cursor.execute("SELECT nan()").fetchone()[0])


def test_a_timestamp_keeps_its_zone_and_its_instant_when_clocks_go_back(cluster):
    sql = """SELECT TIMESTAMP '2024-10-27 00:30:00 UTC' AT TIME ZONE 'Europe/Berlin',
                    TIMESTAMP '2024-10-27 01:30:00 UTC' AT TIME ZONE 'Europe/Berlin', DATE '-0001-02-03'"""
    assert Pages(cluster, sql).until_rows().rows == [["2024-10-27 02:30:00 Europe/Berlin", "2024-10-27 02:30:00 +01:00", "-0001-02-03"]]


@pytest.mark.parametrize("value", ["interval '1 microsecond'", "interval '1 month 1 day'", "time '24:00'"])
def test_a_value_that_the_protocol_cannot_carry_is_an_error(cluster, value):
    assert "Trino's protocol" in error_of(connect(cluster, session_properties={"dialect": "postgresql"}), f"SELECT {value}").message


def test_stored_rows_equal_those_over_postgresqls_protocol(cluster):
    sql = "SELECT * FROM orders ORDER BY order_id"
    assert list(map(tuple, rows(connect(cluster), sql))) == cluster.query(sql)


def test_errors_have_trinos_names(cluster):
    connection = connect(cluster)
    for sql, name in [("SELECT * FROM nowhere", "TABLE_NOT_FOUND"), ("SELECT nothing FROM orders", "COLUMN_NOT_FOUND"),
                      ("SELECT 1 / (order_id - order_id) FROM orders", "DIVISION_BY_ZERO"), ("SELECT 1; SELECT 2", "SYNTAX_ERROR"),
                      ("", "SYNTAX_ERROR"), ("DEALLOCATE PREPARE nothing", "NOT_FOUND")]:
        assert (sql, error_of(connection, sql).error_name) == (sql, name)
    error = error_of(connection, "SELECT 1,\n  'é', FROM FROM")
    assert (error.error_name, error.error_type, error.error_location) == ("SYNTAX_ERROR", "USER_ERROR", (2, 8))
    assert error_of(connect(cluster, catalog="nowhere"), "SELECT 1").error_name == "CATALOG_NOT_FOUND"
    assert error_of(connect(cluster, session_properties={"fast": "true"}), "SELECT 1").error_name == "INVALID_SESSION_PROPERTY"
    assert "timeout" in error_of(connect(cluster, session_properties={"query_max_run_time": "100ms"}), endless()).message
    postgres = connect(cluster, session_properties={"dialect": "postgresql"})
    for sql in "CREATE TEMP TABLE lost (n int)", "COPY orders TO STDOUT", "COPY orders FROM STDIN":
        assert error_of(postgres, sql).error_name == "NOT_SUPPORTED"


@pytest.mark.parametrize("header, value", [("Session", "a"), ("Session", "a=1&b=2"), ("Session", "query_max_run_time=soon"), ("Time_Zone", "Mars"),
                                           ("Prepared_Statement", "s="), ("Prepared_Statement", "s=SELECT+1%3BSELECT+2"),
                                           ("Prepared_Statement", "s=EXECUTE+s"), ("Role", "a=ROLE{x},b=ROLE{y}"), ("Transaction_Id", "x")])
def test_a_bad_header_is_the_users_error(cluster, header, value):
    pages = Pages(cluster, "EXECUTE s", **{"Prepared_Statement": "s=SELECT+1"} | {header: value})
    assert pages.finish() and pages.page["error"]["errorType"] == "USER_ERROR"


def test_changes_are_counted(cluster, table):
    cursor = connect(cluster).cursor()
    for sql, kind, count in [(f"INSERT INTO {table} VALUES 1, 2, 3", "INSERT", 3), (f"UPDATE {table} SET n = 0 WHERE n > 1", "UPDATE", 2),
                             (f"CREATE TABLE {table}_copy AS SELECT * FROM {table}", "CREATE TABLE", 3), (f"DELETE FROM {table} WHERE n = 9", "DELETE", 0)]:
        assert (cursor.execute(sql).fetchall(), cursor.update_type, cursor.rowcount) == ([[count]], kind, count)
    assert (cursor.execute(f"DROP TABLE {table}_copy").fetchall(), cursor.update_type) == ([], "DROP TABLE")


@pytest.mark.parametrize("by_header", [False, True])
def test_parameters(cluster, by_header):
    values = ["it's, a+b=c %20 ?", 7, Decimal("1.50"), date(2024, 1, 2), None, [1, 2]]
    connection = connect(cluster, legacy_prepared_statements=by_header)
    assert rows(connection, "SELECT ?, ?, ?, ?, ?, ?, '+,=é'", values) == [[*values, "+,=é"]]
    assert not connection._client_session.prepared_statements


def test_a_statement_too_long_for_headers_is_not_prepared(cluster):
    connection = connect(cluster)
    assert "EXECUTE IMMEDIATE" in error_of(connection, f"PREPARE long FROM SELECT '{'a' * 20_000}'").message
    assert rows(connection, "SELECT 1") == [[1]]


def test_the_client_keeps_the_session(cluster):
    schema, hour = f"kept_{secrets.token_hex(4)}", "SELECT hour(from_unixtime(0))"
    connection = connect(cluster, catalog="crossdock", schema="public", timezone="Asia/Qatar")
    assert (rows(connection, hour), Pages(cluster, hour, Time_Zone="+05:00").until_rows().rows) == ([[4]], [[5]])
    for sql in f"CREATE SCHEMA {schema}", f"USE {schema}", "CREATE TABLE orders AS SELECT 1 AS n", "SET TIME ZONE '-02:00'":
        rows(connection, sql)
    assert (connection._client_session.schema, rows(connection, "SELECT * FROM orders"), rows(connection, hour)) == (schema, [[1]], [[22]])
    rows(connection, "SET TIME ZONE LOCAL")
    rows(connection, "SET SESSION default_transaction_read_only = true")
    assert (rows(connection, hour), error_of(connection, "DROP TABLE orders").error_name) == ([[4]], "READ_ONLY_VIOLATION")
    rows(connection, "RESET SESSION default_transaction_read_only")
    assert connection._client_session.properties == {}
    rows(connection, f"DROP SCHEMA {schema} CASCADE")


def test_transactions(cluster, table):
    connection, count = connect(cluster, isolation_level=IsolationLevel.READ_COMMITTED), f"SELECT count(*) FROM {table}"
    for end, saved in (connection.rollback, 0), (connection.commit, 2):
        rows(connection, f"INSERT INTO {table} VALUES 1")
        unread = connection.cursor().execute(flood())
        rows(connection, f"INSERT INTO {table} VALUES 2")
        unread.cancel()
        assert (rows(connection, count), cluster.value(count)) == ([[2]], 0)
        end()
        assert cluster.value(count) == saved


def begin(cluster, **headers):
    pages = Pages(cluster, "START TRANSACTION", Transaction_Id="NONE", **headers)
    assert pages.finish() is None
    return {"Transaction_Id": pages.headers["X-Trino-Started-Transaction-Id"], **headers}


def test_a_transaction_that_has_failed_or_expired_does_not_commit(cluster, table):
    insert = f"INSERT INTO {table} VALUES 1"
    for failing in "SELEC", "SELECT 1 / (order_id - order_id) FROM orders":
        failed = begin(cluster)
        assert Pages(cluster, insert, **failed).finish() is None and Pages(cluster, failing, **failed).finish()
        assert Pages(cluster, "COMMIT", **failed).finish() == "TRANSACTION_ALREADY_ABORTED"
        assert Pages(cluster, insert, **failed).finish() == "UNKNOWN_TRANSACTION"
    pages = Pages(cluster, "ROLLBACK", **failed)
    assert pages.finish() is None and pages.headers["X-Trino-Clear-Transaction-Id"]
    assert Pages(cluster, "START TRANSACTION").finish() == "INCOMPATIBLE_CLIENT"

    # On a busy machine the limit may also end a statement, before it has been confirmed.
    def begin_briefly():
        pages = Pages(cluster, "START TRANSACTION", Transaction_Id="NONE", Session="crossdock.client_timeout=2s", Source=table)
        return pages.finish() is None and {"Transaction_Id": pages.headers["X-Trino-Started-Transaction-Id"]}

    idle = wait_until(begin_briefly, "a transaction")
    wait_until(lambda: not cluster.query("SELECT 1 FROM pg_stat_activity WHERE application_name = %s", [table]), "its end")
    assert Pages(cluster, "COMMIT", **idle).finish() == "UNKNOWN_TRANSACTION"
    assert cluster.value(f"SELECT count(*) FROM {table}") == 0


def test_a_page_can_be_fetched_twice_and_repeats_no_row(cluster):
    pages, passed = Pages(cluster, numbers(MANY)), []
    with ThreadPoolExecutor() as threads:
        while pages.next:
            passed.append(pages.next)
            first, second = threads.map(pages.ask, [pages.next] * 2)
            assert first == second == (200, pages.advance().page)
    assert "error" not in pages.page and len(passed) > 10
    assert sorted(pages.rows) == [[n] for n in range(MANY)]
    assert {pages.ask(url)[0] for url in passed[:-1]} == {404}


def test_no_page_can_be_left_out(cluster):
    pages = Pages(cluster, flood()).until_rows()
    address, number = pages.next.rsplit("/", 1)
    assert pages.ask(f"{address}/{int(number) + 1}")[0] == 404
    assert pages.ask(pages.next, method="HEAD")[0] == 200 and pages.advance().next
    assert pages.ask(pages.next, method="DELETE")[0] == 204


def test_a_change_that_is_posted_twice_runs_once(cluster, table):
    insert = f"INSERT INTO {table} VALUES 1"
    lost, heard = Pages(cluster, insert), Pages(cluster, insert)
    while heard.next:
        last = heard.next
        heard.advance()
    assert heard.page["updateCount"] == 1 and heard.ask(last) == (200, heard.page)
    assert lost.ask(lost.next, method="DELETE")[0] == 204 and lost.finish() == "USER_CANCELED"
    assert cluster.value(f"SELECT count(*) FROM {table}") == 1


def has_stopped(cluster, query):
    return not any(worker.attempt_thread_ids(query) for worker in cluster.workers)


@pytest.mark.parametrize("make", [endless, flood])
@pytest.mark.parametrize("way", ["DELETE", "CANCEL QUERY"])
def test_a_cancel_ends_the_query_and_its_result(cluster, make, way):
    pages = Pages(cluster, sql := make())
    query = wait_for_state(cluster, sql, "running")
    if way == "DELETE":
        assert pages.ask(pages.next, method="DELETE")[0] == 204
    else:
        cluster.query(f"CANCEL QUERY '{query}'")
    assert pages.finish() == "USER_CANCELED" and state_of(cluster, sql) == "cancelled"
    wait_until(lambda: has_stopped(cluster, query), "its tasks to stop")


@pytest.mark.parametrize("make", [endless, flood])
def test_a_client_that_stops_asking_has_abandoned_its_query(cluster, make):
    pages = Pages(cluster, sql := make(), Session="crossdock.client_timeout=1s")
    query = wait_for_state(cluster, sql, "cancelled")
    assert pages.finish() == "ABANDONED_QUERY"
    wait_until(lambda: has_stopped(cluster, query), "its tasks to stop")


def test_an_address_is_of_no_use_to_another_user(cluster):
    owner, other = new_user(cluster, "read"), new_user(cluster, "read")
    pages = Pages(cluster, numbers(MANY), owner).until_rows()
    for login in other, ("admin", cluster.password):
        assert [pages.ask(pages.next, login, method=method)[0] for method in ("GET", "HEAD", "DELETE")] == [404] * 3
    assert http(pages.next)[0] == pages.ask(pages.next, (owner[0], "wrong"))[0] == 401
    assert pages.finish() is None and len(pages.rows) == MANY
    transaction = begin(cluster)
    assert Pages(cluster, "SELECT 1", other, **transaction).finish() == "UNKNOWN_TRANSACTION"
    assert Pages(cluster, "ROLLBACK", other, **transaction).finish() is None
    assert Pages(cluster, "COMMIT", **transaction).finish() is None


def test_a_new_password_ends_a_result(cluster):
    login = new_user(cluster, "read")
    pages = Pages(cluster, sql := flood(), login).until_rows()
    cluster.query(f"ALTER USER {login[0]} PASSWORD 'another-long-password'")
    assert pages.ask(pages.next)[0] == 401
    wait_for_state(cluster, sql, "cancelled")


def test_logins_rights_policies_and_the_audit_trail(cluster, table):
    (name, password), select = new_user(cluster, "read"), f"SELECT n FROM {table}"
    cluster.query(f"INSERT INTO {table} VALUES (1), (2); ALTER TABLE {table} ENABLE ROW LEVEL SECURITY;"
                  f"CREATE POLICY odd ON {table} TO {name} USING (n = 1)")
    assert http(f"{cluster.http_url}/v1/statement", body="SELECT 1", headers={"X-Trino-User": "admin"})[0] == 401
    assert http(f"{cluster.http_url}/v1/info")[1]["starting"] is False
    reader = connect(cluster, name, password)
    assert rows(reader, select) == [[1]] and error_of(reader, f"DELETE FROM {table}").error_name == "PERMISSION_DENIED"
    assert len(rows(reader, numbers(MANY // 10))) == MANY // 10
    for options in {"user": "admin"}, {"roles": {"system": "admin"}}:
        assert error_of(connect(cluster, name, password, **options), select).error_name == "PERMISSION_DENIED"
    assert rows(connect(cluster, user=name), select) == [[1]]
    admin = connect(cluster)
    for role, seen in (name, 1), ("NONE", 2):
        rows(admin, f"SET ROLE {role}")
        assert len(rows(admin, select)) == seen
    token = http(f"{cluster.http_url}/api/login", (name, password), "")[1]["token"]
    by_token = trino.dbapi.connect(cluster.host, cluster.http_port, auth=trino.auth.JWTAuthentication(token), allow_insecure_auth=True)
    by_token._http_session.trust_env = False
    assert rows(by_token, "SELECT current_user") == [[name]]
    trail = "SELECT count(*) FROM system.audit WHERE user_name = %s AND sql = %s"
    wait_until(lambda: cluster.value(trail, [name, select]) == 3, "the audit trail")
