"""Open bugs that show where two features meet. Each test asserts what should hold."""
import pytest
from lake.files import lake  # noqa: F401
from test_clocks import with_shifted_clock


def is_open(bug):
    return pytest.mark.xfail(strict=True, reason=f"{bug} in journal/open-bugs.md")


@is_open("k7c")
def test_copy_from_reads_an_export_that_begins_with_many_nulls(lake, tmp_path):  # noqa: F811
    rows = 'SELECT CASE WHEN n > 300000 THEN n END AS "2024" FROM generate_series(1, 300003) AS s(n) ORDER BY n'
    lake.query(f"COPY ({rows}) TO '{tmp_path}/out.csv'")
    lake.query("CREATE TABLE leading_nulls (v int)")
    with lake.connect() as connection, connection.cursor().copy("COPY leading_nulls FROM STDIN (FORMAT csv, HEADER)") as copy:
        copy.write((tmp_path / "out.csv").read_bytes())
    assert lake.query("SELECT count(*), count(v) FROM leading_nulls") == [(300_003, 3)]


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
