"""Values that are not yet stored whole."""
from decimal import Decimal

import pyarrow as pa
import pytest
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
