"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
from contextlib import suppress

import psycopg
import pytest
from harness.clients import Wire, http, message, open_http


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


@pytest.mark.xfail(strict=False, reason="t1a in journal/open-bugs.md")
@pytest.mark.parametrize("way", ["http", "command"])  # HTTP is the control.
def test_t1a_a_submission_with_an_id_is_safe_to_repeat(start_cluster, way):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE totals AS SELECT 1 AS n")
    script = "DELETE FROM totals; INSERT INTO totals SELECT 2"
    expected = [(2,)] if submit(cluster, way, "nightly", script) else [(1,)]
    assert cluster.query("TABLE totals") == expected
    submit(cluster, way, "nightly", script)
    assert cluster.query("TABLE totals") == expected


@pytest.mark.xfail(strict=True, reason="t1b in journal/open-bugs.md")
@pytest.mark.parametrize("way", ["http", "command"])
def test_t1b_set_local_before_a_job_is_obeyed_or_refused(start_cluster, way):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE SCHEMA staging; CREATE TABLE staging.t AS SELECT 1 AS n; CREATE TABLE public.t AS SELECT 1 AS n")
    for job, words in enumerate(["SET", "SET LOCAL"]):  # The first is the control.
        submit(cluster, way, f"j{job}", f"{words} search_path = staging; DELETE FROM t")
        assert cluster.query("TABLE public.t") == [(1,)], words


@pytest.mark.xfail(strict=True, reason="t1c in journal/open-bugs.md")
def test_t1c_describing_a_portal_submits_no_job(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    for sql in "DELETE FROM t", "SUBMIT JOB AS DELETE FROM t":  # The first is the control.
        with Wire(cluster) as wire:
            wire.send(message(b"P", "", sql, bytes(2)), message(b"B", "", "", bytes(6)), message(b"D", b"P", ""), message(b"S"))
            wire.tags()
        settle(cluster)
        assert cluster.query("TABLE t") == [(1,)], sql


@pytest.mark.xfail(strict=False, reason="t1d in journal/open-bugs.md")
def test_t1d_a_string_that_fails_leaves_no_job_or_says_so(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    for sql in "DELETE FROM t", "SUBMIT JOB AS DELETE FROM t":  # The first is the control.
        warnings = []
        with cluster.connect() as connection, pytest.raises(psycopg.Error) as failure:
            connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))  # noqa: B023
            connection.execute(f"{sql}; SELECT 1 / 0")
        settle(cluster)
        assert warnings or cluster.query("TABLE t") == [(1,)], f"{sql}: {failure.value}"


@pytest.mark.xfail(strict=False, reason="t1e in journal/open-bugs.md")
def test_t1e_the_console_commits_nothing_after_a_query_that_fails(start_cluster):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    for rows in 100, 20_000_000:  # The first is the control.
        http(f"{cluster.http_url}/api/sql", ("admin", cluster.password),
             f"SET crossdock.task_bytes = 1000000; SELECT 1 / (n - {rows}) FROM generate_series(1, {rows}) s(n); DELETE FROM t")
        assert cluster.query("TABLE t") == [(1,)], rows
