"""Recursions in subqueries."""
import pytest

WALK = "WITH RECURSIVE walk(n, depth) AS (SELECT 1, 0 UNION ALL SELECT id % 3 + 1, depth + 1 FROM walk JOIN ring ON id = n {bound})"


@pytest.fixture
def rows_of(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE ring AS SELECT generate_series(1, 3) AS id; SET statement_timeout = '60s'")
        yield lambda query, bound="": connection.execute(f"{WALK.format(bound=bound)} {query}").fetchall()


@pytest.mark.parametrize("query, rows", [
    ("SELECT (SELECT m WHERE EXISTS (SELECT FROM walk WHERE n >= m)) FROM generate_series(1, 2) m", [(1,), (2,)]),
    ("SELECT (SELECT m WHERE 3 IN (SELECT n FROM walk WHERE n >= m)) FROM generate_series(1, 2) m", [(1,), (2,)]),
    ("SELECT count(*) FROM ring WHERE id IN (SELECT n FROM walk WHERE depth > 100)", [(3,)]),
    ("SELECT count(*) FROM generate_series(1, 9) m WHERE m < 4 AND NOT EXISTS (SELECT FROM walk WHERE n = m)", [(0,)]),
    ("SELECT count(*) FROM ring WHERE id % 5 = 4 AND EXISTS (SELECT FROM walk WHERE n = id)", [(0,)]),
    ("SELECT EXISTS (SELECT FROM walk WHERE depth = 50 * (id % 2)) FROM ring", [(True,)] * 3)])
def test_a_search_ends_an_endless_recursion(rows_of, query, rows):
    assert rows_of(query) == rows


@pytest.mark.parametrize("condition, found", [
    ("depth = m", [0, 7, 7, 90]), ("depth > m AND n = 2", [0, 7, 7]), ("nullif(depth, 7) IS NOT DISTINCT FROM m", [0, 90, None])])
def test_a_value_without_a_match_waits_for_the_last_row(rows_of, condition, found):
    values = [0, 7, 7, 90, 91, None]
    query = "SELECT m FROM (VALUES (0), (7), (7), (90), (91), (NULL)) v(m) WHERE {} EXISTS (SELECT FROM walk WHERE {}) ORDER BY m"
    assert rows_of(query.format("", condition), "WHERE depth < 90") == [(m,) for m in found]
    assert rows_of(query.format("NOT", condition), "WHERE depth < 90") == [(m,) for m in values if m not in found]


@pytest.mark.parametrize("outer", [
    "WITH RECURSIVE o(m) AS (SELECT 1 UNION ALL SELECT ({next}) FROM o WHERE m < 4) SELECT m FROM o",
    "WITH RECURSIVE o(m) AS (SELECT 0 UNION ALL SELECT m + 1 FROM o) SELECT m FROM o WHERE ({next}) = m + 1 AND m > 0 LIMIT 4"])
@pytest.mark.parametrize("bound", [
    "SELECT count(*) FROM generate_series(1, 9) g WHERE g <= m",
    "WITH RECURSIVE j(k) AS (SELECT 0 UNION ALL SELECT k + 1 FROM j WHERE k < least(m, 9)) SELECT max(k) FROM j"])
def test_a_subquery_in_a_step_reads_the_row_of_an_enclosing_recursion(cluster, outer, bound):
    inner = f"WITH RECURSIVE i(n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM i, ({bound}) b(most) WHERE n < most) SELECT max(n) + 1 FROM i"
    with cluster.connect(options="-c statement_timeout=30s") as connection:
        assert connection.execute(outer.format(next=inner)).fetchall() == [(1,), (2,), (3,), (4,)]


def test_a_subquery_in_a_step_reads_only_some_columns_of_the_enclosing_row(cluster):
    bound = "SELECT count(*) FROM generate_series(1, 9) g WHERE g <= m"
    inner = f"WITH RECURSIVE i(n) AS (SELECT zero UNION ALL SELECT n + 1 FROM i, ({bound}) b(most) WHERE n < most) SELECT max(n) + 1 FROM i"
    outer = f"WITH RECURSIVE o(zero, m) AS (SELECT 0, 1 UNION ALL SELECT zero, ({inner}) FROM o) SELECT m FROM o LIMIT 4"
    assert cluster.query(outer) == [(1,), (2,), (3,), (4,)]
