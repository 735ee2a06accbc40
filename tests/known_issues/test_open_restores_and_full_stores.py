"""The audit trail of a full store."""
import subprocess

import pytest
from test_restored_pair import rows_or_error


def with_small_files(cluster):
    cluster.query("CREATE TABLE t (a int) WITH (maintenance = 'off')")
    for _ in range(8):
        cluster.query("INSERT INTO t VALUES (1)")
    return cluster


@pytest.mark.xfail(strict=True, reason="h3e: a read of the audit trail first writes to it")
def test_h3e_the_audit_trail_can_be_read_on_a_full_store(start_cluster, small_disk):
    cluster = start_cluster(start=False, workers=1)
    cluster.stores[0].dir = small_disk / "store"
    question = "SELECT count(*) > 0 FROM system.audit"
    assert rows_or_error(with_small_files(cluster.restore()), question) == [(True,)], "the control"
    subprocess.run(["dd", "if=/dev/zero", f"of={small_disk}/filler", "bs=4k", "count=20000"], capture_output=True)
    assert rows_or_error(cluster, "SELECT sum(a * a) FROM t") == [(8,)]
    assert rows_or_error(cluster, question) == [(True,)]
