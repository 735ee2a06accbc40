"""A change of rights holds for the object that it was meant for, whatever happens to that object's name meanwhile."""
from contextlib import closing

import psycopg
import pytest
from harness import wait_until
from harness.clients import new_user
from lake.parties import error_of
from test_attached_names import RENAME, is_last_step, may_read, refusal


@pytest.mark.parametrize("target", ["lake.sales.t", "ALL TABLES IN SCHEMA lake.sales"])
def test_a_revocation_does_not_commit_once_its_table_has_been_renamed(lake, target):
    lake.make([1])
    user = new_user(lake.cluster, "none")
    lake.cluster.query(f"GRANT SELECT ON lake.sales.t TO {user[0]}")
    with closing(lake.cluster.connect()) as connection:
        connection.execute(f"BEGIN; REVOKE SELECT ON {target} FROM {user[0]}")
        lake.cluster.query(RENAME)
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
        connection.execute(f"REVOKE SELECT ON lake.sales.u FROM {user[0]}")
    assert not may_read(lake, user, "u")


VIEW = "CREATE VIEW lake.sales.v AS SELECT 1 AS n"
SCHEMA = "CREATE SCHEMA s; CREATE VIEW s.v AS SELECT 1 AS n"


@pytest.mark.parametrize("create, target, remove, relation", [
    (VIEW, "lake.sales.v", "DROP VIEW lake.sales.v", "lake.sales.v"),
    (VIEW, "lake.sales.v", "ALTER VIEW lake.sales.v RENAME TO w", "lake.sales.v"),
    (SCHEMA, "SCHEMA s", "DROP SCHEMA s CASCADE", "s.v"),
], ids=["dropped view", "renamed view", "schema"])
def test_a_grant_does_not_reach_the_next_holder_of_a_name(lake, create, target, remove, relation):
    user = new_user(lake.cluster, "none")
    lake.cluster.query(create)
    grant = f"BEGIN; GRANT SELECT ON {target} TO {user[0]}"
    with closing(lake.cluster.connect()) as connection, closing(lake.cluster.connect(*user)) as reader:
        connection.execute(grant)
        lake.cluster.query(remove)
        lake.cluster.query(create)
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            reader.execute(f"TABLE {relation}")
        connection.execute(f"{grant}; CREATE OR REPLACE VIEW {relation} AS SELECT 2 AS n; COMMIT")
        assert reader.execute(f"TABLE {relation}").fetchall() == [(2,)]


def test_rights_follow_a_rename_that_is_repeated_after_a_failure(lake):
    def answer_once_the_rights_have_moved(request):
        answer = request.forward()
        wait_until(lambda: "lake.sales.u" in str(watcher.execute("TABLE system.grants").fetchall()), "the cleaner to move the rights")
        moved.append(True)
        return answer

    lake.make([1])
    user, moved = new_user(lake.cluster, "none"), []
    lake.cluster.query(f"GRANT SELECT ON lake.sales.t TO {user[0]}")
    with closing(lake.cluster.connect()) as watcher:
        lake.catalog.once(is_last_step, lambda _: refusal(403))
        assert error_of(lake.cluster, RENAME)
        lake.catalog.once(is_last_step, answer_once_the_rights_have_moved)
        lake.cluster.query(RENAME)
    assert moved and may_read(lake, user, "u")
