"""What `EXPLAIN ANALYZE` and `system.operators` say about each operator."""
import json

import pytest

ROWS = 400_000
JOIN = """SELECT d.label, sum(f.amount) FROM profiled_facts f JOIN profiled_labels d ON f.kind = d.kind
          WHERE f.amount % 10 = 0 GROUP BY 1 ORDER BY 2"""


@pytest.fixture(scope="module")
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE IF NOT EXISTS profiled_facts AS"
                           f" SELECT i AS amount, i % 7 AS kind FROM generate_series(1, {ROWS}) t(i)")
        connection.execute("CREATE TABLE IF NOT EXISTS profiled_labels AS"
                           " SELECT i AS kind, 'label ' || i % 3 AS label FROM generate_series(0, 6) t(i)")
        yield connection


def analyze(connection, sql):
    [(document,)] = connection.execute(f"EXPLAIN (ANALYZE, FORMAT JSON) {sql}").fetchall()
    return json.loads(document)


def find(profile, start):
    return next(operator for stage in profile["stages"] for operator in stage["operators"]
                if operator["description"].startswith(start))


def test_each_operator_counts_its_own_rows(connection):
    profile = analyze(connection, JOIN)
    scan = find(profile, "Scan public.profiled_facts")
    assert (scan["input_rows"], scan["rows"]) == (ROWS, ROWS // 10)
    assert scan["input_bytes"] > 0 and scan["seconds"] > 0 and scan["estimated_rows"] > 0
    assert find(profile, "Inner join")["peak_memory_bytes"] > 0
    assert profile["stages"][-1]["operators"][0]["rows"] == profile["rows"] == 3
    listed = connection.execute("SELECT description, output_rows FROM system.operators WHERE query_id = %s"
                                " ORDER BY stage, operator", [profile["query_id"]]).fetchall()
    assert listed == [(each["description"], each["rows"]) for stage in profile["stages"] for each in stage["operators"]]


def test_columns_keep_their_names_from_stage_to_stage(cluster, connection):
    with cluster.connect() as small_tasks:
        small_tasks.execute("SET crossdock.task_bytes = '64kB'")
        sql = "SELECT amount % 5, sum(amount) FROM (SELECT amount FROM profiled_facts UNION ALL SELECT kind FROM profiled_facts) t GROUP BY 1 ORDER BY 2"
        plan = "\n".join(line for (line,) in small_tasks.execute(f"EXPLAIN ANALYZE {sql}"))
    assert "Final aggregate by (amount % 5): sum(amount)" in plan and "Sort: sum(amount)" in plan, plan


def test_a_spill_is_charged_to_the_operator_that_spilled(cluster):
    with cluster.connect() as connection:
        connection.execute("SET crossdock.first_attempt_bytes = '16MB'")
        # The window must hold its whole partition before it can give a row, and that alone is several times the grant.
        profile = analyze(connection, "SELECT sum(n), max(digest) FROM ("
                                      "  SELECT digest, ntile(7) OVER (PARTITION BY i % 1 ORDER BY digest) AS n"
                                      "  FROM (SELECT i, md5(i::text) AS digest FROM generate_series(1, 1000000) t(i)) t) t")
    spilled = {each["description"].split()[0] for stage in profile["stages"] for each in stage["operators"] if each["spilled_bytes"]}
    assert spilled == {"Sort:", "Window"}


def test_an_unknown_format_is_refused(connection):
    with pytest.raises(Exception, match="text and json"):
        connection.execute("EXPLAIN (FORMAT YAML) SELECT 1")
