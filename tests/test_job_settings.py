"""A job runs with its submitter's settings."""
import psycopg
import pytest


@pytest.mark.parametrize("path", ["pg_temp, public", "missing, pg_temp, public"])
def test_a_job_is_refused_if_the_search_path_would_make_its_table_temporary(start_cluster, path):
    with start_cluster(workers=1).connect() as connection:
        connection.execute(f"SET search_path = {path}")
        for kind in "TABLE", "MATERIALIZED VIEW":
            with pytest.raises(psycopg.errors.FeatureNotSupported, match="Name the table's schema"):
                connection.execute(f"SUBMIT JOB 'j' AS CREATE {kind} made AS SELECT 1 AS n")
        for job, sql in enumerate(["CREATE TABLE public.made AS SELECT 1 AS n", "INSERT INTO made SELECT n + 1 FROM made"]):
            connection.execute(f"SUBMIT JOB '{job}' AS {sql}")
            connection.execute(f"WAIT FOR JOB '{job}'")
        assert connection.execute("SELECT n FROM made ORDER BY n").fetchall() == [(1,), (2,)]


@pytest.mark.parametrize("setting, versions", [("off", 2), ("on", 1)])
def test_a_job_obeys_result_cache_off(start_cluster, setting, versions):
    cluster = start_cluster(workers=1, reuse=True)
    cluster.query("CREATE TABLE s AS SELECT 1 AS n; CREATE MATERIALIZED VIEW m AS SELECT * FROM s")
    with cluster.connect() as connection:
        connection.execute(f"SET result_cache = {setting}")
        connection.execute("SUBMIT JOB 'j' AS REFRESH MATERIALIZED VIEW m")
        connection.execute("WAIT FOR JOB 'j'")
    assert cluster.value("SELECT count(*) FROM system.table_versions WHERE table_name = 'm'") == versions


def test_an_id_and_a_text_are_one_job_only_under_the_same_settings(start_cluster):
    cluster, submission = start_cluster(workers=1), "SUBMIT JOB 'j' AS INSERT INTO t SELECT 1"
    cluster.query("CREATE SCHEMA a; CREATE TABLE a.t (n int); CREATE SCHEMA b; CREATE TABLE b.t (n int)")
    with cluster.connect() as connection:
        for change in "search_path = a", "application_name = other", "result_cache = off", "TimeZone = 'UTC'":
            for sql in f"SET {change}", submission, "WAIT FOR JOB 'j'":
                connection.execute(sql)
        connection.execute("SET search_path = b")
        with pytest.raises(psycopg.errors.DuplicateTable):
            connection.execute(submission)
    assert (cluster.query("TABLE a.t"), cluster.query("TABLE b.t")) == ([(1,)], [])
