"""Queries that do not yet get PostgreSQL's answer. Each expects that answer."""
import psycopg
import pytest

ROUND_AND_ROUND = "WITH RECURSIVE walk(n, depth) AS (SELECT 1, 0 UNION ALL SELECT id % 3 + 1, depth + 1 FROM walk JOIN ring ON id = n)"
QUOTIENTS = "(SELECT 10 / (n - 4) AS x FROM generate_series(1, 5) n) quotients"


@pytest.mark.xfail(strict=True, reason="some limits that read an enclosing query do not end a recursion that goes round a cycle")
@pytest.mark.parametrize("search", [
    "SELECT n FROM walk WHERE n = m LIMIT 1",
    "SELECT max(m * sign(k))::int FROM generate_series(1, 5000) k WHERE EXISTS (SELECT FROM walk WHERE n >= k % 3)",
    "SELECT n FROM (SELECT n, row_number() OVER () AS place FROM walk) numbered WHERE place % 3 = m LIMIT 1"])
def test_any_limit_ends_an_endless_recursion(cluster, search):
    with cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE ring AS SELECT generate_series(1, 3) AS id")
        connection.execute("SET statement_timeout = '2s'")
        sql = f"{ROUND_AND_ROUND} SELECT ({search}) FROM generate_series(1, 2) m"
        assert connection.execute(sql).fetchall() == [(1,), (2,)]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.DivisionByZero, reason="a correlated subquery computes the rows past its limit")
@pytest.mark.parametrize("first", [
    f"SELECT x FROM {QUOTIENTS} JOIN (VALUES (-3), (-5)) AS wanted(x) USING (x) WHERE x < m LIMIT 1",
    f"SELECT x FROM {QUOTIENTS} WHERE x = sign(m)::int - 4 LIMIT 1"])
def test_a_row_past_a_correlated_limit_does_not_fail(cluster, first):
    assert cluster.value(f"SELECT sum(({first})) FROM generate_series(1, 2) m") == -6


@pytest.mark.xfail(strict=True, raises=psycopg.errors.FeatureNotSupported, reason="each reader of a correlated WITH query gets a copy of it")
@pytest.mark.parametrize("value", ["random()", "nth_value(n, 2) OVER (ORDER BY n % 2)"])
def test_a_correlated_with_query_whose_rows_can_vary_is_read_twice(cluster, value):
    varying = f"SELECT max(x) AS x FROM (SELECT {value} AS x FROM generate_series(1, 5) n WHERE n > m) computed"
    both = f"WITH varying AS ({varying}) SELECT a.x = b.x FROM varying a, varying b"
    assert cluster.query(f"SELECT ({both}) FROM generate_series(1, 2) m") == [(True,), (True,)]
