"""Statements that change nothing take no room from the changes that a commit carries for the audit trail."""
from contextlib import suppress

import psycopg
import pytest
from harness import wait_until
from harness.tap import cluster_behind_a_tap


def count_a_grant_after(start_cluster, seaweedfs, statements):
    """Runs `statements` after a grant while the bucket takes no file of the trail, and then loses the coordinator's folder."""
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    tap.rule = lambda request: request.method == "PUT" and "/history/" in request.path and tap.refusal(403, "QuotaExceeded")
    cluster.query("CREATE USER eve PASSWORD 'long-enough-to-pass'")
    cluster.query("GRANT admin TO eve")
    with cluster.connect() as connection:
        for sql in statements:
            with suppress(psycopg.errors.UndefinedTable):
                connection.execute(sql.replace("TAG", f"/* {'a tag ' * 1000}*/"))
    cluster.query("CREATE SCHEMA any_later_commit")
    wait_until(lambda: "cannot write the audit trail" in cluster.coordinator.log(), "a batch to be refused")
    cluster.coordinator.kill(wipe_disk=True)
    tap.rule = lambda request: None
    return cluster.restore().value("SELECT count(*) FROM system.audit WHERE sql = 'GRANT admin TO eve'")


@pytest.mark.parametrize("failure", [["INSERT TAG INTO absent VALUES (1)"], ["BEGIN", "DELETE TAG FROM absent", "ROLLBACK TAG WORK"]],
                         ids=["alone", "in a block"])
def test_failed_writes_push_no_change_out_of_the_trail(start_cluster, seaweedfs, failure):
    """The short statements fill the room that the tagged ones leave."""
    assert count_a_grant_after(start_cluster, seaweedfs, ["ROLLBACK"] * 40 + failure * 100) == 1
