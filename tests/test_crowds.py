"""Many short queries: what they read, what they cache, and what happens when there are too many."""
import resource

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Reading, Running, require, wait_until

QUEUE = 1000


def rows_read(cluster, sql):
    return cluster.value("SELECT max(input_rows) FROM system.queries WHERE sql = %s", [sql])


@pytest.fixture(scope="session")  # as long as the shared cluster, or coming back to this file would make its tables twice
def log(cluster, tmp_path_factory):
    """A year in 40 files of 5 row groups, in the order of time. `who` is 999 only early in the year."""
    db, folder = duckdb.connect(), tmp_path_factory.mktemp("log")
    db.execute("SET TimeZone = 'UTC'; SET integer_division = true; SET default_null_order = 'nulls_last_on_asc_first_on_desc';"
               "CREATE TABLE crowd_log AS SELECT range AS id, TIMESTAMP '2026-01-01' + to_seconds(range * 77) AS moment,"
               " CASE WHEN range < 30 THEN 999 ELSE hash(range) % 500 END::int AS who, range / 7000 AS tied,"
               " CASE WHEN range NOT BETWEEN 200000 AND 203000 THEN range END AS holed FROM range(409600)")
    for number in range(40):
        db.execute(f"COPY (FROM crowd_log WHERE id / 10240 = {number}) TO '{folder}/{number}.parquet' (ROW_GROUP_SIZE 2048)")
    cluster.load("crowd_log", folder)
    return db


@pytest.mark.parametrize("condition", [
    "moment::date = '2026-03-04'", "date_trunc('day', moment) = '2026-03-04'", "extract(week FROM moment) = 10",
    "moment::text LIKE '2026-03-04%'", "moment + INTERVAL '1 month' BETWEEN '2026-02-28 06:00' AND '2026-02-28 07:00'",
    "DATE '2027-01-01' - moment::date < 3", "id / 1000 = 77", "id * 3 = 3000"])
def test_a_filter_on_a_function_of_a_column_reads_little(cluster, log, condition):
    sql = f"SELECT count(*), sum(who) FROM crowd_log WHERE {condition}"
    assert cluster.query(sql) == log.execute(sql).fetchall() != [(0, None)]
    assert rows_read(cluster, sql) < 20_000


@pytest.mark.parametrize("sql, most_rows", [
    ("SELECT min(moment), max(moment) FROM crowd_log", 5000),
    ("SELECT min(id), max(holed), count(*) FROM crowd_log", None),
    ("SELECT min(holed), max(holed) FILTER (WHERE who = 999) FROM crowd_log", None),
    ("SELECT max(moment) FROM crowd_log WHERE who = 7", 50_000),
    ("SELECT min(moment), max(id) FROM crowd_log WHERE who = 7", 100_000),
    ("SELECT min(moment), max(id) FROM crowd_log WHERE who = 999 OR tied = 3", None),
    ("SELECT id FROM crowd_log WHERE who = 7 ORDER BY moment DESC LIMIT 5", 60_000),
    ("SELECT id FROM crowd_log WHERE who = 7 ORDER BY moment LIMIT 5 OFFSET 60", 200_000),
    ("SELECT id FROM crowd_log WHERE who = 7 ORDER BY tied DESC, id LIMIT 5", 60_000),
    ("SELECT id FROM crowd_log WHERE who = 7 ORDER BY holed DESC NULLS FIRST, id LIMIT 12", 100_000),
    ("SELECT id FROM crowd_log WHERE who = 7 ORDER BY holed DESC NULLS LAST, id LIMIT 12", 100_000),
    ("SELECT id FROM crowd_log WHERE who = 7 ORDER BY moment DESC LIMIT 700", None),
    ("SELECT id FROM crowd_log WHERE who % 1000 = 999 ORDER BY moment DESC LIMIT 5", None)])
def test_the_first_rows_that_pass_a_filter_are_found_without_reading_the_rest(cluster, log, sql, most_rows):
    assert Running(cluster, sql, {"crossdock.task_bytes": 1 << 16}).rows() == log.execute(sql).fetchall()
    assert most_rows is None or rows_read(cluster, sql) < most_rows


def test_a_limit_stops_the_scan(cluster, log):
    sql = "SELECT id FROM crowd_log WHERE who < 100 LIMIT 5"
    assert len(Running(cluster, sql, {"crossdock.task_bytes": 1 << 16}).rows()) == 5
    assert rows_read(cluster, sql) < 50_000


def test_a_short_query_takes_few_tasks_and_never_touches_the_spool(cluster, log):
    sql = "SELECT who % 3, count(*) FROM crowd_log JOIN depots ON who = depot_id WHERE moment < '2026-01-09' GROUP BY 1"
    assert len(cluster.query(sql)) == 3
    assert cluster.query("SELECT tasks, spooled_bytes FROM system.queries WHERE sql = %s", [sql]) == [(1, 0)]


def test_cached_columns_are_given_up_before_any_task_is_stopped(start_cluster, tmp_path):
    cluster, parts, rows = start_cluster(workers=1, memory_mib=768), 20, 1_000_000
    for part in range(parts):
        pq.write_table(pa.table({"n": pa.repeat(part, rows), "x": pa.repeat(float(part), rows)}), tmp_path / f"{part}.parquet", compression="zstd",
                       use_dictionary=False, row_group_size=rows)
    cluster.load("parts", tmp_path)
    [worker] = cluster.workers
    empty = worker.peak_memory()

    def is_cached():
        for part in range(parts):
            assert cluster.value(f"SELECT sum(x) FROM parts WHERE n = {part}") == part * rows
        return worker.peak_memory() > empty + parts * rows * 8

    wait_until(is_cached, "the columns to be cached")
    # Nothing is reserved inside a call, so only the ceiling can make room for this.
    texts = ", ".join(f"reverse(substr(text, {start}))" for start in range(1, 73))
    sql = f"SELECT length(greatest({texts})) FROM (SELECT repeat('12345678', 1000000 + n::int) AS text FROM (SELECT n FROM parts WHERE n = 0 LIMIT 1) one) t"
    assert cluster.value(sql) > 7_000_000
    assert "gave up cached columns" in worker.log()
    assert cluster.value("SELECT count(*) FROM system.tasks WHERE error IS NOT NULL AND state = 'failed'") == 0


def test_a_full_queue_refuses_at_once_lets_another_user_in_and_is_then_served(start_cluster, harrowgate):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    require(most_files > 2 * QUEUE, "room for a thousand connections")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster, sql = start_cluster(workers=1), "SELECT count(*) FROM depots WHERE depot_id % 2 = 0"
    cluster.load("depots", harrowgate / "depots")
    cluster.query("CREATE USER other PASSWORD 'her-own-password'")
    connections = [cluster.connect() for _ in range(QUEUE)]
    cluster.workers[0].kill()
    cluster.wait_for_workers(0)
    crowd = [Reading(cluster, sql, connection=connection) for connection in connections]
    wait_until(lambda: cluster.value("SELECT count(*) FROM system.queries WHERE state = 'queued'") == QUEUE, "a full queue")

    with pytest.raises(psycopg.errors.TooManyConnections, match="the queue is full"):
        cluster.query(sql)
    other = Reading(cluster, sql, connection=cluster.connect("other", "her-own-password"))
    crowd[0].connection.cancel_safe()
    assert crowd.pop(0).read_all().sqlstate == "57014"

    cluster.restore()
    assert all(query.read_all().rows == [(200,)] and query.complete for query in [other, *crowd])
