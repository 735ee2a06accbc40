"""Values whose text is not yet PostgreSQL's. Each expects that text."""
import psycopg
import pytest


@pytest.mark.xfail(strict=True, reason="current_time is a time without a zone")
def test_current_time_shows_its_offset(cluster):
    assert cluster.value("SELECT current_time::text").endswith("+00")


@pytest.mark.xfail(strict=True, raises=psycopg.errors.FeatureNotSupported, reason="one query cannot see two values of a setting")
def test_set_config_may_stand_between_two_computed_items(cluster):
    zone = "current_setting('TimeZone')"
    with cluster.connect() as connection:
        row = connection.execute(f"SELECT {zone}, set_config('TimeZone', 'Asia/Tokyo', false), {zone}").fetchone()
        assert row == ("UTC", "Asia/Tokyo", "Asia/Tokyo")
