"""A job that rebuilds a table while another session writes to it."""
import psycopg
import pytest
from harness import wait_until

REBUILDS = pytest.mark.parametrize("rebuild", ["CREATE OR REPLACE TABLE t AS", "INSERT OVERWRITE t"])


def write_beside_a_job(cluster, sql):
    """The job cannot end before the write commits, since it has no worker. Returns a function that counts its queries."""
    def tries():
        return cluster.value(f"SELECT count(*) FROM system.queries WHERE sql = '{sql}' AND state <> 'planning'")

    cluster.query("CREATE TABLE t (n int)")
    cluster.query("INSERT INTO t VALUES (1)")
    cluster.query(f"SUBMIT JOB 'j' AS {sql}")
    wait_until(tries, "the job's query")
    cluster.query("INSERT INTO t VALUES (2)")
    assert cluster.value("SELECT state FROM system.jobs") == "running"
    cluster.add_worker()
    cluster.restore()
    return tries


@pytest.mark.parametrize("version", ["TIMESTAMP AS OF now()", "VERSION AS OF 1"])
def test_a_job_whose_version_lacks_a_later_write_is_not_repeated(start_cluster, version):
    cluster = start_cluster(workers=0)
    tries = write_beside_a_job(cluster, f"CREATE OR REPLACE TABLE t AS SELECT max(n) AS n FROM generate_series(1, 100000) s, t FOR {version}")
    with pytest.raises(psycopg.errors.SerializationFailure, match="Send it anew"):
        cluster.query("WAIT FOR JOB 'j'")
    assert tries() <= 2
    assert cluster.value("SELECT count(*) FROM t") == 2


@pytest.mark.parametrize("repair", [
    "DELETE FROM t WHERE n <= (SELECT max(n) FROM generate_series(1, 100000) s, t FOR VERSION AS OF 1)",
    "MERGE INTO t USING (SELECT max(n) AS n FROM generate_series(1, 100000) s, t FOR VERSION AS OF 1) o ON true WHEN MATCHED THEN UPDATE SET n = o.n"],
    ids=["delete", "merge"])
def test_a_job_that_repairs_from_a_version_counts_from_its_submission(start_cluster, repair):
    cluster = start_cluster(workers=0)
    cluster.query("CREATE TABLE t (n int)")
    cluster.query("INSERT INTO t VALUES (1)")
    cluster.query(f"SUBMIT JOB 'j' AS {repair}")
    wait_until(lambda: cluster.value("SELECT query_id FROM system.jobs"), "the job's query")
    cluster.query("TRUNCATE t; INSERT INTO t VALUES (0)")
    cluster.coordinator.restart()
    cluster.add_worker()
    with pytest.raises(psycopg.errors.SerializationFailure, match="Send it anew"):
        cluster.restore().query("WAIT FOR JOB 'j'")
    assert cluster.query("TABLE t") == [(0,)]


@REBUILDS
def test_a_job_that_reads_the_present_starts_over(start_cluster, rebuild):
    cluster = start_cluster(workers=0)
    write_beside_a_job(cluster, f"{rebuild} SELECT n FROM generate_series(1, 100000) s, t GROUP BY n")
    cluster.query("WAIT FOR JOB 'j'")
    assert cluster.value("SELECT count(*) FROM t") == 2


def test_an_overwrite_keeps_a_row_that_was_appended_after_its_read(start_cluster):
    cluster = start_cluster(workers=0)
    write_beside_a_job(cluster, "INSERT OVERWRITE t SELECT max(n) FROM generate_series(1, 100000) s, t FOR TIMESTAMP AS OF now()")
    with pytest.raises(psycopg.errors.SerializationFailure, match="Send it anew"):
        cluster.query("WAIT FOR JOB 'j'")
    assert cluster.query("SELECT n FROM t ORDER BY n") == [(1,), (2,)]
