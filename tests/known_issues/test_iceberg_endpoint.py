"""Known issues of wrong clocks."""
import pytest
from harness.clock import ShiftedClock
from lake.files import catalog_of


@pytest.mark.xfail(strict=True, raises=OSError, reason="the coordinator's S3 endpoint refuses a request that is dated far from its own clock")
def test_other_iceberg_tools_read_through_a_coordinator_whose_clock_is_wrong(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    clock = ShiftedClock(tmp_path)
    cluster = start_cluster(start=False, workers=1)
    cluster.coordinator.environment |= clock.environment
    cluster.restore().query("CREATE TABLE t AS SELECT 1 AS n")
    clock.move_to(minutes=-400 * 24 * 60)
    table = catalog_of(cluster).load_table("public.t")
    assert table.scan().to_arrow().to_pylist() == [{"n": 1}]
