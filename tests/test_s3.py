"""A cluster on someone else's S3 service, which is distant, throttles, fails, and charges for each request."""
import json
import os
import shutil
import subprocess
import sys
import time

import pytest

from harness import ROOT, Reference, Running, harrowgate_query, require, wait_until
from harness.cluster import BINARY, PROFILE, base_environment

MAIN_JOB = harrowgate_query("reconciliation")
LARGE_WRITE = "CREATE TABLE digests AS SELECT md5(n::text) AS digest FROM generate_series(1, 3000000) t(n)"
ONE_TASK = {"crossdock.task_bytes": 1 << 40}


def outcomes(bucket, *wanted):
    return sum(count for (_, outcome), count in bucket.requests().items() if outcome in wanted)


def loaded(start_cluster, bucket, data):
    cluster = start_cluster(workers=3, **bucket.cluster_options)
    for table in ("orders", "events"):
        cluster.load(table, data / table)
    return cluster


def assert_no_attempt_was_harmed(cluster):
    assert cluster.value("SELECT count(*) FROM system.tasks WHERE state IN ('failed', 'lost')") == 0
    assert not any("cannot reach a store" in worker.log() for worker in cluster.workers)


def test_errors_and_cut_answers_cost_no_attempt(start_cluster, bucket, large_harrowgate):
    bucket.set(fail=0.03, fail_after=0.03, cut=0.05)
    cluster = loaded(start_cluster, bucket, large_harrowgate)
    Reference(large_harrowgate).check(MAIN_JOB, cluster.query(MAIN_JOB))
    assert outcomes(bucket, "InternalError") and outcomes(bucket, "cut")
    assert_no_attempt_was_harmed(cluster)


def test_throttling_slows_the_requests_and_fails_nothing(start_cluster, bucket, large_harrowgate):
    cluster = loaded(start_cluster, bucket, large_harrowgate)
    bucket.set(reads_per_s=10, writes_per_s=10)
    bucket.requests(reset=True)
    Reference(large_harrowgate).check(MAIN_JOB, cluster.query(MAIN_JOB))
    assert 0 < outcomes(bucket, "SlowDown") < bucket.requests().total() * 0.6, bucket.requests()
    assert_no_attempt_was_harmed(cluster)


@pytest.mark.long
def test_statements_wait_longer_for_a_store_that_throttles_than_for_one_that_is_away(start_cluster, bucket):
    cluster = start_cluster(workers=1, **bucket.cluster_options)
    cluster.query("CREATE TABLE t AS SELECT n FROM generate_series(1, 1000) s(n)")
    cluster.stay_logged_in(spares=2)
    bucket.set(reads_per_s=0.001)
    read = Running(cluster, "SELECT sum(n) FROM t")
    write = Running(cluster, "CREATE TABLE copied AS SELECT * FROM t")
    time.sleep(135)
    assert outcomes(bucket, "SlowDown") and not write.is_done()
    bucket.set(reads_per_s=5500)
    assert read.rows() == [(500500,)]
    wait_until(write.is_done, "the write")
    assert cluster.value("SELECT sum(n) FROM copied") == 500500


def test_a_read_that_is_slow_to_begin_is_hedged(start_cluster, bucket, large_harrowgate):
    cluster = loaded(start_cluster, bucket, large_harrowgate)
    bucket.set(median_ms=5, p99_ms=2000)
    bucket.requests(reset=True)
    Reference(large_harrowgate).check(MAIN_JOB, cluster.query(MAIN_JOB))
    # The proxy sees the loser of each race hang up.
    wait_until(lambda: bucket.requests()["GET", "abandoned"], "a request that was overtaken")


def test_no_upload_is_left_behind_by_a_killed_worker_or_coordinator(start_cluster, bucket):
    bucket.set(mb_per_s=10)
    cluster = start_cluster(**bucket.cluster_options)
    write = Running(cluster, LARGE_WRITE, ONE_TASK)
    write.wait_until(bucket.unfinished_uploads, "an upload began")
    for worker in cluster.workers:
        worker.kill()
    assert bucket.unfinished_uploads()
    bucket.set(mb_per_s=0)
    cluster.restore()
    wait_until(write.is_done, "the write")
    wait_until(lambda: not bucket.unfinished_uploads(), "the killed worker's upload to be aborted")
    assert cluster.value("SELECT count(*) FROM digests") == 3_000_000

    neighbour = "crossdock-two/tables/file"
    bucket.client.create_multipart_upload(Bucket=bucket.name, Key=neighbour)
    bucket.client.create_multipart_upload(Bucket=bucket.name, Key="crossdock/tables/left by the last coordinator")
    cluster.coordinator.restart()
    cluster.restore()
    assert bucket.unfinished_uploads() == [neighbour]


def test_a_late_upload_is_aborted_when_newer_writes_crowd_its_folder_out(start_cluster, bucket):
    def create_tables(numbers):
        cluster.query("; ".join(f"CREATE TABLE t{number} (n int)" for number in numbers))

    def assert_late_upload_is_aborted(while_creating):
        bucket.client.create_multipart_upload(Bucket=bucket.name, Key=f"{first.rpartition('/')[0]}/late.parquet")
        create_tables(while_creating)
        wait_until(lambda: not bucket.unfinished_uploads(), "the late upload to be aborted")

    bucket.set(median_ms=0, p99_ms=0)
    cluster = start_cluster(workers=0, **bucket.cluster_options)
    create_tables([0])
    first = bucket.client.list_objects_v2(Bucket=bucket.name, Prefix="crossdock/tables/")["Contents"][0]["Key"]
    # The sweeper watches 256 folders, and looks at each less and less often. Its next look at the first is then seconds away.
    time.sleep(5)
    assert_late_upload_is_aborted(while_creating=range(1, 250))
    assert_late_upload_is_aborted(while_creating=range(250, 260))


def test_an_idle_cluster_sends_almost_no_requests(start_cluster, bucket):
    cluster = start_cluster(workers=4, cores=1, **bucket.cluster_options)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")

    def requests_in_five_seconds():
        bucket.requests(reset=True)
        time.sleep(5)
        return bucket.requests().total()

    wait_until(lambda: requests_in_five_seconds() == 0, "five seconds without a request")
    assert cluster.query("SELECT n FROM t") == [(1,)]


@pytest.mark.long
def test_the_main_job_is_exact_over_capped_links_while_s3_fails_and_throttles_and_a_worker_dies(large_harrowgate):
    require(shutil.which("tc") and subprocess.run(["unshare", "--map-root-user", "--net", "true"]).returncode == 0,
            "iproute2, and leave to make namespaces")
    options = "--runs 1 --workers 4 --cores 1 --memory-mib 512 --store-gbit 0.4 --worker-gbit 0.1 --fail 0.15 --reads-per-s 25"
    done = subprocess.run([sys.executable, ROOT / "benchmarks/network.py", large_harrowgate, *options.split()],
                          env={"CROSSDOCK_PROFILE": PROFILE} | os.environ, stdout=subprocess.PIPE, text=True, check=True)
    figures = json.loads(done.stdout.splitlines()[-1])["killed"]
    assert figures["kills"] and figures["s3_failed"] and figures["s3_throttled"], figures


def test_the_path_from_an_empty_bucket_works_as_it_is_written(bucket, tmp_path):
    require(shutil.which("psql") and shutil.which("openssl"), "psql and openssl")
    section = (ROOT / "docs/operations.md").read_text().split("## From an empty bucket")[1]
    script = "trap 'kill -9 $(jobs -p)' EXIT\n" + section.split("```")[1].removeprefix("bash")
    settings = {"STORE": bucket.cluster_options["store_urls"][0], "HOST": f"127.127.{os.getpid() % 256}.1",
                "PATH": f"{BINARY.parent}:{os.environ['PATH']}"}
    done = subprocess.run(["bash", "-e", "-c", script], env=base_environment() | bucket.environment | settings,
                          cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0 and done.stdout.split()[-3:] == ["1000", "(1", "row)"], done.stderr
