"""A cluster that starts from a backup, or has been down as a whole, runs no job that writes outside: it may have finished."""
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


def assert_only_own_job_runs(cluster, marked=()):
    """The jobs whose destinations are still `marked` succeed without running."""
    for job, in cluster.query("SELECT job_id FROM system.jobs WHERE job_id <> 'own'"):
        if job in marked:
            cluster.query(f"WAIT FOR JOB '{job}'")
            continue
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
    assert_only_own_job_runs(copy := start_drill(start_cluster, live, backup) if way == "drill" else restore(live, backup), ["folder", "attached"])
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


def test_jobs_go_on_after_a_restart_of_only_the_coordinator(start_cluster, tmp_path):
    cluster = with_waiting_jobs(start_cluster(workers=1), folder := tmp_path / "exports")
    cluster.coordinator.kill()
    wait_for_jobs(cluster.restore())
    assert cluster.value(f"SELECT count(*) FROM '{folder}/rows'") == 3


def put_back_in_place(backup, folder):
    """As `rsync -aX --inplace --delete` does it, or a volume's snapshot."""
    for path in sorted(folder.rglob("*"), reverse=True):
        if not (backup / path.relative_to(folder)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    subprocess.run(["cp", "-a", f"{backup}/.", folder], check=True)


def assert_nothing_is_exported_twice(cluster, folder, marked=()):
    assert_only_own_job_runs(cluster, ["folder", *marked])
    assert "tuesday" in (folder / "report.csv").read_text()
    assert cluster.value(f"SELECT count(*) FROM '{folder}/rows'") == 3


def snapshot_while_paused(cluster, folder):
    """Stopping every node instead would be a cold start, after which the jobs would not run at all."""
    running = [node for node in cluster.nodes if node.is_running()]
    for node in running:
        node.pause()
    snapshots = {node: node.copy_disk(folder / f"snapshot-of-{node.name}") for node in cluster.nodes}
    for node in running:
        node.resume()
    return snapshots


def roll_back(snapshots):
    for node in snapshots:
        node.kill()
    for node, snapshot in snapshots.items():
        put_back_in_place(snapshot, node.dir)


def run_jobs_and_roll_back(cluster, folder, meanwhile=lambda: None):
    """Every node's volume goes back to before the jobs ran."""
    snapshots = snapshot_while_paused(cluster, folder.parent)
    wait_for_jobs(cluster.restore())
    cluster.query(f"COPY (SELECT 'tuesday' AS day) TO '{folder}/report.csv'")
    meanwhile()
    roll_back(snapshots)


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
    assert_nothing_is_exported_twice(cluster.restore(), folder, [] if expires else ["attached"])
    assert lake.their_numbers() == [0, 1, 2, 3, 4]


def test_no_job_exports_again_after_the_bucket_has_gone_back_with_every_volume(start_cluster, moto, tmp_path):
    bucket = (service := Service(moto)).new_bucket()
    cluster = start_cluster(workers=1, store_urls=[f"s3://{bucket}/c"], environment=service.environment)
    with_waiting_jobs(cluster, folder := tmp_path / "exports").coordinator.pause()
    backup = download(service, bucket)
    cluster.coordinator.resume()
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
    if goes_back:
        snapshots = snapshot_while_paused(cluster, tmp_path)
        may_write.append(True)
        wait_for_jobs(cluster)
        roll_back(snapshots)
    else:
        cluster.coordinator.kill()
        may_write.append(True)
    error = error_of(cluster.restore(), "WAIT FOR JOB 'out'")
    assert "not run again" in str(error) if goes_back else not error
    assert len(place.visible()) == 1
    place.proxy.stop()


def test_a_job_goes_on_if_a_running_worker_vouches_for_a_store_that_has_restarted(start_cluster, seaweedfs, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster, is_throttled = start_cluster(workers=1), True
    place = Place(cluster, seaweedfs.client, seaweedfs.url)
    place.proxy.always(lambda request: ".parquet" in request.path and is_throttled, lambda _: s3_error(503, "SlowDown"))
    cluster.query(f"SUBMIT JOB 'out' AS COPY ({ROWS}) TO '{place.url}/out' (APPEND)")
    for node in cluster.coordinator, *cluster.stores:
        node.kill()
    assert not place.visible()
    is_throttled = False
    cluster.restore().query("WAIT FOR JOB 'out'")
    assert cluster.value(f"SELECT count(*) FROM '{place.url}/out'") == 3
    place.proxy.stop()


def test_a_local_cluster_that_is_restarted_or_put_back_runs_no_unfinished_export(tmp_path):
    home, backup, out = tmp_path / "home", tmp_path / "backup", tmp_path / "exports"
    out.mkdir()

    def sql(text):
        return crossdock("sql", "--home", home, text, timeout=100)

    with up(home):
        sql(f"CREATE LOCATION exports '{out}' WITH (writable)")
        sql(f"SUBMIT JOB 'j' AS COPY (SELECT max(md5(repeat(n::text, 4000))) FROM generate_series(1, 50000000000) s(n)) TO '{out}/o' (APPEND)")
    subprocess.run(["cp", "-a", home, backup], check=True)
    for _ in "restart", "restore":
        with up(home):
            assert "not run again" in sql("WAIT FOR JOB 'j'").stderr
        put_back_in_place(backup, home)
    assert not list(out.glob("o/*.parquet"))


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


def test_a_restored_job_spares_a_later_export_though_its_destination_was_away_at_first(start_cluster, seaweedfs, tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster, is_away = start_cluster(workers=1), True
    place = Place(cluster, seaweedfs.client, seaweedfs.url)
    with_waiting_jobs(cluster, folder := tmp_path / "exports")
    place.proxy.always(lambda _: is_away, lambda _: s3_error(503, "ServiceUnavailable"))
    cluster.query(f"SUBMIT JOB 'away' AS COPY (SELECT 'monday' AS day) TO '{place.url}/day.csv'")
    is_away = False
    run_jobs_and_roll_back(cluster, folder, lambda: place.put("day.csv", b"day\ntuesday\n"))
    assert_nothing_is_exported_twice(cluster.restore(), folder)
    assert b"tuesday" in place.get("day.csv")
    place.proxy.stop()


def test_an_export_that_was_taken_away_is_not_repeated_after_a_restore_in_place(start_cluster, tmp_path):
    cluster = with_waiting_jobs(start_cluster(workers=1), folder := tmp_path / "exports")
    cluster.query(f"SUBMIT JOB 'kept' AS COPY ({ROWS}) TO '{folder}/kept.csv'")
    run_jobs_and_roll_back(cluster, folder)
    shutil.rmtree(folder / "rows")
    kept = (folder / "kept.csv").stat()
    assert_only_own_job_runs(cluster.restore(), ["kept"])
    assert not list(folder.glob("rows/*.parquet"))
    assert (folder / "kept.csv").stat().st_ino == kept.st_ino


def test_jobs_that_write_outside_must_be_submitted_again_after_a_power_cut(lake, tmp_path):
    lake.make([0])
    cluster = with_waiting_jobs(lake.cluster, folder := tmp_path / "exports")
    cluster.query(f"SUBMIT JOB 'attached' AS INSERT INTO lake.sales.t {ROWS}")
    for node in cluster.coordinator, *cluster.stores:
        node.kill()
    assert_only_own_job_runs(cluster.restore())
    assert lake.their_numbers() == [0] and not list(folder.rglob("*.csv")) + list(folder.rglob("*.parquet"))
    cluster.query(f"SUBMIT JOB 'again' AS INSERT INTO lake.sales.t {ROWS}")
    cluster.query("WAIT FOR JOB 'again'")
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
