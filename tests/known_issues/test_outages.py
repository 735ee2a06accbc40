"""Known issues of a store, a catalog or a clock that fails in part."""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import boto3
import psycopg
import pyarrow
import pytest
from harness import require, wait_until
from harness.clients import silent_query
from harness.clock import ShiftedClock
from test_handover import Handover, wait_until_it_lingers
from test_iceberg_commits import catalog_of

FAILING_ROWS = "SELECT n / (3000000 - n) AS n FROM generate_series(1, 3000000) s(n)"


def fail_after_writing_files(cluster, sql):
    with cluster.connect() as connection, pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute("SET crossdock.task_bytes = 1048576")
        connection.execute(sql)


def owner_and_writer(start_cluster):
    owner, writer = start_cluster(workers=1), start_cluster(workers=1, cores=1)
    owner.query("CREATE TABLE t (n bigint)")
    writer.query(f"CREATE CATALOG lake '{owner.http_url}/iceberg' WITH (user = 'admin', password = '{owner.password}')")
    return owner, writer


@pytest.mark.xfail(strict=True, reason="a coordinator that has handed over refuses libpq's new logins")
def test_a_query_that_was_passed_on_can_be_cancelled_by_a_statement_at_the_old_address(start_cluster):
    handover = Handover(start_cluster)
    latecomer = handover.cluster.connect()
    handover.job.cancel()
    wait_until_it_lingers(handover)
    with ThreadPoolExecutor() as threads:
        running = threads.submit(latecomer.execute, silent_query())
        [query] = wait_until(lambda: handover.http("/api/queries")[1]["in_flight"], "the query")
        try:
            handover.cluster.query(f"CANCEL QUERY '{query['id']}'")
        except psycopg.Error:
            latecomer.cancel_safe()
            raise
        finally:
            assert isinstance(running.exception(), psycopg.errors.QueryCanceled)
            latecomer.close()
            handover.cluster.coordinator.wait()


@pytest.mark.xfail(strict=True, reason="the table keeps the later date, and Iceberg lets no snapshot be dated before it")
def test_another_tool_can_write_after_a_coordinator_whose_clock_was_ahead(start_cluster, tmp_path):
    clock, cluster = ShiftedClock(tmp_path), start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1::bigint AS n")
    cluster.coordinator.environment |= clock.environment
    for minutes in 24 * 60, 0:
        clock.move_to(minutes)
        cluster.coordinator.restart()
        cluster.restore().query("INSERT INTO t VALUES (2)")
    catalog_of(cluster).load_table("public.t").append(pyarrow.table({"n": [4]}))
    assert cluster.value("SELECT sum(n) FROM t") == 9


@pytest.mark.xfail(strict=True, reason="the writer deletes by DeleteObjects, which our S3 endpoint lacks")
def test_a_failed_write_to_another_clusters_table_leaves_no_file(start_cluster):
    owner, writer = owner_and_writer(start_cluster)
    fail_after_writing_files(writer, f"INSERT INTO lake.public.t {FAILING_ROWS}")
    has_files = lambda: any(file.suffix == ".parquet" for file in owner.table_files())
    wait_until(lambda: not has_files() or "NotImplemented" in writer.coordinator.log(), "the writer to clean up")
    wait_until(lambda: not has_files(), "the files to go", timeout_s=5)


@pytest.mark.xfail(strict=False, reason="each round of cleaning waits for all that are due, also those of a catalog that is away")
def test_a_catalog_that_is_away_holds_up_no_other_cleaning(start_cluster, tmp_path):
    owner, writer = owner_and_writer(start_cluster)
    writer.query(f"CREATE LOCATION here '{tmp_path}' WITH (writable)")
    for _ in range(20):
        writer.query("INSERT INTO lake.public.t SELECT * FROM generate_series(1, 3)")
    owner.coordinator.pause()
    time.sleep(3)  # Those writes are then due to be cleaned again.
    fail_after_writing_files(writer, f"COPY ({FAILING_ROWS}) TO '{tmp_path}/out'")
    wait_until(lambda: not list(tmp_path.rglob("*.parquet")), "the export's files to go", timeout_s=10)


@pytest.mark.xfail(strict=True, reason="the repeat is taken for an attempt to replace the file")
def test_another_tool_can_complete_an_upload_again_if_it_missed_the_answer(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (n bigint)")
    table = catalog_of(cluster).load_table("public.t")
    keys, (bucket, folder) = table.io.properties, table.location().removeprefix("s3://").split("/", 1)
    client = boto3.client("s3", endpoint_url=keys["s3.endpoint"], aws_access_key_id=keys["s3.access-key-id"],
                          aws_secret_access_key=keys["s3.secret-access-key"], region_name="us-east-1")
    upload = {"Bucket": bucket, "Key": f"{folder}/data/rows.parquet"}
    upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
    part = {"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=b"rows")["ETag"]}
    for _ in range(2):
        client.complete_multipart_upload(**upload, MultipartUpload={"Parts": [part]})


@pytest.mark.xfail(strict=True, reason="every error of a local folder is reported as one of configuration")
def test_an_export_to_a_full_folder_says_that_the_disk_is_full(start_cluster, tmp_path):
    require(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64k", "none", tmp_path]).returncode == 0, "the right to mount")
    with ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", tmp_path])
        cluster = start_cluster(workers=1)
        cluster.query(f"CREATE LOCATION here '{tmp_path}' WITH (writable)")
        with pytest.raises(psycopg.errors.DiskFull):
            cluster.query(f"COPY (SELECT md5(n::text) FROM generate_series(1, 100000) s(n)) TO '{tmp_path}/out'")
