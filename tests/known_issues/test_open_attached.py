"""Known issues of changes to an attached catalog."""
import psycopg
import pytest
from test_attached_resumption import interrupt, lake_of_a_bucket  # noqa: F401


@pytest.mark.xfail(strict=True, raises=psycopg.errors.UndefinedObject, reason="a table that is absent may have been created and renamed")
def test_j2n_a_write_that_creates_its_table_is_resumed_on_a_bucket(lake_of_a_bucket):  # noqa: F811
    resume = interrupt(lake := lake_of_a_bucket, "CREATE TABLE lake.sales.new AS SELECT n + 1 AS n FROM lake.sales.t")
    lake.cluster.restore().query(resume)
    assert lake.their_numbers("sales.new") == [2]
