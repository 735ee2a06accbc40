"""A node that is started wrongly says what is wrong, and changes nothing."""
import json
import mmap
import shutil
import socket

import pytest

from harness import BINARY, crossdock, wait_until

SECRET = {"CROSSDOCK_SECRET": "long enough to be a secret"}
WORKER = ["worker", "--coordinator", "127.0.0.1:1"]


@pytest.mark.parametrize("arguments, environment, explanation", [
    (["store"], {}, "CROSSDOCK_SECRET is not set"),
    (["store"], {"CROSSDOCK_SECRET": "short"}, "shorter than 16"),
    (["store", "--host", "192.0.2.1"], SECRET, "192.0.2.1"),
    (["coordinator"], SECRET, "--store"),
    (["worker", "--coordinator", "http://somewhere"], SECRET, "a host and a port"),
    ([*WORKER, "--memory", "2048"], SECRET, "with a unit"),
    ([*WORKER, "--memory", "10MiB"], SECRET, "needs at least"),
    (WORKER, SECRET | {"CROSSDOCK_CORES": "0"}, "--cores"),
])
def test_a_wrong_setting_is_explained(tmp_path, arguments, environment, explanation):
    done = crossdock(*arguments, "--dir", tmp_path, environment=environment, timeout=60)
    assert done.returncode != 0 and explanation in done.stderr, done.stderr


def test_a_worker_with_the_wrong_secret_is_told_so(start_cluster):
    cluster = start_cluster(workers=0)
    worker = cluster.add_worker()
    worker.environment |= SECRET
    assert worker.start().wait() == 1
    assert "different secret" in worker.log() and "CROSSDOCK_SECRET" in worker.log()
    assert cluster.value("SELECT count(*) FROM system.workers") == 0


def test_a_coordinator_with_the_wrong_secret_is_told_so(start_cluster):
    cluster = start_cluster(workers=0, start=False)
    cluster.stores[0].start()
    cluster.coordinator.environment |= SECRET
    assert cluster.coordinator.start().wait() == 1
    assert "secret" in cluster.coordinator.log().lower()


def test_a_store_whose_port_is_taken_says_which(start_cluster):
    cluster = start_cluster(workers=0, start=False)
    [store] = cluster.stores
    with socket.create_server((store.host, cluster.store_port)):
        assert store.start().wait() == 1
    assert f"{store.host}:{cluster.store_port}" in store.log() and "in use" in store.log()


def test_starting_the_coordinator_twice_does_not_depose_the_first(start_cluster):
    cluster = start_cluster(workers=1)
    second = cluster.add_node("coordinator", cluster.coordinator.options)
    second.host = cluster.host
    assert second.start().wait() == 1
    assert "in use" in second.log()
    cluster.query("CREATE USER still_in_charge PASSWORD 'a password'")


def test_a_coordinator_that_is_given_one_port_twice_does_not_depose_the_one_that_serves(start_cluster):
    cluster = start_cluster(workers=1)
    twice = ["--postgres-port", cluster.postgres_port, "--http-port", cluster.postgres_port]
    others = ["--flight-port", cluster.flight_port, "--worker-port", cluster.http_port]
    second = cluster.add_node("coordinator", ["--store", ",".join(cluster.store_urls), *twice, *others])
    assert second.start().wait() == 1
    assert "in use" in second.log()
    cluster.query("CREATE USER still_in_charge PASSWORD 'a password'")


def test_logs_can_be_json_and_hold_no_secret(start_cluster):
    cluster = start_cluster(workers=1, environment={"CROSSDOCK_LOG_FORMAT": "json", "CROSSDOCK_LOG": "debug"})
    cluster.query(sql := "SELECT sum(n) FROM generate_series(1, 100) t(n)")
    query = cluster.value("SELECT query_id FROM system.queries WHERE sql = %s", [sql])
    for node in reversed(cluster.nodes):
        node.terminate()
        assert node.wait() == 0
        events = [json.loads(line) for line in node.log().splitlines()]
        assert events and all({"timestamp", "level"} <= event.keys() for event in events)
        assert cluster.secret not in node.log() and cluster.password not in node.log()
    [ended] = [line for line in cluster.coordinator.log().splitlines() if sql.replace("1, 100", "..., ...") in line]
    assert f'"query":"{query}"' in ended and '"state":"finished"' in ended


def test_a_worker_remembers_its_cluster_across_a_restart(start_cluster):
    cluster = start_cluster(workers=1)
    [worker] = cluster.workers
    old_id = (worker.dir / "cluster-id").read_text().split()[0]
    for node in cluster.nodes:
        node.kill(wipe_disk=node is not worker)
    for node in cluster.nodes:
        node.start()
    # Which of the two says so depends on whether the worker or the store is up first.
    wait_until(lambda: any(old_id in node.log().rpartition("starting")[2] for node in (worker, cluster.coordinator)),
               "the empty store to be noticed")
    cluster.coordinator.kill()


def test_a_worker_of_another_build_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    copy, other = cluster.add_worker(), cluster.add_worker()
    copy.binary, other.binary = shutil.copy(BINARY, tmp_path / "copy"), shutil.copy(BINARY, tmp_path / "other")
    # One letter of one message stands for any difference at all.
    with open(other.binary, "r+b") as file, mmap.mmap(file.fileno(), 0) as program:
        program[program.find(b"waiting for the coordinator")] = ord("W")
    copy.start()
    assert other.start().wait() != 0 and "one executable" in other.log()
    cluster.wait_for_workers(2)
    for path in tmp_path.iterdir():
        path.unlink()
