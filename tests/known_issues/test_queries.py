"""Queries that do not yet get PostgreSQL's answer. Each expects that answer."""
import pytest


@pytest.mark.xfail(strict=True, reason="a LIMIT does not end an endless recursion through a window that looks ahead")
def test_a_limit_ends_a_recursion_below_lead(cluster):
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '2s'")
        sql = "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT lead(n) OVER () FROM t LIMIT 2"
        assert connection.execute(sql).fetchall() == [(2,), (3,)]


@pytest.mark.xfail(strict=True, reason="a LIMIT does not end a series or a recursion whose rows go through a subquery")
@pytest.mark.parametrize("sql", [
    "SELECT n FROM generate_series(1, 1000000000000) n WHERE n NOT IN (SELECT count(*) FROM orders) LIMIT 2",
    "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT (SELECT max(m) FROM generate_series(1, 5) m WHERE m <= n) FROM t LIMIT 2"])
def test_a_limit_ends_a_long_query_above_a_subquery(cluster, sql):
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '2s'")
        assert connection.execute(sql).fetchall() == [(1,), (2,)]


@pytest.mark.xfail(strict=True, reason="a subquery in the select list loses the order of a recursion or of a UNION ALL")
@pytest.mark.parametrize("steps", ["SELECT 3 UNION ALL SELECT n - 1 FROM t WHERE n > 1", "SELECT 3 UNION ALL SELECT 2 UNION ALL SELECT 1"])
def test_a_subquery_keeps_the_order_of_a_recursion(cluster, steps):
    odd = "SELECT id FROM generate_series(1, 100000, 2) id WHERE id = n"
    assert cluster.query(f"WITH RECURSIVE t(n) AS ({steps}) SELECT n, ({odd}) FROM t") == [(3, 3), (2, None), (1, 1)]
