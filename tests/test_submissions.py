"""Only the request to run a statement has an effect, and it has all of it or says what it left."""
from contextlib import suppress

import psycopg
import pytest
from harness.clients import Wire, flight, http, message, open_http


def settle(cluster):
    for job, in cluster.query("SELECT job_id FROM system.jobs"):
        with suppress(psycopg.Error):
            cluster.query(f"WAIT FOR JOB '{job}'")


def submit(cluster, way, job, sql):
    """Returns whether it was accepted, once every job has ended."""
    if way == "http":
        with open_http(f"{cluster.http_url}/api/jobs/{job}", ("admin", cluster.password), sql.encode(), method="PUT") as response:
            is_accepted = response.status == 200
    else:
        is_accepted = cluster.command("job", "submit", "--id", job, "--url", cluster.url(), sql).returncode == 0
    settle(cluster)
    return is_accepted


@pytest.mark.parametrize("way", ["http", "command"])  # HTTP is the control.
def test_a_submission_with_an_id_is_safe_to_repeat(start_cluster, way):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE totals AS SELECT 1 AS n")
    script = "DELETE FROM totals; INSERT INTO totals SELECT 2"
    expected = [(2,)] if submit(cluster, way, "nightly", script) else [(1,)]
    assert cluster.query("TABLE totals") == expected
    submit(cluster, way, "nightly", script)
    assert cluster.query("TABLE totals") == expected


@pytest.mark.parametrize("way", ["http", "command"])
def test_set_local_before_a_job_is_obeyed(start_cluster, way):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE SCHEMA staging; CREATE TABLE staging.t AS SELECT 1 AS n; CREATE TABLE public.t AS SELECT 1 AS n")
    for job, words in enumerate(["SET", "SET LOCAL"]):  # The first is the control.
        submit(cluster, way, f"j{job}", f"{words} search_path = staging; DELETE FROM t")
        assert (cluster.query("TABLE public.t"), cluster.query("TABLE staging.t")) == ([(1,)], []), words
        cluster.query("INSERT INTO staging.t VALUES (1)")


def test_describing_a_portal_submits_no_job(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    for sql in "DELETE FROM t", "SUBMIT JOB AS DELETE FROM t":  # The first is the control.
        with Wire(cluster) as wire:
            wire.send(message(b"P", "", sql, bytes(2)), message(b"B", "", "", bytes(6)), message(b"D", b"P", ""), message(b"S"))
            wire.tags()
        settle(cluster)
        assert cluster.query("TABLE t") == [(1,)], sql


def test_a_string_that_fails_leaves_no_job_or_says_so(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    for sql in "DELETE FROM t", "SUBMIT JOB AS DELETE FROM t":  # The first is the control.
        warnings = []
        with cluster.connect() as connection, pytest.raises(psycopg.Error) as failure:
            connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))  # noqa: B023
            connection.execute(f"{sql}; SELECT 1 / 0")
        settle(cluster)
        assert warnings or cluster.query("TABLE t") == [(1,)], f"{sql}: {failure.value}"


def test_the_console_commits_nothing_after_a_query_that_fails(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    for rows in 100, 20_000_000:  # The first is the control.
        http(f"{cluster.http_url}/api/sql", ("admin", cluster.password),
             f"SET crossdock.task_bytes = 1000000; SELECT 1 / (n - {rows}) FROM generate_series(1, {rows}) s(n); DELETE FROM t")
        assert cluster.query("TABLE t") == [(1,)], rows


def test_describing_a_fetch_leaves_its_cursor_as_it_was(start_cluster):
    cluster = start_cluster(workers=1)
    with Wire(cluster) as wire:
        wire.send(message(b"Q", "BEGIN; DECLARE c CURSOR FOR VALUES (1), (2)"))
        wire.tags()
        wire.send(message(b"P", "", "FETCH 1 FROM c", bytes(2)), message(b"B", "", "", bytes(6)), message(b"D", b"P", ""), message(b"S"))
        assert wire.tags() == "12T"
        wire.send(message(b"Q", "FETCH ALL FROM c"))
        assert wire.tags() == "TDDC"


def test_a_held_cursor_that_fails_undoes_its_transaction(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT n::int AS n FROM generate_series(1, 300000) s(n)")
    with cluster.connect() as connection:
        connection.execute("BEGIN; INSERT INTO t VALUES (0); DECLARE c CURSOR WITH HOLD FOR SELECT 1 / n FROM t")
        with pytest.raises(psycopg.errors.DivisionByZero):
            connection.execute("COMMIT")
        assert cluster.value("SELECT min(n) FROM t") == 1
        connection.execute("BEGIN; INSERT INTO t VALUES (0); DECLARE c CURSOR WITH HOLD FOR SELECT n FROM t ORDER BY n")
        rows = connection.execute("FETCH 3 FROM c").fetchall()
        connection.execute("COMMIT")
        assert rows + connection.execute("FETCH ALL FROM c").fetchall() == [(n,) for n in range(300001)]


def test_a_ticket_that_is_redeemed_twice_submits_one_job(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    with flight(cluster) as connection, connection.cursor() as cursor:
        [ticket], _ = cursor.adbc_execute_partitions("SUBMIT JOB AS INSERT INTO t SELECT 2")
        for _ in range(2):
            cursor.adbc_read_partition(ticket)
            assert len(cursor.fetchall()) == 1
    settle(cluster)
    assert cluster.query("SELECT n FROM t ORDER BY n") == [(1,), (2,)]


def test_a_held_cursor_streams_if_its_transaction_changes_nothing(start_cluster):
    with start_cluster(workers=1, coordinator_options=["--client-memory", "256MiB"]).connect() as connection:
        connection.execute("CREATE TEMP TABLE earlier AS SELECT 1 AS n")
        connection.execute("BEGIN; DECLARE c CURSOR WITH HOLD FOR SELECT * FROM generate_series(1, 50000000); COMMIT")
        assert len(connection.execute("FETCH 3 FROM c").fetchall()) == 3
