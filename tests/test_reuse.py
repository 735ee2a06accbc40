"""Queries use each other's results, runs and partial aggregates. test_reuse_fuzz.py looks for wrong answers."""
import secrets
import select
import struct

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import Cluster, Running, wait_until

TOTALS = "SELECT kind, count(*), sum(n), avg(n) FROM t {} GROUP BY kind ORDER BY kind"
ENDLESS = "SELECT max(md5((n + m)::text)) FROM t, generate_series(1, 10000000000) AS s(m)"


@pytest.fixture(scope="module")
def reusing(tmp_path_factory):
    cluster = Cluster(tmp_path_factory.mktemp("reusing"), reuse=True)
    try:
        yield cluster.restore()
    finally:
        cluster.stop()


class Analyst:
    """A session in a schema of its own, whose table `t` has ten files of a hundred rows."""

    def __init__(self, cluster):
        self.cluster = cluster
        self.schema = f"s{secrets.token_hex(4)}"
        self.connection = cluster.connect()
        self.run(f"CREATE SCHEMA {self.schema}; SET search_path = {self.schema}; CREATE TABLE t (n int, kind int)")
        for start in range(0, 1000, 100):
            self.append(start)

    def run(self, sql):
        cursor = self.connection.execute(sql)
        return cursor.fetchall() if cursor.description else None

    def append(self, start):
        self.run(f"INSERT INTO t SELECT n, n % 3 FROM generate_series({start}, {start + 99}) AS s(n)")

    def ask(self, sql):
        """Checks the answer against a run without reuse. Returns what was reused, and the rows that were read from files."""
        rows = self.run(sql)
        [(query, reused)] = self.cluster.query("SELECT query_id, reused FROM system.queries WHERE sql = %s ORDER BY submitted_at DESC LIMIT 1", [sql])
        read = self.cluster.value("SELECT coalesce(sum(input_rows), 0) FROM system.operators WHERE query_id = %s AND description LIKE 'Scan%%'", [query])
        self.run("SET result_cache = off")
        assert self.run(sql) == rows
        self.run("RESET result_cache")
        return (reused or "").split(" of query")[0], read


@pytest.fixture
def analyst(reusing):
    analyst = Analyst(reusing)
    yield analyst
    analyst.connection.close()


def test_a_result_is_kept_by_its_plan_and_outlasts_writes_that_it_would_not_read(analyst):
    sql = "SELECT n FROM t WHERE n < 50 ORDER BY n"
    assert analyst.ask(sql)[0] == ""
    assert analyst.ask("select /* tile 7 */ x.n AS number from t x where x.n < 40 + 10 order by 1") == ("the result", 0)
    analyst.append(1000)
    assert analyst.ask(sql) == ("the result", 0)
    for write in "INSERT INTO t VALUES (7, 7)", "DELETE FROM t WHERE n = 8", "UPDATE t SET n = 9 WHERE n = 900":
        analyst.run(write)
        assert analyst.ask(sql)[0] == ""


def test_an_append_costs_only_its_own_rows(analyst):
    assert analyst.ask(TOTALS.format("")) == ("", 1000)
    analyst.append(1000)
    assert analyst.ask(TOTALS.format("")) == ("partial aggregates of 10 of 11 row groups", 100)
    analyst.run("DELETE FROM t WHERE n < 100")
    assert analyst.ask(TOTALS.format("")) == ("partial aggregates of 10 of 10 row groups", 0)


def test_a_window_that_slides_costs_only_its_edges(analyst):
    analyst.ask(TOTALS.format("WHERE n BETWEEN 110 AND 810"))
    reused, read = analyst.ask(TOTALS.format("WHERE n BETWEEN 120 AND 820"))
    assert reused == "partial aggregates of 6 of 8 row groups"
    assert 0 < read <= 200


def test_partial_aggregates_of_a_join_last_until_its_other_side_changes(analyst):
    analyst.run("CREATE TABLE kinds AS SELECT n AS kind, n % 2 AS family FROM generate_series(0, 2) AS s(n)")
    sql = "SELECT family, sum(n * family), count(*) FROM t JOIN kinds USING (kind) GROUP BY 1 ORDER BY 1"
    analyst.ask(sql)
    analyst.append(1000)
    assert analyst.ask(sql)[0] == "partial aggregates of 10 of 11 row groups"
    analyst.run("INSERT INTO kinds VALUES (1, 5)")
    assert analyst.ask(sql)[0] == ""


def test_a_refresh_aggregates_only_what_was_appended(analyst):
    totals = "SELECT kind, count(*), sum(n) FROM t GROUP BY kind"
    analyst.run(f"CREATE MATERIALIZED VIEW m AS {totals}")
    analyst.append(1000)
    refresh = f"REFRESH MATERIALIZED VIEW {analyst.schema}.m"
    analyst.run(refresh + "; SET result_cache = off")
    assert analyst.cluster.value("SELECT reused FROM system.queries WHERE sql = %s", [refresh]) == "partial aggregates of 10 of 11 row groups"
    assert analyst.run("TABLE m ORDER BY 1") == analyst.run(totals + " ORDER BY 1")


def test_one_scan_serves_every_value_of_an_equality(analyst):
    sql = "SELECT n < 500, count(*), sum(n), max(kind) FROM t WHERE kind {} GROUP BY 1 ORDER BY 1"
    assert [analyst.ask(sql.format(f"= {kind}")) for kind in (0, 1, 2)] == [("", 1000)] * 3
    assert analyst.ask(sql.format("IN (0, 2)")) == ("partial aggregates of 10 of 10 row groups", 0)
    analyst.append(1000)
    assert analyst.ask(sql.format("= 0")) == ("partial aggregates of 10 of 11 row groups", 100)
    assert analyst.ask(sql.format("= 1")) == ("partial aggregates of 11 of 11 row groups", 0)


@pytest.mark.parametrize("total", ["sum(n / (kind + 1))", "sum(huge)"])
def test_the_rows_of_other_values_cannot_fail_a_query(analyst, total):
    huge = f"(CASE WHEN n % 6 = 0 THEN {'9' * 38} ELSE n END)::numeric(38)"
    analyst.run(f"CREATE TABLE u AS SELECT n, n % 6 - 1 AS kind, {huge} AS huge FROM t")
    reused = [analyst.ask(f"SELECT {total} FROM u WHERE kind = {kind}")[0] for kind in range(5)]
    assert bool(reused[-1]) == (total == "sum(huge)")


def refresh(analyst, query):
    """Refreshes the view `m`, and compares it with `query`. Returns the rows that the refresh read from files."""
    sql = f"REFRESH MATERIALIZED VIEW {analyst.schema}.m"
    analyst.run(sql)
    assert sorted(map(str, analyst.run("TABLE m"))) == sorted(map(str, analyst.run(query)))
    latest = "SELECT query_id FROM system.queries WHERE sql = %s ORDER BY submitted_at DESC LIMIT 1"
    return analyst.cluster.value(f"SELECT sum(input_rows) FROM system.operators WHERE query_id = ({latest}) AND description LIKE 'Scan%%'", [sql]) or 0


def test_a_refresh_filters_only_what_was_appended(analyst):
    query = "SELECT n * 2 AS twice FROM t WHERE kind <> 1"
    analyst.run(f"CREATE MATERIALIZED VIEW m AS {query}")
    assert refresh(analyst, query) == 0
    analyst.append(1000)
    assert refresh(analyst, query) == 100
    analyst.run("DELETE FROM t WHERE n = 3")
    assert refresh(analyst, query) > 1000
    analyst.append(1100)
    assert refresh(analyst, query) == 100


@pytest.mark.parametrize("join", ["JOIN u", "LEFT JOIN u", "FULL JOIN u", "JOIN t AS u", "JOIN (SELECT DISTINCT n FROM u) AS u"])
def test_a_refresh_of_a_join_follows_appends_to_either_side_and_to_both(analyst, join):
    query = f"SELECT t.n, u.n AS other FROM t {join} ON t.n = u.n + 50"
    analyst.run(f"CREATE TABLE u AS SELECT n FROM t WHERE n % 10 = 0; CREATE MATERIALIZED VIEW m AS {query}")
    analyst.append(1000)
    assert (refresh(analyst, query) <= 200) == (join not in ("FULL JOIN u", "JOIN t AS u"))
    analyst.run("INSERT INTO u VALUES (10), (11), (1001), (1101)")
    refresh(analyst, query)
    analyst.append(1100)
    analyst.run("INSERT INTO u VALUES (12), (1102)")
    refresh(analyst, query)
    added = "SELECT added_rows FROM system.table_versions WHERE table_schema = %s AND table_name = 'm' ORDER BY version DESC LIMIT 1"
    assert (analyst.cluster.value(added, [analyst.schema]) == 3) == (join == "JOIN u")


def test_a_refresh_does_not_mix_two_choices_of_a_limit(analyst):
    query = "SELECT t.n FROM t JOIN (SELECT kind FROM u LIMIT 1) AS u USING (kind)"
    analyst.run(f"CREATE TABLE u AS SELECT kind FROM t WHERE n IN (1, 4); CREATE MATERIALIZED VIEW m AS {query}")
    analyst.append(1000)
    assert refresh(analyst, query) > 1100


def test_two_refreshes_at_once_do_not_both_append(analyst):
    analyst.run("CREATE MATERIALIZED VIEW m AS SELECT n FROM t")
    analyst.append(1000)
    analyst.run("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM m")
    analyst.cluster.query(f"REFRESH MATERIALIZED VIEW {analyst.schema}.m")
    with pytest.raises(psycopg.errors.SerializationFailure):
        analyst.run("REFRESH MATERIALIZED VIEW m; COMMIT")
    analyst.run("ROLLBACK")
    assert refresh(analyst, "SELECT n FROM t") == 0


def test_states_are_kept_apart_when_a_join_shuffles_the_row_groups(analyst):
    analyst.run("CREATE TABLE u AS SELECT n, n % 2 AS family FROM t WHERE n < 500; SET crossdock.broadcast_bytes = 1; SET crossdock.task_bytes = 2000")
    sql = "SELECT family, sum(n * family + kind), count(*) FROM t LEFT JOIN u USING (n) GROUP BY 1 ORDER BY 1"
    assert "hash" in str(analyst.run("EXPLAIN ANALYZE " + sql))
    analyst.run("DELETE FROM t WHERE n < 100")
    assert analyst.ask(sql) == ("partial aggregates of 9 of 9 row groups", 0)


def test_an_aggregate_with_too_many_states_runs_as_usual(analyst):
    for _ in range(3):
        analyst.run("INSERT INTO t SELECT n, 0 FROM generate_series(1, 110000) AS s(n)")
        assert analyst.ask("SELECT n, count(*) FROM t GROUP BY n ORDER BY 2 DESC, 1 LIMIT 3")[0] == ""


def test_later_pages_of_a_ranking_come_from_one_result(analyst):
    page = "SELECT kind, n FROM t ORDER BY kind DESC, n LIMIT 20 OFFSET {}"
    assert [analyst.ask(page.format(offset))[0] for offset in (20, 40, 236, 237, 990)] == ["", "the result", "the result", "", "the result"]


@pytest.mark.parametrize("value", ["random()", "(SELECT random())", "gen_random_uuid()::text", "now()", "clock_timestamp()", "(VALUES (random()))"])
def test_what_changes_by_itself_is_computed_each_time(analyst, value):
    for sql in f"SELECT max({value}) FROM t WHERE kind = 1", f"SELECT {value}":
        assert len({analyst.run(sql)[0] for _ in range(8)}) == 8


def test_rights_are_checked_at_every_use(analyst):
    user = analyst.schema
    sql = f"SELECT sum(n) FROM {analyst.schema}.t"
    analyst.run(f"CREATE USER {user} PASSWORD 'a-long-phrase' ROLE none; GRANT SELECT ON t TO {user}; {sql}")
    with analyst.cluster.connect(user, "a-long-phrase") as connection:
        assert connection.execute(sql, prepare=True).fetchall() == [(499500,)]
        assert "the result" in connection.execute("SELECT max(reused) FROM system.queries").fetchone()[0]
        analyst.run(f"REVOKE SELECT ON t FROM {user}")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(sql, prepare=True)


def test_explain_analyze_says_what_was_reused(analyst):
    sql = "EXPLAIN ANALYZE " + TOTALS.format("")
    assert "Reused" not in str(analyst.run(sql))
    again = str(analyst.run(sql))
    assert "Reused the result of query" in again and "Scan" in again
    analyst.append(1000)
    assert "Reused partial aggregates of 10 of 11 row groups" in str(analyst.run(sql))
    analyst.run("SET result_cache = off")
    assert "Reused" not in str(analyst.run(sql))


def test_a_large_result_is_whole_and_is_not_kept(analyst):
    for _ in range(2):
        assert analyst.ask("SELECT n, repeat(n::text, 3000) FROM t ORDER BY n")[0] == ""


def test_the_coordinators_environment_sets_the_default(cluster, reusing):
    assert (cluster.value("SHOW result_cache"), reusing.value("SHOW result_cache")) == ("off", "on")


def start_identical(cluster, sql, count):
    """The workers are stopped, so the first query waits for them, and the others for it."""
    cluster.query("CREATE TABLE t AS SELECT n FROM generate_series(1, 100) AS s(n)")
    cluster.workers[0].kill()
    cluster.wait_for_workers(0)
    queries = []
    for followers in range(count):
        queries.append(Running(cluster, sql))
        expected = [("queued",)] + [("running",)] * followers
        wait_until(lambda: cluster.query("SELECT state FROM system.queries WHERE sql = %s ORDER BY 1", [sql]) == expected, "a query to wait")  # noqa: B023
    return queries


@pytest.mark.parametrize("cancelled", [0, 1])
def test_identical_queries_share_a_run_whichever_is_cancelled(start_cluster, cancelled):
    cluster = start_cluster(workers=1, reuse=True)
    sql = "SELECT sum(n) FROM t"
    queries = start_identical(cluster, sql, 4)
    victim = queries.pop(cancelled)
    victim.cancel()
    with pytest.raises(psycopg.errors.QueryCanceled):
        victim.rows()
    cluster.restore()
    assert [query.rows() for query in queries] == [[(5050,)]] * 3
    history = cluster.query("SELECT query_id, attempts > 0, reused FROM system.queries WHERE sql = %s ORDER BY submitted_at", [sql])
    assert history.pop(cancelled)[1:] == (False, None)
    assert [row[1:] for row in history] == [(True, None)] + [(False, f"the run of query {history[0][0]}")] * 2


def wait_for_tasks(cluster, expected):
    """`expected` says which of the endless queries have a running task, in the order in which they were sent."""
    sql = """SELECT query_id IN (SELECT query_id FROM system.tasks WHERE state = 'running') FROM system.queries
             WHERE sql = %s AND state <> 'planning' ORDER BY submitted_at"""
    wait_until(lambda: [runs for [runs] in cluster.query(sql, [ENDLESS])] == expected, f"the running queries to be {expected}")


def test_a_cancel_stops_a_shared_run_and_the_next_query_runs_for_the_rest(start_cluster):
    cluster = start_cluster(workers=1, reuse=True)
    queries = start_identical(cluster, ENDLESS, 3)
    cluster.restore()
    for leader in queries:
        wait_for_tasks(cluster, [query is leader for query in queries])
        leader.cancel()
        with pytest.raises(psycopg.errors.QueryCanceled):
            leader.rows()
    wait_until(lambda: cluster.value("SELECT sum(running_attempts) FROM system.workers") == 0, "the last run to stop")


def test_a_follower_with_a_time_limit_has_a_second_run_started(start_cluster):
    cluster = start_cluster(workers=1, reuse=True)
    sql = "SELECT sum(n) FROM t"
    queries = [*start_identical(cluster, sql, 3), Running(cluster, sql, {"statement_timeout": "60s"})]
    has_tasks = "SELECT tasks > 0 FROM system.queries WHERE sql = %s ORDER BY submitted_at"
    wait_until(lambda: cluster.query(has_tasks, [sql]) == [(True,), (True,), (False,), (False,)], "a second run")
    cluster.restore()
    assert [query.rows() for query in queries] == [[(5050,)]] * 4


def test_each_query_of_a_shared_run_that_fails_gets_its_own_error(start_cluster):
    cluster = start_cluster(workers=1, reuse=True)
    queries = start_identical(cluster, "SELECT sum(1 / (n - 50)) FROM t", 3)
    cluster.restore()
    for query in queries:
        with pytest.raises(psycopg.errors.DivisionByZero):
            query.rows()


def test_the_limits_on_sessions_and_queries_are_options(start_cluster):
    cluster = start_cluster(workers=0, coordinator_options=["--max-sessions", 9, "--max-queries", 5]).stay_logged_in()
    queries = [Running(cluster, "SELECT sum(n) FROM generate_series(1, 1000000) AS s(n)") for _ in range(5)]
    wait_until(lambda: cluster.value("SELECT count(*) FROM system.queries WHERE state = 'queued'") == len(queries), "a full queue")
    with pytest.raises(psycopg.OperationalError, match="the queue is full"):
        cluster.query("SELECT sum(n) FROM generate_series(1, 1000000) AS s(n)")
    connections = [cluster.connect() for _ in range(3)]
    with pytest.raises(psycopg.OperationalError, match="too many clients"):
        connections.append(cluster.connect())


def as_user(cluster, user, sql):
    """Sends `sql`, and reads nothing."""
    session = cluster.connect(user, "a-long-phrase")
    session.pgconn.send_query(sql.encode())
    return session


def test_a_cancelled_leader_gives_up_its_seat_and_another_users_follower_runs(start_cluster):
    cluster = start_cluster(workers=1, reuse=True)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n; CREATE USER ana PASSWORD 'a-long-phrase'; ALTER ROLE ana SET max_queries = 1")
    leader = as_user(cluster, "ana", ENDLESS)
    wait_for_tasks(cluster, [True])
    follower = Running(cluster, ENDLESS)
    wait_for_tasks(cluster, [True, False])
    leader.cancel_safe()
    session = cluster.connect("ana", "a-long-phrase", options="-c statement_timeout=60s")
    assert session.execute("SELECT n FROM t").fetchall() == [(1,)]
    wait_for_tasks(cluster, [False, True])
    follower.cancel()


def test_a_user_who_reads_no_rows_holds_up_nobody_who_asks_the_same(start_cluster):
    cluster = start_cluster(workers=1, reuse=True, coordinator_options=["--client-memory", "256MiB"])
    cluster.query("CREATE USER cy PASSWORD 'a-long-phrase'")
    cluster.query("CREATE TABLE t AS SELECT n, md5(n::text) AS digest FROM generate_series(1, 500000) AS s(n)")
    sessions = []
    for number in range(150):
        sql = f"SELECT n + {number}, digest FROM t"
        sessions.append(as_user(cluster, "cy", f"BEGIN; DECLARE c CURSOR FOR {sql}; FETCH 1 FROM c"))
        if not select.select(sessions[-1:], [], [], 10)[0]:
            break
    assert len(cluster.connect(options="-c statement_timeout=60s").execute(sql).fetchall()) == 500_000
    assert not select.select(sessions[-1:], [], [], 0)[0], "the last cursor should still be waiting for room"


@pytest.mark.parametrize("step", [1, -1], ids=["filtered first", "unfiltered first"])
def test_unchecked_statistics_prove_nothing_for_partial_aggregates(start_cluster, tmp_path, step):
    cluster = start_cluster(workers=1, reuse=True)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    for number in range(5):
        path = tmp_path / f"{number}.parquet"
        pq.write_table(pa.table({"x": [1, 2, 3, 777_777]}), path, use_dictionary=False)
        data = path.read_bytes()
        footer = len(data) - 8 - struct.unpack("<I", data[-8:-4])[0]
        path.write_bytes(data[:footer] + data[footer:].replace(struct.pack("<q", 777_777), struct.pack("<q", 3)))
        assert pq.read_metadata(path).row_group(0).column(0).statistics.max == 3
    for condition, total in [("WHERE x < 10", 30), ("", 30 + 5 * 777_777)][::step]:
        assert cluster.value(f"SELECT sum(x) FROM '{tmp_path}/' {condition}") == total


def test_an_earlier_refresh_does_not_undo_a_later_one_that_had_nothing_to_do(start_cluster):
    cluster = start_cluster(workers=1, reuse=True)
    cluster.query("CREATE TABLE s AS SELECT 1 AS n; CREATE MATERIALIZED VIEW m AS SELECT * FROM s")
    cluster.query("REFRESH MATERIALIZED VIEW m")
    assert cluster.value("SELECT count(*) FROM system.table_versions WHERE table_name = 'm'") == 1
    cluster.query("INSERT INTO s VALUES (2)")
    with cluster.connect() as earlier:
        earlier.execute("BEGIN; REFRESH MATERIALIZED VIEW m")
        cluster.query("DELETE FROM s WHERE n = 2")
        cluster.query("REFRESH MATERIALIZED VIEW m")
        with pytest.raises(psycopg.errors.SerializationFailure):
            earlier.execute("COMMIT")
    assert cluster.query("TABLE m") == [(1,)]
