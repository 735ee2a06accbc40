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


def test_a_member_who_sets_a_role_keeps_their_own_part_of_the_coordinators_memory(start_cluster):
    cluster = start_cluster(workers=0, coordinator_options=["--client-memory", "64MiB"])
    first, second = new_user(cluster, "none"), new_user(cluster, "none")
    cluster.query(f"CREATE ROLE staff; GRANT staff TO {first[0]}, {second[0]}")

    def prepare(connection, number, length):
        result = connection.pgconn.prepare(b"p%d" % number, b"SELECT '%s'" % (b"x" * length))
        if result.error_message:
            raise errors.error_from_result(result)

    with cluster.connect(*first) as ana, cluster.connect(*first) as ana_as_staff, cluster.connect(*second) as bob_as_staff:
        ana_as_staff.execute("SET ROLE staff")
        bob_as_staff.execute("SET ROLE staff")
        with pytest.raises(errors.TooManyConnections, match="coordinator's memory"):
            for number in range(10_000):
                prepare(ana, number, 20_000)
        with pytest.raises(errors.TooManyConnections, match="coordinator's memory"):
            prepare(ana_as_staff, 0, 40_000)
        prepare(bob_as_staff, 0, 40_000)
