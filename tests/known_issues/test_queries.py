"""Queries that do not yet get PostgreSQL's answer. Each expects that answer."""
import pytest


@pytest.mark.xfail(strict=True, reason="a LIMIT does not end an endless recursion if it is computed, or is correlated and above a subquery")
@pytest.mark.parametrize("first_two", [
    "SELECT n FROM t LIMIT (SELECT 2)",
    "SELECT (SELECT n FROM t WHERE n > m AND n NOT IN (SELECT 0) LIMIT 1) FROM generate_series(0, 1) m"])
def test_any_limit_ends_an_endless_recursion(cluster, first_two):
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '2s'")
        sql = f"WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) {first_two}"
        assert connection.execute(sql).fetchall() == [(1,), (2,)]
