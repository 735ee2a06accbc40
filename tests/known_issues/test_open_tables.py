"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
from contextlib import suppress

import psycopg
import pyarrow.parquet as pq
import pytest
from harness import Running, wait_until
from harness.exchange import SMALL_TASKS
from harness.failover import DIGEST, SETTINGS, checkpoints, crash_half_done, with_numbers
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import CommitFailedException, RESTError, ValidationException

REFUSALS = CommitFailedException, RESTError, ValidationException


@pytest.fixture
def small(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    return start_cluster(workers=1)


def iceberg_catalog(cluster):
    login = {"type": "basic", "basic": {"username": "admin", "password": cluster.password}}
    # The catalog replaces these keys with its own.
    files = {"s3.endpoint": cluster.http_url, "s3.region": "us-east-1", "s3.access-key-id": "none", "s3.secret-access-key": "none"}
    return RestCatalog("crossdock", uri=f"{cluster.http_url}/iceberg", auth=login, **files)


def iceberg_table(cluster, name):
    return iceberg_catalog(cluster).load_table(f"public.{name}")


def run(cluster, *statements):
    """Runs each statement as a transaction of its own, and returns their warnings."""
    warnings = []
    with cluster.connect() as connection:
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        for statement in statements:
            connection.execute(statement)
    return warnings


def files_holding(cluster, word):
    found = []
    for path in cluster.table_files():
        with suppress(FileNotFoundError):
            if path.stat().st_size > 20_000 and path.suffix == ".parquet":  # one of the table `numbers`
                continue
            if word in (str(pq.read_table(path).to_pylist()) if path.suffix == ".parquet" else path.read_bytes().decode("latin-1")):
                found.append(path.name)
    return found


# `a` and `b` add up to 100 in every state that is ever committed.
ACCOUNTS = "DROP TABLE IF EXISTS a, b, b_old; CREATE TABLE a AS SELECT 100 AS x; CREATE TABLE b AS SELECT 0 AS x"
SLOW = f"(SELECT 1 FROM numbers WHERE n % 2 = 0 GROUP BY {DIGEST}) AS slow"
TOTAL = f"SELECT (SELECT sum(x) FROM a) + (SELECT sum(x) FROM b) AS total, count(*) AS n FROM {SLOW}"
REPLACE = "UPDATE a SET x = 60; CREATE OR REPLACE TABLE b AS SELECT 40 AS x"
SWAP = "UPDATE a SET x = 60; CREATE TABLE b_new AS SELECT 40 AS x; ALTER TABLE b RENAME TO b_old; ALTER TABLE b_new RENAME TO b"


def crash_twice_during(cluster, change):
    """Kills the coordinator while `change` of the table `t` writes its new rows, resumes it, and does that again.
    Returns the queries that the last coordinator offers to resume."""
    run(cluster, SETTINGS, """CREATE TABLE t WITH (sorted_by = 's', maintenance = 'off') AS
                              SELECT n::bigint, 0 AS v, md5(n::text) AS s FROM generate_series(1, 600000) AS g(n)""")

    def queries(state):
        return [id for id, in cluster.query("SELECT query_id FROM system.queries WHERE state = %s AND sql = %s", [state, change])]

    def next_checkpoint(earlier=None):
        """The worker stands still meanwhile, so that the query is a long one on any machine."""
        query = wait_until(lambda: [id for id in queries("running") if id != earlier], "the next query of the statement")[0]
        wait_until(lambda: cluster.query("SELECT 1 FROM system.tasks WHERE query_id = %s", [query]) or query in checkpoints(cluster), "a task")
        cluster.workers[0].pause()
        wait_until(lambda: query in checkpoints(cluster), "a checkpoint", timeout_s=20)
        cluster.workers[0].resume()
        return query

    def crash_during(statement):
        Running(cluster, statement, SMALL_TASKS)
        next_checkpoint(next_checkpoint())
        cluster.coordinator.kill()
        cluster.restore()
        return wait_until(lambda: queries("failed"), "the successor to list the query")

    [query] = crash_during(change)
    return crash_during(f"RESUME QUERY '{query}'")


@pytest.mark.xfail(strict=False, reason="tb8 in journal/open-bugs.md")
def test_tb8_one_update_can_be_resumed_only_once(small):
    for query in crash_twice_during(small, f"UPDATE t SET v = v + 1 WHERE {DIGEST} <> ''"):
        with suppress(psycopg.errors.UndefinedObject):
            run(small, f"RESUME QUERY '{query}'")
    assert small.query("SELECT DISTINCT v FROM t") == [(1,)]


def resume_a_reader_of(cluster, table, prepare):
    """Returns the connection, which is idle and has read the whole result."""
    Running(cluster, f"SELECT (SELECT max(note) FROM {table}), count(*) FROM {SLOW}", SMALL_TASKS)
    query = crash_half_done(cluster)
    connection = cluster.connect()
    connection.execute(f"RESUME QUERY '{query}'", prepare=prepare).fetchall()
    return connection


@pytest.mark.xfail(strict=False, reason="tb12 in journal/open-bugs.md")
def test_tb12_a_resumed_query_that_has_ended_keeps_no_erased_row(small):
    with_numbers(small)
    for name, prepare in ("control", False), ("prepared", True):
        run(small, f"CREATE TABLE {name} AS SELECT 'erase-{name}' AS note")
        with resume_a_reader_of(small, name, prepare):
            run(small, f"DELETE FROM {name}", f"CALL expire_versions({name}, 1)")
            wait_until(lambda: not files_holding(small, f"erase-{name}"), f"the row of {name} to be erased", timeout_s=65, interval_s=1)  # noqa: B023
