"""The PostgreSQL protocol, through psycopg and on the bare wire."""
import datetime as dt
import math
import random
import secrets
import socket
import struct
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from decimal import Decimal
from pathlib import Path

import psycopg
import pytest
from harness import harrowgate_query, require
from harness.clients import Wire, message
from psycopg import errors
from psycopg.pq import TransactionStatus

BOTH_FORMATS = pytest.mark.parametrize("binary", [False, True], ids=["text", "binary"])

# The texts are what PostgreSQL 15 prints for the same expressions.
TEXTS = {
    "true": "t",
    "CAST(-32768 AS smallint)": "-32768",
    "CAST('-9223372036854775808' AS bigint)": "-9223372036854775808",
    "CAST(0 AS numeric(10,3))": "0.000",
    "CAST(-0.05 AS numeric(10,2))": "-0.05",
    "CAST('-99999999999999999999999999999999999999' AS numeric(38,0))": "-" + "9" * 38,
    "CAST('0.00000000000000000000000000000000000001' AS numeric(38,38))": "0." + "0" * 37 + "1",
    "CAST('0.1' AS real)": "0.1",
    "CAST('1e15' AS double precision)": "1e+15",
    "CAST('-Infinity' AS double precision)": "-Infinity",
    "DATE '2000-02-29'": "2000-02-29",
    "DATE '0001-01-01' - 1": "0001-12-31 BC",
    "DATE '9999-12-31' + 1": "10000-01-01",
    "TIMESTAMP '1969-12-31 23:59:59.99'": "1969-12-31 23:59:59.99",
    "TIMESTAMPTZ '2024-03-01 01:00:00+02'": "2024-02-29 23:00:00+00",
    "TIME '04:05:06.000007'": "04:05:06.000007",
    "INTERVAL '14 months -3 days 4 hours'": "1 year 2 mons -3 days +04:00:00",
    "ARRAY['a b', '', NULL, 'null']": '{"a b","",NULL,"null"}',
    "CAST('\\x00ff' AS bytea)": "\\x00ff",
}

VALUES = [
    None, True, 0, -(2**15), 2**31, -(2**63), 10**30, 0.1, -math.inf, 5e-324, "", "naïve 'quotes' \\ 🚚" * 3, b"\0\xff",
    Decimal("0"), Decimal("-0.00010"), Decimal("10000"), Decimal("1E+20"), Decimal("12345678901234567890.123456789"),
    dt.date(1, 1, 1), dt.date(9999, 12, 31), dt.time(23, 59, 59, 999999), dt.datetime(1969, 12, 31, 23, 59, 59, 1),
    dt.datetime(2024, 6, 1, 12, tzinfo=dt.timezone(dt.timedelta(hours=-7))), dt.timedelta(days=-3, microseconds=5),
    [1, None, 3], [True, False], ["a,b", '"', "NULL", None], [Decimal("1.5"), Decimal("0.125")], [dt.date(2024, 1, 1)],
]


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        yield connection


def test_values_are_printed_as_postgresql_prints_them(connection):
    printed = {sql: connection.execute(f"SELECT {sql}").pgresult.get_value(0, 0).decode() for sql in TEXTS}
    assert printed == TEXTS


@BOTH_FORMATS
@pytest.mark.parametrize("placeholder", ["%t", "%b"])
def test_a_parameter_comes_back_unchanged(connection, placeholder, binary):
    for value in VALUES:
        if placeholder == "%t" and isinstance(value, list) and isinstance(value[0], str):
            sql = "SELECT CAST(%t AS text[])"  # psycopg leaves its type to the server
        else:
            sql = f"SELECT {placeholder}"
        assert connection.execute(sql, [value], binary=binary).fetchone() == (value,)
    key = uuid.uuid4()
    assert connection.execute(f"SELECT {placeholder}", [key]).fetchone() == (key,)


@pytest.mark.parametrize("placeholder", ["%(key)t", "%(key)b"])
def test_a_uuid_parameter_is_a_uuid_and_can_still_be_compared_with_text(connection, placeholder):
    key = uuid.UUID(int=10)
    connection.execute(f"CREATE TEMP TABLE own AS SELECT '{key}'::uuid AS id, '{key}'::text AS plain, '{key}'::varchar AS other")
    for condition in f"@ = '{str(key).upper()}'", "id IN (SELECT @)", "id IN (VALUES (@))", "plain = @", "@ = other", "plain IN (@, @)":
        sql = "SELECT count(*) FROM own WHERE " + condition.replace("@", placeholder)
        assert connection.execute(sql, {"key": key}).fetchone() == (1,), condition


@BOTH_FORMATS
def test_decimals_of_every_shape_survive(connection, binary):
    generator = random.Random(1)
    for scale in range(39):
        digits = [generator.randrange(10**size) * 10 ** generator.randrange(39 - size) for size in range(39)]
        values = [Decimal(f"{generator.choice('+-')}{number}e-{scale}") for number in digits]
        assert connection.execute("SELECT %b", [values], binary=binary).fetchone() == (values,)


@BOTH_FORMATS
def test_every_day_of_four_centuries(connection, binary):
    sql = "SELECT DATE '1799-12-25' + CAST(n AS integer) FROM generate_series(0, 150000) AS s(n) ORDER BY 1"
    expected = [(dt.date(1799, 12, 25) + dt.timedelta(days),) for days in range(150001)]
    assert connection.execute(sql, binary=binary).fetchall() == expected


@BOTH_FORMATS
def test_a_result_of_many_batches_is_exact_and_in_order(connection, reference, binary):
    for sql in harrowgate_query("reconciliation"), "SELECT * FROM orders ORDER BY order_id":
        cursor = connection.execute(sql, binary=binary)
        reference.check(sql, cursor.fetchall())
        assert cursor.statusmessage == f"SELECT {cursor.rowcount}"


def test_a_parameter_without_a_type_takes_its_columns(connection, reference):
    sql = "SELECT count(*) FROM orders WHERE ordered_at > {} AND quoted_amount > {} AND customer_id > {}"
    [middle] = connection.execute("SELECT min(ordered_at) + INTERVAL '1 day' FROM orders").fetchone()
    for prepare in False, True, True:
        rows = connection.execute(sql.format("%s", "%s", "%s"), [str(middle), "50.005", "7"], prepare=prepare).fetchall()
        reference.check(sql.format(f"'{middle}'", "50.005", "7"), rows)


@pytest.mark.parametrize("sql, count", [
    ("SELECT FROM (SELECT * FROM own WHERE seen < $1) AS earlier WHERE day = $1::date", 1),
    ("SELECT FROM own WHERE seen < $1 GROUP BY day HAVING day = $1::date", 1),
    ("SELECT FROM own JOIN own AS other ON other.seen < $1 WHERE own.day = $1::date", 1),
    ("SELECT $1::date FROM own WHERE seen < $1", 0),
    ("WITH unread AS (SELECT FROM own WHERE seen < $1) SELECT", 1),
    ("SELECT FROM own WHERE $1 > ALL (SELECT seen FROM own) AND day = $1::date", 1),
    ("UPDATE own SET day = $1::date WHERE seen < $1", 1),
])
def test_a_parameter_takes_the_type_of_the_use_that_postgresql_reads_first(connection, sql, count):
    connection.execute("CREATE TEMP TABLE own AS SELECT date '2024-03-01' AS day, timestamp '2024-03-01 10:00' AS seen")
    assert psycopg.RawCursor(connection).execute(sql, ["2024-03-01 12:00"]).rowcount == count


@pytest.mark.parametrize("sql", [
    "UPDATE own SET day = $1, seen = $1", "UPDATE own SET seen = $1, day = $1::date", "UPDATE own SET seen = $1::timestamp, day = $1::date",
    "INSERT INTO own VALUES ($1, $1)",
    "MERGE INTO own USING (SELECT) AS s ON true WHEN MATCHED THEN UPDATE SET seen = $1::timestamp, day = $1::date",
    "MERGE INTO own USING (SELECT) AS s ON true WHEN MATCHED AND seen IS NULL THEN UPDATE SET seen = $1 WHEN MATCHED AND day > $1 THEN DELETE",
    "MERGE INTO own USING (SELECT) AS s ON false WHEN NOT MATCHED THEN INSERT (seen) VALUES ($1) WHEN MATCHED THEN UPDATE SET day = $1::date"])
def test_a_parameter_that_is_stored_in_two_columns_is_not_cut_to_the_narrower(connection, sql):
    connection.execute("CREATE TEMP TABLE own (day date, seen timestamp); INSERT INTO own DEFAULT VALUES")
    psycopg.RawCursor(connection).execute(sql, ["2024-03-01 12:00"])
    assert connection.execute("SELECT max(seen)::text FROM own").fetchall() == [("2024-03-01 12:00:00",)]


@pytest.mark.parametrize("sql", [
    "MERGE INTO own USING (SELECT) AS s ON true WHEN MATCHED THEN UPDATE SET code = $1 WHEN NOT MATCHED THEN INSERT (n) VALUES ($1::int)",
    "MERGE INTO own USING (SELECT $1 AS given) AS s ON n = $1::int WHEN MATCHED THEN UPDATE SET code = given",
    "WITH s AS (SELECT $1 AS given) UPDATE own SET code = given FROM s WHERE n = $1::int",
    "UPDATE own SET code = (SELECT $1), n = $1::int", "UPDATE own SET code = CASE WHEN n = 7 THEN $1 END, n = $1::int",
    "UPDATE own SET code = (ARRAY[$1])[1], n = $1::int"])
def test_a_parameter_that_is_first_used_as_text_is_not_read_as_a_number(connection, sql):
    connection.execute("CREATE TEMP TABLE own AS SELECT 7 AS n, '' AS code")
    psycopg.RawCursor(connection).execute(sql, ["007"])
    assert connection.execute("TABLE own").fetchall() == [(7, "007")]


@pytest.mark.parametrize("source", [
    "VALUES ($1)", "VALUES ($1), ('5')", "SELECT $1 UNION SELECT $1", "SELECT $1 UNION ALL SELECT '5'", "SELECT $1 EXCEPT SELECT '7'",
    "SELECT '007' INTERSECT SELECT $1", "SELECT DISTINCT $1", "SELECT max($1)", "SELECT min($1) OVER ()",
    "WITH RECURSIVE c(x, i) AS (SELECT $1, 1 UNION ALL SELECT x, i + 1 FROM c WHERE i < 2) SELECT max(x) FROM c",
    "WITH RECURSIVE c(x) AS (SELECT '5'::text UNION SELECT $1 FROM c) TABLE c", "SELECT $1 GROUP BY GROUPING SETS (1, ())",
    "SELECT lag('5'::text, 1, $1) OVER ()", "SELECT * FROM upper($1)", "SELECT '007' WHERE $1 IN (SELECT '007'::text)",
    "SELECT '007' WHERE '007'::text IN (SELECT $1)", "SELECT '007' WHERE '007'::text = ANY (ARRAY[$1])"])
def test_a_parameter_that_a_query_passes_on_as_text_keeps_its_zeros(connection, source):
    sql = f"SELECT x, $1::int FROM ({source}) AS given (x) WHERE x <> '5'"
    assert psycopg.RawCursor(connection).execute(sql, ["007"]).fetchall() == [("007", 7)]


def test_a_parameter_in_an_array_or_a_subquery_takes_the_type_that_is_wanted_there(connection):
    connection.execute("CREATE TEMP TABLE own (n int, day date)")
    cursor = psycopg.RawCursor(connection)
    cursor.execute("INSERT INTO own SELECT * FROM (SELECT $1 AS n, $2 AS day) AS given", ["7", "2024-03-01"])
    assert cursor.execute("SELECT n FROM own WHERE n = ANY (ARRAY[$1, $2])", ["6", "7"]).fetchall() == [(7,)]


def test_a_decimal_parameter_is_refused_rather_than_rounded(connection):
    for placeholder in "%t", "%b":
        for value in Decimal("0." + "1" * 401), Decimal(10**400), Decimal("NaN"):
            with pytest.raises((psycopg.DataError, psycopg.NotSupportedError)):
                connection.execute(f"SELECT {placeholder}", [value])


def test_an_error_has_its_code_position_and_hint(connection):
    with pytest.raises(errors.SyntaxError) as caught:
        connection.execute("SELECT 'é';\nSELECT 1 +) 2")
    assert caught.value.diag.statement_position == "23"
    assert caught.value.diag.message_hint
    with pytest.raises(errors.UndefinedTable):
        connection.execute("SELECT * FROM nowhere")
    assert connection.execute("SELECT 1").fetchone() == (1,)


def test_a_result_that_fails_late_never_completes(cluster):
    with Wire(cluster) as wire:
        wire.send(message(b"Q", "SELECT 1 / (n - 3000000) FROM generate_series(1, 3000000) AS s(n); SELECT 1"))
        answer = wire.tags()
    assert answer.replace("D", "") == "T[22012]"


def parse(sql, name=""):
    return message(b"P", name, sql, b"\0\0")


def bind(portal="", statement=""):
    return message(b"B", portal, statement, bytes(6))


def execute(rows=0, portal=""):
    return message(b"E", portal, struct.pack("!I", rows))


SYNC = message(b"S")


def test_a_portal_is_fetched_in_parts(cluster):
    with Wire(cluster) as wire:
        wire.send(parse("SELECT n FROM generate_series(1, 20000) AS s(n) ORDER BY n"), bind(),
                  execute(3), execute(9000), execute(), execute(), SYNC)
        answer = list(wire.until_ready())
    assert "".join(tag for tag, _ in answer) == "12DDDs" + "D" * 9000 + "s" + "D" * 10997 + "CC"
    assert [int(body[6:]) for tag, body in answer if tag == "D"] == list(range(1, 20001))


def test_after_an_error_everything_is_skipped_until_sync(cluster):
    with Wire(cluster) as wire:
        wire.send(parse("SELECT 1 / 0"), bind(), execute(), parse("SELECT 1"), bind(), execute(), SYNC,
                  bind(statement="missing"), SYNC, execute(portal="missing"), SYNC, parse("SELECT 1; SELECT 2"), SYNC,
                  parse(""), bind(), execute(), SYNC, message(b"Q", " ; "))
        assert [wire.tags() for _ in range(6)] == ["12[22012]", "[26000]", "[34000]", "[42601]", "12I", "I"]


def test_a_pipeline(connection):
    with connection.pipeline():
        cursors = [connection.execute("SELECT %s + 1", [number]) for number in range(300)]
    assert [cursor.fetchone()[0] for cursor in cursors] == list(range(1, 301))


def test_many_clients_at_once(cluster):
    with ThreadPoolExecutor(50) as pool:
        assert list(pool.map(lambda number: cluster.value(f"SELECT {number}"), range(300))) == list(range(300))


def test_a_named_cursor(cluster, reference):
    sql = "SELECT order_id FROM orders WHERE order_id > %s ORDER BY 1"
    with cluster.connect(autocommit=False) as connection, connection.cursor("orders") as cursor:
        cursor.execute(sql, [10])
        assert cursor.description[0].name == "order_id"
        reference.check(sql % 10, cursor.fetchmany(5) + cursor.fetchmany(10_000) + cursor.fetchall())
        assert cursor.fetchone() is None
        connection.commit()
        with pytest.raises(errors.InvalidCursorName):
            connection.execute("FETCH NEXT FROM orders")


def test_copy_to_the_client_but_to_no_file_outside_the_locations(connection, tmp_path):
    def copied(sql):
        with connection.cursor().copy(sql) as copy:
            return b"".join(copy).decode()

    query = r"""(SELECT E'a\t"b",\\' AS "x,y", '' AS empty, NULL AS nothing, true AS yes)"""
    assert copied(f"COPY {query} TO STDOUT") == 'a\\t"b",\\\\\t\t\\N\tt\n'
    assert copied(f"COPY {query} TO STDOUT (FORMAT csv, HEADER)") == '"x,y",empty,nothing,yes\n"a\t""b"",\\","",,t\n'
    assert copied("COPY orders (order_id) TO STDOUT").count("\n") == 60_000
    with pytest.raises(errors.InsufficientPrivilege):
        connection.execute(f"COPY orders TO '{tmp_path}/out'")
    for sql in "COPY orders FROM '/etc/passwd'", "COPY orders TO PROGRAM 'true'":
        with pytest.raises(errors.FeatureNotSupported):
            connection.execute(sql)


@pytest.mark.parametrize("orders", [0, 1, 20_000])
def test_a_binary_copy_holds_the_same_rows_as_a_query(connection, orders):
    sql = f"SELECT order_id, tracking_ref, quoted_amount, ordered_at, CAST(NULL AS date) FROM orders ORDER BY 1 LIMIT {orders}"
    for option in "(FORMAT binary)", "WITH BINARY":
        with connection.cursor().copy(f"COPY ({sql}) TO STDOUT {option}") as copy:
            copy.set_types(["int8", "text", "numeric", "timestamp", "date"])
            copied = list(copy.rows())
        assert copied == connection.execute(sql).fetchall()


def test_a_failed_transaction_refuses_statements_until_it_ends(cluster):
    with cluster.connect(autocommit=False) as connection:
        connection.execute("SET statement_timeout = '90s'")
        with pytest.raises(errors.DivisionByZero), connection.transaction():
            connection.execute("SELECT 1 / 0")
        assert connection.execute("SHOW statement_timeout").fetchone() == ("90s",)
        with pytest.raises(errors.DivisionByZero):
            connection.execute("SELECT 1 / 0")
        assert connection.info.transaction_status == TransactionStatus.INERROR
        with pytest.raises(errors.InFailedSqlTransaction):
            connection.execute("SELECT 1")
        assert connection.execute("COMMIT").statusmessage == "ROLLBACK"
        assert connection.execute("SHOW statement_timeout").fetchone() == ("0",)


def test_transactions_promise_no_more_than_they_give(connection):
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
    with pytest.raises(errors.ReadOnlySqlTransaction):
        connection.execute("BEGIN READ ONLY; CREATE USER in_a_block")
    warnings = []
    connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
    connection.execute("ROLLBACK; BEGIN; CREATE CREDENTIAL in_a_block WITH (access_key_id = 'a', secret_access_key = 'b')")
    assert warnings == ["this statement has committed by itself, and ROLLBACK will not undo it"]
    with pytest.raises(errors.FeatureNotSupported, match="cannot roll back"):
        connection.execute("ROLLBACK")
    assert connection.info.transaction_status == TransactionStatus.IDLE
    connection.execute("DROP CREDENTIAL in_a_block")


def test_settings(cluster):
    with cluster.connect(options="-c statement_timeout=120000 -c TimeZone=Asia/Tokyo") as connection:
        show = lambda name: connection.execute(f"SHOW {name}").fetchone()[0]
        assert (show("statement_timeout"), connection.info.parameter_status("TimeZone")) == ("2min", "Asia/Tokyo")
        connection.execute("SET statement_timeout TO '1.5h'; BEGIN; SET LOCAL statement_timeout = 70000")
        assert connection.execute("SELECT current_setting('statement_timeout')").fetchone() == ("70s",)
        connection.execute("COMMIT")
        assert show("statement_timeout") == "90min"
        assert connection.execute("SELECT current_setting('nothing', true), current_setting(NULL)").fetchone() == (None, None)
        assert connection.execute("SELECT bool_and(current_setting(name) = setting) FROM pg_settings").fetchone() == (True,)
        connection.execute("RESET ALL; SET application_name = 'nightly'")
        assert (show("statement_timeout"), connection.info.parameter_status("application_name")) == ("2min", "nightly")
        for sql, error in [("SET TIME ZONE 'Asia/Atlantis'", errors.InvalidParameterValue),
                           ("SET work_mem = '1GB'", errors.UndefinedObject),
                           ("SELECT 1 WHERE current_setting('app.tenant') = 'a'", errors.UndefinedObject),
                           ("SELECT current_setting(name, false) FROM (VALUES ('timezone'), ('nothing')) v(name)", errors.UndefinedObject),
                           ("SET statement_timeout = -1", errors.InvalidParameterValue)]:
            with pytest.raises(error):
                connection.execute(sql)


def test_a_setting_at_login_arrives_whole_or_fails_the_login(cluster):
    with cluster.connect(options=r"-c search_path=north,\ south --application-name=night\ run") as connection:
        assert connection.execute("SELECT current_setting('search_path'), current_setting('application_name')").fetchone() == (
            "north, south", "night run")
    for options, reason in [("-c search_path=north, south", '"south" is not a setting'), ("-c statement_timeout", "requires a value"),
                            (r"-c statement_timeout=1\ 0s", "invalid value"), ("-c TimeZone=NaN", "invalid value")]:
        with pytest.raises(psycopg.OperationalError, match=reason):
            cluster.connect(options=options)


def test_a_date_style_that_would_be_ignored_is_refused_at_login(cluster):
    with pytest.raises(psycopg.OperationalError, match="DateStyle"):
        cluster.connect(options="-c DateStyle=ISO,DMY")


def test_the_time_zone_decides_how_moments_are_read_and_shown(cluster):
    with cluster.connect(options="-c TimeZone=America/New_York") as connection:
        texts = lambda sql, *values: [row[0] for row in connection.execute(sql, values)]
        connection.execute("CREATE TABLE zoned AS SELECT timestamptz '2024-03-01 02:00+00' AS at")
        connection.execute("INSERT INTO zoned VALUES ('2024-07-01 12:00')")
        connection.execute("INSERT INTO zoned VALUES (%s)", ["2024-07-02 12:00"])
        with connection.cursor().copy("COPY zoned FROM STDIN") as copy:
            copy.write("2024-07-03 12:00\n")
        shown = connection.execute("SELECT at FROM zoned ORDER BY 1").pgresult
        assert shown.get_value(0, 0) == b"2024-02-29 21:00:00-05"
        assert texts("SELECT at::date::text FROM zoned WHERE at::date < '2024-03-01'") == ["2024-02-29"]
        assert texts("SELECT count(*) FROM zoned WHERE at = %s", "2024-07-01 12:00") == [1]
        connection.execute("SET TIME ZONE 5.5")
        assert texts("SELECT DISTINCT at::time::text FROM zoned WHERE at > '2024-06-01'") == ["21:30:00"]
        connection.execute("DROP TABLE zoned")


def test_the_system_tables_tell_of_a_query(connection):
    sql = "SELECT service_level, count(*) AS for_the_system_tables FROM orders GROUP BY 1"
    rows = connection.execute(sql).fetchall()
    [(query, state, result_rows, tasks)] = connection.execute(
        "SELECT query_id, state, result_rows, tasks FROM system.queries WHERE sql = %s", [sql])
    assert (state, result_rows) == ("finished", len(rows))
    committed = "SELECT count(*) FROM system.tasks JOIN system.workers USING (worker_id) WHERE query_id = %s AND tasks.state = 'committed'"
    assert connection.execute(committed, [query]).fetchone() == (tasks,)
    assert connection.execute("SELECT sum(tasks) FROM system.stages WHERE query_id = %s", [query]).fetchone() == (tasks,)
    for explain in "EXPLAIN", "EXPLAIN ANALYZE", "EXPLAIN (ANALYZE)":
        plan = "\n".join(line for line, in connection.execute(f"{explain} {sql}"))
        assert "Scan public.orders" in plan and ("attempt" in plan) == ("ANALYZE" in explain)


def test_a_burst_of_connections_waits_in_the_kernel_rather_than_being_dropped(start_cluster):
    """A paused coordinator accepts nothing, so a connection that does not fit the queue never opens."""
    require(int(Path("/proc/sys/net/core/somaxconn").read_text()) > 400, "a kernel that can queue 400 connections")
    cluster = start_cluster(workers=0)
    cluster.coordinator.pause()
    with ExitStack() as links:
        for _ in range(400):
            links.enter_context(socket.create_connection((cluster.host, cluster.postgres_port), timeout=10))


def ask(wire, *requests):
    """Each is a statement, or messages that lack their Sync. Gives the answer to the last in short."""
    for request in requests:
        wire.send(message(b"Q", request) if isinstance(request, str) else request + SYNC)
        tags = wire.tags()
    return tags


@pytest.mark.parametrize("describe", [message(b"D", b"S", "s"), bind(statement="s") + message(b"D", b"P", "")], ids=["statement", "portal"])
@pytest.mark.parametrize("columns, answer", [("3 AS a, 4 AS b", "DC"), ("1.6::float8 AS a, 2 AS b", "[0A000]"), ("2 AS b, 1 AS a", "[0A000]")])
def test_a_prepared_statement_fails_rather_than_force_a_new_result_into_its_old_columns(cluster, describe, columns, answer):
    with Wire(cluster) as wire:
        ask(wire, "CREATE TEMP TABLE t AS SELECT 1 AS a, 2 AS b", parse("SELECT * FROM t", "s") + describe)
        assert ask(wire, f"CREATE OR REPLACE TEMP TABLE t AS SELECT {columns}", bind(statement="s") + execute()).lstrip("2") == answer


def test_a_portal_reads_from_its_bind_and_ends_with_its_savepoint_or_transaction(cluster):
    with Wire(cluster) as wire:
        read = parse("SELECT * FROM t")
        ask(wire, "CREATE TEMP TABLE t AS SELECT 1 AS n", "BEGIN", read + bind("early"), "SAVEPOINT s", "INSERT INTO t VALUES (2)")
        assert ask(wire, read + bind("late") + execute(1, "late"), "ROLLBACK TO s", "INSERT INTO t VALUES (3)", execute(0, "early")) == "DC"
        assert ask(wire, execute(0, "late")) == "[34000]"
        ask(wire, "ROLLBACK", "BEGIN", parse("INSERT INTO t VALUES (4)") + bind("write"))
        assert ask(wire, parse("ROLLBACK") + bind() + execute() + execute(0, "write")) == "12C[34000]"


def test_an_error_under_a_savepoint_spares_the_portals_from_before_it(cluster):
    with Wire(cluster) as wire:
        read = parse("SELECT * FROM generate_series(1, 3)")
        ask(wire, "BEGIN", read + bind("early") + execute(1, "early"), "SAVEPOINT s", read + bind("late") + execute(1, "late"))
        assert ask(wire, "SELECT 1 / 0", execute(1, "early")) == "[25P02]"
        assert ask(wire, "ROLLBACK TO s", execute(0, "early")) == "DDC"
        assert ask(wire, execute(0, "late")) == "[34000]"


def test_set_config_changes_the_session_only_if_it_is_run_for_the_session(cluster):
    call = "SELECT set_config('TimeZone', 'Asia/Tokyo', {})"
    with Wire(cluster) as wire:
        for request in call.format("'on'"), call.format("false") + " HAVING false", parse(call.format("false")) + bind() + message(b"D", b"P", ""):
            ask(wire, request)
            assert wire.connection.execute("SHOW TimeZone").fetchall() == [("UTC",)], request
        assert wire.connection.execute(call.format("%s"), [False]).fetchall() == wire.connection.execute("SHOW TimeZone").fetchall()
