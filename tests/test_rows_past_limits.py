"""A row that a limit drops does not fail its query. The answers are PostgreSQL's."""
import psycopg
import pytest


@pytest.fixture
def rows_of(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE u (id int, s text[]); INSERT INTO u VALUES (1, '{b}'), (2, '{1}'), (3, '{4,5}')")
        yield lambda query: connection.execute(query).fetchall()


@pytest.mark.parametrize("query, rows", [
    ("SELECT id, (SELECT e FROM unnest(s) e) FROM u ORDER BY id LIMIT 2", [(1, "b"), (2, "1")]),
    ("SELECT id, (SELECT sum(e::int) FROM unnest(s) e) FROM u ORDER BY id DESC LIMIT 2", [(3, 9), (2, 1)]),
    ("SELECT id, (SELECT o.id FROM u o WHERE o.id < u.id) + 1 FROM u ORDER BY id * 2 LIMIT 1 OFFSET 1", [(2, 2)]),
    ("SELECT (SELECT count(*) FROM u o WHERE o.id < u.id), (SELECT o.id FROM u o WHERE o.id < u.id) FROM u ORDER BY 1 LIMIT 2", [(0, None), (1, 1)]),
    ("SELECT id, (SELECT 6 / (3 - o.id) FROM u o WHERE o.id = u.id) FROM u GROUP BY id ORDER BY sum(id) LIMIT 2", [(1, 3), (2, 6)]),
    ("SELECT id, EXISTS (SELECT FROM u o WHERE o.id > 2 / (3 - u.id)) FROM u ORDER BY id LIMIT 2", [(1, True), (2, True)]),
    ("SELECT * FROM (SELECT id, (SELECT e FROM unnest(s) e) FROM u) v ORDER BY id FETCH FIRST ROW ONLY", [(1, "b")])])
def test_a_subquery_runs_only_for_the_rows_within_the_limit(rows_of, query, rows):
    assert rows_of(query) == rows


@pytest.mark.parametrize("ending", ["ORDER BY id LIMIT 3", "ORDER BY 2 LIMIT 1"])
def test_a_subquery_still_fails_for_a_row_that_is_needed(rows_of, ending):
    with pytest.raises(psycopg.errors.CardinalityViolation):
        rows_of(f"SELECT id, (SELECT e FROM unnest(s) e) FROM u {ending}")


def test_a_correlated_limit_may_be_computed(cluster):
    query = """SELECT m, x FROM generate_series(1, {}) m,
               LATERAL (SELECT x FROM (SELECT 10 / (n - 4) AS x FROM generate_series(1, 5) n) q WHERE x < m LIMIT m) l ORDER BY 1, 2"""
    assert cluster.query(query.format(2)) == [(1, -3), (2, -5), (2, -3)]
    with pytest.raises(psycopg.errors.DivisionByZero):
        cluster.query(query.format(4))


def first_of(cluster, query, rows=5, x="10 / (n - 4)"):
    """The first quotients are -3, -5 and -10, and the fourth fails."""
    query = query.format(q=f"(SELECT {x} AS x FROM generate_series(1, {rows}) n) q")
    return [value for value, in cluster.query(f"SELECT ({query}) FROM generate_series(1, 2) m ORDER BY m")]


@pytest.mark.parametrize("rows", [5, 5000])
@pytest.mark.parametrize("query, values", [
    ("SELECT lag(x, 0) OVER () FROM {q} WHERE x < m LIMIT 1", [-3, -3]),
    ("SELECT lead(x, 2) OVER () FROM {q} WHERE x < m LIMIT 1", [-10, -10]),
    ("SELECT lead(x) OVER () + m FROM {q} LIMIT 1 OFFSET 1", [-9, -8]),
    ("SELECT sum(x) OVER (ROWS 1 PRECEDING) + row_number() OVER () FROM {q} WHERE x < -2 * m LIMIT 1 OFFSET 1", [-6, -13]),
    ("SELECT x FROM {q} WHERE x < m LIMIT 1 OFFSET m", [-5, -10]),
    ("SELECT x FROM {q} WHERE x < m LIMIT (SELECT 1) OFFSET nullif(m, 1)", [-3, -10]),
    ("SELECT x FROM {q} WHERE -x >= 3 * m LIMIT 1", [-3, -10]),
    ("SELECT x FROM {q} WHERE x BETWEEN -5 * m AND -4 * m LIMIT 1", [-5, -10])])
def test_a_row_past_a_correlated_limit_does_not_fail(cluster, query, values, rows):
    assert first_of(cluster, query, rows) == values


@pytest.mark.parametrize("x", ["12.0 / (n - 4)", "12::float8 / (n - 4)", "round(12.0 / (n - 4), 2)", "nullif(12 / (n - 4), -6)"])
def test_a_range_of_any_type_spares_the_rows_past_the_limit(cluster, x):
    assert first_of(cluster, "SELECT x FROM {q} WHERE x < -3 * m LIMIT 1", 5000, x) == [-4, -12]


@pytest.mark.parametrize("rows", [5, 5000])
@pytest.mark.parametrize("query", [
    "SELECT lead(x, 3) OVER () FROM {q} WHERE x < m LIMIT 1", "SELECT count(*) OVER () FROM {q} WHERE x < m LIMIT 1",
    "SELECT 1 FROM {q} WHERE x < m LIMIT 1 OFFSET m + 1", "SELECT 1 FROM {q} WHERE x > m LIMIT 1",
    "SELECT 1 FROM {q} WHERE x BETWEEN m AND 10 * m LIMIT 1"])
def test_a_row_that_a_correlated_limit_needs_still_fails(cluster, query, rows):
    with pytest.raises(psycopg.errors.DivisionByZero):
        first_of(cluster, query, rows)


@pytest.mark.parametrize("query, rows", [
    ("SELECT id, (SELECT e FROM unnest(s) e) FROM u ORDER BY id LIMIT (SELECT max(id) - 1 FROM u)", [(1, "b"), (2, "1")]),
    ("SELECT (SELECT (SELECT e FROM unnest(s) e) FROM u WHERE id >= m ORDER BY id LIMIT 1) FROM generate_series(1, 2) m", [("b",), ("1",)]),
    ("SELECT (SELECT (SELECT e FROM unnest(s) e) FROM u ORDER BY id LIMIT 1 OFFSET m) FROM generate_series(0, 1) m", [("b",), ("1",)])])
def test_a_subquery_runs_only_within_a_computed_or_correlated_limit(rows_of, query, rows):
    assert rows_of(query) == rows
