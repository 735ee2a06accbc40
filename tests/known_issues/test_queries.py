"""Queries that do not yet get PostgreSQL's answer. Each expects that answer."""
import pytest


@pytest.mark.xfail(strict=True, reason="some limits that read an enclosing query do not end an endless recursion")
@pytest.mark.parametrize("mth", [
    "SELECT lead(n, 0) OVER () FROM t WHERE n >= m LIMIT 1",
    "SELECT n FROM t LIMIT 1 OFFSET m - 1",
    "WITH RECURSIVE u(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM u WHERE n > 0) SELECT n FROM u WHERE n >= m LIMIT 1"])
def test_any_limit_ends_an_endless_recursion(cluster, mth):
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '2s'")
        sql = f"WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT ({mth}) FROM generate_series(1, 2) m"
        assert connection.execute(sql).fetchall() == [(1,), (2,)]


@pytest.mark.xfail(strict=True, reason="a subquery in the argument of lag runs for every row")
def test_a_subquery_fails_only_for_a_row_that_lag_reads(cluster):
    assert cluster.query("SELECT lag((SELECT 2 / (2 - n))) OVER (ORDER BY n) FROM generate_series(1, 2) n") == [(None,), (2,)]
