"""Aggregates on a cluster: exact however the work is divided, and refused when one value cannot fit."""
import math
from hashlib import md5

import psycopg
import pytest


def test_float_statistics_have_the_same_bits_however_rows_are_divided(cluster, reference):
    query = """SELECT sum(shock_g), avg(shock_g), stddev(temperature_c), corr(temperature_c, humidity_pct)
               FROM sensor_readings"""
    answers = set()
    with cluster.connect() as connection:
        for task_bytes in (10_000, 300_000, 1_000_000_000):
            connection.execute(f"SET crossdock.task_bytes = {task_bytes}")
            answers.add(connection.execute(query).fetchone())
        shuffled = query.replace("sensor_readings", "(SELECT * FROM sensor_readings ORDER BY random() LIMIT 9999999) t")
        answers.add(connection.execute(shuffled).fetchone())
    (answer,) = answers
    assert answer[0] == math.fsum(shock for (shock,) in reference.rows("SELECT shock_g FROM sensor_readings"))
    assert answer == pytest.approx(reference.rows(query)[0], rel=1e-9)  # DuckDB rounds at every step.


def test_distinct_lists_are_merged_in_order(cluster, reference):
    query = """SELECT depot_id, string_agg(DISTINCT event_type, ',' ORDER BY event_type DESC)
               FROM events GROUP BY depot_id ORDER BY depot_id"""
    reference.check(query, cluster.query(query))


def test_approximate_answers_are_close_and_the_same_however_rows_are_divided(cluster):
    query = "SELECT approx_count_distinct(order_id), approx_median(order_id), approx_quantile(depot_id, 0.9) FROM events"
    answers = set()
    with cluster.connect() as connection:
        for task_bytes in (10_000, 1_000_000_000):
            connection.execute(f"SET crossdock.task_bytes = {task_bytes}")
            answers.add(connection.execute(query).fetchone())
        answers.add(connection.execute(query.replace("events", "(SELECT * FROM events ORDER BY random() LIMIT 9999999) t")).fetchone())
        assert "sketch.percentile" in str(connection.execute(f"EXPLAIN {query}").fetchall())
    (answer,) = answers
    [exact] = cluster.query("SELECT count(DISTINCT order_id), median(order_id), quantile_cont(depot_id, 0.9) FROM events")
    assert exact[0] > 2048
    assert answer == pytest.approx(exact, rel=0.03)


def test_a_group_larger_than_a_worker_has_a_median_but_not_a_list(start_cluster):
    cluster = start_cluster(workers=1, memory_mib=256)
    rows = "FROM generate_series(1, 8000000) t(n)"
    assert cluster.query(f"SELECT median(n), mode() WITHIN GROUP (ORDER BY n / 3) {rows}") == [(4000000.5, 1)]
    with pytest.raises(psycopg.errors.OutOfMemory, match="aggregation needs"):
        cluster.query(f"SELECT string_agg(repeat('x', 40), '') {rows}")
    assert cluster.value(f"SELECT count(*) {rows}") == 8000000
    cluster.check_no_node_crashed()


def test_texts_are_joined_in_the_order_of_a_large_union_of_sorted_branches(start_cluster):
    cluster = start_cluster(workers=1, memory_mib=512)
    cluster.query("CREATE TABLE t AS SELECT n::int AS a, md5(n::text) AS digest, n::float8 AS f FROM generate_series(1, 300000) s(n)")
    branches = " UNION ALL ".join(f"(SELECT digest FROM t ORDER BY {key})" for key in ["a DESC", "digest", "a % 1, a", "f"])
    digests = [md5(str(n).encode()).hexdigest() for n in range(1, 300001)]
    joined = ",".join(digests[::-1] + sorted(digests) + digests + digests)
    assert cluster.value(f"SELECT md5(string_agg(digest, ',')) FROM ({branches}) u") == md5(joined.encode()).hexdigest()


def test_lists_that_need_not_be_large_are_not(start_cluster):
    cluster = start_cluster(workers=1, memory_mib=256)
    rows = "FROM generate_series(1, 4000000) t(n)"
    assert cluster.value(f"SELECT (array_agg(n ORDER BY n DESC))[1] {rows}") == 4000000
    assert cluster.query(f"SELECT count(DISTINCT n), array_agg(n) FILTER (WHERE n = 7) {rows}") == [(4000000, [7])]
    assert cluster.value(f"SELECT count(*) {rows} WHERE n = ANY (ARRAY(SELECT n * 2 {rows}))") == 2000000


@pytest.mark.parametrize("step", [1, 10**12], ids=["bitmap", "bloom"])
def test_a_runtime_filter_leaves_no_incomplete_group_for_an_expression_to_fail_on(cluster, step):
    """The filter drops too little to test every batch, and the two rows of each key lie in different batches."""
    facts, keys = f"paired_rows_{step}", f"most_keys_{step}"
    cluster.query(f"CREATE TABLE {facts} AS SELECT i % 30000 * {step} AS k, 1 AS x FROM generate_series(0, 59999) i")
    cluster.query(f"CREATE TABLE {keys} AS SELECT i * {step} AS k FROM generate_series(0, 29999) i WHERE i % 10 <> 3")
    groups = f"SELECT k, sum(x) / (count(*) - 1) AS r FROM {facts} GROUP BY k"
    assert cluster.value(f"SELECT sum(r) FROM {keys} JOIN ({groups}) g USING (k)") == 54000
    cluster.query(f"DROP TABLE {facts}, {keys}")
