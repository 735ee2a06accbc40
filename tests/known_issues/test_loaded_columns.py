"""Columns of tables that were loaded from Parquet files without field ids."""
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


@pytest.mark.xfail(strict=True, raises=psycopg.errors.DuplicateColumn, reason="the name mapping keeps the name for the old field")
def test_a_loaded_decimal_can_become_a_plain_numeric(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    pq.write_table(pa.table({"price": [Decimal("1.25")]}), tmp_path / "a.parquet")
    cluster.load("loaded", tmp_path / "a.parquet")
    cluster.query("ALTER TABLE loaded ALTER price TYPE numeric")
    assert cluster.value("TABLE loaded") == Decimal("1.25")
