"""What still holds where an assumption of docs/promises.md does not: a witness that calls late stops the coordinator."""
from test_bucket_restores import download, upload
from test_jobs_in_backups import put_back_in_place
from test_old_disks import set_version
from test_store_upkeep import Service, serves_or_exits, stop


def assert_is_stopped_for_good_by(witness, cluster):
    assert serves_or_exits(cluster)
    witness.start()
    assert cluster.coordinator.wait() != 0
    witness.kill()
    assert cluster.coordinator.start().wait() != 0 and "--restore-revision" in cluster.coordinator.log()


def test_a_worker_that_an_old_disk_does_not_list_stops_it_on_its_return(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    machine, [first] = [cluster.coordinator, *cluster.stores], cluster.workers
    set_version(cluster, 1)
    first.kill()
    cluster.wait_for_workers(0)
    snapshots = [node.copy_disk(tmp_path / node.name) for node in machine]
    second = cluster.add_worker().start()
    cluster.wait_for_workers(1)
    set_version(cluster, 2)
    for node in *machine, second:
        node.kill()
    for node, snapshot in zip(machine, snapshots):
        node.restore_snapshot(snapshot).start()
    first.start()
    assert_is_stopped_for_good_by(second, cluster)


def test_a_worker_stops_a_bucket_that_went_back_with_the_coordinators_volume_on_its_return(start_cluster, moto, tmp_path):
    bucket = (service := Service(moto)).new_bucket()
    cluster = start_cluster(workers=1, store_urls=[f"s3://{bucket}/c"], environment=service.environment)
    set_version(cluster, 1)
    stop(cluster.coordinator)
    backup, volume = download(service, bucket), cluster.coordinator.copy_disk(tmp_path / "volume")
    set_version(cluster.restore(), 2)
    for node in cluster.nodes:
        node.kill()
    upload(service, bucket, backup)
    put_back_in_place(volume, cluster.coordinator.dir)
    cluster.coordinator.start()
    assert_is_stopped_for_good_by(cluster.workers[0], cluster)
