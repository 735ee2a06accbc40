"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
from datetime import datetime

import pyarrow as pa
import pytest
from lake.files import REFUSED, answer, is_loaded, write
from test_open_connectors import register, spark  # noqa: F401


@pytest.fixture
def local(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION here '{tmp_path}' WITH (writable)")
    return cluster


def read_back(cluster, path, rows, writing="", reading=""):
    cluster.query(f"COPY ({rows}) TO '{path}' {writing}")
    return answer(cluster, f"SELECT * FROM read_csv('{path}'{reading})")


def add_files(cluster, spark, root, name, definition):  # noqa: F811
    """Has Spark import the folder `name` into a table, and registers that."""
    spark.sql(f"CREATE TABLE folder.sales.{name} {definition}")
    spark.sql(f"CALL folder.system.add_files('sales.{name}', '`parquet`.`{root / name}`')")
    register(cluster, root / "sales" / name)


@pytest.mark.xfail(strict=False, reason="fi4 in journal/open-bugs.md")
def test_fi4_an_imported_row_has_the_value_of_its_partition(local, spark, tmp_path):  # noqa: F811
    for name, held in ("control", 2), ("t", 7):
        write(tmp_path / name / "k=2/a.parquet", {"n": [1], "k": pa.array([held], pa.int32())})
        add_files(local, spark, tmp_path, name, "(n bigint, k int) PARTITIONED BY (k)")
        assert list(map(tuple, spark.sql(f"TABLE folder.sales.{name}").collect())) == [(1, 2)]
        assert answer(local, f"TABLE {name}") in (REFUSED, [(1, 2)]), name


@pytest.mark.xfail(strict=True, reason="fi6 in journal/open-bugs.md")
def test_fi6_a_file_of_one_column_keeps_its_rows_if_all_are_null(local, tmp_path):
    for name, last, value in ("control", "'a'", "a"), ("nulls", "NULL", None):
        found = read_back(local, tmp_path / f"{name}.csv", f"VALUES (NULL::text), (NULL), ({last})", "(HEADER false)",
                          ", header => false, columns => 's text'")
        assert found == [(None,), (None,), (value,)], name


@pytest.mark.xfail(strict=True, reason="fi7 in journal/open-bugs.md")
def test_fi7_a_folders_code_keeps_its_zeros_beside_a_file_that_holds_the_column(local, tmp_path):
    for name, other in ("control", "n\n2\n"), ("held", "n,k\n2,8\n"):
        write(tmp_path / name / "k=007/a.csv", "n\n1\n")
        write(tmp_path / name / "k=8/a.csv", other)
        assert answer(local, f"SELECT k::text FROM '{tmp_path / name}' ORDER BY n") in (REFUSED, [("007",), ("8",)]), name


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
