"""Values that are not yet stored whole."""
import os
from contextlib import suppress
from decimal import Decimal

import pyarrow as pa
import pytest
from harness.clients import flight
from psycopg.errors import NumericValueOutOfRange
from lake.files import REFUSED, answer, catalog_of, lake, table, write  # noqa: F401


@pytest.mark.xfail(strict=True, reason="a numeric column that an earlier version made from a query rounds as if its scale had been declared")
def test_a_numeric_column_that_an_earlier_version_made_from_a_query_does_not_round(lake, table):
    """This is all that `CREATE TABLE AS SELECT 0::numeric AS v` left in the catalog."""
    schema = pa.schema({"v": pa.decimal128(10, 0)})
    catalog_of(lake).create_table(f"public.{table}", schema).append(pa.table({"v": [Decimal(0)]}, schema))
    assert answer(lake, f"UPDATE {table} SET v = 19.99") == REFUSED or lake.value(f"SELECT v FROM {table}") == Decimal("19.99")


@pytest.mark.xfail(strict=True, reason="a table that is made from Parquet rounds to the file's scale, which its writer may have inferred")
@pytest.mark.parametrize("is_loaded", [True, False], ids=["load", "query"])
def test_a_table_from_parquet_does_not_round_to_a_scale_that_nobody_declared(lake, table, tmp_path, is_loaded):
    file = write(tmp_path / "a.parquet", {"v": [Decimal("10.5")]})
    lake.load(table, file) if is_loaded else lake.query(f"CREATE TABLE {table} AS SELECT * FROM '{file}'")
    assert answer(lake, f"UPDATE {table} SET v = 0.25") == REFUSED or lake.value(f"SELECT v FROM {table}") == Decimal("0.25")


@pytest.mark.xfail(strict=True, reason="a plain numeric does not remember how many zeros were written after its point")
def test_the_text_of_a_plain_numeric_keeps_written_zeros(lake, table):
    lake.query(f"CREATE TABLE {table} (price numeric); INSERT INTO {table} VALUES (1.50)")
    assert lake.value(f"SELECT price::text FROM {table}") == "1.50"


@pytest.mark.xfail(strict=True, reason="a number that is rounded to the places that a column gives keeps its own scale")
def test_rounding_to_a_columns_places_shows_that_many(lake):
    query = "SELECT round(amount, places)::text FROM (VALUES (10.50, 0), (10.50, 3)) AS t(amount, places) ORDER BY places"
    assert lake.query(query) == [("11",), ("10.500",)]


@pytest.mark.xfail(strict=True, reason="a stored quotient has 16 places, and one that is computed or shown may have more")
@pytest.mark.parametrize("condition", ["v::text = (a / b)::text", "v * b = a / b * b", "v = 0.33333333333333333333"], ids=["text", "product", "shown"])
def test_a_stored_quotient_is_in_every_way_like_a_new_one(lake, table, condition):
    lake.query(f"CREATE TABLE {table} AS SELECT a, b, a / b AS v FROM (VALUES (1.0, 3)) AS t(a, b)")
    assert lake.value(f"SELECT {condition} FROM {table}")


@pytest.mark.xfail(strict=True, reason="a plain numeric refuses a quotient that a client was shown with 20 places")
def test_a_quotient_that_was_shown_can_be_stored(lake, table):
    lake.query(f"CREATE TABLE {table} (v numeric)")
    lake.query(f"INSERT INTO {table} VALUES (%s)", [lake.value("SELECT 1 / 3.0")])


@pytest.mark.xfail(strict=True, reason="Arrow's interval holds only 292 years of hours, so Flight sends more as days")
def test_flight_sends_a_long_sum_of_hours_in_hours(lake):
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT sum(interval '1000000 hours') AS total FROM generate_series(1, 3)")
        assert cursor.fetch_arrow_table()["total"][0].as_py().days == 0


@pytest.mark.xfail(strict=True, reason="a product of plain numerics is rounded to 16 places when it is stored")
def test_a_product_is_stored_whole_or_refused(lake, table):
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (1.000000001)")
    with suppress(NumericValueOutOfRange):
        lake.query(f"UPDATE {table} SET v = v * v")
        assert lake.value(f"SELECT v FROM {table}") == Decimal("1.000000002000000001")


@pytest.mark.xfail(strict=True, reason="beside a plain numeric, a product is rounded as it would have been stored")
def test_a_product_differs_from_its_first_16_places(lake, table):
    lake.query(f"CREATE TABLE {table} (x numeric, v numeric); INSERT INTO {table} VALUES (1.000000001, 1.000000002)")
    assert not lake.value(f"SELECT x * x IN (v, 1) FROM {table}")


@pytest.mark.xfail(strict=True, reason="a sum, or a recursion that multiplies, is cut to 16 places when it is stored in a plain numeric")
@pytest.mark.parametrize("query, value", [
    ("SELECT 1 - exp(x) FROM (VALUES (-50.0)) AS t(x)", "0.9999999999999999999998071250152036082"),
    ("WITH RECURSIVE r(x) AS (SELECT s::numeric FROM (VALUES ('1.000000000000000001'), (NULL)) AS t(s) UNION SELECT x * 2 FROM r WHERE x < 2) SELECT min(x) FROM r",
     "1.000000000000000001")], ids=["sum", "recursion"])
def test_a_computed_number_is_stored_whole_or_refused(lake, table, query, value):
    lake.query(f"CREATE TABLE {table} (v numeric)")
    with suppress(NumericValueOutOfRange):
        lake.query(f"INSERT INTO {table} {query}")
        assert lake.value(f"SELECT v FROM {table}") == Decimal(value)


@pytest.mark.xfail(strict=True, reason="a quotient below 1e-12 fails in a RANGE frame, and in most functions of arrays")
@pytest.mark.parametrize("condition", ["count(*) OVER (ORDER BY q RANGE 0.1 PRECEDING) = 1", "cardinality(array_fill(q, ARRAY[2])) = 2"],
                         ids=["frame", "array"])
def test_a_tiny_quotient_can_be_used_anywhere(lake, condition):
    assert lake.value(f"SELECT {condition} FROM (SELECT 1 / x AS q FROM (VALUES (3e13)) AS t(x)) AS s")


@pytest.mark.xfail(strict=True, reason="a column that is made from a query has no limit")
def test_a_column_from_a_query_keeps_its_length(lake, table):
    lake.query(f"CREATE TABLE {table} AS SELECT 'a'::varchar(3) AS v")
    assert answer(lake, f"INSERT INTO {table} VALUES ('abcd')") == REFUSED


@pytest.mark.xfail(strict=True, reason="a few results have a neighbouring type of number, and so other last digits")
@pytest.mark.parametrize("value, text", [("sum(0.1::real)", "0.1"), ("var_samp(x)", "2.3333333333333333"), ("max(round(x)) / 7", "0.5714285714285714")],
                         ids=["sum", "variance", "round"])
def test_a_number_has_the_digits_of_postgresqls_type(lake, value, text):
    rows = "(1)" if "real" in value else "(1), (2), (4)"
    assert lake.value(f"SELECT ({value})::text FROM (VALUES {rows}) AS t(x)") == text


@pytest.mark.xfail(strict=True, reason="current_time is a time without a zone")
def test_current_time_shows_its_offset(lake):
    assert lake.value("SELECT current_time::text").endswith("+00")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="outside arithmetic, a literal that no numeric holds makes doubles of the numbers beside it")
@pytest.mark.parametrize("huge", ["1e38", "'1e38'"])
def test_a_huge_literal_takes_no_digits_from_the_number_beside_it(lake, table, huge):
    lake.query(f"CREATE TABLE {table} (v numeric(20, 2)); INSERT INTO {table} VALUES (123456789012345678.91)")
    answer(lake, f"UPDATE {table} SET v = least(v, {huge})")
    assert lake.value(f"SELECT v FROM {table}") == Decimal("123456789012345678.91")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a recursion that reads a plain numeric is compared in 16 places, as a stored quotient is")
@pytest.mark.parametrize("query", ["SELECT count(*) FROM r one JOIN r other USING (x)", "SELECT count(DISTINCT x) FROM r"], ids=["join", "distinct"])
def test_a_recursion_from_a_plain_numeric_is_compared_in_all_its_places(lake, table, query):
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (1)")
    assert answer(lake, f"""WITH RECURSIVE r(n, x) AS (SELECT 1, v FROM {table} UNION ALL SELECT n + 1, x * 0.1 + 1 FROM r WHERE n < 30)
                            {query}""") in (REFUSED, [(30,)])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an export writes a UUID as text, where an earlier version wrote those of a file as plain bytes")
def test_uuids_can_be_appended_to_an_earlier_versions_export_of_them(lake, tmp_path):
    file = write(tmp_path / "new.parquet", {"key": pa.array([bytes(16)], pa.uuid())})
    write(tmp_path / "out/earlier.parquet", {"key": [bytes(16)]})
    answer(lake, f"COPY (SELECT * FROM '{file}') TO '{tmp_path}/out' (APPEND)")
    assert answer(lake, f"SELECT count(key) FROM '{tmp_path}/out'") != REFUSED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an earlier version made a timestamp in UTC of Spark's instants, and an INSERT now gives it the session's time")
def test_an_insert_from_sparks_file_agrees_with_an_earlier_versions_load(lake, table, tmp_path):
    rows = pa.table({"at": pa.array([0], pa.timestamp("us"))}, metadata={"org.apache.spark.version": "4.1.0"})
    file = write(tmp_path / "a.parquet", rows, use_deprecated_int96_timestamps=True)
    lake.query(f"CREATE TABLE {table} AS SELECT timestamp '1970-01-01' AS at")
    with lake.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        connection.execute(f"INSERT INTO {table} SELECT * FROM '{file}'")
    assert lake.value(f"SELECT count(DISTINCT at) FROM {table}") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a marked UUID is not read as the text that the sampled files have")
def test_a_file_of_uuids_can_be_read_outside_a_sample_of_their_exports(lake, tmp_path):
    os.utime(write(tmp_path / "101.parquet", {"key": pa.array([bytes(16)], pa.uuid())}), (0, 0))
    for number in set(range(300)) - {101}:
        write(tmp_path / f"{number:03}.parquet", {"key": ["0" * 32]})
    assert answer(lake, f"SELECT count(key) FROM '{tmp_path}'") == [(300,)]
