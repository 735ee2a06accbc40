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


def read_back(cluster, path, rows, writing="", reading=""):
    cluster.query(f"COPY ({rows}) TO '{path}' {writing}")
    return answer(cluster, f"SELECT * FROM read_csv('{path}'{reading})")


@pytest.mark.xfail(strict=True, reason="fi6 in journal/open-bugs.md")
def test_fi6_a_file_of_one_column_keeps_its_rows_if_all_are_null(local, tmp_path):
    for name, last, value in ("control", "'a'", "a"), ("nulls", "NULL", None):
        found = read_back(local, tmp_path / f"{name}.csv", f"VALUES (NULL::text), (NULL), ({last})", "(HEADER false)",
                          ", header => false, columns => 's text'")
        assert found == [(None,), (None,), (value,)], name


@pytest.mark.xfail(strict=True, reason="fi8 in journal/open-bugs.md")
def test_fi8_a_number_that_an_export_quoted_is_not_null(local, tmp_path):
    for name, mark in ("control", "-9"), ("same", "-1"):
        found = read_back(local, tmp_path / f"{name}.csv", "SELECT * FROM (VALUES (1, NULL), (2, -1)) v(n, b)", f"(NULL '{mark}')",
                          f""", "null" => '{mark}', columns => 'n int, b int'""")
        assert found in (REFUSED, [(1, None), (2, -1)]), name


@pytest.mark.xfail(strict=True, reason="fi5 in journal/open-bugs.md")
def test_fi5_a_load_and_a_query_agree_on_timestamps_with_and_without_a_zone(local, tmp_path):
    for name, first in ("control", "UTC"), ("mixed", None):
        for number, zone in enumerate([first, "UTC"]):
            write(tmp_path / name / f"{number}.parquet", {"v": pa.array([datetime(2024, 1, 1)], pa.timestamp("us", zone))})
        is_read = answer(local, f"SELECT * FROM '{tmp_path / name}'") != REFUSED
        assert is_loaded(local, name, tmp_path / name) == is_read, name
