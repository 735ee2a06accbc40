"""Known issues of the endpoint through which other Iceberg tools reach our files."""
import boto3
import pytest
from botocore.exceptions import ClientError
from harness.clock import ShiftedClock
from lake.files import catalog_of


@pytest.mark.xfail(strict=True, raises=ClientError, reason="the coordinator's S3 endpoint refuses a request that is dated far from its own clock")
def test_other_iceberg_tools_read_through_a_coordinator_whose_clock_is_wrong(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    clock = ShiftedClock(tmp_path)
    cluster = start_cluster(start=False, workers=1)
    cluster.coordinator.environment |= clock.environment
    cluster.restore().query("CREATE TABLE t AS SELECT 1 AS n")
    clock.move_to(minutes=-60)
    table = catalog_of(cluster).load_table("public.t")
    keys = table.io.properties
    # Some clients set their own clock by the refusal, and try again. This one does not.
    client = boto3.client("s3", endpoint_url=keys["s3.endpoint"], aws_access_key_id=keys["s3.access-key-id"],
                          aws_secret_access_key=keys["s3.secret-access-key"], aws_session_token=keys.get("s3.session-token"), region_name="us-east-1")
    bucket, key = table.metadata_location.removeprefix("s3://").split("/", 1)
    client.get_object(Bucket=bucket, Key=key)
