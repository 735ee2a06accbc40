"""Teams' turns, memory, budgets and bills, why a query waits, and refusals under overload. The scheduler's own tests measure shares."""
import re
import time
from contextlib import ExitStack

import pytest
from harness import ROOT, wait_until
from harness.clients import Wire, flooding_query, http, message, new_user, silent_query, wait_for_state
from psycopg import errors

WORK = "SELECT count(*) FROM generate_series(1, 2000000) AS s(n) WHERE md5(n::text) < '1'"


@pytest.fixture
def teams(start_cluster):
    """The first two users are in `finance`, and the third is in `depots`."""
    cluster = start_cluster(workers=1)
    users = [new_user(cluster, "read") for _ in range(3)]
    cluster.query(f"CREATE ROLE finance; GRANT finance TO {users[0][0]}, {users[1][0]}; CREATE ROLE depots; GRANT depots TO {users[2][0]}")
    return cluster, *users


def send(stack, cluster, login, sql):
    wire = stack.enter_context(Wire(cluster, *login))
    wire.send(message(b"Q", sql))
    return wire


def wait_for_reason(cluster, sql, reason):
    wait_until(lambda: cluster.query("SELECT waiting_for FROM system.queries WHERE sql = %s", [sql]) == [(reason,)], f"a wait for {reason}")


def test_a_colleague_waits_for_one_query_of_a_members_backlog(teams):
    cluster, first, second, _ = teams
    cluster.query("ALTER ROLE finance SET max_queries = 1")
    backlog, colleague = [silent_query() for _ in range(6)], silent_query()
    with ExitStack() as stack:
        send(stack, cluster, first, backlog[0])
        running = wait_for_state(cluster, backlog[0], "running")
        for login, sql in [(first, sql) for sql in backlog[1:]] + [(second, colleague)]:
            send(stack, cluster, login, sql)
            wait_for_reason(cluster, sql, "max_queries")
        cluster.query(f"CANCEL QUERY '{running}'")
        cluster.query(f"CANCEL QUERY '{wait_for_state(cluster, backlog[1], 'running')}'")
        wait_for_state(cluster, colleague, "running")
        assert cluster.value("SELECT count(*) FROM system.queries WHERE waiting_for = 'max_queries'") == 4


def test_a_teams_attempts_together_stay_within_its_memory(teams):
    cluster, first, second, outsider = teams
    cluster.query("ALTER ROLE finance SET max_memory_mib = 1")
    with ExitStack() as stack:
        for login in first, second:
            send(stack, cluster, login, sql := silent_query())
            wait_for_reason(cluster, sql, "max_memory_mib")
        with cluster.connect(*outsider) as connection:
            assert connection.execute(WORK).fetchone()[0] > 100_000
        assert cluster.value("SELECT count(*) FROM system.tasks JOIN system.queries q USING (query_id) WHERE ended_seconds IS NULL AND role_name = 'finance'") <= 1
    with cluster.connect(*first) as connection:
        assert connection.execute(WORK).fetchone()[0] > 100_000


def test_a_spent_budget_refuses_only_its_team_and_outlasts_the_coordinator(teams):
    cluster, first, second, outsider = teams
    cluster.query("ALTER ROLE finance SET max_daily_cpu_seconds = 1; ALTER ROLE depots SET max_daily_cpu_seconds = 1000")
    def spent(role):
        return cluster.value("SELECT cpu_seconds_today FROM system.roles WHERE role_name = %s", [role])

    def assert_refused(login, sql):
        with cluster.connect(*login) as connection:
            with pytest.raises(errors.StatementTooComplex, match='"finance" has spent its daily budget of 1 CPU seconds'):
                connection.execute(sql)
            assert connection.execute("SELECT max_daily_cpu_seconds FROM system.roles WHERE role_name = 'finance'").fetchone() == (1,)

    # The day must not end meanwhile.
    wait_until(lambda: time.time() % 86400 < 86400 - 50, "a new day")
    assert_refused(first, silent_query())
    assert_refused(second, WORK)
    wait_until(lambda: any(b"microseconds_by_role" in path.read_bytes() for path in cluster.stores[0].dir.rglob("root*") if path.is_file()), "a save")
    cluster.coordinator.kill(wipe_disk=True)
    cluster.restore()
    assert_refused(second, WORK)
    with cluster.connect(*outsider) as connection:
        while spent("depots") < 2:
            connection.execute(f"{WORK} AND random() < 2")
    before = spent("depots")
    cluster.coordinator.terminate()
    cluster.coordinator.wait()
    cluster.restore()
    assert spent("depots") >= before and spent("finance") >= 1
    cluster.query("ALTER ROLE finance SET max_daily_cpu_seconds = 1000")
    with cluster.connect(*first) as connection:
        assert connection.execute(WORK).fetchone()[0] > 100_000


def test_the_manuals_query_makes_each_teams_bill(teams):
    cluster, first, second, third = teams
    [bill] = [sql for sql in re.findall(r"```sql\n(.*?)```", (ROOT / "docs/operations.md").read_text(), re.DOTALL) if "system.history" in sql]
    cluster.query(f"CREATE ROLE auditors; GRANT auditors TO {first[0]}; ALTER ROLE finance SET weight = 3")
    for login, application in (first, 'd"b\\t\n'), (second, "notebook"), (third, "notebook"):
        with cluster.connect(*login, application_name=application) as connection:
            connection.execute(f"{WORK} AND random() < 2")
    with ExitStack() as stack:
        wire = send(stack, cluster, third, sql := silent_query())
        wait_until(lambda: cluster.query("SELECT 1 FROM system.queries WHERE sql = %s AND cpu_seconds > 1", [sql]), "a second of CPU")
        wire.connection.cancel_safe()
        assert wire.tags().endswith("[57014]")

    rows = {role: rest for _, role, *rest in cluster.query(bill)}
    for role in "finance", "depots":
        [(queries, cpu_seconds, memory)] = cluster.query("SELECT count(*), sum(cpu_seconds), sum(memory_gib_seconds) FROM system.queries WHERE role_name = %s", [role])
        # A cancelled query's attempts take a moment to stop.
        assert rows[role][:2] == [queries, pytest.approx(cpu_seconds, abs=0.5)] and queries == 2 and 0 < rows[role][2] <= memory * 1.01
    [(application, queued, peak, cpu_seconds)] = cluster.query(
        "SELECT application_name, queued_seconds, peak_memory_bytes, cpu_seconds FROM system.history WHERE user_name = %s", [second[0]])
    assert application == "notebook" and queued >= 0 and peak > 0

    def metrics(login):
        return http(f"{cluster.http_url}/metrics", login)[1]
    samples = dict(line.rsplit(" ", 1) for line in metrics(("admin", cluster.password)).splitlines())
    assert float(samples['crossdock_role_cpu_seconds_total{role="finance",application="notebook"}']) == pytest.approx(cpu_seconds, abs=1e-6)  # the history has whole microseconds
    assert samples['crossdock_role_queries_total{role="finance",application="d\\"b\\\\t\\n"}'] == "1"
    assert "finance" not in metrics(third)


def test_a_query_says_what_it_waits_for(start_cluster):
    cluster = start_cluster(workers=0)
    login = ("admin", cluster.password)
    with ExitStack() as stack:
        send(stack, cluster, login, flood := flooding_query())
        wait_for_reason(cluster, flood, "workers")
        assert [query["waiting_for"] for query in http(f"{cluster.http_url}/api/queries", login)[1]["in_flight"]] == ["workers"]
        cluster.add_worker()
        cluster.restore()
        wait_for_reason(cluster, flood, "client")
        for _ in range(12):
            send(stack, cluster, login, silent_query())
        wait_until(lambda: cluster.query("SELECT 1 FROM system.queries WHERE waiting_for = 'own queries' AND state = 'queued'"), "a backlog")
    wait_until(lambda: cluster.value("SELECT count(waiting_for) FROM system.queries") == 0, "every query to end")


def test_a_query_that_cannot_end_in_time_is_refused_before_it_starts(start_cluster):
    cluster = start_cluster(workers=1, cores=1)
    crowd = [f"SELECT count(*) AS q{number} FROM generate_series(1, 400000) AS s(n) WHERE md5(n::text) < '1'" for number in range(60)]
    with ExitStack() as stack:
        wires = [stack.enter_context(Wire(cluster)) for _ in crowd]
        for wire in wires:
            wire.send(message(b"Q", "SET statement_timeout = '2s'; SET result_cache = off"))
            wire.until_ready()

        def is_any_refused():
            for wire, sql in zip(wires, crowd):
                wire.send(message(b"Q", sql))
            return "[53300]" in "".join(wire.tags() for wire in wires)

        # None is while the worker counts as starting.
        wait_until(is_any_refused, "a refusal")
    refused = "FROM system.queries WHERE sqlstate = '53300'"
    assert cluster.query(f"SELECT max(attempts), bool_and(queued_seconds > 0.5 AND error LIKE '%overloaded%') {refused}") == [(0, True)]
