"""A cluster that starts from a backup runs no job that writes outside, since the original may have finished it."""
import os
import shutil
import subprocess
import threading

import psycopg
import pyarrow as pa
import pytest
from harness import crossdock
from harness.clock import ShiftedClock
from lake.parties import Place, error_of
from lake.proxy import s3_error
from test_bucket_restores import download, upload
from test_local_restore import up
from test_store_upkeep import Service, back_up, restore, start_drill, stop

ROWS = "SELECT n::bigint FROM generate_series(1, 3) AS s(n)"


def with_waiting_jobs(cluster, folder):
    """The jobs cannot end until the cluster has its worker again."""
    folder.mkdir()
    cluster.query(f"CREATE LOCATION exports '{folder}' WITH (writable)")
    stop(cluster.workers[0])
    cluster.query(f"SUBMIT JOB 'file' AS COPY (SELECT 'monday' AS day) TO '{folder}/report.csv'")
    cluster.query(f"SUBMIT JOB 'folder' AS COPY ({ROWS}) TO '{folder}/rows' (APPEND)")
    cluster.query(f"SUBMIT JOB 'own' AS CREATE TABLE own AS {ROWS}")
    return cluster


def wait_for_jobs(cluster):
    for job, in cluster.query("SELECT job_id FROM system.jobs"):
        cluster.query(f"WAIT FOR JOB '{job}'")


def assert_only_own_job_runs(cluster):
    for job, in cluster.query("SELECT job_id FROM system.jobs WHERE job_id <> 'own'"):
        with pytest.raises(psycopg.errors.IoError, match="not run again after a restore"):
            cluster.query(f"WAIT FOR JOB '{job}'")
    cluster.query("WAIT FOR JOB 'own'")
    assert cluster.value("SELECT count(*) FROM own") == 3


@pytest.mark.parametrize("way", ["drill", "restore"])
def test_a_backups_jobs_write_nothing_outside_the_cluster(start_cluster, lake, tmp_path, way):
    lake.make([0])
    live = with_waiting_jobs(lake.cluster, folder := tmp_path / "exports")
    live.query(f"SUBMIT JOB 'attached' AS INSERT INTO lake.sales.t {ROWS}")
    backup = back_up(live, tmp_path / "backup")
    wait_for_jobs(live)
    live.query(f"COPY (SELECT 'tuesday' AS day) TO '{folder}/report.csv'")
    assert_only_own_job_runs(copy := start_drill(start_cluster, live, backup) if way == "drill" else restore(live, backup))
    assert "tuesday" in (folder / "report.csv").read_text()
    assert live.value(f"SELECT count(*) FROM '{folder}/rows'") == 3
    assert lake.their_numbers() == [0, 1, 2, 3]
    copy.query(f"SUBMIT JOB 'later' AS COPY ({ROWS}) TO '{folder}/later.csv'")
    copy.query("WAIT FOR JOB 'later'")


def test_recover_stops_those_jobs_on_a_bucket_too(start_cluster, moto, tmp_path):
    service = Service(moto)
    cluster = start_cluster(workers=1, store_urls=[f"s3://{service.new_bucket()}/c"], environment=service.environment)
    stop(with_waiting_jobs(cluster, tmp_path / "exports").coordinator)
    cluster.recover()
    assert_only_own_job_runs(cluster.restore())


@pytest.mark.parametrize("moves_store", [False, True], ids=["power cut", "new disk"])
def test_jobs_go_on_if_the_workers_vouch_for_a_store_that_has_restarted(start_cluster, tmp_path, moves_store):
    cluster = with_waiting_jobs(start_cluster(workers=1), folder := tmp_path / "exports")
    for node in cluster.coordinator, *cluster.stores:
        node.kill()
    for store in cluster.stores * moves_store:
        store.swap_disk(shutil.copytree(store.dir, tmp_path / f"copy-of-{store.name}"))
    wait_for_jobs(cluster.restore())
    assert cluster.value(f"SELECT count(*) FROM '{folder}/rows'") == 3


def put_back_in_place(backup, folder):
    """As `rsync -aX --inplace --delete` does it, or a volume's snapshot."""
    for path in sorted(folder.rglob("*"), reverse=True):
        if not (backup / path.relative_to(folder)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    subprocess.run(["cp", "-a", f"{backup}/.", folder], check=True)


def assert_nothing_is_exported_twice(cluster, folder):
    for job, in cluster.query("SELECT job_id FROM system.jobs WHERE job_id <> 'own'"):
        with pytest.raises(psycopg.errors.IoError, match="not run again after what may be a restore"):
            cluster.query(f"WAIT FOR JOB '{job}'")
    cluster.query("WAIT FOR JOB 'own'")
    assert "tuesday" in (folder / "report.csv").read_text()
    assert cluster.value(f"SELECT count(*) FROM '{folder}/rows'") == 3


def run_jobs_and_roll_back(cluster, folder, meanwhile=lambda: None):
    """Every node's volume goes back to before the jobs ran."""
    for node in cluster.coordinator, *cluster.stores:
        node.kill()
    snapshots = {node: node.copy_disk(folder.with_name(f"snapshot-of-{node.name}")) for node in cluster.nodes}
    wait_for_jobs(cluster.restore())
    cluster.query(f"COPY (SELECT 'tuesday' AS day) TO '{folder}/report.csv'")
    meanwhile()
    for node in cluster.nodes:
        node.kill()
    for node, snapshot in snapshots.items():
        put_back_in_place(snapshot, node.dir)


@pytest.mark.parametrize("expires", [False, True], ids=["its snapshot stays", "its snapshot has expired"])
@pytest.mark.parametrize("version", [1, 2])
def test_no_job_writes_outside_again_after_every_volume_has_gone_back(lake, tmp_path, expires, version):
    table = lake.make([0], properties={"format-version": str(version)})
    assert table.format_version == version
    cluster = with_waiting_jobs(lake.cluster, folder := tmp_path / "exports")
    cluster.query(f"SUBMIT JOB 'attached' AS INSERT INTO lake.sales.t {ROWS}")

    def write_more():
        of_the_job = table.refresh().current_snapshot().snapshot_id
        cluster.query("INSERT INTO lake.sales.t VALUES (4)")
        if expires:
            table.refresh().maintenance.expire_snapshots().by_id(of_the_job).commit()

    run_jobs_and_roll_back(cluster, folder, write_more)
    assert_nothing_is_exported_twice(cluster.restore(), folder)
    assert lake.their_numbers() == [0, 1, 2, 3, 4]


def test_no_job_exports_again_after_the_bucket_has_gone_back_with_every_volume(start_cluster, moto, tmp_path):
    bucket = (service := Service(moto)).new_bucket()
    cluster = start_cluster(workers=1, store_urls=[f"s3://{bucket}/c"], environment=service.environment)
    stop(with_waiting_jobs(cluster, folder := tmp_path / "exports").coordinator)
    backup = download(service, bucket)
    run_jobs_and_roll_back(cluster, folder)
    for key in service.keys(bucket):
        service.client.delete_object(Bucket=bucket, Key=key)
    upload(service, bucket, backup)
    assert_nothing_is_exported_twice(cluster.restore(), folder)


@pytest.mark.parametrize("goes_back", [True, False], ids=["every volume goes back", "a failover on a bucket"])
def test_a_job_whose_keys_may_not_list_exports_once(start_cluster, seaweedfs, bucket, tmp_path, goes_back):
    cluster = start_cluster(workers=1, **{} if goes_back else bucket.cluster_options)
    place, may_write = Place(cluster, seaweedfs.client, seaweedfs.url), []
    place.proxy.always(lambda request: "list-type" in request.path, lambda _: s3_error(403, "AccessDenied"))
    place.proxy.always(lambda request: ".parquet" in request.path and not may_write, lambda _: s3_error(503, "SlowDown"))
    cluster.query(f"SUBMIT JOB 'out' AS COPY ({ROWS}) TO '{place.url}/out' (APPEND)")
    for node in cluster.coordinator, *cluster.stores:
        node.kill()
    may_write.append(True)
    if goes_back:
        snapshots = {node: node.copy_disk(tmp_path / f"snapshot-of-{node.name}") for node in cluster.nodes}
        wait_for_jobs(cluster.restore())
        for node, snapshot in snapshots.items():
            node.kill()
            put_back_in_place(snapshot, node.dir)
    error = error_of(cluster.restore(), "WAIT FOR JOB 'out'")
    assert "may not list" in str(error) if goes_back else not error
    assert len(place.visible()) == 1
    place.proxy.stop()


def test_a_local_cluster_that_is_put_back_does_not_export_again(tmp_path):
    home, backup, out = tmp_path / "home", tmp_path / "backup", tmp_path / "exports"
    out.mkdir()

    def sql(text):
        return crossdock("sql", "--home", home, text, timeout=100)

    with up(home):
        sql(f"CREATE LOCATION exports '{out}' WITH (writable)")
        sql(f"SUBMIT JOB 'j' AS COPY (SELECT max(md5(repeat(n::text, 4000))) FROM generate_series(1, 500000) s(n)) TO '{out}/o' (APPEND)")
    subprocess.run(["cp", "-a", home, backup], check=True)
    with up(home):
        assert sql("WAIT FOR JOB 'j'").returncode == 0
    put_back_in_place(backup, home)
    with up(home):
        sql("WAIT FOR JOB 'j'")
    assert len(list(out.glob("o/*.parquet"))) == 1


def with_a_wrong_clock(start_cluster, tmp_path, minutes):
    cluster = start_cluster(start=False, workers=1)
    clock = ShiftedClock(tmp_path)
    clock.move_to(minutes=0, seconds=50 if minutes > 0 else -50)  # A coordinator that is further off does not start.
    cluster.coordinator.environment |= clock.environment
    return cluster.restore()


def test_a_restored_job_overwrites_no_later_export_though_the_clock_is_ahead(start_cluster, tmp_path):
    cluster = with_waiting_jobs(with_a_wrong_clock(start_cluster, tmp_path, 10), folder := tmp_path / "exports")
    run_jobs_and_roll_back(cluster, folder)
    assert_nothing_is_exported_twice(cluster.restore(), folder)


def test_a_restarted_job_overwrites_an_earlier_export_though_the_clock_is_behind(start_cluster, tmp_path):
    cluster = with_waiting_jobs(with_a_wrong_clock(start_cluster, tmp_path, -10), folder := tmp_path / "exports")
    (folder / "day.csv").write_text("day\nsunday\n")
    cluster.query(f"SUBMIT JOB 'j' AS COPY (SELECT 'monday' AS day) TO '{folder}/day.csv'")
    stop(cluster.coordinator)
    stop(*cluster.stores)
    cluster.restore().query("WAIT FOR JOB 'j'")
    assert "monday" in (folder / "day.csv").read_text()


def test_a_job_outlasts_a_restart_though_its_table_once_had_a_branch(lake):
    """Nothing happens to the table once the job is submitted, and nothing is restored."""
    table, cluster = lake.make([0]), lake.cluster
    table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "trial").commit()
    lake.append([7], branch="trial")
    given_up = table.refresh().refs()["trial"].snapshot_id
    table.manage_snapshots().remove_branch("trial").commit()
    table.maintenance.expire_snapshots().by_id(given_up).commit()
    stop(cluster.workers[0])
    cluster.query("SUBMIT JOB 'j' AS INSERT INTO lake.sales.t SELECT n::bigint FROM generate_series(1, 3) AS s(n)")
    stop(cluster.coordinator)
    stop(*cluster.stores)
    cluster.restore().query("WAIT FOR JOB 'j'")
    assert lake.their_numbers() == [0, 1, 2, 3]


@pytest.mark.parametrize("version", [2, 1], ids=["control", "format 1"])
def test_a_job_goes_on_though_its_table_got_its_first_snapshot_meanwhile(lake, version):
    lake.theirs.create_table("sales.t", pa.schema([("n", pa.int64())]), properties={"format-version": str(version)})
    cluster = lake.cluster
    stop(cluster.workers[0])
    cluster.query("SUBMIT JOB 'j' AS INSERT INTO lake.sales.t SELECT n::bigint FROM generate_series(1, 3) AS s(n)")
    lake.append([0])
    for node in cluster.coordinator, *cluster.stores:
        node.kill()
    cluster.restore().query("WAIT FOR JOB 'j'")
    assert lake.their_numbers() == [0, 1, 2, 3]


@pytest.mark.parametrize("is_emptied", [False, True], ids=["its rows stay", "its rows were deleted"])
def test_a_job_is_not_run_again_if_its_snapshot_was_the_first_and_has_expired(lake, tmp_path, is_emptied):
    table = lake.theirs.create_table("sales.t", pa.schema([("n", pa.int64())]), properties={"format-version": "1"})
    cluster = with_waiting_jobs(lake.cluster, folder := tmp_path / "exports")
    cluster.query(f"SUBMIT JOB 'attached' AS INSERT INTO lake.sales.t {ROWS}")

    def write_more():
        if is_emptied:
            table.refresh().delete()
        earlier = [snapshot.snapshot_id for snapshot in table.refresh().snapshots()]
        lake.append([4])
        table.refresh().maintenance.expire_snapshots().by_ids(earlier).commit()

    run_jobs_and_roll_back(cluster, folder, write_more)
    assert_nothing_is_exported_twice(cluster.restore(), folder)
    assert lake.their_numbers() == ([4] if is_emptied else [1, 2, 3, 4])


def test_a_job_is_accepted_within_a_short_timeout_while_its_destination_is_silent(lake):
    lake.make([0])
    may_answer = threading.Event()
    with lake.cluster.connect() as connection:
        connection.execute("SET statement_timeout = '4900ms'")
        lake.catalog.always(lambda request: True, lambda request: (may_answer.wait(), request.forward())[1])
        try:
            connection.execute("SUBMIT JOB 'j' AS INSERT INTO lake.sales.t SELECT n::bigint FROM generate_series(1, 3) AS s(n)")
        finally:
            may_answer.set()
    lake.cluster.query("WAIT FOR JOB 'j'")
    assert lake.their_numbers() == [0, 1, 2, 3]


def test_a_job_replaces_a_file_that_is_dated_before_1970(start_cluster, tmp_path):
    cluster = with_waiting_jobs(start_cluster(workers=1), folder := tmp_path / "exports")
    (file := folder / "day.csv").write_text("day\nsunday\n")
    os.utime(file, (-86400, -86400))
    cluster.query(f"SUBMIT JOB 'j' AS COPY (SELECT 'monday' AS day) TO '{file}'")
    cluster.restore().query("WAIT FOR JOB 'j'")
    assert "monday" in file.read_text()
