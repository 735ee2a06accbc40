"""A statement that goes on after a failover reads exactly what it read before. Or else it fails, or reads only the present."""
import threading

import psycopg
import pyarrow as pa
import pytest
from harness import Reading, Running, wait_until
from harness.clients import new_user
from harness.exchange import SMALL_TASKS
from harness.failover import crash_before_any_task, fail_over, long_query
from lake.parties import error_of

# In every committed state, each row of `facts` has its day in what the statement finds as `kept` or as `days`.
TABLES = """CREATE SCHEMA first;
            CREATE TABLE orders AS SELECT 1 AS id;
            CREATE TABLE facts AS SELECT 1 AS day;
            CREATE TABLE days AS SELECT 1 AS day;
            CREATE TABLE later_days AS SELECT 2 AS day;
            CREATE VIEW inner_view AS SELECT day FROM days;
            CREATE VIEW kept AS SELECT day FROM inner_view"""
CHANGES = {
    "view": ("kept", "CREATE OR REPLACE VIEW kept AS SELECT day FROM later_days"),
    "inner view": ("kept", "CREATE OR REPLACE VIEW inner_view AS SELECT day + 1 AS day FROM days"),
    "view to table": ("kept", "DROP VIEW kept; ALTER TABLE later_days RENAME TO kept"),
    "earlier table": ("days", "CREATE TABLE first.days (day int); INSERT INTO first.days VALUES (2)"),
    "earlier view": ("days", "CREATE VIEW first.days AS SELECT 2 AS day"),
}
ENDLESS = "SELECT count(*) FROM generate_series(1, 10000000000000) AS s(n) WHERE n % 7 = 9"


def submit_and_hold(cluster, sql):
    """Returns once the job has pinned its tables. It cannot end, since the only worker is dead."""
    cluster.workers[0].kill()
    cluster.give_up_workers()
    with cluster.connect(options="-c search_path=first,public") as connection:
        connection.execute(f"SUBMIT JOB 'job' AS {sql}")
    wait_until(lambda: cluster.query("SELECT 1 FROM system.jobs JOIN system.stages USING (query_id)"), "the job to pin its tables")


@pytest.mark.parametrize("source, change", CHANGES.values(), ids=CHANGES)
def test_a_job_starts_over_if_a_name_leads_elsewhere(start_cluster, source, change):
    cluster = start_cluster(workers=1)
    cluster.query(TABLES)
    submit_and_hold(cluster, f"DELETE FROM orders WHERE EXISTS (SELECT FROM facts WHERE day NOT IN (SELECT day FROM {source}))")
    cluster.query(f"{change}; TRUNCATE facts; INSERT INTO facts VALUES (2)")
    fail_over(cluster).query("WAIT FOR JOB 'job'")
    assert cluster.query("TABLE orders") == [(1,)]


@pytest.mark.parametrize("command", ["SELECT id", "DELETE"])
@pytest.mark.parametrize("case", ["inner view", "earlier table"])
def test_a_statement_is_not_resumed_if_a_name_leads_elsewhere(start_cluster, command, case):
    source, change = CHANGES[case]
    cluster = start_cluster(workers=1)
    cluster.query(TABLES)
    sql = f"{command} FROM orders WHERE id > ({ENDLESS}) AND EXISTS (SELECT FROM facts WHERE day NOT IN (SELECT day FROM {source}))"
    with cluster.connect(options="-c search_path=first,public -c statement_timeout=90s") as first:
        Reading(cluster, sql, connection=first)
        query = long_query(cluster)
        fail_over(cluster).query(f"{change}; TRUNCATE facts; INSERT INTO facts VALUES (2)")
        first.close()
    with pytest.raises(psycopg.errors.SerializationFailure):
        cluster.query(f"RESUME QUERY '{query}'")


def test_an_insert_is_resumed_after_a_version_of_its_target_has_expired(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1::bigint AS n")
    first_metadata = [path for path in cluster.table_files() if path.name.endswith("metadata.json")]
    Running(cluster, f"INSERT INTO t {ENDLESS}")
    query = long_query(cluster)
    cluster.query("INSERT INTO t VALUES (2)")
    cluster.query("CALL expire_versions(t, 1)")
    wait_until(lambda: not all(path.exists() for path in first_metadata), "the version to expire")
    resumed = Running(fail_over(cluster), f"RESUME QUERY '{query}'")
    running = "SELECT 1 FROM system.queries JOIN system.stages USING (query_id) WHERE sql LIKE 'INSERT%%' AND query_id <> %s"
    wait_until(lambda: resumed.is_done() or cluster.query(running, [query]), "the statement to go on")
    wait_until(lambda: resumed.is_done() or resumed.cancel(), "the cancel", interval_s=0.5)
    assert resumed.error.sqlstate == "57014"


@pytest.mark.parametrize("change", ["DROP TABLE t; CREATE TABLE t (id int, card text)", "ALTER TABLE t DROP COLUMN card, ADD COLUMN note text"])
def test_an_insert_is_not_resumed_if_its_target_was_replaced(start_cluster, change):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (id int, card text); CREATE TABLE staged AS SELECT 1 AS id, '4111' AS card")
    query = crash_before_any_task(cluster, "INSERT INTO t SELECT id, upper(card) FROM staged")
    cluster.query(change)
    with pytest.raises(psycopg.errors.SerializationFailure):
        cluster.query(f"RESUME QUERY '{query}'")
    assert cluster.query("TABLE t") == []


def test_a_resumed_query_is_described_with_the_columns_that_it_had_pinned(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query(TABLES)
    Running(cluster, f"SELECT * FROM orders WHERE id > ({ENDLESS})")
    query = long_query(cluster)
    fail_over(cluster).query("ALTER TABLE orders ADD COLUMN note text")
    with cluster.connect() as connection:
        connection.pgconn.prepare(b"resumed", f"RESUME QUERY '{query}'".encode())
        assert connection.pgconn.describe_prepared(b"resumed").nfields == 1


def test_a_job_keeps_its_versions_through_changes_that_leave_its_names_alone(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query(f"{TABLES}; CREATE VIEW of_orders AS SELECT id FROM orders")
    submit_and_hold(cluster, "CREATE OR REPLACE TABLE public.orders AS SELECT facts.day * 10 + kept.day AS id FROM facts, kept")
    cluster.query("TRUNCATE facts, days; COMMENT ON VIEW kept IS 'a'; CREATE TABLE first.other (n int)")
    fail_over(cluster).query("WAIT FOR JOB 'job'")
    assert cluster.query("TABLE orders") == [(11,)]


@pytest.mark.parametrize("listing", ["information_schema.columns WHERE column_name = 'day'", "pg_class WHERE reltuples > 0"])
@pytest.mark.parametrize("change", ["CREATE TABLE unrelated (n int)", "DROP TABLE later_days"])
def test_a_job_that_lists_the_tables_keeps_its_versions_when_others_come_and_go(start_cluster, listing, change):
    cluster = start_cluster(workers=1)
    cluster.query(TABLES)
    submit_and_hold(cluster, f"CREATE TABLE public.copy AS SELECT day FROM facts WHERE EXISTS (SELECT FROM {listing})")
    cluster.query(f"TRUNCATE facts; {change}")
    fail_over(cluster).query("WAIT FOR JOB 'job'")
    assert cluster.query("TABLE copy") == [(1,)]


def test_a_statement_that_has_waited_for_its_turn_looks_its_names_up_again(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query(TABLES)
    rival = Running(cluster, f"DELETE FROM orders WHERE id < ({ENDLESS})")
    long_query(cluster)
    sql = "DELETE FROM orders WHERE EXISTS (SELECT FROM facts WHERE day NOT IN (SELECT day FROM days))"
    waiting = Reading(cluster, sql, connection=cluster.connect(options="-c search_path=first,public"))
    wait_until(lambda: cluster.query("SELECT 1 FROM system.queries WHERE sql = %s", [sql]), "the statement to wait")
    cluster.query("CREATE TABLE first.days AS SELECT 2 AS day; UPDATE facts SET day = 2")
    rival.cancel()
    waiting.read_all()
    assert waiting.complete and cluster.query("TABLE orders") == [(1,)]


def test_a_job_that_refreshes_another_users_view_keeps_its_versions(start_cluster):
    cluster = start_cluster(workers=1)
    with cluster.connect(*new_user(cluster, "write")) as connection:
        connection.execute("CREATE TABLE source AS SELECT 0 AS x; CREATE MATERIALIZED VIEW copy AS SELECT x FROM source")
    cluster.query("UPDATE source SET x = 1")
    submit_and_hold(cluster, "REFRESH MATERIALIZED VIEW copy")
    cluster.query("TRUNCATE source")
    fail_over(cluster).query("WAIT FOR JOB 'job'")
    assert cluster.query("TABLE copy") == [(1,)]


def test_a_resumed_query_keeps_the_random_values_that_its_client_has_seen(start_cluster):
    cluster, rows = start_cluster(cores=1), 600_000
    cluster.query(f"SET crossdock.task_bytes = 131072; CREATE TABLE facts AS SELECT n::bigint FROM generate_series(1, {rows}) AS s(n)")
    client = Reading(cluster, "SELECT n, random(), repeat(md5(n::text), 8) FROM facts", SMALL_TASKS)
    while len(client.rows) < rows // 4:
        assert client.read_some()
    query = long_query(cluster)
    # The checkpoint may not know of the tasks that these come from.
    while len(client.rows) < rows * 2 // 3:
        assert client.read_some()
    after = {n: (drawn, steady) for n, drawn, steady in fail_over(cluster).query(f"RESUME QUERY '{query}'")}
    assert len(after) == rows
    assert all(after[int(n)][1] == steady for n, _, steady in client.rows)
    assert sum(after[int(n)][0] != float(drawn) for n, drawn, _ in client.rows) == 0


def run_job(lake, name, sql, crashes, meanwhile=lambda: None):
    """Runs a job, and if it `crashes`, restarts the coordinator while the job reads its first data file. Returns its error, or `None`."""
    is_reading, may_go_on = threading.Event(), threading.Event()

    def hold(_):
        is_reading.set()
        may_go_on.wait(60)

    lake.files.always(lambda request: request.method == "GET" and ".parquet" in request.path and not may_go_on.is_set(), hold)
    lake.cluster.query(f"SUBMIT JOB '{name}' AS {sql}")
    assert is_reading.wait(30)
    if crashes:
        lake.cluster.coordinator.kill()
        meanwhile()
    may_go_on.set()
    return error_of(lake.cluster.restore(), f"WAIT FOR JOB '{name}'")


def test_a_job_reads_the_same_columns_of_an_attached_table_after_a_crash(lake):
    for name, crashes in ("control", False), ("t", True):
        rows = pa.table({"id": [1], "dropped": ["gone"]})
        lake.theirs.create_table(f"sales.{name}", rows.schema).append(rows)
        lake.cluster.query(f"ALTER TABLE lake.sales.{name} DROP COLUMN dropped, ADD COLUMN note text")
        lake.cluster.query(f"CREATE TABLE {name} (id bigint, note text)")
        assert not run_job(lake, name, f"INSERT INTO {name} SELECT * FROM lake.sales.{name}", crashes)
        assert lake.cluster.query(f"TABLE {name}") == lake.cluster.query(f"TABLE lake.sales.{name}") == [(1, None)], name


def test_a_job_starts_over_if_its_attached_table_was_replaced(lake):
    lake.make([1], "sales.control")
    assert not run_job(lake, "control", "CREATE TABLE control AS SELECT n FROM lake.sales.control", True)

    def replace():
        lake.theirs.drop_table("sales.t")
        lake.make([2])

    lake.make([1])
    assert run_job(lake, "copy", "CREATE TABLE copy AS SELECT n FROM lake.sales.t", True, replace) is None
    assert lake.cluster.query("TABLE copy") == [(2,)]


def test_a_job_keeps_the_columns_and_the_emptiness_of_attached_tables_that_change_in_a_crash(lake):
    lake.make([1])
    lake.theirs.create_table("sales.empty", pa.schema([("n", pa.int64())]))

    def change():
        lake.theirs.load_table("sales.empty").append(pa.table({"n": [2]}))
        lake.theirs.load_table("sales.t").update_schema().rename_column("n", "renamed").commit()

    assert run_job(lake, "copy", "CREATE TABLE copy AS SELECT n FROM lake.sales.t UNION ALL SELECT n FROM lake.sales.empty", True, change) is None
    assert lake.cluster.query("TABLE copy") == [(1,)]


# What happens to the target of an INSERT, and its rows in the end. The job has pinned row 1, and reads row 2 if it starts over.
TARGET_CHANGES = {
    "replaced column": (["ALTER TABLE lake.sales.t DROP COLUMN card, ADD COLUMN note text"], [(2, "new")]),
    "replaced table": (["DROP TABLE lake.sales.t", "CREATE TABLE lake.sales.t (id int, card text)"], [(2, "new")]),
    "added column": (["ALTER TABLE lake.sales.t ADD COLUMN note text"], [(1, "4111", None)]),
    "added row": ([], [(1, "4111"), (3, "theirs")]),
}


def with_staged_row(cluster):
    cluster.query("CREATE TABLE lake.sales.t (id int, card text)")
    cluster.query("CREATE TABLE staged AS SELECT 1 AS id, '4111' AS card")
    return cluster


@pytest.mark.parametrize("case", TARGET_CHANGES)
def test_a_job_puts_pinned_values_only_into_the_attached_columns_that_they_were_meant_for(lake, case):
    cluster, (changes, rows) = with_staged_row(lake.cluster), TARGET_CHANGES[case]
    submit_and_hold(cluster, "INSERT INTO lake.sales.t SELECT * FROM staged")
    for change in "TRUNCATE staged; INSERT INTO staged VALUES (2, 'new')", *changes:
        cluster.query(change)
    if case == "added row":
        lake.theirs.load_table("sales.t").append(pa.table({"id": pa.array([3], pa.int32()), "card": ["theirs"]}))
    fail_over(cluster).query("WAIT FOR JOB 'job'")
    assert cluster.query("SELECT * FROM lake.sales.t ORDER BY id") == rows


def test_an_insert_is_not_resumed_if_a_column_of_its_attached_target_was_replaced(lake):
    cluster = with_staged_row(lake.cluster)
    query = crash_before_any_task(cluster, "INSERT INTO lake.sales.t SELECT id, upper(card) FROM staged")
    cluster.query("ALTER TABLE lake.sales.t DROP COLUMN card, ADD COLUMN note text")
    with pytest.raises(psycopg.errors.SerializationFailure):
        cluster.query(f"RESUME QUERY '{query}'")
    assert cluster.query("TABLE lake.sales.t") == []
