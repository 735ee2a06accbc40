"""A cluster on a bucket whose processes stand for pods: each life of a node is at a new address, and only coordinators keep a volume."""
import itertools
import json

from .cluster import Cluster

ADDRESSES = 5


class Pods:
    """Two coordinators that stand by for each other, and no worker yet. Nothing is started."""

    def __init__(self, start_cluster, bucket, **options):
        self.bucket = bucket
        self.cluster: Cluster = start_cluster(start=False, workers=0, coordinator_options=["--standby"], **bucket.cluster_options, **options)
        cluster = self.cluster
        self.coordinators = [cluster.coordinator, cluster.add_node("coordinator", list(cluster.coordinator.options))]
        # As a service's name does, these lead to whichever coordinators there are.
        self.hosts = [f"{cluster.host.rpartition('.')[0]}.{250 + number}" for number in range(ADDRESSES)]
        self._next_host = itertools.cycle(self.hosts)
        addresses = ",".join(f"{host}:{cluster.postgres_port}" for host in self.hosts)
        cluster.url = lambda user="admin", password=None: f"postgresql://{user}:{password or cluster.password}@{addresses}/crossdock"

    def start_coordinator(self, node):
        taken = {other.host for other in self.coordinators}
        node.host = next(host for host in self._next_host if host not in taken)
        node.log_path.unlink(missing_ok=True)
        return node.start()

    def start_worker(self):
        return self.cluster.add_worker(",".join(f"{host}:{self.cluster.worker_port}" for host in self.hosts)).start()

    def workers(self):
        return [worker for worker in self.cluster.workers if worker.should_run]

    def serving(self):
        """The coordinator that holds the lease."""
        host = self.read("lease.json")["addresses"]["postgres"].partition(":")[0]
        return next((node for node in self.coordinators if node.host == host and node.is_running()), None)

    def listed_volumes(self):
        return set(self.read("root.json")["lineage"].get("volumes", {}).values())

    def are_both_listed(self):
        return self.listed_volumes() == {f"{node.host}:{node.dir}" for node in self.coordinators}

    def read(self, name):
        return json.load(self.bucket.client.get_object(Bucket=self.bucket.name, Key=f"crossdock/catalog/{name}")["Body"])
