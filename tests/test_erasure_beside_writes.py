"""Erasure while other writes run, wait or crash."""
import threading

import pytest
from harness import wait_until
from harness.tap import Tap, cluster_behind_a_tap

ENDLESS = "SELECT max(n) AS n FROM generate_series(1, 1000000000000000) AS s(n) WHERE md5(n::text) = ''"
HUNDRED = "SELECT n FROM generate_series(1, 100) AS s(n)"
RUNNING = "SELECT 1 FROM system.queries WHERE state = 'running' AND sql LIKE '%md5%' AND sql NOT LIKE '%system.queries%'"


@pytest.mark.parametrize("other", [
    "SUBMIT JOB AS UPDATE u SET n = ({endless})", "SUBMIT JOB AS INSERT OVERWRITE u {endless}",
    "SUBMIT JOB AS CREATE MATERIALIZED VIEW m AS {endless}", "SUBMIT JOB AS COPY ({endless}) TO '{folder}/out/' (FORMAT parquet)",
    "SUBMIT JOB AS INSERT INTO t {endless}", "BEGIN; INSERT INTO t VALUES (0)", "BEGIN; INSERT INTO t VALUES (0); SELECT count(*) FROM t"])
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


def test_a_job_that_crashed_as_it_committed_leaves_no_bounds_behind(start_cluster, seaweedfs):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    files = Tap(seaweedfs, tap.bucket)
    cluster.workers[0].environment |= files.environment
    cluster.workers[0].restart()
    cluster.restore().query("CREATE TABLE t (s text)")
    has_checkpoint, is_dead = threading.Event(), threading.Event()

    def keys(part):
        listed = seaweedfs.client.list_objects_v2(Bucket=tap.bucket, Prefix="crossdock/tables/")["Contents"]
        return {item["Key"] for item in listed if part in item["Key"]}

    def hold_rows(request):
        if request.method == "PUT" and ".parquet" in request.path:
            has_checkpoint.wait(120)

    def crash_after_the_manifest(request):
        answer = request.forward()
        if request.method == "PUT" and "/checkpoints/" in request.path:
            has_checkpoint.set()
        if request.method == "PUT" and "/manifest-" in request.path and not is_dead.is_set():
            cluster.coordinator.kill()
            is_dead.set()
        return answer

    tap.rule, files.rule = crash_after_the_manifest, hold_rows
    cluster.query("SUBMIT JOB 'j' AS INSERT INTO t SELECT 'secret' || n FROM generate_series(1, 9) AS s(n)")
    assert is_dead.wait(120) and has_checkpoint.is_set()
    [first_try] = keys("/manifest-")
    cluster.restore().query("WAIT FOR JOB 'j'")
    folder = first_try.rpartition("/")[0]
    assert all(key.startswith(folder) for key in keys(".parquet")), "the successor did not inherit the folder"
    cluster.query("DELETE FROM t WHERE s = 'secret9'")
    cluster.query("CALL expire_versions(t, 1)")
    wait_until(lambda: not keys(folder), "all of the first try to be erased")
    assert cluster.query("SELECT count(*), max(s) FROM t") == [(8, "secret8")]


@pytest.mark.parametrize("is_together", [False, True])
@pytest.mark.parametrize("before", ["SET search_path = sales, public", "CREATE TEMP TABLE doomed AS SELECT 7 AS n"])
def test_erasure_works_with_any_search_path(start_cluster, before, is_together):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE SCHEMA sales; CREATE TABLE sales.t AS {HUNDRED}")
    [file] = [path for path in cluster.table_files() if path.suffix == ".parquet"]
    steps = ["DELETE FROM sales.t WHERE n = 7", "CALL expire_versions(sales.t, 1)"]
    with cluster.connect() as connection:
        for sql in [before] + ([";".join(steps)] if is_together else steps):
            connection.execute(sql)
    wait_until(lambda: not file.exists(), "the row to be erased")
