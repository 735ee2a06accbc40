"""Known issues of the files on the stores' disks."""
import pytest

from harness import wait_until


@pytest.mark.xfail(strict=True, reason="a file that a stalled attempt finishes after 256 later commits and a change of coordinator is not looked for")
def test_a_late_file_of_a_committed_write_is_deleted_after_many_other_commits_and_a_restart(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    [first] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    with cluster.connect() as connection:
        for _ in range(300):
            connection.execute("INSERT INTO t SELECT max(n) + 1 FROM t")
    root = cluster.stores[0].dir / "objects/catalog/root.json"
    wait_until(lambda: root.read_bytes().count(b'"committed"') <= 256, "the root to shrink")
    cluster.coordinator.restart()
    cluster.restore()
    late = first.with_name("late.parquet")
    late.write_bytes(first.read_bytes())
    wait_until(lambda: not late.exists(), "the late file to go", timeout_s=10)


@pytest.mark.xfail(strict=True, reason="once a write's manifest has expired, a new coordinator cannot tell which files of its folder are waste")
def test_a_late_file_of_an_expired_write_is_deleted_after_a_restart(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    [first] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    cluster.query("UPDATE t SET n = 2")
    cluster.query("CALL expire_versions(t, 1)")
    wait_until(lambda: not any(first.parent.glob("manifest-*")), "the manifest to expire")
    cluster.coordinator.kill()
    late = first.with_name("late.parquet")
    late.parent.mkdir(exist_ok=True)
    late.write_bytes(b"late")
    cluster.restore()
    wait_until(lambda: not late.exists(), "the late file to go", timeout_s=10)
