"""Queries that need a few row groups of a large table read only those, and still give DuckDB's answer."""
import time

import psycopg
import pytest

from harness import Reference

ROWS, FILES = 80_000, 40
LAST_DAY = "seen > (SELECT max(seen) FROM log) - INTERVAL '1 day'"


@pytest.fixture(scope="session")  # as long as the shared cluster, or coming back to this file would make its tables twice
def log(cluster, tmp_path_factory):
    """`log` has a row a minute, in order. Only its first half has `early` kinds that exist, and one row has no time."""
    reference, folder = Reference(), tmp_path_factory.mktemp("log")
    reference.db.execute(f"""
        CREATE TABLE log AS SELECT n AS id, TIMESTAMP '2026-01-01' + to_minutes(nullif(n, 5)) AS seen, n * 7 % 100 AS kind,
            CASE WHEN n < {ROWS // 2} THEN n % 100 ELSE n % 2 * 200 - 50 END AS early FROM range({ROWS}) r(n);
        CREATE TABLE kinds AS SELECT n AS kind, 'kind ' || n AS name FROM range(90) r(n)""")
    for number in range(FILES):
        reference.db.execute(f"COPY (FROM log WHERE id * {FILES} // {ROWS} = {number}) TO '{folder}/{number:02}.parquet'")
    cluster.load("log", folder)
    cluster.load_from(reference, "kinds")

    def share_read(sql):
        reference.check(sql, cluster.query(sql), ordered="ORDER BY" in sql.rpartition(")")[2])
        return cluster.value("SELECT input_rows FROM system.queries WHERE sql = %s", [sql]) / ROWS

    return share_read


@pytest.mark.parametrize("sql", [
    f"SELECT kind, count(*) FROM log WHERE {LAST_DAY} GROUP BY kind",
    f"SELECT name, count(*) FROM log LEFT JOIN kinds USING (kind) WHERE {LAST_DAY} GROUP BY name",
    f"SELECT name, count(*) FROM log JOIN kinds USING (kind) WHERE {LAST_DAY} GROUP BY name",
    "SELECT count(*) FROM log WHERE seen::DATE = (SELECT max(seen::DATE) FROM log)",
    "SELECT sum(id) FROM log WHERE id = (SELECT min(id) FROM log) OR id = 70000",
    "SELECT sum(id) FROM log WHERE seen <= (SELECT seen FROM log WHERE id = 100)",
    "SELECT sum(id) FROM log WHERE id > (SELECT max(kind) FROM kinds WHERE name = 'none')",
    "SELECT sum(id) FROM log WHERE seen >= (SELECT max(seen) FROM log WHERE id < (SELECT max(id) - 9 FROM log) AND id > 77000)",
    "WITH m AS (SELECT max(id) n FROM log) SELECT count(*) FROM log WHERE id BETWEEN (SELECT n - 9 FROM m) AND (SELECT n FROM m)",
    "WITH p AS (SELECT TIMESTAMP '2026-01-09' a, 2 AS days) SELECT count(*) FROM p, kinds JOIN log USING (kind)"
    " WHERE seen >= a AND seen < a + days * INTERVAL '1 day'",
    "SELECT count(*) FROM log WHERE TIMESTAMP '2026-03-25' - seen < INTERVAL '1 month'",
    "SELECT count(*) FROM log WHERE seen - TIMESTAMP '2026-01-01' BETWEEN INTERVAL '1 hour' AND INTERVAL '2 hours'",
    "SELECT id, name FROM log JOIN kinds USING (kind) ORDER BY id DESC LIMIT 10 OFFSET 5",
    "SELECT id, name FROM log JOIN kinds USING (kind) ORDER BY seen NULLS FIRST, id LIMIT 10",
    "SELECT a.id, b.id FROM log a LEFT JOIN log b ON b.id = a.id + 2 AND b.id > 79000 ORDER BY a.id DESC LIMIT 5",
    "SELECT id FROM (SELECT id FROM log UNION ALL SELECT kind FROM kinds) both_ ORDER BY id LIMIT 7",
    "SELECT count(*) FROM (SELECT DISTINCT id % 1000, kind FROM log LIMIT 900) some_",
    "SELECT EXISTS (SELECT 1 FROM log WHERE kind = 7)",
])
def test_few_rows_are_read(log, sql):
    assert log(sql) < 0.25


@pytest.mark.parametrize("sql, tasks", [
    ("SELECT count(*), sum(id) FROM log JOIN (SELECT kind * 800 AS at_ FROM kinds WHERE name LIKE 'kind 4_') k ON id = at_", 12),
    ("SELECT count(*), sum(id) FROM log WHERE id IN (SELECT kind FROM kinds WHERE name = 'kind 7')", 8),
    ("SELECT count(*), sum(id) FROM log WHERE id IN (SELECT kind FROM kinds WHERE name LIKE '%none%')", 8),
    # Rows without a partner count here, so nothing may be ruled out.
    ("SELECT count(*), count(name) FROM log LEFT JOIN kinds ON id = kinds.kind AND name = 'kind 7'", None),
    ("SELECT count(*) FROM log WHERE NOT EXISTS (SELECT 1 FROM kinds WHERE kind = id AND name = 'kind 7')", None),
])
def test_tasks_are_cut_from_the_files_that_a_joins_keys_leave(log, cluster, sql, tasks):
    log(sql)
    with cluster.connect() as connection:
        connection.execute("SET crossdock.task_bytes = 65536")  # a task for each file
        connection.execute(f"{sql} -- small tasks")
    started = cluster.value("SELECT tasks FROM system.queries WHERE sql = %s", [f"{sql} -- small tasks"])
    assert started <= tasks if tasks else started >= FILES


@pytest.mark.parametrize("sql", [
    # The latest rows have no partner, so the trial fails.
    "SELECT id, name FROM log JOIN kinds ON early = kinds.kind ORDER BY id DESC LIMIT 10",
    "SELECT count(*) FROM (SELECT DISTINCT id / 10000 FROM log LIMIT 8) some_",
    # Without the other files, these would make rows that are not in the answer.
    "SELECT id, name FROM log RIGHT JOIN kinds ON id = kinds.kind * 800 ORDER BY id DESC NULLS LAST LIMIT 3",
    "SELECT count(*) FROM (SELECT 1 FROM kinds WHERE NOT EXISTS (SELECT 1 FROM log WHERE id = kinds.kind * 900) LIMIT 5) some_",
    "SELECT count(*) FROM kinds LEFT JOIN log ON id = kinds.kind * 800 WHERE id IS NULL OR id >= (SELECT max(id) FROM log)",
    # The value is too large to go into the plan.
    "SELECT count(*) FROM log WHERE id::TEXT < (SELECT max(repeat(name, 50000)) FROM kinds)",
    f"SELECT count(*) FROM log WHERE {LAST_DAY} OR kind = 3",
    "SELECT count(*) FROM log WHERE NOT EXISTS (SELECT 1 FROM (SELECT max(id) n FROM log) m WHERE n - 5 < id AND n + 1 > id)",
])
def test_all_is_read_where_any_row_may_count(log, sql):
    assert log(sql) > 0.8


def test_a_scalar_subquery_that_no_row_meets_leaves_all_its_rows_to_another_reader(log, cluster):
    assert sorted(cluster.query("WITH c AS MATERIALIZED (SELECT kind FROM kinds) SELECT count(kind) FROM c UNION ALL"
                                " SELECT count(*) FROM log WHERE id % 2 = 5 AND id > (SELECT kind FROM c)")) == [(0,), (90,)]


def test_a_condition_that_takes_minutes_to_work_out_from_a_subquery_can_be_stopped(log, cluster):
    sql = (f"SELECT count(*) FROM log WHERE id > ('{'é' * 500_000}' ~"
           " (SELECT max(left(name, 0) || '(é{1,100}){1,100}\\yb') FROM kinds))::INTEGER")
    with cluster.connect() as connection, pytest.raises(psycopg.errors.QueryCanceled):
        connection.execute("SET statement_timeout = '1s'")
        started = time.monotonic()
        connection.execute(sql)
    assert time.monotonic() < started + 30
