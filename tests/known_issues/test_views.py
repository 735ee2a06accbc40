"""Views that do not yet do what they should when their sources change."""
import pytest
from test_old_views import store_as_an_earlier_version_did
from test_stored_sql import run  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="DROP TABLE ... CASCADE keeps the views that read the table")
def test_cascade_drops_the_views_that_read_a_table(run):
    run("CREATE TABLE t (n int)", "CREATE VIEW v AS SELECT * FROM t", "DROP TABLE t CASCADE")
    assert run("SELECT table_name FROM information_schema.tables WHERE table_schema = current_schema()") == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="5eb2023 did not record the zone of a view's author")
def test_a_time_in_an_old_view_is_one_moment_for_all_readers(start_cluster):
    cluster = start_cluster(workers=1)
    store_as_an_earlier_version_did(cluster, "old", "SELECT timestamptz '2024-07-01 12:00' AS noon")
    with cluster.connect(options="-c TimeZone=Asia/Tokyo") as tokyo:
        assert tokyo.execute("TABLE old").fetchall() == cluster.query("TABLE old")
