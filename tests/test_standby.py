"""A standby takes over when the coordinator crashes, pauses, is cut off or hands over, and at no other time."""
import base64
import itertools
import json
import mmap
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, suppress
from http.client import HTTPConnection

import psycopg
import pyarrow.parquet
import pytest
from harness import BINARY, Reading, Relay, wait_until
from harness.clients import flight, http, open_http

FAILOVERS = int(os.environ.get("FAILOVERS", 3))


class Pair:
    """Two coordinators with --standby. If `relayed`, each reaches the last store through a relay of its own, which can be cut."""

    def __init__(self, start_cluster, binary=BINARY, relayed=False, stores=1):
        self.cluster = cluster = start_cluster(start=False, workers=0, stores=stores)
        cluster.coordinator.options.append("--standby")
        self.coordinators = [cluster.coordinator, cluster.add_node("coordinator", list(cluster.coordinator.options))]
        self.relays = {node: Relay(cluster.stores[-1].host, cluster.store_port) for node in self.coordinators if relayed}
        for node, relay in self.relays.items():
            node.options[1] = ",".join([*node.options[1].split(",")[:-1], f"http://{relay.address}"])
        self.connect_timeout = 60
        for _ in range(2):
            cluster.add_worker(",".join(f"{node.host}:{cluster.worker_port}" for node in self.coordinators))
        for node in cluster.nodes:
            node.binary = binary
        for node in cluster.stores + [cluster.coordinator] + cluster.workers:
            node.start()
        cluster.wait_for_workers(2)
        self.stand_by(self.coordinators[1].start())

    def stand_by(self, node):
        wait_until(lambda: "standing by" in node.log().rpartition("starting role")[2], f"{node.name} to stand by")

    def connect(self):
        """As any libpq client would, with a list of hosts."""
        hosts = ",".join(node.host for node in self.coordinators)
        return psycopg.connect(host=hosts, port=self.cluster.postgres_port, user="admin", password=self.cluster.password,
                               dbname="crossdock", autocommit=True, connect_timeout=self.connect_timeout)

    def serving(self):
        """Also points the cluster's other helpers at it."""
        with self.connect() as connection:
            self.cluster.host = connection.info.host
        self.cluster.http_url = f"http://{self.cluster.host}:{self.cluster.http_port}"
        return next(node for node in self.coordinators if node.host == self.cluster.host)


class Ledger:
    """Writers insert numbers and readers check them, each statement on a new connection."""

    def __init__(self, pair):
        self.pair, self.numbers, self.acknowledged, self.errors = pair, itertools.count(), set(), []
        self.is_over, self.longest_wait_s = threading.Event(), 0
        pair.cluster.query("CREATE TABLE ledger (n bigint)")

    def write(self):
        number = next(self.numbers)
        with self.pair.connect() as connection:
            connection.execute(f"INSERT INTO ledger SELECT n FROM generate_series({number}, {number}) AS s(n)")
        self.acknowledged.add(number)

    def read(self):
        earlier = set(self.acknowledged)
        with self.pair.connect() as connection:
            found = [number for number, in connection.execute("SELECT n FROM ledger")]
        assert earlier <= set(found) and len(found) == len(set(found))

    def repeat(self, step):
        while not self.is_over.wait(0.05):
            began = time.monotonic()
            try:
                step()
            except psycopg.Error as error:
                self.errors.append(error)
            self.longest_wait_s = max(self.longest_wait_s, time.monotonic() - began)

    @contextmanager
    def load(self):
        with ThreadPoolExecutor(4) as threads:
            clients = [threads.submit(self.repeat, step) for step in [self.write, self.read] * 2]
            try:
                self.wait_for_a_write()
                yield
            finally:
                self.is_over.set()
        for client in clients:
            client.result()
        self.read()

    def wait_for_a_write(self):
        first = next(self.numbers)
        wait_until(lambda: any(number > first for number in list(self.acknowledged)), "a new write to be acknowledged")


def seconds_until_a_write(pair, node):
    """Asks only that node, so that the time is the cluster's and not that of a client's timeout."""
    began = time.monotonic()

    def writes():
        try:
            with psycopg.connect(pair.cluster.url().replace(pair.cluster.host, node.host), autocommit=True) as connection:
                return connection.execute("INSERT INTO probes SELECT n FROM generate_series(1, 1) AS s(n)")
        except psycopg.OperationalError:
            return False

    wait_until(writes, f"{node.name} to take over")
    return time.monotonic() - began


def test_failovers_under_load_lose_no_write_and_give_no_stale_read(start_cluster):
    pair = Pair(start_cluster, relayed=True)
    pair.connect_timeout, ledger, gaps = 2, Ledger(pair), []
    pair.cluster.query("CREATE TABLE probes (n bigint)")
    with ledger.load():
        for fault in itertools.islice(itertools.cycle(["kill", "pause", "cut"]), FAILOVERS):
            old = pair.serving()
            [new] = set(pair.coordinators) - {old}
            lives = old.log().count("starting role")
            harm, heal = {"kill": (lambda: old.kill(wipe_disk=True), old.start), "pause": (old.pause, old.resume),
                          "cut": (pair.relays[old].cut, pair.relays[old].heal)}[fault]
            harm()
            gaps.append((round(seconds_until_a_write(pair, new), 2), fault))
            heal()
            wait_until(lambda: old.log().count("starting role") > lives, "the old coordinator to start again")
            pair.stand_by(old)
            ledger.wait_for_a_write()
    print("Seconds from each fault to the next acknowledged write:", *sorted(gaps), sep="\n")


@pytest.mark.parametrize("harm, heal", [("kill", "start"), ("pause", "resume")])
def test_an_outage_of_the_store_is_not_a_failover(start_cluster, harm, heal):
    pair = Pair(start_cluster)
    client = Reading(pair.cluster, "SELECT n, md5(n::text) FROM generate_series(1, 2000000) AS series(n)")
    client.read_some()
    getattr(pair.cluster.stores[0], harm)()
    time.sleep(6)  # More than twice as long as the lease.
    getattr(pair.cluster.stores[0], heal)()
    assert client.read_all().complete and len(client.rows) == 2000000
    time.sleep(3)
    assert pair.serving() is pair.coordinators[0] and "coordinating" not in pair.coordinators[1].log()


def test_a_standby_takes_over_from_one_that_has_lost_the_second_store_only_if_it_reaches_that(start_cluster):
    pair = Pair(start_cluster, relayed=True, stores=2)
    old, new = pair.coordinators
    pair.cluster.query("CREATE TABLE probes (n bigint)")
    pair.relays[old].cut(), pair.relays[new].cut()
    time.sleep(16)  # Longer than a takeover would take.
    pair.relays[old].heal(), pair.relays[new].heal()
    pair.cluster.query("INSERT INTO probes VALUES (1)")
    assert "coordinating" not in new.log()
    pair.relays[old].cut()
    seconds_until_a_write(pair, new)


def test_an_upgrade_to_another_build_fails_no_statement(start_cluster, tmp_path):
    installed = tmp_path / "crossdock"
    installed.symlink_to(BINARY)
    pair = Pair(start_cluster, installed)
    cluster, ledger, (old, new) = pair.cluster, Ledger(pair), pair.coordinators
    shutil.copy(BINARY, tmp_path / "newer")
    with open(tmp_path / "newer", "r+b") as file, mmap.mmap(file.fileno(), 0) as program:
        program[program.find(b"waiting for the coordinator")] = ord("W")
    token = http(f"{cluster.http_url}/api/login", ("admin", cluster.password), "")[1]["token"]

    with ledger.load(), pair.connect() as in_transaction, pair.connect() as idle:
        (tmp_path / "newer").rename(installed)
        new.terminate(), new.wait()
        pair.stand_by(new.start())
        in_transaction.execute("BEGIN; INSERT INTO ledger VALUES (-1)")
        long_result = Reading(cluster, "SELECT n, md5(n::text) FROM generate_series(1, 1000000) AS series(n)")
        long_result.read_some()
        old.terminate()
        wait_until(lambda: "draining" in old.log(), "the drain to begin")
        with ThreadPoolExecutor() as threads:
            def ask_over_flight():
                with flight(cluster) as connection, connection.cursor() as cursor:
                    cursor.execute("SELECT count(*) FROM ledger WHERE n = -1")
                    return cursor.fetchall()

            # It knows only the old address, and waits there.
            latecomer = threads.submit(ask_over_flight)
            with pytest.raises(psycopg.errors.AdminShutdown):
                wait_until(lambda: not idle.execute("SELECT 1"), "the idle connection to be closed")
            assert long_result.read_all().complete and "coordinating" not in new.log()
            in_transaction.execute("COMMIT")
            assert latecomer.result() == [(1,)]
        assert old.wait() == 0
        ledger.wait_for_a_write()
    print(f"the longest wait was {ledger.longest_wait_s:.1f} s")
    assert not ledger.errors and pair.serving() is new
    cluster.wait_for_workers(2)
    assert all("another build" in worker.log() for worker in cluster.workers)
    assert http(f"{cluster.http_url}/api/workers", headers={"Authorization": f"Bearer {token}"})[0] == 200
    installed.unlink()


def test_a_handover_waits_for_the_parts_of_a_result_that_have_not_been_asked_for(start_cluster):
    cluster = start_cluster(workers=1, coordinator_options=["--standby", "--drain-seconds", 600])
    sql, idle = "SELECT n FROM generate_series(1, 1000) AS s(n)", cluster.connect()
    in_parts = {"adbc.flight.sql.rpc.call_header.crossdock-connections": "2"}
    with flight(cluster, **in_parts) as connection, connection.cursor() as cursor:
        [part], _ = cursor.adbc_execute_partitions(sql)
    cluster.coordinator.terminate()
    with pytest.raises(psycopg.errors.AdminShutdown):
        wait_until(lambda: not idle.execute("SELECT 1"), "idle connections to be closed")
    with flight(cluster, **in_parts) as connection, connection.cursor() as cursor:
        assert cursor.execute(sql).fetch_arrow_table().num_rows == 1000
        cursor.adbc_read_partition(part)
        assert cursor.fetch_arrow_table().num_rows == 1000
    assert cluster.coordinator.wait() == 0


def test_a_handover_waits_for_a_load_that_was_still_being_opened(start_cluster, tmp_path):
    file = tmp_path / "rows.parquet"
    pyarrow.parquet.write_table(pyarrow.table({"n": [1]}), file)
    cluster = start_cluster(workers=1, coordinator_options=["--standby", "--drain-seconds", 600])
    cluster.query("CREATE TABLE t (n bigint)")
    login, idle = ("admin", cluster.password), cluster.connect()
    headers = {"Authorization": f"Basic {base64.b64encode(':'.join(login).encode()).decode()}"}
    with closing(HTTPConnection(cluster.http_url.removeprefix("http://"))) as lease:
        lease.request("GET", "/api/workers", headers=headers)
        lease.getresponse().read()
        cluster.stores[0].pause()
        lease.request("POST", "/api/loads?table=t", headers=headers)
        cluster.coordinator.terminate()
        with pytest.raises(psycopg.errors.AdminShutdown):
            wait_until(lambda: not idle.execute("SELECT 1"), "idle connections to be closed")
        cluster.stores[0].resume()
        with lease.getresponse() as pulses:
            load = json.loads(pulses.readline())["id"]
            with open_http(f"{cluster.http_url}/api/loads/{load}/files/0", login, file.read_bytes(), method="PUT") as answer:
                assert answer.status == 200
    assert cluster.coordinator.wait() == 0


def test_a_standby_takes_over_from_a_coordinator_that_no_worker_reaches(start_cluster):
    cluster = start_cluster(workers=0, coordinator_options=["--standby"])
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options)).start()
    to_holder, to_standby = Relay(cluster.host, cluster.worker_port), Relay(standby.host, cluster.worker_port)
    cluster.add_worker(f"{to_holder.address},{to_standby.address}").start()
    cluster.wait_for_workers(1)
    cluster.query("CREATE TABLE t AS SELECT 7 AS n")

    def lease():
        return json.loads((cluster.stores[0].dir / "objects/catalog/lease.json").read_text())

    # While the worker reaches neither, nothing is gained. 40 renewals take longer than the standby waits.
    to_standby.cut()
    to_holder.cut()
    wait_until(lambda: lease()["lacks_workers"], "the holder to say that it has no worker")
    first = lease()
    wait_until(lambda: lease()["renewals"] > first["renewals"] + 40, "the holder to keep its lease", timeout_s=120)
    assert "serving clients" not in standby.log()

    to_standby.heal()
    wait_until(lambda: "serving clients" in standby.log(), "the takeover", timeout_s=30)
    cluster.host = standby.host
    with cluster.connect() as connection:
        assert connection.execute("SELECT sum(n) FROM t").fetchall() == [(7,)]


@pytest.mark.parametrize("order", [[0, 2, 1], [0, 1], [0]], ids=["swapped", "short", "first alone"])
def test_a_standby_with_a_wrong_list_of_stores_exits_before_it_is_needed(start_cluster, order):
    cluster = start_cluster(workers=0, stores=3, coordinator_options=["--standby"])
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options))
    standby.options[1] = ",".join(cluster.store_urls[position] for position in order)
    assert standby.start().wait() != 0
    assert "the list of stores has changed" in standby.log()
    cluster.query("CREATE SCHEMA s")


@pytest.mark.parametrize("order, fault", [([3, 1, 2], "store 1 was at"), ([0, 1, 3], "store 3 was at"), ([0, 1, 1], "twice"), ([0, 1, 4], "twice")])
def test_a_standby_that_names_a_spare_store_or_one_store_twice_exits(start_cluster, order, fault):
    cluster = start_cluster(workers=0, stores=3, coordinator_options=["--standby"])
    spare = cluster.add_node("store", ["--port", cluster.store_port]).start()
    urls = [*cluster.store_urls, f"http://{spare.host}:{cluster.store_port}", ":0".join(cluster.store_urls[1].rsplit(":", 1))]
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options))
    standby.options[1] = ",".join(urls[position] for position in order)
    with cluster.connect() as connection:
        assert standby.start().wait() != 0
        assert fault in standby.log()
        connection.execute("CREATE SCHEMA s")


def test_a_standby_with_another_clusters_list_exits_before_it_is_needed(start_cluster):
    ours, other = start_cluster(workers=0, coordinator_options=["--standby"]), start_cluster(start=False, workers=0)
    for node in other.nodes:
        node.environment = ours.environment
    other.password = ours.password
    other.restore().coordinator.kill()
    other.coordinator.options[1:2] = [*ours.store_urls, "--standby"]
    with ours.connect() as connection:
        assert other.coordinator.start().wait() != 0
        assert "belongs to cluster" in other.coordinator.log()
        connection.execute("CREATE SCHEMA s")
