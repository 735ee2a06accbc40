"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest
import time
from contextlib import suppress

import psycopg
from harness import wait_until


def places_that_keep(cluster, word, tables=("audit", "jobs", "queries")):
    return [table for table in tables if word in str(cluster.query(f"TABLE system.{table}"))]


@pytest.mark.xfail(strict=True, reason="se2 in journal/open-bugs.md")
def test_se2_a_marked_secret_is_masked_to_its_end(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("SELECT 'host=h password=Ab1Control9'")
    cluster.query("SELECT 'host=h password=Ab1&Remainder9'")
    assert places_that_keep(cluster, "Control9") == []
    assert places_that_keep(cluster, "Remainder9") == []
    assert "Remainder9" not in cluster.coordinator.log()


@pytest.mark.xfail(strict=True, reason="se3 in journal/open-bugs.md")
def test_se3_an_ended_insert_job_keeps_no_value_in_its_error(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (a text)")
    for job, value in ("control", "'Control9'::int"), ("trigger", "'Private9'::regclass"):
        cluster.query(f"SUBMIT JOB '{job}' AS INSERT INTO t SELECT ({value})::text")
        with suppress(psycopg.Error):
            cluster.query(f"WAIT FOR JOB '{job}'")
    assert places_that_keep(cluster, "Control9", ["audit", "jobs"]) == []
    assert places_that_keep(cluster, "Private9", ["audit", "jobs"]) == []


def rows_after_a_new_password(cluster, name, crash, job="INSERT INTO t TABLE source"):
    cluster.query("CREATE OR REPLACE TABLE source AS SELECT n::int AS a FROM generate_series(1, 1000) s(n)")
    cluster.query("CREATE OR REPLACE TABLE t (a int)")
    cluster.query(f"CREATE USER {name} PASSWORD 'old' ROLE write")
    with cluster.connect() as admin, cluster.connect(name, "old") as user:
        cluster.workers[0].pause()
        for number in range(24):
            user.execute(f"SUBMIT JOB '{name}{number}' AS {job.format(number)}")
        user.close()
        time.sleep(0.7)
        admin.execute(f"ALTER USER {name} PASSWORD 'new'")
        if crash:
            cluster.coordinator.kill()
    cluster.workers[0].resume()
    cluster.restore()
    wait_until(lambda: not cluster.value("SELECT count(*) FROM system.jobs WHERE state = 'running'"), "the jobs' end")
    return cluster.value("SELECT count(*) FROM t")


@pytest.mark.xfail(strict=False, reason="se1 in journal/open-bugs.md")
def test_se1_no_job_outlasts_a_new_password(start_cluster):
    cluster = start_cluster(workers=1)
    assert rows_after_a_new_password(cluster, "control", crash=False) == 0, "control"
    assert rows_after_a_new_password(cluster, "nightly", crash=True) == 0, "jobs committed after the new password"
