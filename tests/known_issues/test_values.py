"""Values that are not yet stored whole."""
import pytest
from harness.clients import flight
from lake import files
from lake.files import REFUSED, answer

lake = files.lake
table = files.table


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an Iceberg column has one scale, so a quotient is stored with 16 places")
def test_a_stored_quotient_equals_the_same_quotient_computed_again(lake, table):
    lake.query(f"CREATE TABLE {table} (v numeric, result numeric); INSERT INTO {table} VALUES (1.000000001); UPDATE {table} SET result = v / 3")
    assert lake.value(f"SELECT result = v / 3 FROM {table}")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an Arrow column has one scale")
def test_flight_sends_every_digit_of_a_quotient(lake):
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT 1 / 3.0")
        assert cursor.fetchall() == lake.query("SELECT 1 / 3.0")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is the statement's start")
def test_clock_timestamp_moves_during_a_statement(lake):
    assert lake.value("SELECT max(clock_timestamp()) > statement_timestamp() FROM generate_series(1, 100000)")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="keys are only recorded")
def test_a_primary_key_refuses_a_duplicate(lake, table):
    assert answer(lake, f"CREATE TABLE {table} (id int PRIMARY KEY); INSERT INTO {table} VALUES (1), (1)") == REFUSED


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="a view outlives its tables, so pg_depend is empty")
def test_pg_depend_lists_the_views_of_a_table(lake, table):
    lake.query(f"CREATE TABLE {table} (id int); CREATE VIEW {table}_view AS TABLE {table}")
    assert lake.query(f"SELECT objid FROM pg_depend WHERE refobjid = '{table}'::regclass")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the answer is the exact one, where PostgreSQL loses digits or fails")
@pytest.mark.parametrize("value, in_postgresql", [("s * s", REFUSED), ("sum(r)::float8", [(16777216,)]), ("round(b)", [(9007199254740992,)] * 2)])
def test_narrow_types_lose_what_they_do_in_postgresql(lake, table, value, in_postgresql):
    lake.query(f"CREATE TABLE {table} AS SELECT 200::smallint AS s, r::real, 9007199254740993 AS b FROM (VALUES (16777216), (1)) AS t(r)")
    assert answer(lake, f"SELECT {value} FROM {table}") == in_postgresql


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Arrow counts an interval's hours in 64 bits of nanoseconds")
def test_flight_sends_centuries_of_hours_as_hours(lake):
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT interval '3000000 hours'")
        assert cursor.fetchone()[0].days == 0


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="kn20 in journal/open-bugs.md")
@pytest.mark.parametrize("query, in_postgresql", [
    ("""SELECT 'a' < 'B' COLLATE "en-US-x-icu" AS is_earlier""", [(True,)]), ("SELECT max(true)", REFUSED), ("SELECT sum(NULL)", REFUSED),
    ("SELECT n FROM (SELECT x, count(*) OVER (PARTITION BY x) AS n FROM (VALUES (1.0), (1.00)) v(x)) t WHERE x::text = '1.0'", [(1,)])])
def test_the_listed_differences_from_postgresql_are_gone(cluster, query, in_postgresql):
    assert answer(cluster, query) == in_postgresql
