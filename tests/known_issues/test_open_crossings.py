"""Open bugs that show where two features meet. Each test asserts what should hold."""
import pytest
from test_clocks import with_shifted_clock


def is_open(bug):
    return pytest.mark.xfail(strict=True, reason=f"{bug} in journal/open-bugs.md")


@is_open("k3d")
def test_a_right_coordinator_dates_versions_rightly_beside_one_wrong_machine(start_cluster, tmp_path):
    clock, cluster = with_shifted_clock(start_cluster, tmp_path, "store worker")
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    then = cluster.value("SELECT now()")
    clock.move_to(-24 * 60)
    cluster.coordinator.restart()
    cluster.restore().query("INSERT INTO t VALUES (2)")
    clock.move_to(0)
    cluster.coordinator.restart()
    assert cluster.restore().value("SELECT count(*) FROM t FOR TIMESTAMP AS OF %s", [then]) == 1


@is_open("k3e")
def test_a_statement_that_has_just_begun_is_not_a_day_old(start_cluster, tmp_path):
    clock, cluster = with_shifted_clock(start_cluster, tmp_path, "coordinator")
    clock.move_to(24 * 60)
    cluster.coordinator.restart()
    age = cluster.restore().value("SELECT now() - query_start FROM pg_stat_activity WHERE pid = pg_backend_pid()")
    assert abs(age.total_seconds()) < 60
