"""COPY FROM STDIN: every format gives back what was sent, and a load that fails keeps nothing."""
import datetime
import secrets
from decimal import Decimal

import psycopg
import pytest
from harness.clients import Wire, message, wait_for_state
from harness.tap import Tap, cluster_behind_a_tap

COLUMNS = "n bigint, t text, d numeric(9, 2), f float8, b boolean, ts timestamp, raw bytea, list int[]"
TYPES = ["int8", "text", "numeric", "float8", "bool", "timestamp", "bytea", "int4[]"]
TEXTS = ["", "\\N", "\\.", 'a "b", c', "tab\tline\nreturn\r\\", "é☃", " ", None]
ROWS = [(n, text, Decimal("1.5") * n, n / 3, n % 2 == 0, datetime.datetime(2024, 1, 1 + n), b"\0\\\n", [n, None])
        for n, text in enumerate(TEXTS)] + [(99,) + (None,) * 7]


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute(f"CREATE TEMP TABLE t ({COLUMNS})")
        yield connection


def send(connection, sql, data, piece=1 << 16):
    cursor = connection.cursor()
    with cursor.copy(sql) as copy:
        for start in range(0, len(data), piece):
            copy.write(data[start:start + piece])
    return cursor.rowcount


@pytest.mark.parametrize("options", ["", "(FORMAT binary)"])
def test_rows_that_a_driver_encodes_arrive_exactly(connection, options):
    with connection.cursor().copy(f"COPY t FROM STDIN {options}") as copy:
        copy.set_types(TYPES)
        for row in ROWS:
            copy.write_row(row)
    assert connection.execute("SELECT * FROM t ORDER BY n").fetchall() == ROWS


def test_an_array_of_smallint_is_taken_in_the_binary_form_of_its_declared_type(connection):
    rows = [(1, [-32768, None, 32767]), (2, []), (3, None)]
    connection.execute("CREATE TEMP TABLE small (n smallint, list smallint[])")
    with connection.cursor().copy("COPY small FROM STDIN (FORMAT binary)") as copy:
        copy.set_types(["int2", "int2[]"])
        for row in rows:
            copy.write_row(row)
    assert connection.execute("SELECT * FROM small ORDER BY n").fetchall() == rows


@pytest.mark.parametrize("options", ["", "(FORMAT binary)", "(FORMAT csv, HEADER)", "CSV",
                                     "(FORMAT csv, DELIMITER ';', NULL 'NA', QUOTE '''', ESCAPE '\\')"])
def test_what_copy_to_sends_is_read_back_wherever_its_messages_are_cut(connection, options):
    connection.cursor().executemany(f"INSERT INTO t VALUES ({', '.join(['%s'] * 8)})", ROWS)
    many = "SELECT t.* FROM t, generate_series(1, 3000)"
    with connection.cursor().copy(f"COPY ({many}) TO STDOUT {options}") as copy:
        data = b"".join(copy)
    connection.execute(f"CREATE TEMP TABLE u ({COLUMNS})")
    assert send(connection, f"COPY u FROM STDIN {options}", data, piece=7919) == 3000 * len(ROWS)
    assert connection.execute("SELECT *, count(*) FROM u GROUP BY 1, 2, 3, 4, 5, 6, 7, 8 ORDER BY n").fetchall() == [
        (*row, 3000) for row in ROWS]


def test_the_details_of_postgresqls_formats(connection):
    send(connection, "COPY t (n, t) FROM STDIN;", b"1\t\\101\\x42\\q\r\n2\ta\\\nb\r\n\\.\r\nignored")
    send(connection, "COPY t (t, n) FROM STDIN CSV", b'a"b,c"d,3\r\n,4\r\n"",5')
    send(connection, "COPY t (t, n) FROM STDIN (FORMAT csv, FORCE_NOT_NULL (t), FORCE_NULL (n))", b',""\n')
    assert connection.execute("SELECT n, t FROM t ORDER BY n").fetchall() == [
        (1, "ABq"), (2, "a\nb"), (3, "ab,cd"), (4, None), (5, ""), (None, "")]


@pytest.mark.parametrize("options, last, sqlstate, message", [
    ("", b"x\ty\n", "22P02", 'line 200001: column "n"'),
    ("", b"1\n", "22P04", 'line 200001: missing data for column "t"'),
    ("", b"1\t2\t3\n", "22P04", "extra data"),
    ("", b"1\t\xff\n", "22P02", "UTF8"),
    ("(FORMAT csv, DELIMITER E'\\t')", b'1\t"open\n', "22P04", "unterminated"),
    ("(FORMAT binary)", b"", "22P04", "signature"),
])
def test_a_bad_row_is_named_and_nothing_is_kept(connection, options, last, sqlstate, message):
    with pytest.raises(psycopg.Error, match=message) as caught:
        send(connection, f"COPY t (n, t) FROM STDIN {options}", b"1\tgood\n" * 200_000 + last)
    assert caught.value.sqlstate == sqlstate
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (0,)


def test_a_copy_that_its_client_gives_up_or_that_is_cancelled_keeps_nothing(cluster, connection):
    with pytest.raises(ZeroDivisionError), connection.cursor().copy("COPY t (n) FROM STDIN") as copy:
        copy.write(b"1\n" * 1_000_000)
        raise ZeroDivisionError
    sql = f"COPY t (n) /* {secrets.token_hex(8)} */ FROM STDIN"
    with pytest.raises(psycopg.errors.QueryCanceled), connection.cursor().copy(sql) as copy:
        copy.write(b"1\n")
        cluster.query(f"CANCEL QUERY '{wait_for_state(cluster, sql, 'planning')}'")
    assert connection.execute("SELECT count(*) FROM t").fetchone() == (0,)


def test_the_statements_after_a_copy_in_one_string_wait_for_its_rows(cluster):
    t = f"t{secrets.token_hex(4)}"
    cluster.query(f"CREATE TABLE {t} AS SELECT 7 AS n")

    def run(script, *inputs):
        with Wire(cluster) as wire:
            wire.send(message(b"Q", script), *(message(b"d", rows) + message(b"c") for rows in inputs))
            return wire.tags(), cluster.query(f"SELECT n FROM {t} ORDER BY n")

    assert run(f"BEGIN; TRUNCATE {t}; COPY {t} FROM STDIN; COMMIT", b"1\nbad\n") == ("CCG[22P02]", [(7,)])
    assert run(f"TRUNCATE {t}; COPY {t} FROM STDIN; ANALYZE {t}", b"bad\n") == ("CG[22P02]", [(7,)])
    assert run(f"BEGIN; COPY {t} FROM STDIN; ROLLBACK", b"1\n") == ("CGCC", [(7,)])
    assert run(f"COPY {t} FROM STDIN; SELECT 1 / 0", b"1\n") == ("GCT[22012]", [(7,)])
    script = f"CREATE TEMP TABLE new (n int); COPY new FROM STDIN; COPY {t} FROM STDIN; INSERT INTO {t} SELECT -n FROM new"
    assert run(script, b"1\n", b"2\n") == ("CGCGCC", [(-1,), (2,), (7,)])
    cluster.query(f"DROP TABLE {t}")


def test_a_copy_outlasts_a_store_that_forgets_its_upload(start_cluster, seaweedfs):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    completions = []

    def forget_the_first(request):
        if request.method == "POST" and "uploadId" in request.path:
            completions.append(request)
            return Tap.refusal(404, "NoSuchUpload") if len(completions) == 1 else None

    tap.rule = forget_the_first
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE t (v text)")
        with connection.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write("".join(f"{secrets.token_hex(100)}\n" for _ in range(80_000)))
    assert len(completions) > 1 and cluster.query("SELECT count(*), count(DISTINCT v) FROM t") == [(80_000, 80_000)]
