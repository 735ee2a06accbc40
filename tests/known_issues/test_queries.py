"""Queries that do not yet get PostgreSQL's answer. Each expects that answer."""
import pytest


@pytest.mark.xfail(strict=True, reason="a LIMIT does not end an endless recursion if it is computed, is correlated and above a subquery, or is one of two")
@pytest.mark.parametrize("first_two", [
    "SELECT n FROM t LIMIT (SELECT 2)",
    "SELECT (SELECT n FROM t WHERE n > m AND n NOT IN (SELECT 0) LIMIT 1) FROM generate_series(0, 1) m",
    ", u(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM u WHERE n > 0) (TABLE u LIMIT 1) UNION ALL (TABLE u LIMIT 1 OFFSET 1)"])
def test_any_limit_ends_an_endless_recursion(cluster, first_two):
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '2s'")
        sql = f"WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) {first_two}"
        assert connection.execute(sql).fetchall() == [(1,), (2,)]
