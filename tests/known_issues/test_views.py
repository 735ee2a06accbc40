"""Views that do not yet do what they should when their sources change."""
import psycopg
import pytest
from lake.files import catalog_of
from test_old_views import store_old_views
from test_stored_sql import run  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DROP TABLE ... CASCADE keeps the views that read the table")
def test_cascade_drops_the_views_that_read_a_table(run):
    run("CREATE TABLE t (n int)", "CREATE VIEW v AS SELECT * FROM t", "DROP TABLE t CASCADE")
    assert run("SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema()") == []


@pytest.mark.xfail(strict=True, raises=psycopg.errors.UndefinedObject, reason="the upgrade takes a replaced table's field ids for positions")
def test_the_upgrade_keeps_a_view_whose_table_had_lost_a_column_and_was_replaced_by_its_like(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS id, 0 AS f, 2 AS a; ALTER TABLE t DROP f")
    uuid = str(catalog_of(cluster).load_table("public.t").metadata.table_uuid)
    cluster.query("CREATE OR REPLACE TABLE t AS TABLE t")
    notes = {"columns_read": {uuid: {"id": 1, "a": 3}}, "last_field_ids": {uuid: 3}, "resolutions": ["natural: a, id"]}
    store_old_views(cluster, {"old": {"query": "SELECT * FROM t NATURAL JOIN t AS u", "environment": notes}}, format=2)
    assert cluster.restore().query("TABLE old") == [(1, 2)]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.NumericValueOutOfRange, reason="a refresh gives a decimal column no more places")
def test_a_refresh_keeps_a_product_that_has_more_places_than_its_column(run):
    """The replacement stands in for the upgrade, after which the same product has more places."""
    run("CREATE TABLE t (w numeric(12,9))", "CREATE MATERIALIZED VIEW m AS SELECT w * w AS square FROM t",
        "CREATE OR REPLACE TABLE t AS SELECT 1.0000000001::numeric(38,18) AS w", "REFRESH MATERIALIZED VIEW m")
    assert run("SELECT square > 1 FROM m") == [(True,)]
