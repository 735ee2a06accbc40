"""Windows and percentiles over groups so large that the optimiser reads their input twice. The answers are DuckDB's."""
import duckdb
import pytest

from harness import Reference, check_answer

ROWS = """SELECT i AS id, nullif(i % 3, 2) AS part, CASE WHEN i % 11 > 0 THEN (hash(i) % 200000)::INT - 50000 END AS number,
                 CASE WHEN i % 3 < 2 AND i % 7 > 0 THEN exp((hash(i, 1) % 100000) / 5000) END AS skewed,
                 ((hash(i, 2) % 5000) / 100)::DECIMAL(9, 2) AS price, 'kind ' || i % 40 AS kind,
                 TIMESTAMP '2026-01-01' + to_seconds(hash(i, 3) % 400000) AS seen
          FROM range(800000) t(i)"""


@pytest.fixture(scope="module")
def large(cluster, tmp_path_factory):
    folder = tmp_path_factory.mktemp("large")
    (folder / "large_groups").mkdir()
    duckdb.execute(f"COPY ({ROWS}) TO '{folder}/large_groups/rows.parquet'")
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
