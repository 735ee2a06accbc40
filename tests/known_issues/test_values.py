"""Values that are not yet stored whole."""
from contextlib import suppress
from decimal import Decimal

import pyarrow as pa
import pytest
from psycopg.errors import NumericValueOutOfRange
from lake.files import REFUSED, answer, catalog_of, lake, table  # noqa: F401


@pytest.mark.xfail(strict=True, reason="a numeric column that an earlier version made from a query rounds as if its scale had been declared")
def test_a_numeric_column_that_an_earlier_version_made_from_a_query_does_not_round(lake, table):
    """This is all that `CREATE TABLE AS SELECT 0::numeric AS v` left in the catalog."""
    schema = pa.schema({"v": pa.decimal128(10, 0)})
    catalog_of(lake).create_table(f"public.{table}", schema).append(pa.table({"v": [Decimal(0)]}, schema))
    assert answer(lake, f"UPDATE {table} SET v = 19.99") == REFUSED or lake.value(f"SELECT v FROM {table}") == Decimal("19.99")


@pytest.mark.xfail(strict=True, reason="a plain numeric does not remember how many zeros were written after its point")
def test_the_text_of_a_plain_numeric_keeps_written_zeros(lake, table):
    lake.query(f"CREATE TABLE {table} (price numeric); INSERT INTO {table} VALUES (1.50)")
    assert lake.value(f"SELECT price::text FROM {table}") == "1.50"


@pytest.mark.xfail(strict=True, reason="a stored quotient has 16 places, and one that is computed or shown may have more")
@pytest.mark.parametrize("condition", ["v::text = (a / b)::text", "v * b = a / b * b", "v = 0.33333333333333333333"], ids=["text", "product", "shown"])
def test_a_stored_quotient_is_in_every_way_like_a_new_one(lake, table, condition):
    lake.query(f"CREATE TABLE {table} AS SELECT a, b, a / b AS v FROM (VALUES (1.0, 3)) AS t(a, b)")
    assert lake.value(f"SELECT {condition} FROM {table}")


@pytest.mark.xfail(strict=True, reason="a plain numeric refuses a quotient that a client was shown with 20 places")
def test_a_quotient_that_was_shown_can_be_stored(lake, table):
    lake.query(f"CREATE TABLE {table} (v numeric)")
    lake.query(f"INSERT INTO {table} VALUES (%s)", [lake.value("SELECT 1 / 3.0")])


@pytest.mark.xfail(strict=True, reason="an interval holds only 292 years of hours, and counts more as days")
def test_a_long_sum_of_hours_stays_in_hours(lake):
    assert lake.value("SELECT sum(interval '1000000 hours')::text FROM generate_series(1, 3)") == "3000000:00:00"


@pytest.mark.xfail(strict=True, reason="a product of plain numerics is rounded to 16 places when it is stored")
def test_a_product_is_stored_whole_or_refused(lake, table):
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (1.000000001)")
    with suppress(NumericValueOutOfRange):
        lake.query(f"UPDATE {table} SET v = v * v")
        assert lake.value(f"SELECT v FROM {table}") == Decimal("1.000000002000000001")


@pytest.mark.xfail(strict=True, reason="a sum whose term is below 16 places is moved by one in its last place")
def test_a_declared_scale_of_16_rounds_a_tiny_term_away(lake, table):
    lake.query(f"CREATE TABLE {table} (v numeric(38, 16)); INSERT INTO {table} SELECT 1 - exp(x) FROM (VALUES (-50.0)) AS t(x)")
    assert lake.value(f"SELECT v FROM {table}") == 1


@pytest.mark.xfail(strict=True, reason="a quotient below 1e-12 fails in some expressions that do not need its digits")
@pytest.mark.parametrize("condition", ["q <> ALL (ARRAY[0.5, 0.25])", "div(q, 1) = 0"])
def test_a_tiny_quotient_can_be_used_anywhere(lake, condition):
    assert lake.value(f"SELECT {condition} FROM (SELECT 1 / x AS q FROM (VALUES (3e13)) AS t(x)) AS s")


@pytest.mark.xfail(strict=True, reason="current_time is a time without a zone")
def test_current_time_shows_its_offset(lake):
    assert lake.value("SELECT current_time::text").endswith("+00")
