"""Limits that a role sets for its members. The scheduler's own tests measure the floor."""
import pytest
from harness import wait_until
from harness.clients import Wire, message, new_user, silent_query, state_of, wait_for_state
from psycopg import errors


@pytest.fixture
def group(start_cluster):
    cluster = start_cluster(workers=1)
    members = [new_user(cluster, "read") for _ in range(2)]
    cluster.query(f"CREATE ROLE analysts; CREATE ROLE team; GRANT analysts TO team; GRANT team TO {members[0][0]}, {members[1][0]}")
    return cluster, *members


def test_members_wait_for_each_other_and_nobody_else_does(group):
    cluster, first, second = group
    cluster.query("ALTER ROLE analysts SET max_queries = 1; ALTER ROLE analysts SET floor_percent = 30")
    with Wire(cluster, *first) as running, Wire(cluster, *second) as waiting:
        running.send(message(b"Q", running_sql := silent_query()))
        query = wait_for_state(cluster, running_sql, "running")
        waiting.send(message(b"Q", waiting_sql := silent_query()))
        wait_for_state(cluster, waiting_sql, "queued")
        assert cluster.value("SELECT count(*) FROM generate_series(1, 5000000)") == 5000000
        assert state_of(cluster, waiting_sql) == "queued"
        cluster.query(f"CANCEL QUERY '{query}'")
        wait_for_state(cluster, waiting_sql, "running")
    with cluster.connect(*first) as connection:
        connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 50000000); FETCH 1 FROM c")
        assert connection.execute("SELECT count(*) FROM generate_series(1, 5000000)").fetchone() == (5000000,)


def test_text_files_count_as_scanned(group, tmp_path):
    cluster, member, _ = group
    (tmp_path / "wide.csv").write_text("v\n" + f"{'x' * 99}\n" * 50_000)
    cluster.query(f"CREATE LOCATION texts '{tmp_path}'; CREATE VIEW texts AS SELECT * FROM '{tmp_path}/wide.csv'")
    cluster.query("ALTER ROLE team SET max_scanned_mib = 2")
    with cluster.connect(*member) as connection, pytest.raises(errors.OperationalError, match="scanned more than its limit"):
        connection.execute("SELECT count(DISTINCT v) FROM texts")


def test_a_change_that_waits_for_its_group_holds_up_no_other_change_of_its_table(group):
    cluster, first, second = group
    cluster.query("CREATE TABLE counter AS SELECT 1 AS n; GRANT SELECT, UPDATE ON counter TO analysts")
    cluster.query("ALTER ROLE analysts SET max_queries = 1")
    with cluster.connect(*first) as iterating, Wire(cluster, *second) as waiting:
        iterating.execute("SET statement_timeout = '60s'")
        iterating.execute("DECLARE c CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 50000000)")
        iterating.execute("FETCH 1 FROM c")
        waiting.send(message(b"Q", sql := "UPDATE counter SET n = n * 10"))
        wait_until(lambda: state_of(cluster, sql), "the change to wait")
        iterating.execute("UPDATE counter SET n = n + 1")
        iterating.execute("CLOSE c")
        assert waiting.tags() == "C"
    assert cluster.value("TABLE counter") == 20


def test_time_and_bytes_are_limited_and_a_member_cannot_lift_that(group):
    cluster, member, _ = group
    cluster.query("CREATE TABLE wide AS SELECT n % 2 AS small, md5(n::text) AS large FROM generate_series(1, 500000) AS s(n)")
    cluster.query("ALTER ROLE team SET max_scanned_mib = 2")
    with cluster.connect(*member) as connection:
        assert connection.execute("SELECT sum(small) FROM wide").fetchone() == (250000,)
        with pytest.raises(errors.OperationalError, match="scanned more than its limit of 2 MiB"):
            connection.execute("SELECT count(DISTINCT large) FROM wide")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(f"ALTER USER {member[0]} RESET max_seconds")
        cluster.query("ALTER ROLE analysts SET max_seconds = 1")
        connection.execute("SET statement_timeout = '1h'")
        with pytest.raises(errors.QueryCanceled):
            connection.execute(silent_query())
    assert cluster.query("SELECT member_of, max_scanned_mib, max_seconds FROM system.roles WHERE role_name = 'team'") == [("analysts", 2, None)]
    for wrong, words in ("max_rows = 1", "The limits are"), ("floor_percent = 95", "at most 90"), ("max_queries = 0", "at least 1"):
        with pytest.raises(errors.Error, match=words):
            cluster.query(f"ALTER ROLE team SET {wrong}")
