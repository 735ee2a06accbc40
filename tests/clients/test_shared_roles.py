"""People who set the same role. The rest of `SET ROLE` is in `crates/session/tests/statements/set_role.slt`."""
import pytest
from harness import wait_until
from harness.clients import new_user, silent_query
from psycopg import errors


def test_members_who_set_one_role_see_and_cancel_only_their_own_queries_and_jobs(start_cluster):
    cluster = start_cluster(workers=1)
    first, second = new_user(cluster, "none"), new_user(cluster, "none")
    cluster.query(f"CREATE ROLE staff; GRANT staff TO {first[0]}, {second[0]}; GRANT CREATE ON SCHEMA public TO staff")
    submit = f"SUBMIT JOB 'private' AS CREATE TABLE private AS {silent_query()}"
    with cluster.connect(*first) as ana, cluster.connect(*second) as bob:
        ana.execute("SET ROLE staff")
        bob.execute("SET ROLE staff")
        ana.execute(submit)
        running = "SELECT query_id FROM system.queries WHERE sql LIKE 'CREATE TABLE private%' AND state = 'running'"
        wait_until(lambda: ana.execute(running).fetchall(), "the job's query")
        [(query,)] = ana.execute(running).fetchall()
        assert not bob.execute(running).fetchall() and not bob.execute("TABLE system.jobs").fetchall()
        for sql in f"CANCEL QUERY '{query}'", "CANCEL JOB 'private'":
            with pytest.raises(errors.UndefinedObject):
                bob.execute(sql)
        with pytest.raises(errors.Error, match="already exists"):
            bob.execute(submit)
        ana.execute(submit)
        ana.execute("RESET ROLE")
        bob.execute("RESET ROLE")
        assert ana.execute(running).fetchall() == [(query,)] and not bob.execute("TABLE system.jobs").fetchall()
        ana.execute("SET ROLE staff")
        ana.execute("CANCEL JOB 'private'")
        assert ana.execute("SELECT state FROM system.jobs").fetchall() == [("cancelled",)]
