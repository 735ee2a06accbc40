"""A restore into a bucket leaves the later writes' files. An expiry cannot erase their rows, so it names them and fails."""
import io
import re

import psycopg
import pyarrow.parquet as pq
import pytest
from harness import wait_until
from test_bucket_restores import download, steps_two_and_three, upload
from test_store_upkeep import NO_CACHE, Service, back_up, restore, stop


@pytest.mark.parametrize("before, given_up", [("('ann', 1), ('bob', 1)", "UPDATE t SET x = 2"), ("('bob', 1)", "INSERT INTO t VALUES ('ann', 2)")],
                         ids=["a row of both", "a row of only the later write"])
def test_an_erasure_fails_until_the_folders_that_it_names_are_deleted(start_cluster, moto, before, given_up):
    bucket = (service := Service(moto)).new_bucket()
    cluster = start_cluster(workers=1, store_urls=[f"s3://{bucket}/c"], environment=service.environment, worker_options=NO_CACHE)
    cluster.query(f"CREATE TABLE t WITH (maintenance = 'off') AS SELECT * FROM (VALUES {before}) AS v(name, x)")
    stop(cluster.coordinator)
    backup = download(service, bucket)
    cluster.restore().query(given_up)
    stop(cluster.coordinator)
    later = service.keys(bucket, "c/tables/") - set(backup)
    with_ann = {key for key, body in download(service, bucket).items()
                if re.fullmatch(r"c/tables/.*\.parquet", key) and "ann" in str(pq.read_table(io.BytesIO(body)).to_pylist())}
    assert with_ann & later
    upload(service, bucket, backup)
    steps_two_and_three(cluster)
    cluster.query("INSERT INTO t VALUES ('cy', 1)")

    warnings = []
    with cluster.connect() as connection:
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        connection.execute("DELETE FROM t WHERE name = 'ann'; INSERT INTO t VALUES ('di', 1); CALL expire_versions(t, 1)")
    with pytest.raises(psycopg.errors.DependentObjectsStillExist) as refusal:
        cluster.query("CALL expire_versions(t, 1)")
    assert any(refusal.value.diag.message_primary in warning for warning in warnings)
    assert later <= service.keys(bucket), "nothing is deleted on the word of a listing"
    named = {key for folder in re.findall(r"tables/\S+/", str(refusal.value)) for key in service.keys(bucket, f"c/{folder}")}
    assert named <= later
    for key in named:
        service.client.delete_object(Bucket=bucket, Key=key)

    cluster.query("CALL expire_versions(t, 1)")
    wait_until(lambda: not with_ann & service.keys(bucket), "the erasure")
    assert not later & service.keys(bucket)
    cluster.coordinator.restart()
    assert cluster.restore().query("SELECT * FROM t ORDER BY name") == [("bob", 1), ("cy", 1), ("di", 1)]


def test_no_write_of_the_restored_cluster_itself_is_named(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 0 AS n")
    backup = back_up(cluster, tmp_path / "backup")
    cluster.query("INSERT INTO t VALUES (-1)")
    restore(cluster, backup)
    with cluster.connect() as reader, cluster.connect() as writer:
        # The reader keeps the expired files from being deleted, and the writer has files that no version names yet.
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE t")
        writer.execute("BEGIN; INSERT INTO t SELECT n FROM generate_series(100, 100) AS s(n)")
        for n in range(1, 20):
            cluster.query(f"INSERT INTO t VALUES ({n}), ({n})")
            cluster.query(f"DELETE FROM t WHERE n = {n - 1}")
            cluster.query("CALL expire_versions(t, 1)")
            if n == 10:
                assert reader.execute("TABLE t").fetchall() == [(0,)]
                reader.execute("COMMIT")
        writer.execute("COMMIT")
    assert cluster.query("SELECT n FROM t ORDER BY n") == [(19,), (19,), (100,)]
