"""Views that do not yet do what they should when their sources change."""
import psycopg
import pytest
from test_stored_sql import run  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DROP TABLE ... CASCADE keeps the views that read the table")
def test_cascade_drops_the_views_that_read_a_table(run):
    run("CREATE TABLE t (n int)", "CREATE VIEW v AS SELECT * FROM t", "DROP TABLE t CASCADE")
    assert run("SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema()") == []


@pytest.mark.xfail(strict=True, raises=psycopg.errors.NumericValueOutOfRange, reason="a refresh gives a decimal column no more places")
def test_a_refresh_keeps_a_product_that_has_more_places_than_its_column(run):
    """The replacement stands in for the upgrade, after which the same product has more places."""
    run("CREATE TABLE t (w numeric(12,9))", "CREATE MATERIALIZED VIEW m AS SELECT w * w AS square FROM t",
        "CREATE OR REPLACE TABLE t AS SELECT 1.0000000001::numeric(38,18) AS w", "REFRESH MATERIALIZED VIEW m")
    assert run("SELECT square > 1 FROM m") == [(True,)]
