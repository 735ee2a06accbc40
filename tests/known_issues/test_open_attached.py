"""Known issues of changes to an attached catalog."""
import psycopg
import pytest
from lake.parties import error_of
from test_attached_resumption import interrupt, lake_of_a_bucket  # noqa: F401


@pytest.mark.xfail(strict=True, reason="a table that its catalog cannot rename is dropped by name")
def test_j2b_a_late_drop_spares_the_next_table_in_a_catalog_that_cannot_rename(lake):
    lake.make([1])
    held = []
    lake.catalog.always(lambda request: request.path.endswith("/rename"), lambda _: (501, {}, b"{}"))
    lake.catalog.once(lambda request: request.method == "DELETE", lambda request: held.append(request) or (504, {}, b"{}"))
    assert error_of(lake.cluster, "DROP TABLE lake.sales.t")
    lake.cluster.query("DROP TABLE lake.sales.t")
    lake.make([5])
    held[0].forward()
    assert lake.our_numbers() == [5]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.UndefinedObject, reason="a table that is absent may have been created and renamed")
def test_j2n_a_write_that_creates_its_table_is_resumed_on_a_bucket(lake_of_a_bucket):  # noqa: F811
    resume = interrupt(lake := lake_of_a_bucket, "CREATE TABLE lake.sales.new AS SELECT n + 1 AS n FROM lake.sales.t")
    lake.cluster.restore().query(resume)
    assert lake.their_numbers("sales.new") == [2]
