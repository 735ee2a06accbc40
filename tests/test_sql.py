"""The breadth of SQL: every statement in sql/ must give DuckDB's answer on a real cluster."""
from pathlib import Path

import psycopg
import pytest

from harness import Cluster, Reference, check_answer

FOLDER = Path(__file__).parent / "sql"


@pytest.fixture(scope="module")
def engines(tmp_path_factory):
    reference = Reference()
    reference.db.execute((FOLDER / "tables.sql").read_text())
    cluster = Cluster(tmp_path_factory.mktemp("sql"), reuse=True)
    try:
        cluster.restore()
        for (table,) in reference.rows("SHOW TABLES"):
            cluster.load_from(reference, table, files=3)
            cluster.query(f"CREATE SCHEMA IF NOT EXISTS other; CREATE TABLE other.{table} (namesake int)")
        yield cluster, reference
    finally:
        cluster.stop()


@pytest.mark.parametrize("topic", ["aggregates", "expressions", "joins", "relations", "subqueries"])
@pytest.mark.parametrize("zone, path", [("UTC", "public"), ("Europe/Berlin", "public, other")])
def test_answers_equal_duckdbs(engines, topic, zone, path):
    cluster, reference = engines
    failures = []
    reference.db.execute(f"SET timezone = '{zone}'")
    with cluster.connect() as connection:
        connection.execute(f"SET timezone = '{zone}'; SET search_path = {path}")
        for sql in (FOLDER / f"{topic}.sql").read_text().splitlines():
            try:
                check_answer(reference, sql, connection.execute(sql).fetchall())
            except Exception as error:
                failures.append(f"{sql}\n    {error}")
    assert not failures, "\n".join(failures)


@pytest.mark.parametrize("sql, expected", [
    ("SELECT DISTINCT d > '1.499' FROM t WHERE a = 1 AND b = 10", [(True,)]),
    ("SELECT (2, NULL) IN ((1, 10), (2, 20)), (3, NULL) IN ((1, 10), (2, 20))", [(None, False)]),
    ("SELECT (1, 7) NOT IN (SELECT a, c FROM u), (2, 7) NOT IN (SELECT a, c FROM u WHERE a > 0)", [(None, None)]),
    ("SELECT max(day) = DATE '2030-01-01' FROM (SELECT day FROM t UNION SELECT '2030-01-01') x", [(True,)]),
    ("SELECT 'abc' SIMILAR TO '%(b|d)_', 'abc' SIMILAR TO 'a.c', 'abc' ~ 'b', 'abcd'::VARCHAR(2)", [(True, False, True, "ab")]),
    ("SELECT string_agg(name, ' ') FROM (SELECT name FROM k ORDER BY a DESC) x", [("leaf right left root",)]),
    ("SELECT a FROM ONLY t ORDER BY a OFFSET 1 FETCH FIRST 3 ROWS WITH TIES", [(1,), (1,), (2,), (2,)]),
    ("SELECT CASE WHEN a = 3 THEN (SELECT c FROM u WHERE u.a = k.a) END FROM k ORDER BY 1 LIMIT 2", [(7,), (None,)]),
    ("SELECT coalesce(a, (SELECT c FROM u)) FROM k ORDER BY 1 LIMIT 1", [(1,)]),
    ("SELECT a FROM t WHERE (a, b) = (SELECT a, c FROM u WHERE c = 20)", [(2,)]),
    ("SELECT name FROM k WHERE name LIKE ANY (ARRAY['%oo%', 'x'])", [("root",)]),
    ("SELECT generate_series(1, a) FROM k WHERE a < 3 ORDER BY 1", [(1,), (1,), (2,)]),
    ("SELECT '2024-01-01 10:00:00.5'::TIMESTAMP(0)::TEXT", [("2024-01-01 10:00:01",)]),
    ("WITH RECURSIVE early AS (SELECT * FROM k), k AS (SELECT 7) SELECT * FROM early", [(7,)]),
    ("WITH RECURSIVE r(n) AS ((SELECT 1 UNION SELECT n + 1 FROM r WHERE n < 3)) SELECT sum(n) FROM r", [(6,)]),
    ("SELECT 2 IN (((SELECT 1)) + 1, 3), (1, 2) IN (((SELECT 1), 2), (3, 4)), 1 IN ((VALUES (1)), 2),"
     " 1 IN (((SELECT 1) INTERSECT (SELECT 1) LIMIT 1), 5)", [(True, True, True, True)]),
    ("SELECT (SELECT a % 2) + 1, count(*) FROM k GROUP BY (SELECT a % 2) ORDER BY 1", [(1, 2), (2, 2)]),
    ("SELECT (SELECT a % 2) AS odd FROM k GROUP BY odd HAVING (SELECT a % 2) > 0", [(1,)]),
    ("SELECT (SELECT a % 2), count(*) FROM k GROUP BY ROLLUP ((SELECT a % 2)) ORDER BY 1", [(0, 2), (1, 2), (None, 4)]),
    ("SELECT count(*) FROM k GROUP BY CUBE (((SELECT 1) INTERSECT (SELECT 1) LIMIT 1), (SELECT 2) + 1)", [(4,)] * 4),
    ("SELECT grouping((SELECT a > 0)::INT + 1) FROM k GROUP BY ROLLUP ((SELECT a > 0)::INT + 1) ORDER BY 1", [(0,), (1,)]),
    ("SELECT ntile(a + 1) OVER (ORDER BY a) FROM k ORDER BY a", [(1,), (1,), (2,), (2,)]),
    ("SELECT (SELECT max(x::TEXT || a) FROM k WHERE x = a - 1) FROM (VALUES (0::FLOAT8), ('-0')) v(x) ORDER BY 1", [("-01",), ("01",)]),
    ("SELECT round(1e308::FLOAT8, -308), round(1.5e-300::FLOAT8, 300), round(1.25::FLOAT8, 400)", [(1e308, 2e-300, 1.25)]),
    ("SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY x)::TEXT FROM (VALUES ('inf'::FLOAT8), ('inf')) v(x)", [("NaN",)]),
    ("SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY a * INTERVAL '1 month')::TEXT FROM k", [("2 mons",)]),
    ("SELECT count(y.id) FROM m x LEFT JOIN m y ON x.a - 1 = y.id AND 2 / x.a > 0", [(18,)]),
    ("SELECT a = ANY (CASE WHEN a > 1 THEN ARRAY[2, parent] END), a = ANY (ARRAY(SELECT ARRAY[1, c] FROM u WHERE c > 0)) FROM k ORDER BY a",
     [(None, True), (True, False), (False, False), (False, False)]),
    ("SELECT every(a > 0) FROM k", [(True,)]),
    ("SELECT count(DISTINCT (SELECT max(day + i) FROM t)) FROM (VALUES (INTERVAL '1 month'), ('30 days')) v(i)", [(2,)]),
    ("SELECT CASE WHEN a <> 1 THEN (SELECT max(c / (k.a - 1)) FROM u) END, CASE WHEN a <> 2 THEN 10 / (a - 2) IN (SELECT c FROM u) END"
     " FROM k WHERE a < 4 ORDER BY a", [(None, None), (50, None), (25, True)]),
    ("SELECT count(*) FROM k, LATERAL (SELECT b FROM t ORDER BY b LIMIT k.a) x", [(12,)]),
    ("SELECT count(*), (SELECT count(*) FROM t TABLESAMPLE SYSTEM (0)) FROM t TABLESAMPLE BERNOULLI (100)", [(9, 0)]),
    ("SELECT array_agg(DISTINCT (SELECT parent) ORDER BY (SELECT parent)) FROM k", [([1, 2, None],)]),
    ("SELECT (a, b) IN (SELECT a, c FROM u WHERE c < 10) FROM t WHERE s IS NULL OR a = 3 ORDER BY a", [(False,), (False,), (None,)]),
    ("SELECT a FROM k WHERE a BETWEEN SYMMETRIC 1 + 2 AND 2 AND a < 9 ORDER BY a", [(2,), (3,)]),
    ("SELECT count(*) FROM (SELECT a FROM k GROUP BY DISTINCT ROLLUP (a), ROLLUP (a)) x", [(5,)]),
    ("SELECT unnest(ARRAY[a, parent]), count(*) FROM k GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2", [(1, 3), (2, 2)]),
    ("SELECT string_agg(n::TEXT, ' ' ORDER BY n) FROM generate_series(0, 1.3, 0.6) n", [("0.0 0.6 1.2",)]),
    ("SELECT array_sort(ARRAY[2, NULL, 1]), array_reverse(ARRAY[1, 2])", [([1, 2, None], [2, 1])]),
    ("SELECT 1 = ANY (ARRAY[2, NULL]), (ARRAY[1, 2])[-1], 3 > ALL (ARRAY[1, 2])", [(None, None, True)]),
    ("SELECT count(u.*), count(u), count(DISTINCT u.*), count(*) FROM k LEFT JOIN u ON u.a = k.a OR k.a < 3 AND u.a IS NULL", [(9, 9, 7, 10)]),
    ("SELECT count(e.*), (SELECT count(k.*) FROM u WHERE c = 7) FROM k LEFT JOIN e USING (a)", [(0, 4)]),
    ("SELECT first_value(parent) IGNORE NULLS OVER w, nth_value(parent, 2) IGNORE NULLS OVER w FROM k"
     " WINDOW w AS (ORDER BY a ROWS BETWEEN 2 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW) ORDER BY a", [(1, 1), (1, 2), (1, 2), (1, 1)]),
    ("SELECT count(x.*) FROM k LEFT JOIN (SELECT c FROM k LEFT JOIN e USING (a)) x ON a = 1", [(4,)]),
    ("SELECT k::TEXT, ROW(u.*)::TEXT, u::TEXT, (k).name FROM k LEFT JOIN u USING (a) WHERE a > 2 ORDER BY a",
     [("(3,right,1)", "(3,7)", "(3,7)", "right"), ("(6,leaf,2)", "(,)", None, "leaf")]),
    ("SELECT count(*) FILTER (WHERE x = y), count(*) FILTER (WHERE x.* IS NOT DISTINCT FROM y.*),"
     " count(*) FILTER (WHERE ROW(x.*) = ROW(y.*)) FROM u x, u y", [(8, 8, 5)]),
    ("SELECT name LIKE ANY (SELECT s || '%' FROM t WHERE a = 1 UNION SELECT 'l%'), name NOT LIKE ALL (SELECT s FROM t),"
     " 'leaf' LIKE ANY (ARRAY[name] || 'r%'::TEXT) FROM k ORDER BY a",
     [(False, None, False), (True, None, False), (False, None, False), (True, None, True)]),
    ("SELECT (WITH w AS (SELECT k.a) SELECT max((SELECT * FROM w)) FROM u) FROM k ORDER BY 1", [(1,), (2,), (3,), (6,)]),
    ("SELECT 1 / (a - 1) * NULL, NULL IN (1 / (a - 1), 2) FROM k WHERE a = 1", [(None, None)]),
    ("SELECT substring(name FROM a * 2) FROM k* x WHERE 2 IS NOT DISTINCT FROM a * 2", [("oot",)]),
    ("SELECT (k.*)::TEXT FROM k WHERE k = (1, 'root'::TEXT, NULL::INTEGER)", [("(1,root,)",)]),
    ("SELECT j.*, j.a, * FROM k FULL JOIN u USING (a) AS j WHERE j.a = 5", [(5, 5, 5, None, None, 50)]),
])
def test_where_duckdb_differs_the_answer_is_postgresqls(engines, sql, expected):
    assert engines[0].query(sql) == expected


@pytest.mark.parametrize("sql, named", [
    ("SELECT jsonb_path_exists_tz('1', name) FROM k", "jsonb_path_exists_tz"),
    ("SELECT daterange(day, day) FROM t", "daterange"),
    ("SELECT string_agg(name::BYTEA, '') FROM k", "string_agg(bytea"),
    ("SELECT name ~ 'o(?=t)' FROM k", "lookahead"),
    ("SELECT day < 'infinity' FROM t", "infinity"),
    ("SELECT 'NaN'::NUMERIC", "NaN"),
    ("SELECT to_char(a, 'RN') FROM k", "RN"),
    ("SELECT to_date(name, 'YYYY BC') FROM k", "BC"),
    ("SELECT now() AT TIME ZONE 'FOO8BAR'", "FOO8BAR"),
    ("SELECT pair IS NULL FROM (SELECT (a, parent) AS pair FROM k) x", "row"),
    ("SELECT rank(a) WITHIN GROUP (ORDER BY parent) FROM k GROUP BY ROLLUP (a)", "hypothetical"),
    ("SELECT DISTINCT ON (parent) generate_series(1, a) FROM k", "DISTINCT ON"),
    ("SELECT day + INTERVAL '5' DAYS FROM t", "DAYS"),
    ("SELECT 'ab'::\"char\"", "char"),
    ("SELECT float8send(f) FROM t", "float8send"),
    ("SELECT now() AT TIME ZONE 'MSK'", "MSK"),
    ("SELECT TIMESTAMPTZ '2024-01-01 10:00 MSK'", "MSK"),
    ("SELECT DATE 'J2451187'", "J2451187"),
    ("SELECT INTERVAL 'P0002-10-15'", "P0002"),
    ("SELECT (f / 0.5 + 'Infinity')::NUMERIC FROM t", "inf"),
    ("SELECT name::BYTEA LIKE 'r%' FROM k", "bytea"),
    ("SELECT (k.*, 1) FROM k", "k.*"),
    ("SELECT parent(k) FROM k", "parent"),
    ("SELECT ctid FROM k", "ctid"),
    ("SELECT (ROW(1, 2)).*", ".*"),
    ("SELECT * FROM unnest(ARRAY[ROW(1, 2)])", "unnest"),
])
def test_what_is_missing_is_refused_by_name(engines, sql, named):
    with pytest.raises(psycopg.errors.FeatureNotSupported) as refusal:
        engines[0].query(sql)
    assert named in refusal.value.diag.message_primary


def test_a_sample_of_none_or_all_is_exact(engines):
    kept = "SELECT count(*) FROM generate_series(1, 1000), k TABLESAMPLE BERNOULLI ({})"
    assert [engines[0].value(kept.format(percent)) for percent in (0, 100)] == [0, 4000]


def test_a_whole_row_that_is_not_grouped_is_named_in_the_error(engines):
    with pytest.raises(psycopg.errors.GroupingError, match=r'"k\.\*"'):
        engines[0].query("SELECT k FROM k GROUP BY a, name, parent")
