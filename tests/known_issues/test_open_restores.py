"""What is left of the bugs of restores and of copied stores. Each test asserts what should hold."""

import pytest
from test_bucket_restores import download, steps_two_and_three, upload
from test_store_upkeep import Service, comes_true, stop


def is_open(bug):
    return pytest.mark.xfail(strict=True, reason=f"{bug} in journal/open-bugs.md")


@is_open("h3d")
def test_h3d_a_table_that_was_made_after_the_backup_leaves_no_files(start_cluster, moto):
    bucket = (service := Service(moto)).new_bucket()
    cluster = start_cluster(workers=1, store_urls=[f"s3://{bucket}/c"], environment=service.environment)
    stop(cluster.coordinator)
    backup = download(service, bucket)
    cluster.restore().query("CREATE TABLE t AS SELECT 'ann' AS name")
    stop(cluster.coordinator)
    upload(service, bucket, backup)
    steps_two_and_three(cluster)
    assert comes_true(lambda: not service.keys(bucket, "c/tables/"), 5)
