"""Faults that take exchange data away: workers lose, damage or cannot serve their copies, while the store has trouble of its own.

They follow each other quickly, and each waits until the victims hold copies. The coordinator is left alone, so no error has an excuse.
"""
import random
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import partial

from harness import wait_until
from harness.exchange import COPIES_ON_DISK

from .faults import WAYS, CoreFaults, Faults, wait_for_workers
from .protocols import PATIENCE_S, Manner, over_postgres

# What the record must show, or else the faults have missed.
NEEDED = ["read: complete", "append: complete", "ledger: complete", "audits", "threads seen", "spools seen",
          "retried: worker lost", "retried: worker silent", "retried: peers unreachable", "retried: input lost",
          "complete after recomputation", "complete after recomputation in several stages",
          "complete after a fault while it was read", "damaged copies", "damaged cache files",
          "killed with copies in memory", "killed with no copies in memory"]


class Losses(Faults):
    # These are the workers that had copies in memory when victims were last chosen.
    holders_in_memory = ()

    def all(self):
        cuts = [partial(self.cut_off, peers) for peers in ("other half", "every worker", "workers and stores")]
        return [self.lose_machine, *[self.lose_half] * 8, *[self.lose_one_by_one] * 6, self.lose_all, self.pause_half, self.drain_half,
                self.come_back_with_old_disks, self.damage_copies, self.damage_copies, self.damage_caches, self.cut_all_apart, *cuts]

    def holders(self, count=None):
        """Half of the workers, or `count`, at a moment when each holds some exchange data."""
        workers = self.testbed.workers
        for worker in workers:
            assert worker.is_running(), f"{worker.name} exited by itself, with {worker.process.returncode}"
        wait_for_workers(self.client, len(workers))
        victims = self.rng.sample(workers, count or len(workers) // 2)

        def hold_copies():
            self.holders_in_memory = self.workers_with_copies_in_memory()
            # A copy in memory reserves its place in a file too.
            return all(victim.nameless_files() for victim in victims)

        wait_until(hold_copies, "the victims to hold copies", PATIENCE_S)
        return victims

    def workers_with_copies_in_memory(self):
        sql = "SELECT host FROM system.workers WHERE state = 'active' AND copy_memory_bytes > 0"
        rows = over_postgres(self.testbed.coordinator.host, self.client.password, sql, Manner("drop", 2)).rows
        return [worker for worker in self.testbed.workers if [worker.host] in rows]

    def kill(self, victims, gap_s=0):
        self.client.recorder.note("killed", in_memory=[victim in self.holders_in_memory for victim in victims])
        with self.noted("kill", victims):
            for victim in victims:
                victim.kill(wipe_disk=self.rng.random() < 0.5)
                self.linger(gap_s)
            self.linger(2)
            for victim in victims:
                victim.start()

    def lose_machine(self):
        [victim] = self.holders(1)
        self.kill([worker for worker in self.testbed.workers if worker.machine == victim.machine])

    def lose_half(self):
        self.kill(self.holders())

    def lose_one_by_one(self):
        """Each dies while the others are saving what the one before has left them."""
        self.kill(self.holders(), gap_s=0.4)

    def lose_all(self):
        self.kill(self.holders(len(self.testbed.workers)))

    def pause_half(self):
        """For about as long as it takes to be given up, so that some wake with copies that have been written off.

        A pause may catch no attempt that is still wanted, so it is repeated until one has.
        """
        wait_until(lambda: self.pause_once() or "worker silent" in self.crowd.retry_causes, "a pause to hit an attempt", PATIENCE_S)

    def pause_once(self):
        victims = self.holders()
        with self.noted("pause", victims):
            for victim in victims:
                victim.pause()
            for victim in victims:
                time.sleep(self.rng.uniform(0.5, 1.8))
                victim.resume()

    def drain_half(self):
        victims = self.holders()
        with self.noted("drain", victims):
            for victim in victims:
                victim.terminate()
            assert all(victim.wait() == 0 for victim in victims), "a drained worker must exit with 0"
            for victim in victims:
                victim.start()

    def come_back_with_old_disks(self):
        """Each gets the disk that another had a while ago, with a cache of files that have since been dropped."""
        victims = self.holders()
        snapshots = [victim.dir.with_suffix(".old") for victim in victims]
        for victim, snapshot in zip(victims, snapshots):
            # Files come and go meanwhile.
            with suppress(shutil.Error):
                shutil.copytree(victim.dir, snapshot)
        time.sleep(2)
        with self.noted("kill", victims):
            for victim, snapshot in zip(victims, snapshots[1:] + snapshots[:1]):
                victim.kill(wipe_disk=True)
                snapshot.rename(victim.dir)
            for victim in victims:
                victim.start()

    def damage_copies(self):
        """On every worker, so that many parts lose both copies. Spill files are hit too."""
        self.keep_all_copies_on_disk()
        victims = self.holders(len(self.testbed.workers))
        self.damage("copies", [file for victim in victims for file in victim.nameless_files()])

    def keep_all_copies_on_disk(self):
        """Copies in memory are out of our reach. Each worker has its usual options again at its next start."""
        victims = [worker for worker in self.testbed.workers if COPIES_ON_DISK[0] not in worker.options]
        with self.noted("kill", victims):
            for victim in victims:
                victim.kill()
                usual_options = victim.options
                victim.options = [*usual_options, *COPIES_ON_DISK]
                victim.start()
                victim.options = usual_options

    def damage_caches(self):
        """The workers restart, since they would otherwise answer from memory."""
        cached = lambda: [file for worker in self.testbed.workers for file in worker.dir.glob("cache/*")]
        wait_until(cached, "a worker to cache something", PATIENCE_S)
        victims = self.holders(len(self.testbed.workers))
        with self.noted("kill", victims):
            for victim in victims:
                victim.kill()
            self.damage("cache files", cached())
            for victim in victims:
                victim.start()

    def damage(self, what, paths):
        rng, damaged = random.Random(self.rng.random()), 0
        for path in paths:
            # The file may be gone by now, and its descriptor may even be another file's.
            with suppress(OSError), open(path, "r+b", buffering=0) as file:
                if self.testbed.is_on_a_workers_disk(file) and file.seek(0, 2) > 8:
                    for offset in range(0, file.seek(0, 2) - 8, 64 << 10):
                        file.seek(rng.randrange(offset, min(offset + (64 << 10), file.seek(0, 2) - 8)))
                        file.write(rng.randbytes(8))
                    damaged += 1
        self.client.recorder.note("damaged", what=what, files=damaged)

    def cut_off(self, peers):
        victims, testbed = self.holders(), self.testbed
        others = {"other half": [worker for worker in testbed.workers if worker not in victims],
                  "every worker": testbed.workers,
                  "workers and stores": testbed.workers + testbed.stores}[peers]
        self.cut_each(victims, others, peers)

    def cut_all_apart(self):
        """Workers then have only the store in common."""
        self.cut_each(self.holders(len(self.testbed.workers)), self.testbed.workers, "every worker")

    def cut_each(self, victims, others, peers):
        way = self.rng.choice(WAYS)
        with self.noted("cut", victims, way=way, peers=peers), ExitStack() as cuts:
            for victim in victims:
                cuts.enter_context(self.cut([victim], [other for other in others if other is not victim], way))
            self.let_every_client_finish()


class StoreTrouble(CoreFaults):
    def all(self):
        if self.testbed.bucket:
            return [partial(self.misbehave, **{way: 0.25}) for way in ("fail", "fail_after", "cut")] + [self.throttle]
        return [self.restart_store, self.pause_store]

    def throttle(self):
        self.misbehave(reads_per_s=30, writes_per_s=15)

    def misbehave(self, **behaviour):
        bucket = self.testbed.bucket
        with self.noted("errors", self.testbed.stores, **behaviour):
            bucket.set(**behaviour)
            self.linger(self.outage_s)
            bucket.set(**self.testbed.USUAL_S3)


def play(testbed, crowd, seed, rounds, outage_s):
    """The store's trouble comes and goes for as long as the workers' does."""
    losses, trouble = (lane(testbed, crowd, random.Random(f"{seed} {lane.__name__}"), outage_s) for lane in (Losses, StoreTrouble))
    with ThreadPoolExecutor() as pool:
        playing = pool.submit(losses.play, rounds)
        while not playing.done():
            trouble.rng.choice(trouble.all())()
            time.sleep(trouble.rng.uniform(2, 8))
        playing.result()
