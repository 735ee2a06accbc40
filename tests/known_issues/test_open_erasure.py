"""Open bugs of erasure, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest
from harness import wait_until

ENDLESS = "SELECT max(n) AS n FROM generate_series(1, 1000000000000000) AS s(n) WHERE md5(n::text) = ''"
HUNDRED = "SELECT n FROM generate_series(1, 100) AS s(n)"
RUNNING = "SELECT 1 FROM system.queries WHERE state = 'running' AND sql LIKE '%md5%' AND sql NOT LIKE '%system.queries%'"


@pytest.mark.xfail(strict=True, reason="h1c in journal/open-bugs.md")
@pytest.mark.parametrize("other", [
    pytest.param(f"SUBMIT JOB AS UPDATE u SET n = ({ENDLESS})", id="update"),
    pytest.param(f"SUBMIT JOB AS COPY ({ENDLESS}) TO 'FOLDER/out/' (FORMAT parquet)", id="export"),
    pytest.param("BEGIN; INSERT INTO t VALUES (0)", id="idle_appender")])
def test_h1c_only_a_tables_readers_put_its_erasure_off(start_cluster, tmp_path, other):
    """D145, D58: a write to another table, or an export, holds a snapshot of every table until it ends."""
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}' WITH (writable)")
    cluster.query(f"CREATE TABLE t AS {HUNDRED}")
    [file] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    cluster.query("CREATE TABLE u AS SELECT 1::bigint AS n")
    warnings = []
    with cluster.connect() as bystander, cluster.connect() as eraser:
        bystander.execute(other.replace("FOLDER", str(tmp_path)))
        if "JOB" in other:
            wait_until(lambda: cluster.query(RUNNING), "the job to be under way")
        eraser.add_notice_handler(warnings.append)
        eraser.execute("DELETE FROM t WHERE n = 7")
        eraser.execute("CALL expire_versions(t, 1)")
        wait_until(lambda: warnings or not file.exists(), "the row to be erased", timeout_s=30, interval_s=0.5)
