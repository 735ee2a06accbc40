"""Values that are not yet stored whole."""
import os

import pyarrow as pa
import pytest
from harness.clients import flight
from lake.files import REFUSED, answer, catalog_of, lake, table, write  # noqa: F401


@pytest.mark.xfail(strict=True, reason="Arrow's interval holds only 292 years of hours, so Flight sends more as days")
def test_flight_sends_a_long_sum_of_hours_in_hours(lake):
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT sum(interval '1000000 hours') AS total FROM generate_series(1, 3)")
        assert cursor.fetch_arrow_table()["total"][0].as_py().days == 0


@pytest.mark.xfail(strict=True, reason="a column that is made from a query has no limit")
def test_a_column_from_a_query_keeps_its_length(lake, table):
    lake.query(f"CREATE TABLE {table} AS SELECT 'a'::varchar(3) AS v")
    assert answer(lake, f"INSERT INTO {table} VALUES ('abcd')") == REFUSED


@pytest.mark.xfail(strict=True, reason="current_time is a time without a zone")
def test_current_time_shows_its_offset(lake):
    assert lake.value("SELECT current_time::text").endswith("+00")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an export writes a UUID as text, where an earlier version wrote those of a file as plain bytes")
def test_uuids_can_be_appended_to_an_earlier_versions_export_of_them(lake, tmp_path):
    file = write(tmp_path / "new.parquet", {"key": pa.array([bytes(16)], pa.uuid())})
    write(tmp_path / "out/earlier.parquet", {"key": [bytes(16)]})
    answer(lake, f"COPY (SELECT * FROM '{file}') TO '{tmp_path}/out' (APPEND)")
    assert answer(lake, f"SELECT count(key) FROM '{tmp_path}/out'") != REFUSED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a marked UUID is not read as the text that the sampled files have")
def test_a_file_of_uuids_can_be_read_outside_a_sample_of_their_exports(lake, tmp_path):
    os.utime(write(tmp_path / "101.parquet", {"key": pa.array([bytes(16)], pa.uuid())}), (0, 0))
    for number in set(range(300)) - {101}:
        write(tmp_path / f"{number:03}.parquet", {"key": ["0" * 32]})
    assert answer(lake, f"SELECT count(key) FROM '{tmp_path}'") == [(300,)]
