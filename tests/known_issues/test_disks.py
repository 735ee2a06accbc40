"""Known issues of the files on the stores' disks."""
import pytest

from harness import wait_until
from lake.files import catalog_of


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the entry of a removed file keeps its bounds")
def test_erasure_leaves_no_bound_in_a_manifest(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT * FROM (VALUES ('kept'), ('personal')) AS s(v)")
    cluster.query("DELETE FROM t WHERE v > 'l'")
    cluster.query("CALL expire_versions(t, 1)")
    table = catalog_of(cluster).load_table("public.t")
    manifests = table.current_snapshot().manifests(table.io)
    entries = [entry for manifest in manifests for entry in manifest.fetch_manifest_entry(table.io, discard_deleted=False)]
    assert all(b"personal" not in entry.data_file.upper_bounds.values() for entry in entries)
