"""Values that are not yet stored whole."""
from decimal import Decimal

import adbc_driver_manager
import pyarrow as pa
import pytest
from harness.clients import flight
from lake.files import REFUSED, answer, catalog_of, lake, table  # noqa: F401


@pytest.mark.xfail(strict=True, reason="a numeric column that an earlier version made from a query rounds as if its scale had been declared")
def test_a_numeric_column_that_an_earlier_version_made_from_a_query_does_not_round(lake, table):
    """This is all that `CREATE TABLE AS SELECT 0::numeric AS v` left in the catalog."""
    schema = pa.schema({"v": pa.decimal128(10, 0)})
    catalog_of(lake).create_table(f"public.{table}", schema).append(pa.table({"v": [Decimal(0)]}, schema))
    assert answer(lake, f"UPDATE {table} SET v = 19.99") == REFUSED or lake.value(f"SELECT v FROM {table}") == Decimal("19.99")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Arrow data loses its nanoseconds, and may bring zero bytes into text")
@pytest.mark.parametrize("values", [pa.array([1_000_000_001], pa.timestamp("ns")), pa.array(["a\0b"])], ids=["nanoseconds", "a zero byte"])
def test_an_ingestion_refuses_what_a_column_cannot_hold(lake, table, values):
    with flight(lake) as connection, connection.cursor() as cursor, pytest.raises(adbc_driver_manager.Error):
        cursor.adbc_ingest(table, pa.table({"v": values}))
