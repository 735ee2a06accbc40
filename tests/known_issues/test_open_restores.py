"""What is left of the bugs of restores and of copied stores. Each test asserts what should hold."""
import io
import re
import shutil

import pyarrow.parquet as pq
import pytest
from lake.parties import error_of
from test_bucket_restores import download, steps_two_and_three, upload
from test_jobs_in_backups import run_jobs_and_roll_back, with_waiting_jobs
from test_sound_copies import READ, ROWS, start_with_a_flipped_bit_and_no_checksums, with_a_foreign_file
from test_store_upkeep import NO_CACHE, Service, comes_true, rows_or_error, stop


def is_open(bug):
    return pytest.mark.xfail(strict=True, reason=f"{bug} in journal/open-bugs.md")


@is_open("op1")
def test_op1_an_export_that_was_taken_away_is_not_repeated_after_a_restore_in_place(start_cluster, tmp_path):
    cluster = with_waiting_jobs(start_cluster(workers=1), folder := tmp_path / "exports")
    run_jobs_and_roll_back(cluster, folder)
    shutil.rmtree(folder / "rows")
    error_of(cluster.restore(), "WAIT FOR JOB 'folder'")
    assert not list(folder.glob("rows/*.parquet"))


@is_open("h3d")
def test_h3d_an_erasure_reaches_the_writes_that_a_restore_gave_up(start_cluster, moto):
    bucket = (service := Service(moto)).new_bucket()
    cluster = start_cluster(workers=1, store_urls=[f"s3://{bucket}/c"], environment=service.environment, worker_options=NO_CACHE)
    cluster.query("CREATE TABLE t WITH (maintenance = 'off') AS SELECT * FROM (VALUES ('ann', 1), ('bob', 1)) AS v(name, x)")
    cluster.query("INSERT INTO t VALUES ('cy', 1)")
    stop(cluster.coordinator)
    backup = download(service, bucket)
    cluster.restore().query("UPDATE t SET x = 2")
    stop(cluster.coordinator)
    given_up = set(service.keys(bucket, "c/tables/")) - set(backup)
    with_ann = {key for key, body in download(service, bucket).items()
                if re.fullmatch(r"c/tables/.*\.parquet", key) and "ann" in str(pq.read_table(io.BytesIO(body)).to_pylist())}
    assert with_ann & given_up
    upload(service, bucket, backup)
    steps_two_and_three(cluster)
    cluster.query("INSERT INTO t VALUES ('di', 1)")
    cluster.query("DELETE FROM t WHERE name = 'ann'")
    assert given_up <= set(service.keys(bucket)), "a restore alone deletes nothing"
    cluster.query("CALL expire_versions(t, 1)")
    assert comes_true(lambda: not (given_up | with_ann) & set(service.keys(bucket)), 60)
    cluster.coordinator.restart()
    assert cluster.restore().query("SELECT * FROM t ORDER BY name") == [("bob", 1), ("cy", 1), ("di", 1)]


@is_open("h3d")
def test_k4e_an_erasure_reaches_a_row_that_only_a_given_up_write_has(start_cluster, moto):
    bucket = (service := Service(moto)).new_bucket()
    cluster = start_cluster(workers=1, store_urls=[f"s3://{bucket}/c"], environment=service.environment, worker_options=NO_CACHE)
    cluster.query("CREATE TABLE t AS SELECT 'bob' AS name")
    stop(cluster.coordinator)
    backup = download(service, bucket)
    cluster.restore().query("INSERT INTO t VALUES ('ann')")
    stop(cluster.coordinator)
    with_ann = {key for key, body in download(service, bucket).items()
                if re.fullmatch(r"c/tables/.*\.parquet", key) and "ann" in str(pq.read_table(io.BytesIO(body)).to_pylist())}
    assert with_ann
    upload(service, bucket, backup)
    steps_two_and_three(cluster)
    cluster.query("DELETE FROM t WHERE name = 'ann'")
    cluster.query("CALL expire_versions(t, 1)")
    assert comes_true(lambda: not with_ann & set(service.keys(bucket)), 60)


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


@is_open("t7e")
def test_t7e_a_copy_with_late_checksums_gives_no_wrong_answer_while_the_other_store_is_away(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = with_a_foreign_file(start_cluster(workers=1, stores=2, worker_options=NO_CACHE))
    start_with_a_flipped_bit_and_no_checksums(cluster, cluster.stores[0])
    cluster.stores[1].kill()
    found = rows_or_error(cluster, READ)
    assert isinstance(found, str) or found == ROWS
