"""Values whose text is not yet PostgreSQL's. Each expects that text."""
import pytest


@pytest.mark.xfail(strict=True, reason="current_time is a time without a zone")
def test_current_time_shows_its_offset(cluster):
    assert cluster.value("SELECT current_time::text").endswith("+00")
