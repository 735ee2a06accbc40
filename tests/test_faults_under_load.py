"""Clients query, cancel and load while every kind of node fails. What they sent and got is recorded,
and the record is then checked against each promise."""
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

import psycopg

from harness import Reading, Reference, Relay, harrowgate_query, wait_until

SEED = int(os.environ.get("SEED", 1))
ROUNDS = int(os.environ.get("ROUNDS", 2))
QUERIES = [harrowgate_query(name) for name in
           ("reconciliation", "heavy/a_group_for_every_order", "heavy/hot_key_in_a_window", "heavy/sorted_export")]
QUERIES += [f"SELECT event_type, count(*) FROM events WHERE depot_id = {depot} GROUP BY 1 ORDER BY 1" for depot in range(4)]
# Each load adds the same file again, so one version of the table has a whole number of copies on both sides.
VERSIONS = "SELECT (SELECT count(*) FROM growing), count(*), count(DISTINCT depot_id) FROM growing"
# So that even this little data is cut into many tasks and passes through the spool.
SMALL_TASKS = {"crossdock.task_bytes": 1 << 20, "crossdock.broadcast_bytes": 1 << 16}


@dataclass
class Entry:
    """A load has no `sql`."""
    sql: str | None
    sent: float
    ended: float = 0
    complete: bool = False
    cancelled: bool = False
    rows: list | None = None
    error: str | None = None


class Trial:
    def __init__(self, cluster, data):
        self.cluster, self.data, self.record, self.is_over = cluster, data, [], threading.Event()
        self.outages = []
        cluster.load_folders(data).load("growing", data / "depots")

    def keep_asking(self, rng):
        while not self.is_over.is_set():
            entry = Entry(rng.choice(QUERIES + [VERSIONS] * 2), time.monotonic())
            try:
                client = Reading(self.cluster, entry.sql, SMALL_TASKS)
                if rng.random() < 0.25 and client.read_some(timeout_s=rng.random() / 10):
                    entry.cancelled = True
                    client.connection.cancel_safe()
                client.read_all()
                entry.complete, entry.rows, entry.error = client.complete, client.rows, client.error
            except psycopg.OperationalError as error:
                entry.error = str(error)
            self.add(entry)

    def keep_loading(self):
        while not self.is_over.wait(0.3):
            entry = Entry(None, time.monotonic())
            done = self.cluster.command("load", "--server", self.cluster.http_url, "growing", self.data / "depots")
            entry.complete, entry.error = done.returncode == 0, done.stderr
            self.add(entry)

    def add(self, entry):
        entry.ended = time.monotonic()
        self.record.append(entry)
        if not entry.complete:
            time.sleep(0.05)

    def let_some_finish(self):
        since = time.monotonic()
        wait_until(lambda: sum(entry.complete and entry.ended > since for entry in self.record) >= 8, "progress", 300)

    def kill_workers(self, victims):
        wait_until(lambda: any(victim.attempt_threads() for victim in victims), "a victim to be at work")
        for victim in victims:
            victim.kill(wipe_disk=victim is victims[0])
        self.let_some_finish()

    def pause_workers(self, victims):
        for victim in victims:
            victim.pause()
        self.cluster.wait_for_workers(len(self.cluster.workers) - len(victims))
        self.let_some_finish()
        for victim in victims:
            victim.resume()

    def restart_store(self, _):
        self.cluster.stores[-1].restart()

    def restart_coordinator(self, _):
        began = time.monotonic()
        self.cluster.coordinator.restart(wipe_disk=True)
        self.cluster.restore()
        self.outages.append((began, time.monotonic()))

    def cut_off_workers(self, relay, victims):
        wait_until(lambda: any(victim.attempt_threads() for victim in victims), "a victim to be at work")
        relay.cut()
        self.cluster.wait_for_workers(len(self.cluster.workers) - len(victims))
        self.let_some_finish()
        wait_until(lambda: not any(victim.attempt_threads() for victim in victims), "the victims to stop", timeout_s=5)
        relay.heal()

    def drain_workers(self, victims):
        for victim in victims:
            victim.terminate()
        assert [victim.wait() for victim in victims] == [0, 0]

    def run(self, rng, faults):
        causes = set()
        with ThreadPoolExecutor(7) as pool:
            clients = [pool.submit(self.keep_asking, random.Random(rng.random())) for _ in range(6)]
            clients.append(pool.submit(self.keep_loading))
            try:
                for fault in (fault for _ in range(ROUNDS) for fault in rng.sample(faults, len(faults))):
                    self.let_some_finish()
                    fault(rng.sample(self.cluster.workers, 2))
                    causes.update(self.cluster.restore().query("SELECT DISTINCT cause FROM system.tasks"))
            finally:
                self.is_over.set()
            for client in clients:
                client.result()
        assert {("worker lost",), ("worker silent",)} <= causes, "the faults hit nothing"


def test_no_fault_breaks_a_promise(start_cluster, harrowgate):
    trial = Trial(start_cluster(workers=4, cores=1, stores=2), harrowgate)
    trial.run(random.Random(SEED), [
        trial.kill_workers, trial.kill_workers, trial.pause_workers, trial.restart_store, trial.restart_coordinator])
    check_promises(trial)


def test_no_cut_off_or_drain_breaks_a_promise(start_cluster, harrowgate):
    cluster = start_cluster(workers=2, cores=1)
    relay = Relay(cluster.host, cluster.worker_port)
    remote = [cluster.add_worker(coordinator=relay.address) for _ in range(2)]
    trial = Trial(cluster.restore(), harrowgate)
    trial.run(random.Random(SEED), [
        lambda _: trial.cut_off_workers(relay, remote), trial.drain_workers, trial.kill_workers, trial.kill_workers])
    check_promises(trial)


def check_promises(trial):
    cluster, reference = trial.cluster, Reference(trial.data)
    [(depots,)] = reference.rows("SELECT count(*) FROM depots")

    # Cancel means stop, and so does every other ending.
    wait_until(lambda: not any(worker.attempt_threads() for worker in cluster.workers), "every attempt to stop")
    wait_until(lambda: not cluster.spool_files(), "an empty spool")

    # Saved is saved: read once more, with only the stores' disks left.
    for node in cluster.nodes:
        node.kill(wipe_disk=node not in cluster.stores)
    trial.add(Entry(VERSIONS, time.monotonic(), complete=True, rows=cluster.restore().query(VERSIONS)))

    loads, answers = [entry for entry in trial.record if not entry.sql], {}
    assert any(load.complete for load in loads) and any(entry.cancelled and entry.error for entry in trial.record)
    for entry in filter(lambda entry: entry.sql, trial.record):
        if not entry.complete:
            # Only the coordinator's death, or the client itself, may fail a query.
            was_orphaned = any(entry.sent < ended and began < entry.ended for began, ended in trial.outages)
            assert was_orphaned or (entry.cancelled and "canceling statement" in entry.error), entry
        elif entry.sql == VERSIONS:
            # One version, with every load that had been acknowledged and none that had not been sent.
            least = 1 + sum(load.complete and load.ended < entry.sent for load in loads)
            most = 1 + sum(load.sent < entry.ended for load in loads)
            assert entry.rows in [[(n * depots, n * depots, depots)] for n in range(least, most + 1)], entry
        elif entry.rows != answers.get(entry.sql):
            reference.check(entry.sql, entry.rows)
            answers[entry.sql] = entry.rows
