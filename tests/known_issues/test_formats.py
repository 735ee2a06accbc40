"""Open bugs in reading files."""
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scan remembers no spelling from one batch to the next")
def test_versions_that_first_differ_after_the_sample_are_not_merged(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    filler = "2.5\n" * 2_000_000
    (tmp_path / "versions.csv").write_text(f"version\n{filler}1.1\n{filler}1.10\n")
    assert cluster.value(f"SELECT count(DISTINCT version) FROM '{tmp_path}/versions.csv'") == 3
