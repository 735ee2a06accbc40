"""What a restore leaves in a bucket, and the audit trail of a full store."""
import io
import subprocess
import time

import boto3
import pyarrow.parquet as pq
import pytest
from botocore.config import Config
from test_restored_pair import rows_or_error, stop, take_the_hint


def with_small_files(cluster):
    cluster.query("CREATE TABLE t (a int) WITH (maintenance = 'off')")
    for _ in range(8):
        cluster.query("INSERT INTO t VALUES (1)")
    return cluster


@pytest.mark.xfail(strict=True, reason="h3d: a restore leaves the files of the writes that it gives up")
def test_h3d_rows_can_be_erased_from_a_bucket_that_was_restored(start_cluster, moto):
    environment = {"AWS_ENDPOINT_URL": moto, "AWS_ACCESS_KEY_ID": "a", "AWS_SECRET_ACCESS_KEY": "b", "AWS_REGION": "us-east-1"}
    s3 = boto3.client("s3", "us-east-1", endpoint_url=moto, aws_access_key_id="a", aws_secret_access_key="b", config=Config(proxies={}))
    s3.create_bucket(Bucket=(bucket := f"bucket-{time.time_ns()}"))

    def read_all(prefix):
        keys = [item["Key"] for item in s3.list_objects_v2(Bucket=bucket, Prefix=prefix)["Contents"]]
        return {key: s3.get_object(Bucket=bucket, Key=key)["Body"].read() for key in keys}

    cluster = start_cluster(workers=1, store_urls=[f"s3://{bucket}/c"], environment=environment)
    cluster.query("CREATE TABLE t AS SELECT * FROM (VALUES ('ann', 1), ('bob', 1)) AS v(name, x)")
    stop(cluster.coordinator)
    backup = read_all("c/")
    cluster.restore().query("UPDATE t SET x = 2")
    stop(cluster.coordinator)
    for key in sorted(backup):  # catalog/ comes first.
        s3.put_object(Bucket=bucket, Key=key, Body=backup[key])
    take_the_hint(cluster.coordinator)
    cluster.restore().query("DELETE FROM t WHERE name = 'ann'")
    cluster.query("CALL expire_versions(t, 1)")
    time.sleep(60)
    files = {key: body for key, body in read_all("c/tables/").items() if key.endswith(".parquet")}
    assert [key for key, body in files.items() if "ann" in pq.read_table(io.BytesIO(body))["name"].to_pylist()] == []


@pytest.mark.xfail(strict=True, reason="h3e: a read of the audit trail first writes to it")
def test_h3e_the_audit_trail_can_be_read_on_a_full_store(start_cluster, small_disk):
    cluster = start_cluster(start=False, workers=1)
    cluster.stores[0].dir = small_disk / "store"
    question = "SELECT count(*) > 0 FROM system.audit"
    assert rows_or_error(with_small_files(cluster.restore()), question) == [(True,)], "the control"
    subprocess.run(["dd", "if=/dev/zero", f"of={small_disk}/filler", "bs=4k", "count=20000"], capture_output=True)
    assert rows_or_error(cluster, "SELECT sum(a * a) FROM t") == [(8,)]
    assert rows_or_error(cluster, question) == [(True,)]
