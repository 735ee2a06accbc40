"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
from datetime import datetime

import pyarrow as pa
import pytest
from lake.files import REFUSED, answer, is_loaded, write


@pytest.fixture
def local(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION here '{tmp_path}' WITH (writable)")
    return cluster


@pytest.mark.xfail(strict=True, reason="fi5 in journal/open-bugs.md")
def test_fi5_a_load_and_a_query_agree_on_timestamps_with_and_without_a_zone(local, tmp_path):
    for name, first in ("control", "UTC"), ("mixed", None):
        for number, zone in enumerate([first, "UTC"]):
            write(tmp_path / name / f"{number}.parquet", {"v": pa.array([datetime(2024, 1, 1)], pa.timestamp("us", zone))})
        is_read = answer(local, f"SELECT * FROM '{tmp_path / name}'") != REFUSED
        assert is_loaded(local, name, tmp_path / name) == is_read, name
