"""Views that do not yet do what they should when their sources change."""
import pytest
from test_old_views import store_as_an_earlier_version_did


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="5eb2023 did not record the zone of a view's author")
def test_a_time_in_an_old_view_is_one_moment_for_all_readers(start_cluster):
    cluster = start_cluster(workers=1)
    store_as_an_earlier_version_did(cluster, "old", "SELECT timestamptz '2024-07-01 12:00' AS noon")
    with cluster.connect(options="-c TimeZone=Asia/Tokyo") as tokyo:
        assert tokyo.execute("TABLE old").fetchall() == cluster.query("TABLE old")
