"""A column keeps the type that it was declared with, wherever it is copied or shown."""
# ruff: noqa: F811
import datetime

import pyarrow as pa
import pytest
from harness.clients import flight
from lake.files import catalog_of, lake, table  # noqa: F401
from psycopg.errors import (
    FeatureNotSupported,
    NotNullViolation,
    NumericValueOutOfRange,
    StringDataRightTruncation,
)

COLUMNS = "v character varying(3), c character(2), s smallint, at timestamp(0), list character varying(2)[], clock timetz(1)"


@pytest.mark.parametrize("copy", ["AS SELECT * FROM {0}", "(LIKE {0})", "AS WITH q AS (TABLE {0}) TABLE q UNION ALL TABLE q"])
def test_a_copy_keeps_the_limits_of_its_source(cluster, table, copy):
    cluster.query(f"CREATE TABLE {table}_source ({COLUMNS}); CREATE TABLE {table} {copy.format(table + '_source')}")
    assert COLUMNS.replace(", ", ",\n    ") in cluster.value(f"SHOW CREATE TABLE {table}")
    for column, value in [("v", "abcd"), ("c", "abc"), ("s", "32768"), ("list", "{abc}")]:
        with pytest.raises((StringDataRightTruncation, NumericValueOutOfRange)):
            cluster.query(f"INSERT INTO {table} ({column}) VALUES ('{value}')")
    cluster.query(f"INSERT INTO {table} (c, at, clock) VALUES ('a', '2024-01-01 10:00:00.6', '10:00:00.26+02')")
    assert cluster.query(f"SELECT c, at::text, clock::text FROM {table}") == [("a ", "2024-01-01 10:00:01", "10:00:00.3+02")]


def test_a_computed_column_has_no_limit(cluster, table):
    cluster.query(f"""CREATE TABLE {table} AS SELECT v || '' AS v, coalesce(v, 'x') AS w, max(c) OVER () AS c
                      FROM (SELECT 'a'::varchar(3), 'a'::char(2)) AS q(v, c); INSERT INTO {table} VALUES ('long', 'long', 'long')""")
    assert cluster.query(f"SELECT * FROM {table} ORDER BY v") == [("a", "a", "a "), ("long", "long", "long")]


def test_like_copies_not_null_and_stands_among_other_columns(cluster, table):
    cluster.query(f"""CREATE TABLE {table}_source (id int NOT NULL DEFAULT 1);
                      CREATE TABLE {table} (a int, LIKE {table}_source, z int DEFAULT 9); INSERT INTO {table} (id) VALUES (5)""")
    assert cluster.query(f"TABLE {table}") == [(None, 5, 9)]
    with pytest.raises(NotNullViolation):
        cluster.query(f"INSERT INTO {table} (a) VALUES (1)")
    with pytest.raises(FeatureNotSupported, match="INCLUDING"):
        cluster.query(f"CREATE TABLE {table}_more (LIKE {table} INCLUDING ALL)")


def test_the_information_schema_has_lengths_and_digits(cluster, table):
    cluster.query(f"CREATE TABLE {table} ({COLUMNS})")
    assert cluster.query(f"""SELECT data_type, character_maximum_length, numeric_precision, datetime_precision
                             FROM information_schema.columns WHERE table_name = '{table}' ORDER BY ordinal_position""") == [
        ("character varying", 3, None, None), ("character", 2, None, None), ("smallint", None, 16, None),
        ("timestamp without time zone", None, None, 0), ("ARRAY", None, None, None), ("time with time zone", None, None, 1)]


def test_a_smallint_column_is_computed_with_as_an_integer(cluster, table):
    cluster.query(f"CREATE TABLE {table} AS SELECT 200::smallint AS s")
    assert cluster.query(f"SELECT pg_typeof(s), s * s FROM {table}") == [("smallint", 40_000)]


def test_a_materialized_view_follows_a_source_that_is_widened(cluster, table):
    cluster.query(f"CREATE TABLE {table} ({COLUMNS}); CREATE MATERIALIZED VIEW {table}_kept AS SELECT v, c, s, at FROM {table}")
    types = f"SELECT array_agg(format_type(atttypid, atttypmod) ORDER BY attnum) FROM pg_attribute WHERE attrelid = '{table}_kept'::regclass"
    assert cluster.value(types) == ["character varying(3)", "character(2)", "smallint", "timestamp(0) without time zone"]
    cluster.query(f"""ALTER TABLE {table} ALTER v TYPE text, ALTER c TYPE char(4), ALTER s TYPE integer, ALTER at TYPE timestamp(1);
                      INSERT INTO {table} VALUES ('abcd', 'abc', 40000, '2024-01-01 10:00:00.6')""")
    cluster.query(f"REFRESH MATERIALIZED VIEW {table}_kept")
    assert cluster.value(types) == ["text", "character(4)", "integer", "timestamp(1) without time zone"]
    assert cluster.query(f"SELECT v, c, s, at::text FROM {table}_kept") == [("abcd", "abc ", 40_000, "2024-01-01 10:00:00.6")]


def test_a_column_whose_limit_was_never_recorded_keeps_any_value_until_it_gets_one(lake, table):
    """This is all that the first version stored of a `varchar(3)` and a `smallint`."""
    catalog_of(lake).create_table(f"public.{table}", pa.schema({"v": pa.string(), "s": pa.int32()}))
    lake.query(f"INSERT INTO {table} VALUES ('abcd', 40000)")
    assert lake.query(f"SELECT v, pg_typeof(v), s, pg_typeof(s) FROM {table}") == [("abcd", "text", 40_000, "integer")]
    lake.query(f"DELETE FROM {table}; ALTER TABLE {table} ALTER v TYPE varchar(3), ALTER s TYPE smallint")
    for row in "'abcd', 1", "'a', 40000":
        with pytest.raises((StringDataRightTruncation, NumericValueOutOfRange)):
            lake.query(f"INSERT INTO {table} VALUES ({row})")


def test_a_string_parameter_is_still_read_as_the_type_that_it_meets(cluster, table):
    """JDBC's `setString` declares a `varchar`, which PostgreSQL would refuse here."""
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {table} (day date, code char(4))")
        for statement in f"INSERT INTO {table} VALUES ($1, $2)", f"DELETE FROM {table} WHERE day = $1 AND code = $2":
            assert connection.pgconn.exec_params(statement.encode(), [b"2024-01-01", b"ab  "], [1043, 1043]).command_tuples == 1


def test_flight_finds_a_char_by_its_padded_value(cluster, table):
    cluster.query(f"CREATE TABLE {table} AS SELECT 'ab'::char(4) AS code")
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute(f"SELECT code FROM {table} WHERE code = $1 AND code = ANY($2)", ("ab  ", ["ab  "]))
        assert cursor.fetchall() == [("ab  ",)]


@pytest.mark.parametrize("binary", [False, True])
def test_a_timetz_keeps_its_offset_in_a_table_and_on_the_wire(cluster, table, binary):
    def at(hour, offset):
        return datetime.time(hour, 0, 1, 5, datetime.timezone(datetime.timedelta(hours=offset)))
    value = "%b" if binary else "%t"
    times = [at(1, 5.5), at(12, 9), at(12, 2), at(10, 0), at(23, -8)]
    with cluster.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        connection.execute(f"CREATE TABLE {table} (clock timetz, clocks text[])")
        for time in reversed(times[:1] + times[2:]):
            connection.execute(f"INSERT INTO {table} VALUES ({value}, {value}::timetz[]::text[])", [time, [time]])
        with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write("12:00:01.000005\t{12:00:01.000005}\n")
        connection.execute(f"UPDATE {table} SET clock = clocks[1]::timetz WHERE clock = '10:00:01.000005+00'")
        rows = connection.execute(f"SELECT DISTINCT clock, clocks::timetz[] FROM {table} ORDER BY clock", binary=binary).fetchall()
        assert [(str(clock), str(listed)) for clock, [listed] in rows] == [(str(time), str(time)) for time in times]
        assert connection.execute("SELECT current_time::text").fetchone()[0].endswith("+09")
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute(f"SELECT min(clock) FROM {table}")
        assert cursor.fetchall() == [("01:00:01.000005+05:30",)]


@pytest.mark.parametrize("value", ["ARRAY[clock]", "ROW(1, ARRAY[clock])", "map(ARRAY['at'], ARRAY[clock])"])
def test_a_timetz_inside_another_value_is_stored_as_text_or_not_at_all(cluster, lake, tmp_path, table, value):
    query = f"SELECT {value} AS v FROM (VALUES (timetz '10:00+02')) AS t(clock)"
    for sql in f"CREATE TABLE {table} AS {query}", f"COPY ({query}) TO '{tmp_path}/{table}.parquet'":
        with pytest.raises(FeatureNotSupported, match='"v": a timetz cannot be stored inside'):
            cluster.query(sql)
    for ending in "csv", "json":
        cluster.query(f"COPY ({query}) TO '{tmp_path}/{table}.{ending}'")
        assert "10:00:00+02" in cluster.value(f"SELECT v::text FROM '{tmp_path}/{table}.{ending}'")


def test_no_column_is_declared_as_an_array_of_timetz(cluster, table):
    cluster.query(f"CREATE TABLE {table} (texts text[])")
    for sql in "CREATE TABLE {}_2 (v timetz[])", "ALTER TABLE {} ADD COLUMN v timetz[]", "ALTER TABLE {} ALTER texts TYPE timetz[]":
        with pytest.raises(FeatureNotSupported):
            cluster.query(sql.format(table))


def test_a_range_over_a_timetz_takes_no_offset(cluster):
    sql = "SELECT count(*) OVER (ORDER BY t RANGE {} PRECEDING) FROM (VALUES (timetz '10:00+02'), ('09:00+00')) AS v(t) ORDER BY t"
    assert cluster.query(sql.format("UNBOUNDED")) == [(1,), (2,)]
    with pytest.raises(FeatureNotSupported, match="over a timetz"):
        cluster.query(sql.format("interval '1 hour'"))


@pytest.mark.parametrize("old, new, given, converted", [
    ("integer", "oid", -1, 4294967295),
    ("bigint", "oid", 4294967295, 4294967295),
    ("bigint", "oid", -1, None),
    ("bigint", "oid", 4294967296, None),
    ("text", "name", "é" * 40, "é" * 31),
    ("varchar(70)", "pg_catalog.name", "x" * 70, "x" * 63),
    ("jsonb", "name", "1", "1"),
    ("jsonb", "name", f'"{"x" * 70}"', '"' + "x" * 62),
    ("json", "name", f'"{"x" * 70}"', '"' + "x" * 62),
    ("char(80)", "name", "x" * 70, "x" * 63),
    ("text[]", "name[]", ["x" * 70, "y"], ["x" * 63, "y"]),
])
def test_a_change_to_oid_or_name_converts_the_values(cluster, old, new, given, converted):
    with cluster.connect() as connection:
        connection.execute(f"CREATE TEMP TABLE aliased (v {old})")
        connection.execute("INSERT INTO aliased VALUES (%s), (NULL)", [given])
        alter = f"ALTER TABLE aliased ALTER v TYPE {new}"
        if converted is None:
            with pytest.raises(NumericValueOutOfRange):
                connection.execute(alter)
        else:
            connection.execute(alter)
        assert connection.execute("SELECT v FROM aliased ORDER BY v").fetchall() == [(converted or given,), (None,)]
