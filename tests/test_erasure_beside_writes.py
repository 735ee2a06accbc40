"""Erasure while other writes run, wait or crash."""
import pytest
from harness import wait_until

ENDLESS = "SELECT max(n) AS n FROM generate_series(1, 1000000000000000) AS s(n) WHERE md5(n::text) = ''"
HUNDRED = "SELECT n FROM generate_series(1, 100) AS s(n)"
RUNNING = "SELECT 1 FROM system.queries WHERE state = 'running' AND sql LIKE '%md5%' AND sql NOT LIKE '%system.queries%'"


@pytest.mark.parametrize("other", [
    "SUBMIT JOB AS UPDATE u SET n = ({endless})", "SUBMIT JOB AS INSERT OVERWRITE u {endless}",
    "SUBMIT JOB AS CREATE MATERIALIZED VIEW m AS {endless}", "SUBMIT JOB AS COPY ({endless}) TO '{folder}/out/' (FORMAT parquet)",
    "BEGIN; INSERT INTO t VALUES (0)", "BEGIN; INSERT INTO t VALUES (0); SELECT count(*) FROM t"])
def test_only_a_tables_readers_put_its_erasure_off(start_cluster, tmp_path, other):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}' WITH (writable)")
    cluster.query(f"CREATE TABLE t AS {HUNDRED}")
    [file] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    cluster.query("CREATE TABLE u AS SELECT 1::bigint AS n")
    with cluster.connect() as bystander:
        bystander.execute(other.format(endless=ENDLESS, folder=tmp_path))
        if "JOB" in other:
            wait_until(lambda: cluster.query(RUNNING), "the job to be under way")
        cluster.query("DELETE FROM t WHERE n = 7")
        cluster.query("CALL expire_versions(t, 1)")
        wait_until(lambda: not file.exists(), "the row to be erased")
        assert bystander.execute("SELECT count(*) FROM t").fetchall() == [(99 + ("BEGIN" in other),)]
        bystander.execute("COMMIT")
    assert cluster.value("SELECT count(n) FROM t") == 99 + ("BEGIN" in other)
