"""Random groupings of a table that is large enough for the plans which small ones never get, against DuckDB."""
import random

import pytest

from harness import Reference

KEYS = ["shop", "zone", "shop % 3", "day", "buyer", "link", "price"]
VALUES = ["buyer", "link", "token", "shop", "price", "buyer % 1000"]
PLAIN_CALLS = ["count(*)", "sum(price)", "min(link)", "max(buyer)", "count(zone)", "sum(shop) FILTER (WHERE buyer % 2 = 0)"]


@pytest.fixture(scope="module")
def sales(cluster):
    reference = Reference()
    reference.db.execute("""CREATE TABLE large_sales AS SELECT (hash(i, 1) % 40)::INTEGER AS shop, (hash(i, 2) >> 1)::BIGINT AS token,
        ['north', 'south', NULL][1 + (hash(i, 3) % 3)::INTEGER] AS zone, DATE '2025-01-01' + (i // 50000)::INTEGER AS day,
        CASE WHEN i % 50 > 0 THEN (hash(i, 4) % 400000)::BIGINT WHEN i % 100 > 0 THEN 7 END AS buyer,
        CASE WHEN i % 70 > 0 THEN 'https://example.com/' || hex(hash(hash(i, 5) % 300000)) END AS link,
        (hash(i, 6) % 30000000 * 0.01)::DECIMAL(10, 2) AS price FROM range(600000) t(i)""")
    cluster.load_from(reference, "large_sales", files=6)
    return reference


def plan_of(cluster, sql):
    return "\n".join(line for line, in cluster.query(f"EXPLAIN {sql}"))


def distinct_call(draw):
    value = draw.choice(VALUES)
    function = "count" if value == "link" else draw.choice(["count", "count", "sum"])
    return f"{function}(DISTINCT {value})" + draw.choice(["", "", " FILTER (WHERE shop < 9)", " FILTER (WHERE shop < 0)"])


def test_distinct_calls_in_groups_and_grouping_sets(cluster, sales):
    plans = []
    for draw in map(random.Random, range(16)):
        keys = ", ".join(draw.sample(KEYS[:4], 2))
        calls = [distinct_call(draw) for _ in range(draw.randint(1, 2))] + draw.sample(PLAIN_CALLS, draw.randint(0, 2))
        grouping = draw.choice(["{}", "CUBE ({})", "ROLLUP ({})", "GROUPING SETS ({})"]).format(keys)
        source = draw.choice(["large_sales", "large_sales", "large_sales WHERE token % 1000 < 0",
                              "large_sales JOIN (VALUES (1), (2), (3)) v(odd) ON shop % 4 = odd"])
        sql = f"SELECT {keys}, {', '.join(calls)} FROM {source} GROUP BY {grouping}"
        sales.check(sql, cluster.query(sql), ordered=False)
        plans.append(plan_of(cluster, sql))
    assert any(plan.count("Scan public.large_sales") > 1 and "Expand" in plan for plan in plans)
    assert any(plan.count("Scan public.large_sales") > 1 and "Expand" not in plan for plan in plans)


def test_the_values_of_a_cube_are_exchanged_once(cluster, sales):
    sql = "SELECT zone, shop, count(DISTINCT buyer) FROM large_sales GROUP BY CUBE (zone, shop)"
    sales.check(sql, cluster.query(sql), ordered=False)
    [exchange] = [line for line in plan_of(cluster, sql).splitlines() if "Output by" in line and "buyer" in line]
    assert "shop" not in exchange


def exchanges_of(cluster, sql):
    lines = [line.strip() for line, in cluster.query(f"EXPLAIN ANALYZE {sql}")]
    return [line.removeprefix("Output by ") for line in lines if line.startswith("Output by ")]


def test_groups_that_are_grouped_again_are_exchanged_once(cluster, sales):
    counts = "SELECT link, count(DISTINCT token) AS n FROM large_sales GROUP BY link"
    ranks = """SELECT rank() OVER (PARTITION BY buyer ORDER BY total) AS n
        FROM (SELECT buyer, token, sum(price) AS total FROM large_sales GROUP BY buyer, token) totals"""
    for inner, key in [(counts, "link"), (ranks, "buyer")]:
        sql = f"SELECT count(*), sum(n), max(n) FROM ({inner}) t"
        sales.check(sql, cluster.query(sql))
        assert exchanges_of(cluster, sql) == [key]


def test_the_first_groups(cluster, sales):
    shortlisted = 0
    for draw in map(random.Random, range(24)):
        keys = [draw.choice(KEYS[4:]), *draw.sample(KEYS[:2], draw.randint(0, 1))]
        columns = keys + draw.sample(PLAIN_CALLS, 2)
        places = [draw.choice([1, len(columns)]), *range(1, len(keys) + 1)]
        order = ", ".join(f"{place} {draw.choice(['ASC', 'DESC'])} NULLS {draw.choice(['FIRST', 'LAST'])}" for place in places)
        sql = (f"SELECT {', '.join(columns)} FROM large_sales GROUP BY {', '.join(keys)} ORDER BY {order}"
               f" LIMIT {draw.choice([1, 20, 2000])} OFFSET {draw.choice([0, 5])}")
        sales.check(sql, cluster.query(sql))
        shortlisted += "Shortlist" in plan_of(cluster, sql)
    assert shortlisted > 3


def test_any_groups_that_a_limit_keeps_are_whole(cluster, sales):
    sql = "SELECT zone, buyer, count(*), sum(price) FROM large_sales GROUP BY zone, buyer"
    assert "Shortlist" in plan_of(cluster, f"{sql} LIMIT 50")
    rows = cluster.query(f"{sql} LIMIT 50 OFFSET 10")
    assert len(set(rows)) == 50 and set(rows) <= set(sales.rows(sql))


def test_distinct_values_are_grouped_before_they_are_collected(cluster, sales):
    calls = ["string_agg(DISTINCT zone, ',' ORDER BY zone DESC)", "array_agg(DISTINCT zone ORDER BY zone NULLS FIRST)",
             "array_agg(DISTINCT zone ORDER BY zone NULLS LAST) FILTER (WHERE buyer = 7 AND shop < 9)",
             "array_agg(DISTINCT day ORDER BY day) FILTER (WHERE zone IS NOT NULL)"]
    for draw in map(random.Random, range(8)):
        chosen = draw.sample(calls, draw.randint(1, 2)) + draw.sample([*PLAIN_CALLS, "count(DISTINCT buyer % 9)"], 2)
        keys, grouping = draw.choice([("shop", "GROUP BY 1"), ("0", ""), ("0", "WHERE token % 1000 < 0")])
        sql = f"SELECT {keys}, {', '.join(chosen)} FROM large_sales {grouping}"
        sales.check(sql, cluster.query(sql), ordered=False)
    assert "aggregate by shop, zone" in plan_of(cluster, f"SELECT {calls[0]} FROM large_sales GROUP BY shop")
