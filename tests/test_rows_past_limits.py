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
