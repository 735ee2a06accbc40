"""A statement that goes on after a failover reads one state, though tables have changed their names meanwhile."""
import psycopg
import pytest
from harness import Running, wait_until
from harness.failover import checkpoints

# In every committed state, each row of `facts` has its day in `days`.
TABLES = """CREATE TABLE facts AS SELECT n, 1 AS day FROM generate_series(1, 1000) AS s(n);
            CREATE TABLE staged AS SELECT n, 2 AS day FROM generate_series(1, 1000) AS s(n);
            CREATE TABLE days AS SELECT 1 AS day"""
SWAP = "ALTER TABLE facts RENAME TO retired; ALTER TABLE staged RENAME TO facts; UPDATE days SET day = 2"
TRADE = f"{SWAP}; ALTER TABLE retired RENAME TO staged"


def test_a_job_starts_over_if_its_table_was_swapped_by_renaming(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query(TABLES)
    cluster.query("""SUBMIT JOB 'purge' AS DELETE FROM facts WHERE day NOT IN (SELECT day FROM days) OR n < (
                       SELECT count(*) FROM days, generate_series(1, 600000) AS s(i) WHERE md5(repeat(i::text, (2 - day) * 3000)) = '')""")
    wait_until(lambda: checkpoints(cluster), "the job to pin its tables")
    cluster.query(SWAP)
    assert cluster.value("SELECT state FROM system.jobs") == "running"
    cluster.coordinator.kill()
    cluster.restore().query("WAIT FOR JOB 'purge'")
    assert cluster.query("SELECT day, count(*) FROM facts GROUP BY day") == [(2, 1000)]


@pytest.mark.parametrize("other, change", [("days", SWAP), ("staged", TRADE)], ids=["swap", "trade"])
def test_a_query_is_not_resumed_if_a_name_leads_to_another_table(start_cluster, other, change):
    cluster = start_cluster(workers=1)
    cluster.query(TABLES)
    running = Running(cluster, f"""SELECT count(*), (SELECT sum(day) FROM facts), (SELECT sum(day) FROM {other})
                                   FROM generate_series(1, 10000000000000) AS s(n) WHERE n % 7 = 9""")
    under_way = "SELECT query_id FROM system.queries WHERE state = 'running'"
    [query] = running.wait_until(lambda: {query for query, in cluster.query(under_way)} & set(checkpoints(cluster)), "it had a checkpoint")
    cluster.coordinator.kill()
    cluster.restore().query(change)
    with cluster.connect(options="-c statement_timeout=20s") as connection, pytest.raises(psycopg.errors.SerializationFailure, match="renamed"):
        connection.execute(f"RESUME QUERY '{query}'")
