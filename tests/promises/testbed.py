"""A cluster on this machine, with a network namespace for each node so that packets can really be lost.

It lives in namespaces of its own, so nothing of it is seen outside, or outlasts the run.
"""
import os
import secrets
import shutil
import subprocess
from contextlib import contextmanager
from itertools import count
from pathlib import Path

from harness import Bucket, Node, SeaweedFS
from harness.clock import ShiftedClock
from harness.cluster import base_environment
from harness.exchange import COPIES_ON_DISK
from harness.slowness import Disk

# Workers know the coordinator by this name, and so follow it when it moves.
COORDINATOR_NAME = "coordinator.test"


def shell(script, node=None):
    subprocess.run([*(node.launcher if node else []), "sh", "-ec", script], check=True)


class Testbed:
    """There are two places for a coordinator. `coordinator` is the one that ought to be serving.
    With `has_standby` both run and settle that among themselves, and each node has a `clock` that can be moved.
    With `has_half_on_disk`, every other worker keeps no copies of exchange data in memory.

    With no `stores` of ours it uses real S3. Its one store is then only a host, on which the `bucket`'s proxy runs."""

    USUAL_S3 = {"median_ms": 10, "p99_ms": 100, "fail": 0.01, "fail_after": 0.01, "cut": 0.01, "reads_per_s": 5500, "writes_per_s": 3500}

    def __init__(self, folder, workers, stores, cores, memory_mib, workers_a_machine=1, has_standby=False, has_half_on_disk=False,
                 worker_options=()):
        self.folder, self.nodes, self.password, self._cuts = folder, [], secrets.token_hex(12), count()
        self._environment = base_environment() | {"CROSSDOCK_SECRET": secrets.token_hex(24), "CROSSDOCK_PASSWORD": self.password}
        self._environment["CROSSDOCK_PLAIN_PASSWORDS"] = "true"  # The nodes share a private network, without TLS.
        self.exports, self.has_standby = folder.with_name("exports"), has_standby
        self.successor, self.successor_waits_since = None, None
        folder.mkdir(parents=True)
        self.exports.mkdir()
        shell("""mount -t tmpfs run /run; touch /run/hosts; mount --bind /run/hosts /etc/hosts; ip link set lo up
                 ip link add switch type bridge; ip address add 10.0.0.254/24 dev switch; ip link set switch up""")
        self.stores = [self._add("store", number, []) for number in range(stores or 1)]
        self.bucket = None if stores else self._start_s3()
        self.own_stores = self.stores[:stores]
        urls = ",".join(f"http://{store.host}:9000" for store in self.own_stores) or self.bucket.cluster_options["store_urls"][0]
        self._coordinator_options = ["--store", urls, *["--standby"] * has_standby]
        self.coordinators = [self._add("coordinator", number, self._coordinator_options) for number in range(2)]
        self.coordinators[0].creates_cluster = True
        hosts = [node.host for node in self.coordinators] if has_standby else [COORDINATOR_NAME]
        options = ["--coordinator", ",".join(f"{host}:7400" for host in hosts), "--cores", cores, "--memory", f"{memory_mib}MiB"]
        options += worker_options
        self.workers = [self._add("worker", number, options) for number in range(workers)]
        for number, worker in enumerate(self.workers):
            worker.disk = Disk(worker, folder.with_name("disks") / worker.name)
            worker.machine = f"machine{number // workers_a_machine}"
            worker.options = [*options, "--machine", worker.machine]
            if has_half_on_disk and number % 2:
                worker.options += COPIES_ON_DISK
        self.appoint(self.coordinators[0])

    def _start_s3(self):
        [host], folder = self.stores, self.folder.with_name("s3")
        folder.mkdir()
        bucket = Bucket(SeaweedFS(folder, "10.0.0.254"), host.host, host.launcher, **self.USUAL_S3)
        self._environment |= bucket.environment
        return bucket

    def _add(self, role, number, options):
        node = Node(f"{role}{number}", role, f"10.0.0.{len(self.nodes) + 1}", self.folder, options, self._environment)
        node.launcher = ["nsenter", f"--net=/run/netns/{node.name}"]
        if self.has_standby:
            folder = self.folder.with_name("clocks") / node.name
            folder.mkdir(parents=True)
            node.clock = ShiftedClock(folder)
            node.environment |= node.clock.environment
        shell(f"""ip netns add {node.name}; ip link add {node.name} type veth peer name wire netns {node.name}
                  ip link set {node.name} master switch up""")
        shell(f"ip link set lo up; ip address add {node.host}/24 dev wire; ip link set wire up", node)
        self.nodes.append(node)
        return node

    def slow_stores(self, mbit):
        """Each way, so that tasks mostly wait for them, as they would on a real network."""
        limit = f"root tbf rate {mbit}mbit burst 256kb latency 50ms"
        for store in self.stores:
            shell(f"tc qdisc add dev {store.name} {limit}")
            shell(f"tc qdisc add dev wire {limit}", store)

    def appoint(self, coordinator):
        self.coordinator = coordinator
        Path("/run/hosts").write_text(f"{coordinator.host} {COORDINATOR_NAME}\n")

    def members(self):
        """The nodes that run when nothing is wrong."""
        return [*self.own_stores, *(self.coordinators if self.has_standby else [self.coordinator]), *self.workers]

    def start(self):
        for node in self.members():
            node.start()

    def keep_stores(self):
        """Only their catalog and files can tell where a leftover came from. They are copied as they run, so a file may vanish."""
        for store in self.stores:
            subprocess.run(["cp", "--archive", "--link", store.dir, store.dir.with_suffix(".kept")])

    def stop(self):
        for node in self.nodes:
            if node.is_running():
                node.kill()
            node.stop_init()
            shutil.rmtree(node.dir, ignore_errors=True)
        if self.bucket:
            self.bucket.stop()
            self.bucket.server.stop()

    def is_on_a_workers_disk(self, file):
        path = Path(os.readlink(f"/proc/self/fd/{file.fileno()}"))
        return any(path.is_relative_to(worker.dir / part) for worker in self.workers for part in ("spill", "cache"))

    @contextmanager
    def cut(self, senders, receivers):
        """Packets from the senders are lost on reaching the receivers. Nobody is told."""
        table, sources = f"cut{next(self._cuts)}", ", ".join(sender.host for sender in senders)
        for receiver in receivers:
            shell(f"nft 'table ip {table} {{ chain input {{ type filter hook input priority 0; ip saddr {{ {sources} }} drop; }}; }}'",
                  receiver)
        try:
            yield
        finally:
            for receiver in receivers:
                shell(f"nft delete table ip {table}", receiver)
