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
