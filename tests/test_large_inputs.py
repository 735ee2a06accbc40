"""Plans that only large inputs get: windows, percentiles and top-N in two passes, and Bloom filters. The answers are DuckDB's."""
import json

import duckdb
import pytest

from harness import Reference, check_answer

ROWS = """SELECT i AS id, nullif(i % 3, 2) AS part, CASE WHEN i % 11 > 0 THEN (hash(i) % 200000)::INT - 50000 END AS number,
                 CASE WHEN i % 3 < 2 AND i % 7 > 0 THEN exp((hash(i, 1) % 100000) / 5000) END AS skewed,
                 ((hash(i, 2) % 5000) / 100)::DECIMAL(9, 2) AS price, 'kind ' || i % 40 AS kind,
                 TIMESTAMP '2026-01-01' + to_seconds(hash(i, 3) % 400000) AS seen,
                 'label ' || i AS label, 'note ' || i % 999 AS note, 'tag ' || i % 9 AS tag
          FROM range(800000) t(i)"""


@pytest.fixture(scope="module")
def large(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("large")
    (folder / "large_groups").mkdir()
    for part in range(8):
        duckdb.execute(f"COPY (FROM ({ROWS}) WHERE id // 100000 = {part}) TO '{folder}/large_groups/{part}.parquet'")
    cluster.query("DROP TABLE IF EXISTS large_groups")
    cluster.load_folders(folder)
    return Reference(folder)


def plan_of(cluster, sql):
    return "\n".join(line for (line,) in cluster.query(f"EXPLAIN {sql}"))


def digest(call, source="large_groups"):
    """Ties each result to its row."""
    return f"SELECT count(x), sum(x::numeric(38, 2) * (id % 1000)) FROM (SELECT id, {call} AS x FROM {source}) t"


@pytest.mark.parametrize("call", [
    "sum(price) OVER (PARTITION BY part)",
    "count(DISTINCT number) FILTER (WHERE price > 1) OVER (PARTITION BY kind, part)",
    "max(number) OVER ()",
])
def test_an_aggregate_of_whole_partitions_sorts_nothing(cluster, large, call):
    assert "Sort" not in plan_of(cluster, digest(call))
    check_answer(large, digest(call), cluster.query(digest(call)))


@pytest.mark.parametrize("call, source", [
    ("sum(price) OVER (ORDER BY seen)", "large_groups"),
    ("sum(number) FILTER (WHERE id % 5000 = 0) OVER (ORDER BY skewed DESC NULLS FIRST, id ROWS UNBOUNDED PRECEDING)", "large_groups"),
    ("rank() OVER (PARTITION BY part ORDER BY number NULLS FIRST)", "large_groups"),
    ("row_number() OVER (ORDER BY price DESC, id)", "(SELECT * FROM large_groups JOIN (SELECT DISTINCT kind FROM large_groups) k USING (kind)) j"),
    ("min(number) OVER (ORDER BY skewed NULLS LAST) + count(number) OVER (ORDER BY skewed NULLS LAST)", "large_groups"),
])
def test_a_running_total_is_cut_into_ranges(cluster, large, call, source):
    assert "_order_bucket" in plan_of(cluster, digest(call, source))
    check_answer(large, digest(call, source), cluster.query(digest(call, source)))


@pytest.mark.parametrize("sql", [
    "SELECT part, percentile_cont(0.5) WITHIN GROUP (ORDER BY skewed), percentile_disc(0.999) WITHIN GROUP (ORDER BY number),"
    " count(*), stddev(skewed) FROM large_groups GROUP BY 1",
    "SELECT kind, percentile_cont(0) WITHIN GROUP (ORDER BY skewed), percentile_cont(1) WITHIN GROUP (ORDER BY skewed),"
    " percentile_cont(0.37) WITHIN GROUP (ORDER BY number DESC) FILTER (WHERE price > 10) FROM large_groups GROUP BY 1",
    "SELECT percentile_disc(0.25) WITHIN GROUP (ORDER BY seen), median(skewed) FROM large_groups",
    "SELECT median(skewed) FROM large_groups WHERE id % 2 < 0",
])
def test_percentiles_of_large_groups_are_selected(cluster, large, sql):
    assert "_order_bucket" in plan_of(cluster, sql)
    check_answer(large, sql, cluster.query(sql))


@pytest.mark.parametrize("sql", [
    "SELECT kind, stddev(price) FROM large_groups GROUP BY 1 HAVING median(number) > 50000",
    "SELECT count(*), sum(id) FROM (SELECT id, sum(price) OVER (PARTITION BY kind) AS total FROM large_groups) t WHERE total > 500000",
    "SELECT count(*), sum(total) FROM (SELECT id, sum(price) OVER (PARTITION BY kind) AS total FROM large_groups) t WHERE id < 5",
    "SELECT count(*), max(total) FROM (SELECT id, sum(price) OVER (ORDER BY seen) AS total FROM large_groups) t WHERE id < 5",
])
def test_a_filter_above_a_plan_in_two_passes_still_applies(cluster, large, sql):
    assert "Inner join" in plan_of(cluster, sql)
    check_answer(large, sql, cluster.query(sql))


def operators_of(connection, sql):
    [(document,)] = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}").fetchall()
    return [operator | {"tasks": stage["tasks"]} for stage in json.loads(document)["stages"] for operator in stage["operators"]]


@pytest.mark.parametrize("rest", ["ORDER BY skewed DESC NULLS LAST, id LIMIT 10", "ORDER BY number NULLS FIRST, id LIMIT 5",
                                  "WHERE price = 1 ORDER BY seen, id LIMIT 500 OFFSET 20", "WHERE id % 2 < 0 ORDER BY seen LIMIT 1"])
def test_a_top_n_of_wide_rows_reads_its_key_first(cluster, large, rest):
    sql = f"SELECT * FROM large_groups {rest}"
    with cluster.connect() as connection:
        scans = [each["description"] for each in operators_of(connection, sql) if each["description"].startswith("Scan")]
    assert len(scans) == 2 and "kind" not in scans[0], scans
    check_answer(large, sql, cluster.query(sql))


def test_keys_that_are_too_many_to_broadcast_make_a_bloom_filter(cluster, large):
    sql = "SELECT count(*), sum(a.number), max(a.note) FROM large_groups a JOIN large_groups b ON a.label = b.label WHERE b.kind = 'kind 7'"
    with cluster.connect() as connection:
        connection.execute("SET crossdock.broadcast_bytes = '256kB'; SET crossdock.task_bytes = '8MB'")
        [tested] = [each for each in operators_of(connection, sql) if each["description"].startswith("Semi join") and "_bloom" in each["description"]]
        assert 20_000 <= tested["rows"] < 80_000
        check_answer(large, sql, connection.execute(sql).fetchall())


def test_the_tasks_on_a_worker_share_a_broadcast_hash_table(start_cluster):
    cluster = start_cluster(workers=1, cores=4)
    sql = """SELECT count(*), sum(n) FROM generate_series(1, 40000000) a(i)
             JOIN (SELECT j * 3 AS j, max(j) AS n FROM generate_series(1, 300000) s(j) GROUP BY 1) b ON i = j"""
    with cluster.connect() as connection:
        assert connection.execute(sql).fetchall() == [(300_000, 300_000 * 300_001 // 2)]
        operators = operators_of(connection, sql)
    build_side = max((each for each in operators if each["description"].startswith("Stage")), key=lambda each: each["tasks"])
    assert build_side["tasks"] >= 4 and 300_000 <= build_side["rows"] < 300_000 * build_side["tasks"]


@pytest.mark.parametrize("sql, is_semi", [
    ("SELECT count(DISTINCT a.id) FROM large_groups a JOIN large_groups b ON a.number = b.number AND a.kind <> b.kind", True),
    ("SELECT count(a.id) FROM large_groups a JOIN large_groups b ON a.number = b.number AND a.kind <> b.kind", False),
])
def test_a_join_whose_duplicates_do_not_matter_is_a_semi_join(cluster, large, sql, is_semi):
    assert ("Semi join" in plan_of(cluster, sql)) == is_semi
    check_answer(large, sql, cluster.query(sql))


def test_a_key_that_follows_from_another_is_computed_after_grouping(cluster, large):
    sql = "SELECT 'all', kind, upper(kind), sum(number), count(*), sum(id * 10000000000) FROM large_groups GROUP BY 1, 2, 3"
    assert "ggregate by kind:" in plan_of(cluster, sql)
    check_answer(large, sql, cluster.query(sql))
