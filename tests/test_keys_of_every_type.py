"""Joins, sorts and window frames on keys of each SQL type must give DuckDB's answers on a real cluster."""
import pytest

from harness import Cluster, Reference, check_answer

# For each type, a column made from a small number n, and an offset for RANGE frames.
KEYS = {
    "small": ("(n * 1500 - 30000)::SMALLINT", "2000"),
    "whole": ("n * 1000000007 - 5", "3000000021"),
    "exact": ("(n * 0.37 - 4)::DECIMAL(12, 2)", "1.11"),
    "single": ("(n * 0.25 - 3)::REAL", "0.5"),
    "inexact": ("(n * 0.25 - 3)::DOUBLE", "0.75"),
    "day": ("DATE '2024-02-10' + (n * 3)::INTEGER", "INTERVAL '1 month'"),
    "moment": ("TIMESTAMP '2024-02-28' + to_hours(n * 5)", "INTERVAL '1 day 1 hour'"),
    "clock": ("TIME '06:00' + to_minutes(n * 7)", "INTERVAL '20 minutes'"),
    "flag": ("n % 2 = 0", None),
    "word": ("repeat('ab', (n % 11)::INTEGER) || n", None),
}
NUMBER = "(SELECT i AS id, i % 3 AS part, CASE WHEN i % 17 > 0 THEN i * 7919 % 41 END AS n FROM range(600) r(i))"


@pytest.fixture(scope="module")
def check(tmp_path_factory):
    reference = Reference()
    columns = ", ".join(f"{expression} AS {name}" for name, (expression, _) in KEYS.items())
    reference.db.execute(f"CREATE TABLE t AS SELECT id, part, n, {columns} FROM {NUMBER}")
    cluster = Cluster(tmp_path_factory.mktemp("keys"))
    try:
        cluster.restore()
        cluster.load_from(reference, "t", files=3)
        yield lambda sql: check_answer(reference, sql, cluster.query(sql))
    finally:
        cluster.stop()


@pytest.mark.parametrize("key", KEYS)
def test_joins(check, key):
    check(f"SELECT a.id, b.id FROM t a JOIN t b ON a.{key} = b.{key} WHERE b.id < 9")
    check(f"SELECT a.id, b.id FROM t a FULL JOIN (SELECT * FROM t WHERE id < 20) b ON a.{key} = b.{key} AND a.part = b.part")
    check(f"SELECT a.id, b.id FROM t a JOIN t b ON a.{key} IS NOT DISTINCT FROM b.{key} WHERE b.id < 3")
    for condition in ["id < 9", "id BETWEEN 1 AND 9", "id < 0"]:
        check(f"SELECT id FROM t WHERE {key} NOT IN (SELECT {key} FROM t WHERE {condition})")


@pytest.mark.parametrize("key", KEYS)
def test_sorts(check, key):
    check(f"SELECT id FROM t ORDER BY {key} DESC NULLS FIRST, id")
    check(f"SELECT id FROM t ORDER BY {key} NULLS LAST, id DESC LIMIT 50")


@pytest.mark.parametrize("key", KEYS)
def test_windows(check, key):
    check(f"SELECT id, rank() OVER w, sum(id) OVER w, count(*) OVER (PARTITION BY {key}) FROM t "
          f"WINDOW w AS (PARTITION BY part ORDER BY {key} NULLS LAST)")
    check(f"SELECT id, lag({key}) OVER w, last_value({key}) OVER w, max({key}) OVER w, count(DISTINCT {key}) OVER w FROM t "
          "WINDOW w AS (PARTITION BY part ORDER BY id ROWS BETWEEN 30 PRECEDING AND 2 FOLLOWING)")
    offset = KEYS[key][1]
    frames = [f"{offset} PRECEDING AND CURRENT ROW", f"{offset} PRECEDING AND {offset} FOLLOWING",
              f"{offset} FOLLOWING AND UNBOUNDED FOLLOWING"] if offset else []
    for frame in frames:
        for direction in ["ASC NULLS LAST", "DESC NULLS LAST", "DESC NULLS FIRST"]:
            check(f"SELECT id, sum(id) OVER (PARTITION BY part ORDER BY {key} {direction} RANGE BETWEEN {frame}) FROM t")
