"""While the store takes no file of the audit trail, no statement pushes a change out of what the commits carry for it."""
from contextlib import suppress

import psycopg
import pytest
from harness import wait_until
from harness.clients import http
from harness.tap import cluster_behind_a_tap

TAG = f"/* {'a tag ' * 1000}*/"


def refuse_the_trail(tap):
    tap.rule = lambda request: request.method == "PUT" and "/history/" in request.path and tap.refusal(403, "QuotaExceeded")


def count_a_grant_after(start_cluster, seaweedfs, statements):
    """Runs `statements` after a grant while the bucket takes no file of the trail, and then loses the coordinator's folder."""
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    refuse_the_trail(tap)
    cluster.query("CREATE USER eve PASSWORD 'long-enough-to-pass'")
    cluster.query("GRANT admin TO eve")
    with cluster.connect() as connection:
        for sql in statements:
            with suppress(psycopg.errors.UndefinedTable):
                connection.execute(sql.replace("TAG", TAG))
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


def count_admitted(cluster, statements):
    """Those that follow the first refusal are not sent."""
    for number, sql in enumerate(statements):
        try:
            cluster.query(sql)
        except psycopg.Error as error:
            assert "the audit trail has no room" in str(error)
            return number
    return len(statements)


def test_changes_are_refused_while_the_backlog_is_full_but_for_those_that_take_away(start_cluster, seaweedfs):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    cluster.query("CREATE TABLE kept AS SELECT 1 AS n; CREATE TABLE dropped AS SELECT 1 AS n")
    cluster.query("INSERT INTO kept VALUES (2)")
    refuse_the_trail(tap)
    cluster.query("CREATE USER eve PASSWORD 'long-enough-to-pass'")
    cluster.query("GRANT admin TO eve")
    schemas = [f"CREATE {TAG} SCHEMA s{n}" for n in range(120)]
    admitted = count_admitted(cluster, schemas)
    assert 0 < admitted < len(schemas)
    for sql in "INSERT INTO kept VALUES (3)", "CREATE ROLE late", "SUBMIT JOB AS INSERT INTO kept TABLE kept":
        assert count_admitted(cluster, [sql]) == 0
    for path, body in ("api/loads?table=kept", ""), ("iceberg/v1/namespaces", '{"namespace": ["late"]}'):
        answer = http(f"{cluster.http_url}/{path}", ("admin", cluster.password), body, {"Content-Type": "application/json"})
        assert "the audit trail has no room" in str(answer)
    assert cluster.value("SELECT sum(n) FROM kept") == 3
    freeing = ["CALL expire_versions(kept, 1)", *[f"DROP {TAG} TABLE IF EXISTS absent"] * 100, "DROP TABLE dropped"]
    assert count_admitted(cluster, freeing) == len(freeing)
    shutting_out = ["REVOKE SELECT ON kept FROM eve", "REVOKE admin FROM eve", "BEGIN; DROP USER eve; COMMIT"]
    assert count_admitted(cluster, shutting_out) == len(shutting_out)
    assert count_admitted(cluster, ["GRANT SELECT ON kept TO public"]) == 0

    cluster.coordinator.kill(wipe_disk=True)
    assert count_admitted(cluster.restore(), ["CREATE ROLE late"]) == 0, "a successor inherits the backlog"
    tap.rule = lambda request: None
    cluster.query("CREATE ROLE late")

    def count(sql):
        return cluster.value("SELECT count(*) FROM system.audit WHERE sql LIKE %s", [sql])

    wait_until(lambda: count("GRANT admin TO eve") == 1, "the successor to store the backlog")
    assert count("CREATE % SCHEMA s%") >= admitted
    assert not cluster.query("SELECT 1 FROM system.users WHERE user_name = 'eve'")
