"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest
from test_store_upkeep import comes_true, data_files, is_ready, stop, with_small_files


@pytest.mark.xfail(strict=True, reason="journal/bugs/ready-though-both-copies-are-missing.md")
def test_a_cluster_is_not_ready_if_both_copies_of_a_file_are_missing(start_cluster):
    cluster = with_small_files(start_cluster(workers=1, stores=2), 1)
    stop(cluster.coordinator)
    stop(*cluster.stores)
    for store in cluster.stores:
        data_files(store)[0].unlink()
    cluster.restore()
    assert not comes_true(lambda: is_ready(cluster), 120)
