"""A `LIMIT` ends a series that is far too long to be read, whatever stands between them."""
import pytest

SERIES = "generate_series(1, 1000000000000) n"


@pytest.fixture(scope="session")  # as long as the shared cluster, or coming back to this file would make its tables twice
def tens(cluster):
    cluster.query("CREATE TABLE first_ten AS SELECT id::int AS id FROM generate_series(1, 10) id")
    return cluster


@pytest.mark.parametrize("sql, expected", [
    (f"SELECT n FROM {SERIES} WHERE n NOT IN (SELECT id FROM first_ten) LIMIT 2", [(11,), (12,)]),
    (f"SELECT n FROM {SERIES} WHERE NOT EXISTS (SELECT FROM first_ten WHERE id = n % 11) LIMIT 2 OFFSET 9999", [(110000,), (110011,)]),
    (f"SELECT (SELECT max(id) FROM first_ten WHERE id < n) FROM {SERIES} LIMIT 2", [(None,), (1,)]),
    (f"SELECT lead(n) OVER (), (SELECT id FROM first_ten WHERE id = n) FROM {SERIES} LIMIT 2", [(2, 1), (3, 2)]),
    (f"SELECT row_number() OVER () FROM {SERIES} WHERE n > (SELECT max(id) FROM first_ten) LIMIT 2", [(1,), (2,)]),
    (f"SELECT count(*) FROM first_ten UNION ALL SELECT n FROM {SERIES} LIMIT 2", [(10,), (1,)]),
    ("SELECT n FROM generate_series((SELECT min(id) FROM first_ten), 9223372036854775807) n"
     " WHERE n NOT IN (SELECT id FROM first_ten) LIMIT 2", [(11,), (12,)]),
    ("SELECT at::text FROM generate_series(timestamp '2000-01-01', '9999-01-01', '1 second') at LIMIT 1", [("2000-01-01 00:00:00",)])])
def test_a_limit_ends_a_huge_series(tens, sql, expected):
    assert tens.query(sql) == expected


@pytest.mark.parametrize("pairs", ["generate_series(1, 900000) a(a) CROSS JOIN generate_series(1, 900000) b(b)", "pairs"])
def test_conditions_reach_a_join_that_is_made_for_each_block(cluster, pairs):
    """Without its condition, the join would have nearly a trillion rows."""
    sql = f"""WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 40),
                  pairs AS (SELECT * FROM generate_series(1, 900000) a(a), generate_series(1, 900000) b(b))
              SELECT n FROM r, {pairs} WHERE a = b AND a = n AND n NOT IN (SELECT 3) LIMIT 50"""
    assert sorted(cluster.query(sql)) == [(n,) for n in range(1, 41) if n != 3]


@pytest.mark.parametrize("condition", ["n / (n % 3 + 1) BETWEEN m AND m + 1", "n::text::int = m OR n = -m",
                                       "sign(n) = sign(m) AND n / (n % 3 + 1) BETWEEN m AND m + 1"])
def test_a_correlated_limit_does_not_make_a_product_of_a_condition_that_might_fail(cluster, condition):
    """The product would have 50 billion rows."""
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '30s'")
        first = f"SELECT n FROM generate_series(1, 1000000) n WHERE {condition} LIMIT 1"
        assert connection.execute(f"SELECT count(({first})) FROM generate_series(1, 50000) m").fetchall() == [(50000,)]


def test_a_recursion_whose_duplicates_do_not_matter_is_not_read_again_in_each_round(cluster):
    """Its 30 million rows do not fit in memory, and there are 3,000 rounds."""
    with cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE link AS SELECT id, id + 1 AS next FROM generate_series(1, 3000) id; SET statement_timeout = '50s'")
        assert connection.execute("""
            WITH RECURSIVE r(chain, id) AS (SELECT generate_series(1, 10000), 1 UNION ALL SELECT chain, next FROM r JOIN link USING (id))
            SELECT max(id) FROM r""").fetchall() == [(3001,)]
