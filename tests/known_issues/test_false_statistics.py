"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""

import pytest
from test_unchecked_bounds import HIDDEN, write_with_false_maximum


@pytest.mark.xfail(strict=False, reason="kn14 in journal/open-bugs.md")
def test_kn14_a_filter_finds_a_row_behind_a_false_bound(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    write_with_false_maximum(tmp_path / "false.parquet", [1, 2, 3, HIDDEN], 3)
    assert cluster.query(f"SELECT x FROM '{tmp_path}/false.parquet' WHERE x > 10") == [(HIDDEN,)]
