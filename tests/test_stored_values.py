"""What `INSERT`, `COPY`, a parameter or an ingestion writes is stored as it was given, or refused."""
import datetime
import itertools
import struct
import time
import uuid
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from adbc_driver_manager import Error as FlightError
from harness.clients import Wire, flight, http, message
from lake.files import catalog_of, is_loaded, lake, table, write  # noqa: F401
from psycopg.errors import DatetimeFieldOverflow, NumericValueOutOfRange, StringDataRightTruncation


def ingest(cluster, table, **columns):
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest(table, pa.table(columns), mode="append")


def copy(cluster, statement, data):
    with cluster.connect() as connection, connection.cursor().copy(statement) as rows:
        rows.write(data)


def binary_copy(*values):
    rows = b"".join(struct.pack("!hi", 1, len(value)) + value for value in values)
    return b"PGCOPY\n\xff\r\n\0" + bytes(8) + rows + b"\xff\xff"


def with_parameter(statement, value=None, oid=0, binary=False):
    """The messages that run a statement, both of which are bytes, by the extended protocol."""
    types, values = (b"\0\0", b"\0\0") if value is None else (struct.pack("!HI", 1, oid), struct.pack("!Hi", 1, len(value)) + value)
    return (message(b"P", "", statement + b"\0", types) + message(b"B", "", "", struct.pack("!HH", 1, binary), values, b"\0\0")
            + message(b"E", "", bytes(4)) + message(b"S"))


def test_a_plain_numeric_column_refuses_a_value_that_it_would_round(cluster, table):
    cluster.query(f"CREATE TABLE {table} (amount numeric, amounts numeric[]); INSERT INTO {table} VALUES (1.5, '{{2.50}}')")
    wei = "1.000000000000000001"
    for statement in [f"INSERT INTO {table} VALUES ({wei})", f"INSERT INTO {table} VALUES ('1.23e-18')", f"UPDATE {table} SET amount = {wei}",
                      f"INSERT INTO {table} (amount) SELECT 1e-20::float8", f"UPDATE {table} SET amounts = ARRAY[{wei}]",
                      f"MERGE INTO {table} USING (SELECT {wei} AS n) AS s ON false WHEN NOT MATCHED THEN INSERT VALUES (n)"]:
        with pytest.raises(NumericValueOutOfRange):
            cluster.query(statement)
    with pytest.raises(NumericValueOutOfRange):
        cluster.query(f"INSERT INTO {table} VALUES (%s)", [Decimal(wei)])
    with pytest.raises(NumericValueOutOfRange):
        copy(cluster, f"COPY {table} (amount) FROM STDIN", wei)
    with pytest.raises(FlightError, match="cannot hold all"):
        ingest(cluster, table, amount=[Decimal(wei)])
    assert cluster.query(f"SELECT * FROM {table}") == [(Decimal("1.5"), [Decimal("2.5")])]


def test_a_column_that_a_query_made_rounds_only_to_a_scale_that_was_declared(cluster, table):
    cluster.query(f"""CREATE TABLE {table} AS SELECT * FROM (
                      SELECT 0::numeric AS plain, 0::numeric(9, 1) AS declared, 10.0 AS literal, sum(1::bigint) AS total) AS t""")
    for _ in "the table", "a copy of it":
        cluster.query(f"UPDATE {table} SET plain = 19.99, declared = 19.99, literal = 1.50, total = 2.0")
        for column in "literal", "total":
            with pytest.raises(NumericValueOutOfRange):
                cluster.query(f"UPDATE {table} SET {column} = 2.25")
        assert cluster.query(f"SELECT * FROM {table}") == [(Decimal("19.99"), 20, Decimal("1.5"), 2)]
        cluster.query(f"CREATE OR REPLACE TABLE {table} AS SELECT * FROM {table}")


@pytest.mark.parametrize("query, stored", [
    ("SELECT p::numeric AS v, p FROM prices", "1.239"), ("SELECT p AS v, p::numeric FROM prices", "1.24"),
    ("SELECT 0::numeric AS v, 0::numeric(10, 0) AS other", "1.239"), ("SELECT v FROM (SELECT p::numeric AS v, p FROM prices) AS t", "1.239"),
    ("SELECT p AS v FROM prices UNION SELECT p FROM prices", "1.24"), ("SELECT p AS v FROM prices EXCEPT SELECT 2::numeric", "1.239"),
    ("SELECT * FROM (VALUES (1::numeric(9, 2))) AS t(v)", "1.24"), ("SELECT a.p AS v FROM prices AS a, prices AS b", "1.24"),
    ("SELECT (SELECT p FROM prices) AS v", "1.24"), ("SELECT (SELECT p::numeric FROM prices) AS v", "1.239"),
    ("SELECT * FROM (WITH RECURSIVE r(v, n) AS (SELECT p, 1 FROM prices UNION ALL SELECT v, 2 FROM r WHERE n = 1) SELECT v FROM r LIMIT 1) AS t", "1.24"),
])
def test_a_column_that_a_query_made_rounds_where_postgresql_would(cluster, table, query, stored):
    cluster.query(f"CREATE TABLE {table} AS WITH prices AS (SELECT n::numeric(9, 2) AS p FROM generate_series(1, 1) AS s(n)) {query}")
    cluster.query(f"UPDATE {table} SET v = 1.239")
    assert cluster.value(f"SELECT v FROM {table}") == Decimal(stored)


def test_a_column_that_an_ingestion_made_does_not_round_later_values(cluster, table):
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest(table, pa.table({"v": [Decimal("1.5")]}))
    with pytest.raises(FlightError, match="1.25"):
        ingest(cluster, table, v=[Decimal("1.25")])
    ingest(cluster, table, v=[Decimal("2.50")])
    assert cluster.query(f"SELECT v FROM {table} ORDER BY v") == [(Decimal("1.5"),), (Decimal("2.5"),)]


def test_a_declared_scale_rounds_even_if_it_is_that_of_plain_numeric(cluster, table):
    cluster.query(f"CREATE TABLE {table} (v numeric(38, 16)); INSERT INTO {table} VALUES (1.000000000000000001)")
    assert cluster.value(f"SELECT v FROM {table}") == 1


def test_a_declared_scale_of_16_rounds_a_computed_number_as_postgresql_does(cluster, table):
    cluster.query(f"CREATE TABLE {table} (x numeric(20, 1), v numeric(38, 16))")
    for x, formula, stored in [("-50.0", "1 - exp(x)", "1"), ("3e13", "1 / x", "0.0000000000000333"), ("1000000.0", "x / 3", "333333.333333333333")]:
        cluster.query(f"TRUNCATE {table}; INSERT INTO {table} SELECT x, {formula} FROM (VALUES ({x})) AS t(x)")
        assert cluster.value(f"SELECT v FROM {table}") == Decimal(stored)
    assert cluster.value(f"SELECT v = x / 3 FROM {table}")


def test_an_ingestion_ignores_what_lies_under_a_null(cluster, table):
    cluster.query(f"CREATE TABLE {table} (v STRUCT(n int))")
    ingest(cluster, table, v=pa.StructArray.from_arrays([[1.5, 2.0]], ["n"], mask=pa.array([True, False])))
    assert cluster.query(f"SELECT v.n FROM {table} ORDER BY 1") == [(2,), (None,)]


FINE = pa.array([1_000_000_001], pa.timestamp("ns"))


@pytest.mark.parametrize("values", [
    FINE, pa.array([1001], pa.time64("ns")), pa.array([1], pa.date64()), pa.StructArray.from_arrays([FINE], ["at"]),
    pa.array([[1001]], pa.large_list(pa.timestamp("ns", "UTC"))), pa.array(["a\0b"]), pa.array(["a\0b"]).dictionary_encode(), pa.array([["a\0b"]]),
    pa.array([-5]).view(pa.time64("us")), pa.array([Decimal(2**40)], pa.decimal128(20, 0)).view(pa.decimal128(3, 0)),
], ids=lambda values: str(values.type))
def test_arrow_data_that_no_column_can_hold_is_refused(cluster, table, values):
    with flight(cluster) as connection, connection.cursor() as cursor:
        with pytest.raises(FlightError, match="zero byte|microsecond|time of day|out of range"):
            cursor.adbc_ingest(table, pa.table({"v": values}))
        with pytest.raises(FlightError, match="zero byte|microsecond|time of day|out of range"):
            cursor.execute("SELECT $1 IS NULL", pa.record_batch({"v": values}))


def test_a_struct_that_is_spelled_like_jsonb_is_checked_as_jsonb(cluster, table):
    """That is how a query holds the type."""
    valid, invalid = (pa.StructArray.from_arrays([[text]], ["$jsonb"]) for text in ('{"a":1}', "{"))
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT $1::text", pa.record_batch({"v": valid}))
        assert cursor.fetchall() == [('{"a": 1}',)]
        with pytest.raises(FlightError, match="invalid input syntax for type jsonb"):
            cursor.adbc_ingest(table, pa.table({"v": invalid}))


def test_an_ingestion_takes_nanoseconds_that_are_zero_or_that_the_column_rounds(cluster, table):
    cluster.query(f"CREATE TABLE {table} (whole timestamp, rounded timestamp(3))")
    ingest(cluster, table, whole=pa.array([1000], pa.timestamp("ns")), rounded=FINE)
    assert cluster.query(f"SELECT whole::text, rounded::text FROM {table}") == [("1970-01-01 00:00:00.000001", "1970-01-01 00:00:01")]


def test_an_ingested_instant_has_the_local_time_that_an_insert_gives_it(cluster, table):
    """The zone in Arrow's type is only a label, and the session's decides."""
    cluster.query(f"CREATE TABLE {table} (at timestamp, ats timestamp[])")
    tokyo = pa.timestamp("s", "Asia/Tokyo")
    ingest(cluster, table, at=pa.array([0], tokyo), ats=pa.array([[0]], pa.list_(tokyo)))
    cluster.query(f"INSERT INTO {table} SELECT at, ARRAY[at] FROM (VALUES (timestamptz '1970-01-01 09:00+09')) AS t(at)")
    assert cluster.query(f"SELECT DISTINCT at::text, ats[1]::text FROM {table}") == [("1970-01-01 00:00:00",) * 2]


def test_an_ingested_float_keeps_all_its_digits_as_a_decimal(cluster, table):
    cluster.query(f"CREATE TABLE {table} (id numeric, amount numeric(20, 4), cents numeric(5, 2), parts STRUCT(exact numeric[], rough float8))")
    ingest(cluster, table, id=[1234567890123456.0], amount=[123456789012.3456], cents=[0.1 + 0.2], parts=[{"rough": 0.5, "exact": [1 / 3]}])
    with pytest.raises(FlightError, match="1.5e-16"):
        ingest(cluster, table, id=[1.5e-16])
    assert cluster.query(f"SELECT id, amount, cents, parts.exact FROM {table}") == [
        (1234567890123456, Decimal("123456789012.3456"), Decimal("0.3"), [Decimal("0.3333333333333333")])]


def test_a_plain_numeric_refuses_an_ingested_float_that_is_sure_of_more_places(cluster, table):
    cluster.query(f"CREATE TABLE {table} (v numeric)")
    ingest(cluster, table, v=[0.1 + 0.2])
    with pytest.raises(FlightError, match="cannot hold all"):
        ingest(cluster, table, v=[1 / 300])
    assert cluster.query(f"SELECT v::text FROM {table}") == [("0.3",)]


def test_an_array_column_rounds_to_its_digits_of_a_second(cluster, table):
    cluster.query(f"CREATE TABLE {table} (ats timestamp(0)[]); INSERT INTO {table} VALUES ('{{2024-01-01 10:00:00.6,NULL}}')")
    assert cluster.value(f"SELECT ats::text FROM {table}") == '{"2024-01-01 10:00:01",NULL}'
    assert "timestamp(0)[]" in cluster.value(f"SHOW CREATE TABLE {table}")


def test_current_time_can_be_stored_as_a_time(cluster, table):
    with cluster.connect() as connection, connection.transaction():
        connection.execute(f"CREATE TABLE {table} (a time DEFAULT current_time, b time, c time)")
        connection.execute(f"INSERT INTO {table} (b) VALUES (current_time); UPDATE {table} SET c = current_time")
        assert connection.execute(f"SELECT count(*) FROM {table} WHERE localtime = ALL (ARRAY[a, b, c])").fetchone() == (1,)


def test_an_ingested_list_is_an_array_in_a_json_column(cluster, table):
    cluster.query(f"CREATE TABLE {table} (n int, v jsonb)")
    ingest(cluster, table, n=[1], v=pa.array([[]], pa.list_(pa.string())))
    ingest(cluster, table, n=[2], v=[["a", None]])
    assert cluster.query(f"SELECT v FROM {table} ORDER BY n") == [([],), (["a", None],)]


@pytest.mark.parametrize("sign, text", [(1, b"infinity"), (-1, b"-infinity")])
def test_an_infinity_from_another_system_is_sent_as_one(cluster, table, sign, text):
    cluster.query(f"CREATE TABLE {table} (day date, at timestamp)")
    ingest(cluster, table, day=pa.array([sign * (2**31 - 1)], pa.date32()), at=pa.array([sign * (2**63 - 1)], pa.timestamp("us")))
    with cluster.connect() as connection:
        def sent(binary):
            result = connection.execute(f"SELECT day, at, day::text, at::text FROM {table}", binary=binary).pgresult
            return [result.get_value(0, column) for column in range(4)]

        assert sent(False) == [text] * 4
        assert sent(True)[:2] == [(b"\x7f" if sign > 0 else b"\x80").ljust(size, b"\xff" if sign > 0 else b"\0") for size in (4, 8)]


@pytest.mark.parametrize("sign, text", [(1, "infinity"), (-1, "-infinity")])
def test_an_infinity_from_another_system_never_becomes_a_far_year(cluster, table, sign, text):
    cluster.query(f"CREATE TABLE {table} (day date, at timestamp, rounded timestamp(0))")
    infinite = pa.array([sign * (2**63 - 1)], pa.timestamp("us"))
    ingest(cluster, table, day=pa.array([sign * (2**31 - 1)], pa.date32()), at=infinite, rounded=infinite)
    for value in ["rounded", "at::date", "day::timestamp", "at + interval '1 day'", "at - interval '1 month'", "day - interval '1 hour'",
                  "at AT TIME ZONE '+03'", "at AT TIME ZONE '-03'", "date_bin('1 hour', at, '2000-01-01')",
                  "day + 1", "1 + day", "day - 1", "at::date - 30"]:
        assert cluster.value(f"SELECT ({value})::text FROM {table}") == text, value
    assert cluster.query(f"SELECT isfinite(day), isfinite(at), at::time, day > now() FROM {table}") == [(False, False, None, sign > 0)]
    for value in ["day - day", "at - at", "extract(epoch FROM day)"]:
        with pytest.raises(DatetimeFieldOverflow):
            cluster.query(f"SELECT {value} FROM {table}")


def test_days_are_added_to_the_dates_beside_an_infinite_one(cluster, table):
    cluster.query(f"CREATE TABLE {table} (n bigint, day date)")
    ingest(cluster, table, n=[1, 2, 3, 4], day=pa.array([1 - 2**31, 0, 2**31 - 1, None], pa.date32()))
    for condition, found in ("day - 30 > current_date", [3]), ("day + n < '1970-01-04'", [1, 2]), ("day + 1 = day", [1, 3]):
        assert cluster.value(f"SELECT array_agg(n ORDER BY n) FROM {table} WHERE {condition}") == found, condition
    with pytest.raises(DatetimeFieldOverflow):
        cluster.query(f"SELECT day + {2**31 - 1} FROM {table}")


def test_a_long_time_of_an_interval_reaches_each_client(cluster):
    hours = struct.pack("!qii", 3_000_000 * 3600 * 10**6, 0, 0)
    with cluster.connect() as connection:
        result = connection.pgconn.exec_params(b"SELECT $1, $1::text", [hours], [1186], [1], result_format=1)
        assert [result.get_value(0, column) for column in range(2)] == [hours, b"3000000:00:00"]
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT length AS alone, ARRAY[length] AS listed FROM (SELECT interval '1 hour' * 3000000) AS t(length)")
        [row] = cursor.fetch_arrow_table().to_pylist()
    assert [sent.days * 86_400 * 10**9 + sent.nanoseconds for sent in [row["alone"], *row["listed"]]] == [3_000_000 * 3600 * 10**9] * 2
    assert row["alone"].days > 0


@pytest.mark.parametrize("declared, value, error", [
    ("smallint", 32768, NumericValueOutOfRange), ("varchar(3)", "abcd", StringDataRightTruncation), ("char(3)", "abcd", StringDataRightTruncation)])
def test_a_column_refuses_what_its_declared_type_cannot_hold(lake, table, tmp_path, declared, value, error):
    lake.query(f"CREATE TABLE {table} (v {declared}, list {declared}[]); INSERT INTO {table} VALUES ('1')")
    for statement in [f"INSERT INTO {table} VALUES ({value!r})", f"UPDATE {table} SET v = {value!r}", f"UPDATE {table} SET list = '{{{value}}}'"]:
        with pytest.raises(error):
            lake.query(statement)
    with pytest.raises(error):
        copy(lake, f"COPY {table} (v) FROM STDIN", f"{value}\n")
    with pytest.raises(FlightError):
        ingest(lake, table, v=[value])
    column = pa.array([value], pa.int32() if declared == "smallint" else pa.string())
    assert not is_loaded(lake, table, write(tmp_path / "a.parquet", {"v": column}))
    assert not is_loaded(lake, table, write(tmp_path / "a.csv", f"v\n{value}\n"))
    assert lake.query(f"SELECT v::text, list FROM {table}") == [("1", None)]


def test_a_length_counts_characters_cuts_spaces_and_can_be_widened(cluster, table):
    cluster.query(f"CREATE TABLE {table} (v varchar(3), n smallint); INSERT INTO {table} VALUES ('äö   ', -32768)")
    assert "character varying(3)" in cluster.value(f"SHOW CREATE TABLE {table}")
    with pytest.raises(StringDataRightTruncation):
        cluster.query(f"ALTER TABLE {table} ALTER v TYPE varchar(1)")
    cluster.query(f"ALTER TABLE {table} ALTER v TYPE varchar(4), ALTER n TYPE integer; UPDATE {table} SET v = v || 'x', n = n - 1")
    with pytest.raises(StringDataRightTruncation, match='column "v"'):
        cluster.query(f"UPDATE {table} SET v = v || 'x'")
    assert cluster.query(f"SELECT * FROM {table}") == [("äö x", -32769)]


def test_the_length_of_a_char_column_can_be_changed(cluster, table):
    cluster.query(f"CREATE TABLE {table} (v char(3), list char(3)[]); INSERT INTO {table} VALUES ('ab', '{{ab}}')")
    cluster.query(f"ALTER TABLE {table} ALTER v TYPE char(5), ALTER list TYPE char(5)[]; INSERT INTO {table} VALUES ('abcde', '{{abcde}}')")
    assert cluster.query(f"SELECT * FROM {table} ORDER BY v") == [("ab   ", ["ab   "]), ("abcde", ["abcde"])]
    assert cluster.value(f"SELECT v FROM {table} FOR VERSION AS OF 1") == "ab "
    for statement in f"INSERT INTO {table} VALUES ('abcdef')", f"ALTER TABLE {table} ALTER v TYPE char(4)":
        with pytest.raises(StringDataRightTruncation):
            cluster.query(statement)
    cluster.query(f"DELETE FROM {table} WHERE v = 'abcde'; ALTER TABLE {table} ALTER v TYPE char(2)")
    assert cluster.value(f"SELECT v FROM {table}") == "ab"


def test_a_shorter_varchar_cuts_off_trailing_spaces_or_changes_nothing(cluster, table):
    rows = [("a    ", ["a ", None]), ("ab ", ["abc  "]), ("abc  ", None), (None, [])]
    cluster.query(f"CREATE TABLE {table} (v text, list text[])")
    for row in rows:
        cluster.query(f"INSERT INTO {table} VALUES (%s, %s)", row)
    with pytest.raises(StringDataRightTruncation):
        cluster.query(f"ALTER TABLE {table} ALTER v TYPE varchar(3), ALTER list TYPE varchar(2)[]")
    assert cluster.query(f"SELECT * FROM {table} ORDER BY v") == rows
    cluster.query(f"ALTER TABLE {table} ALTER v TYPE varchar(3), ALTER list TYPE varchar(3)[]")
    assert cluster.query(f"SELECT * FROM {table} ORDER BY v") == [("a  ", ["a ", None]), ("ab ", ["abc"]), ("abc", None), (None, [])]


@pytest.mark.parametrize("wide, narrow, fitting, beyond, error", [
    ("text", "varchar(3)", "abc", "abcd", StringDataRightTruncation), ("varchar(9)", "varchar(3)", "abc", "abcd", StringDataRightTruncation),
    ("integer", "smallint", 32767, 32768, NumericValueOutOfRange)])
def test_a_column_can_be_narrowed_only_if_its_rows_fit(cluster, table, wide, narrow, fitting, beyond, error):
    cluster.query(f"CREATE TABLE {table} (v {wide}); INSERT INTO {table} VALUES ({fitting!r}), ({beyond!r}), (NULL)")
    with pytest.raises(error):
        cluster.query(f"ALTER TABLE {table} ALTER v TYPE {narrow}")
    cluster.query(f"DELETE FROM {table} WHERE v = {beyond!r}; ALTER TABLE {table} ALTER v TYPE {narrow}")
    with pytest.raises(error):
        cluster.query(f"INSERT INTO {table} VALUES ({beyond!r})")


@pytest.mark.parametrize("alters_first", [True, False])
def test_a_write_and_a_narrowing_that_overlap_do_not_both_commit(cluster, table, alters_first):
    cluster.query(f"CREATE TABLE {table} (v text)")
    statements = [f"INSERT INTO {table} VALUES ('abcd')", f"ALTER TABLE {table} ALTER v TYPE varchar(3)"]
    later, first = statements if alters_first else reversed(statements)
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; {later}")
        cluster.query(first)
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
    assert cluster.value(f"SELECT count(*) FROM {table}") == (0 if alters_first else 1)


def test_an_earlier_version_keeps_the_types_that_its_columns_had(cluster, table):
    def add_row():
        cluster.query(f"""INSERT INTO {table} VALUES ('{{"a": 1.0}}', 'ab'), ('{{"a": 1}}', 'ab')""")
        query = f"SELECT count(DISTINCT j), max(c) FROM {table}"
        return f"{query} FOR VERSION AS OF {next(versions)}", cluster.query(query)

    versions = itertools.count(2)
    cluster.query(f"CREATE TABLE {table} (j jsonb, c char(4))")
    answers = [add_row()]
    cluster.query(f"ALTER TABLE {table} ALTER j TYPE varchar, ALTER c TYPE varchar; ALTER TABLE {table} ALTER c TYPE varchar(9)")
    answers.append(add_row())
    cluster.query(f"ALTER TABLE {table} ALTER j TYPE text, ALTER c TYPE text")
    answers.append(add_row())
    assert [rows for _, rows in answers] == [[(1, "ab  ")], [(2, "ab")], [(2, "ab")]]
    assert [(query, cluster.query(query)) for query, _ in answers] == answers


def test_an_earlier_time_has_the_columns_of_that_time_though_no_version_had_them(cluster, table):
    cluster.query(f"""CREATE TABLE {table} (a int, b int, j jsonb); INSERT INTO {table} VALUES (1, 2, '[1.0]'), (1, 2, '[1]')""")
    answers = []
    for change in "ADD z int", "DROP a", "RENAME b TO a", "ALTER j TYPE text", "DROP z":
        query = f"SELECT DISTINCT * FROM {table}"
        answers.append((f"{query} FOR TIMESTAMP AS OF timestamptz '{cluster.value('SELECT now()')}'", sorted(cluster.query(query))))
        time.sleep(0.002)  # Dates count in milliseconds.
        cluster.query(f"ALTER TABLE {table} {change}")
    cluster.query(f"INSERT INTO {table} VALUES (3, '[]')")
    assert [(query, sorted(cluster.query(query))) for query, _ in answers] == answers


def test_no_earlier_time_shows_half_of_a_transaction(cluster, table):
    names = f"{table}_small", f"{table}_large"
    cluster.query(f"CREATE TABLE {names[0]} AS SELECT 0 AS n; CREATE TABLE {names[1]} PARTITION BY (n) AS SELECT 0 AS n")
    for _ in range(5):
        cluster.query(f"INSERT INTO {names[0]} VALUES (0); INSERT INTO {names[1]} SELECT generate_series(0, 20)")
    for moment, in cluster.query(f"SELECT committed_at FROM system.table_versions WHERE table_name IN {names}"):
        counts = (f"SELECT count(*) FROM {name} FOR TIMESTAMP AS OF timestamptz '{moment}' WHERE n = 0" for name in names)
        assert len(set(map(cluster.value, counts))) == 1


def test_a_stored_quotient_is_found_in_a_list_whatever_else_that_has(cluster, table):
    cluster.query(f"CREATE TABLE {table} AS SELECT a, b, a / b AS ratio, 2::numeric(38, 18) AS other FROM (VALUES (1.0, 3)) AS t(a, b)")
    assert cluster.query(f"SELECT ratio IN (a / b, other), a / b IN (ratio, other) FROM {table}") == [(True, True)]


def test_a_product_that_a_plain_numeric_would_refuse_is_not_rounded_beside_one(cluster, table):
    cluster.query(f"CREATE TABLE {table} (x numeric, p numeric(20, 18), v numeric)")
    cluster.query(f"INSERT INTO {table} VALUES (1, 0.333333333333333333, 0.3333333333333333)")
    with pytest.raises(NumericValueOutOfRange):
        cluster.query(f"UPDATE {table} SET v = x * p")
    assert cluster.query(f"SELECT x * p IN (v, 3), v = x * p, v < x * p, x * p - v FROM {table}") == [(False, False, True, Decimal("33e-18"))]


@pytest.mark.parametrize("change", [
    "OPTIMIZE {}", "DELETE FROM {} WHERE k = 2", "UPDATE {} SET k = k + 10",
    "MERGE INTO {} USING generate_series(1, 3) s(n) ON k = n WHEN MATCHED THEN UPDATE SET k = 0 WHEN NOT MATCHED THEN INSERT VALUES (n, now(), '{{10:00}}')"])
def test_a_finer_time_from_another_program_outlasts_a_change_of_something_else(lake, table, change):
    lake.query(f"CREATE TABLE {table} (k bigint, at timestamp(0), clocks time(0)[])")
    other, at = catalog_of(lake).load_table(f"public.{table}"), datetime.datetime(2020, 12, 31, 23, 59, 59, 654321)
    for keys in [1, 2], [1, 2]:
        other.append(pa.table({"k": keys, "at": [at] * 2, "clocks": [[at.time()]] * 2}, other.schema().as_arrow()))
    before = other.current_snapshot().snapshot_id
    lake.query(change.format(table))
    assert other.refresh().current_snapshot().snapshot_id != before
    assert lake.query(f"SELECT DISTINCT at, clocks FROM {table} WHERE k <> 3") == [(at, [at.time()])]
    lake.query(f"UPDATE {table} SET at = '2020-01-01 10:00:00.6', clocks = '{{10:00:00.6}}'")
    assert lake.query(f"SELECT DISTINCT at::text, clocks::text FROM {table}") == [("2020-01-01 10:00:01", "{10:00:01}")]


def test_an_ingestion_makes_uuids_of_arrows(cluster, table):
    key = uuid.uuid4()
    keys = pa.array([key.bytes], pa.uuid())
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest(table, pa.table({"key": keys, "keys": pa.ListArray.from_arrays([0, 1], keys)}), mode="create")
    assert cluster.query(f"SELECT key, keys FROM {table} WHERE key = '{key}'") == [(key, [key])]


def test_a_recursion_does_not_round_the_text_that_it_passes_on(cluster, table):
    rows = """WITH RECURSIVE r(n, x) AS (SELECT 1, s::numeric FROM (VALUES ('{}'), (NULL)) AS t(s)
              UNION SELECT n + 1, {} FROM r WHERE n < 30) SELECT max(x) FROM r"""
    cluster.query(f"CREATE TABLE {table} AS SELECT x::numeric / 3 AS v FROM (VALUES ('1')) AS t(x) LIMIT 0")
    assert cluster.value(rows.format("1.000000000000000001", "x")) == Decimal("1.000000000000000001")
    for text, step in [("1.000000000000000001", "x"), ("100", "x * 1.05"), ("100", "coalesce(x * 1.05, x / 3)")]:
        with pytest.raises(NumericValueOutOfRange):
            cluster.query(f"INSERT INTO {table} " + rows.format(text, step))
    for text, step in [("0.3000000000000004", "x"), ("1.500000000000000000", "x"), ("100", "x * 105 / 100"), ("1000", "x + x / 3")]:
        cluster.query(f"INSERT INTO {table} " + rows.format(text, step))
    assert cluster.query(f"SELECT round(v, 2)::text FROM {table} ORDER BY v LIMIT 3") == [("0.30",), ("1.50",), ("411.61",)]


@pytest.mark.parametrize("seed, step", [("given::numeric", "x + 1"), ("1::numeric", "x + 1e-20"), ("0::numeric", "x - given::numeric")])
def test_a_recursion_that_only_adds_is_stored_whole_or_refused(cluster, table, seed, step):
    cluster.query(f"CREATE TABLE {table} (given text, v numeric); INSERT INTO {table} VALUES ('1.000000000000000001', NULL)")
    with pytest.raises(NumericValueOutOfRange):
        cluster.query(f"""INSERT INTO {table} (v) WITH RECURSIVE r(n, x) AS (SELECT 1, {seed} FROM {table}
                          UNION ALL SELECT n + 1, {step} FROM r, {table} WHERE n < 3) SELECT x FROM r""")


def test_a_copy_of_a_computed_column_has_its_places_and_does_not_round_in_a_map(cluster, table):
    row = "SELECT 0.123456789 * 0.123456789 AS v, map(ARRAY['a'], ARRAY[{}]) AS m"
    cluster.query(f"CREATE TABLE {table} AS {row.format(1.5)}")
    cluster.query(f"DROP TABLE {table}; " + cluster.value(f"SHOW CREATE TABLE {table}"))
    cluster.query(f"INSERT INTO {table} {row.format(0.25)}")
    assert cluster.query(f"SELECT v, m['a'] FROM {table}") == [(Decimal("0.015241578750190521"), Decimal("0.25"))]


@pytest.mark.parametrize("value, too_fine", [
    ("1e25::numeric(30, 0) + 1", "0.5"), ("1.5::numeric * 1.11", "0.1234567890123456789012"), ("ARRAY[1e25::numeric(30, 0) + 1]", "ARRAY[0.5]")],
    ids=["large", "fine", "array"])
def test_a_copy_of_a_computed_column_takes_its_values_and_does_not_round(cluster, table, value, too_fine):
    cluster.query(f"""CREATE TABLE {table} WITH (keep_versions = 5) AS SELECT {value} AS "it's", {value} AS other""")
    shown, rows = cluster.value(f"SHOW CREATE TABLE {table}"), cluster.query(f"TABLE {table}")
    cluster.query(f"DROP TABLE {table}; {shown} INSERT INTO {table} SELECT {value}, {value}")
    with pytest.raises(NumericValueOutOfRange):
        cluster.query(f"INSERT INTO {table} VALUES ({too_fine})")
    assert (cluster.value(f"SHOW CREATE TABLE {table}"), cluster.query(f"TABLE {table}")) == (shown, rows)


@pytest.mark.parametrize("definition", ["(n int) {}", "(v numeric(5, 2)) {}", "{} AS SELECT 1.5::numeric(5, 2) AS n"])
def test_only_a_declared_numeric_column_can_be_told_to_refuse_rounding(cluster, table, definition):
    with pytest.raises(psycopg.Error, match='refuse_rounding names "n"'):
        cluster.query(f"CREATE TABLE {table} " + definition.format("WITH (refuse_rounding = 'n')"))


def test_show_create_keeps_the_declared_scale_of_a_member(cluster, table):
    cluster.query(f"CREATE TABLE {table} (a struct(price numeric(5, 2), other numeric))")
    assert "price numeric(5,2), other numeric)" in cluster.value(f"SHOW CREATE TABLE {table}")


def test_no_map_is_stored_with_a_key_twice(cluster, table, tmp_path):
    cluster.query(f"CREATE TABLE {table} (m MAP(bigint, bigint))")
    twice = pa.array([[(1, 1), (1, 2)], [(1, 3)]], pa.map_(pa.int64(), pa.int64()))
    with pytest.raises(FlightError, match="key 1 twice"):
        ingest(cluster, table, m=twice)
    with pytest.raises(psycopg.DataError, match="key 1 twice"):
        cluster.query(f"INSERT INTO {table} VALUES (map(ARRAY[1.1, 1.2], ARRAY[1, 2])::MAP(bigint, bigint))")
    assert not is_loaded(cluster, table, write(tmp_path / "twice.parquet", {"m": twice}))
    ingest(cluster, table, m=twice.slice(1))
    assert cluster.query(f"SELECT m[1] FROM {table}") == [(3,)]


def test_the_members_of_a_struct_are_matched_by_name(cluster, table):
    cluster.query(f"CREATE TABLE {table} (place STRUCT(lat float8, lon float8))")
    ingest(cluster, table, place=pa.StructArray.from_arrays([[10.1], [54.3]], ["lon", "lat"]))
    with pytest.raises(FlightError):
        ingest(cluster, table, place=[{"x": 1.0, "y": 2.0}])
    assert cluster.query(f"SELECT place.lat, place.lon FROM {table}") == [(54.3, 10.1)]
    assert cluster.value("SELECT ({'lon': 10, 'lat': 54}::STRUCT(lat int, lon int)).lat") == 54


def test_an_ingested_struct_of_one_string_becomes_a_json_object(cluster, table):
    cluster.query(f"CREATE TABLE {table} (document jsonb)")
    ingest(cluster, table, document=[{"name": "ada"}])
    assert cluster.value(f"SELECT document FROM {table}") == {"name": "ada"}


@pytest.mark.parametrize("declared, value", [("timestamp[]", [1_700_000_000]), ("int", 1.5), ("int[]", [Decimal("1.5")]), ("float8", 2**53 + 1),
                                             ("float8", Decimal(2**53 + 1)),
                                             ("date", datetime.datetime(2024, 1, 2, 13, 30)), ("time", datetime.datetime(2024, 1, 2, 13, 30))])
def test_an_ingestion_refuses_what_its_column_would_change(cluster, table, declared, value):
    cluster.query(f"CREATE TABLE {table} (v {declared})")
    with pytest.raises(FlightError, match='column "v"'):
        ingest(cluster, table, v=[value])


def test_a_column_whose_type_is_changed_no_longer_acts_as_the_old_type(cluster, table):
    cluster.query(f"CREATE TABLE {table} (at timestamp(3), body jsonb, key uuid)")
    cluster.query(f"ALTER TABLE {table} ALTER COLUMN at TYPE timestamp(6), ALTER COLUMN body TYPE text")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        cluster.query(f"ALTER TABLE {table} ALTER COLUMN key TYPE bytea")
    cluster.query(f"""INSERT INTO {table} VALUES ('2024-01-01 10:00:00.654321', '{{"a":1,"a":2}}')""")
    assert cluster.query(f"SELECT at::text, body FROM {table}") == [("2024-01-01 10:00:00.654321", '{"a":1,"a":2}')]


def test_a_map_reads_a_timestamp_in_the_sessions_zone_as_an_array_does(cluster, table):
    with cluster.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        connection.execute(f"CREATE TABLE {table} (list timestamptz[], named MAP(text, timestamptz))")
        connection.execute(f"INSERT INTO {table} VALUES (ARRAY[timestamp '2024-01-01'], map(ARRAY['a'], ARRAY[timestamp '2024-01-01']))")
        assert connection.execute(f"SELECT list[1]::text, named['a']::text FROM {table}").fetchall() == [("2024-01-01 00:00:00+09",) * 2]


@pytest.mark.parametrize("form", ["WITH unused AS (SELECT 1) INSERT INTO {} VALUES {}", "INSERT INTO {} (VALUES {})"])
def test_each_inserted_value_takes_its_columns_type_by_itself(cluster, table, form):
    cluster.query(f"CREATE TABLE {table} (n bigint, note text)")
    cluster.query(form.format(table, "(9007199254740993, 1), (2::float8, 2.5)"))
    assert cluster.query(f"SELECT * FROM {table} ORDER BY n") == [(2, "2.5"), (9007199254740993, "1")]


def test_a_statement_that_is_not_utf8_or_holds_a_zero_byte_is_refused(cluster, table):
    cluster.query(f"CREATE TABLE {table} AS SELECT 'kept' AS name")
    with Wire(cluster) as wire:
        for statement in f"UPDATE {table} SET name = 'café'".encode("latin-1"), f"DELETE FROM {table} \0 WHERE false".encode():
            for request in message(b"Q", statement + b"\0"), with_parameter(statement):
                wire.send(request)
                assert wire.tags() in ("[22P02]", "[08P01]")
    assert cluster.query(f"SELECT name FROM {table}") == [("kept",)]


@pytest.mark.parametrize("zone, summer", [("CET", "10:00"), ("EET", "09:00"), ("WET", "11:00"), ("MET", "10:00")])
def test_a_session_in_cet_has_summer_time(cluster, zone, summer):
    with cluster.connect(options=f"-c TimeZone={zone}") as connection:
        assert connection.execute("SELECT to_char(timestamptz '2024-07-01 12:00' AT TIME ZONE 'UTC', 'HH24:MI')").fetchone() == (summer,)
        assert connection.execute("SELECT timestamptz '2024-07-01 12:00 CET' = '2024-07-01 11:00+00'").fetchone() == (True,)
        with pytest.raises(psycopg.errors.InvalidParameterValue):
            connection.execute("SET TimeZone = 'IST'")


@pytest.mark.parametrize("options, data, rows", [
    ("(FORMAT csv, HEADER)", b"name\rada\rbob\r", ["ada", "bob"]), ("", b"ada\rbob", ["ada", "bob"]),
    ("", b"ada\nbob\\\r\n", ["ada", "bob\r"]), ("", b"ada\nb\rob\n", []), ("(FORMAT csv)", b"ada\n\\.\nbob\n", []),
    ("(FORMAT binary)", binary_copy(b"ada") + binary_copy(b"bob"), []), ("(FORMAT csv, HEADER)", b'"name\nada\n', [])], ids=range(7))
def test_copy_reads_every_line_or_none(cluster, table, options, data, rows):
    cluster.query(f"CREATE TABLE {table} (name text)")
    if rows:
        copy(cluster, f"COPY {table} FROM STDIN {options}", data)
    else:
        with pytest.raises(psycopg.errors.BadCopyFileFormat):
            copy(cluster, f"COPY {table} FROM STDIN {options}", data)
    assert [name for name, in cluster.query(f"SELECT name FROM {table} ORDER BY name")] == rows


@pytest.mark.parametrize("null", [",", '""'])
def test_copy_refuses_a_null_marker_that_it_could_not_find(cluster, table, null):
    cluster.query(f"CREATE TABLE {table} (a text, b text)")
    with pytest.raises(psycopg.errors.InvalidParameterValue):
        copy(cluster, f"COPY {table} FROM STDIN (FORMAT csv, NULL '{null}')", b'a,""\n')


def test_binary_copy_reads_an_array_of_uuids(cluster, table):
    cluster.query(f"CREATE TABLE {table} (keys uuid[])")
    key = uuid.uuid4()
    copy(cluster, f"COPY {table} FROM STDIN (FORMAT binary)", binary_copy(struct.pack("!6i16si", 1, 1, 2950, 2, 1, 16, key.bytes, -1)))
    assert cluster.value(f"SELECT keys FROM {table}") == [key, None]


def test_a_date_parameter_is_read_to_its_end(cluster, table):
    cluster.query(f"CREATE TABLE {table} (day date)")
    with Wire(cluster) as wire:
        for text in b"0044-03-15 BC", b"2024-01-02 -05:30":
            wire.send(with_parameter(f"INSERT INTO {table} VALUES ($1)".encode(), text, 1082))
            assert wire.tags() == "12C"
    assert cluster.query(f"SELECT day::text FROM {table} ORDER BY {table}.day") == [("0044-03-15 BC",), ("2024-01-02",)]


@pytest.mark.parametrize("oid, value", [
    (1082, struct.pack("!i", -2**31)), (1114, struct.pack("!q", -2**63)), (1083, struct.pack("!q", -5_000_000)),
    (869, bytes([2, 32, 1, 4, 10, 1, 1, 1])), (1007, struct.pack("!9i", 1, 0, 23, 2, 0, 4, 70, 4, 80)),
    (1700, struct.pack("!6h", 1, 1, 0, 0, 12, 3456)),
], ids=["an infinite date", "an infinite timestamp", "a negative time", "an inet", "an array that counts from 0",
        "a numeric with more digits than it counts"])
def test_a_binary_parameter_that_would_become_another_value_is_refused(cluster, oid, value):
    with Wire(cluster) as wire:
        wire.send(with_parameter(b"SELECT $1", value, oid, binary=True))
        assert wire.tags() in ("1[22003]", "1[22P02]")


def test_text_is_never_given_a_zero_byte(cluster, table):
    """Clients in C, such as psql, show only the part before it."""
    cluster.query(f"CREATE TABLE {table} (name text)")
    for value in "chr(0)", "convert_from('\\x00', 'UTF8')":
        with pytest.raises(psycopg.DataError):
            cluster.query(f"INSERT INTO {table} VALUES ({value})")
    with pytest.raises(psycopg.DataError):
        copy(cluster, f"COPY {table} FROM STDIN", b"a\\000b\n")
    with Wire(cluster) as wire:
        wire.send(with_parameter(f"INSERT INTO {table} VALUES ($1)".encode(), b"a\0b"))
        assert wire.tags() == "1[22P02]"
    with flight(cluster) as connection, connection.cursor() as cursor, pytest.raises(FlightError, match="zero byte"):
        cursor.execute("SELECT $1::text", ["a\0b"])
    assert "zero byte" in str(http(f"{cluster.http_url}/api/sql", ("admin", cluster.password), f"INSERT INTO {table} VALUES ('a\0b')"))


def test_flight_leaves_a_question_mark_in_a_string_alone(cluster):
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute(r"SELECT ? AS id, $t$why?$t$ AS a, E'it\'s so?' AS b", [1])
        assert cursor.fetchall() == [(1, "why?", "it's so?")]
