"""Stored SQL and clauses that do not yet do what they do in PostgreSQL."""
import pytest
from lake.files import REFUSED, answer
from test_stored_sql import run, store_as_an_earlier_version_did  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an earlier version did not store the zone of a view's author")
def test_a_literal_in_an_old_view_is_one_moment_for_all_readers(start_cluster):
    cluster = start_cluster(workers=1)
    store_as_an_earlier_version_did(cluster, "old", "SELECT extract(epoch FROM timestamptz '2024-07-01 00:00') AS seconds")
    with cluster.connect() as connection:
        def read_in(zone):
            connection.execute(f"SET timezone = '{zone}'")
            return connection.execute("SELECT * FROM old").fetchall()

        assert read_in("Asia/Tokyo") == read_in("Europe/Berlin")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DROP TABLE ... CASCADE keeps the views that read the table")
def test_cascade_drops_the_views_that_read_a_table(run):
    run("CREATE TABLE t (n int)", "CREATE VIEW v AS SELECT * FROM t", "DROP TABLE t CASCADE")
    assert run("SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema()") == []


@pytest.mark.xfail(strict=True, reason="pg_depend and pg_rewrite are always empty")
def test_the_catalog_tells_which_views_read_a_table(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (n int); CREATE VIEW v AS TABLE t")
    assert cluster.query("""SELECT DISTINCT relname FROM pg_depend JOIN pg_rewrite r ON r.oid = objid JOIN pg_class c ON c.oid = ev_class
                            WHERE refobjid = 't'::regclass""") == [("v",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an old view is not told of its sources when another party replaces one")
def test_an_old_view_notices_that_an_attached_table_has_been_replaced(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE CATALOG lake '{cluster.http_url}/iceberg' WITH (user = 'admin', password = '{cluster.password}')")
    cluster.query("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2)) ids (id); CREATE TABLE chosen AS SELECT 1 AS id")
    store_as_an_earlier_version_did(cluster, "old", "SELECT id FROM t WHERE id IN (SELECT id FROM lake.public.chosen)")
    cluster.query("CREATE OR REPLACE TABLE chosen AS SELECT 1 AS other")
    assert answer(cluster, "TABLE old") in (REFUSED, [(1,)])
