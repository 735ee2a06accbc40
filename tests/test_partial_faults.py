"""Nodes that still answer, but cannot do a part of their work: disks hang, links lose some packets, or are slow."""
import os
import pty
import subprocess
from contextlib import ExitStack, suppress

import pytest

from harness import BINARY, Reading, Running, wait_until
from harness.cluster import preloading
from harness.exchange import (ANSWER, EXPORT, JOIN, ROWS, SMALL_TASKS, committed_spool_files, kill_and_resume,
                              paused_in_the_first_stage, tasks)


def rows_of(job):
    wait_until(job.is_done, "the query to end", timeout_s=90)
    return job.rows()


def received_bytes(node):
    with open(f"/proc/{node.process.pid}/net/dev") as counts:
        return next(int(line.split(":")[1].split()[0]) for line in counts if "wire:" in line)


# The first two workers that touch their disks once the folder TICKETS exists each take a ticket there, and hang for good.
HANGING_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
static volatile int is_hung;
int open64(const char *path, int flags, int mode) {
    for (int number = 0; strstr(path, "/spill") && !is_hung && number < 2; number++) {
        char ticket[4096];
        snprintf(ticket, sizeof ticket, "%s/%d", getenv("TICKETS"), number);
        if (mkdir(ticket, 0700) == 0) is_hung = 1;
    }
    while (strstr(path, "/spill") && is_hung) sleep(1);
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}"""


def test_a_task_whose_duplicate_hangs_on_a_bad_disk_too_is_run_by_a_healthy_worker(start_cluster, tmp_path):
    cluster, tickets = start_cluster(workers=4, cores=1, start=False), tmp_path / "tickets"
    environment = preloading(tmp_path, HANGING_DISK) | {"TICKETS": str(tickets)}
    for worker in cluster.workers:
        worker.environment |= environment
    cluster.restore()
    tickets.mkdir()
    # Its one task writes a copy of its output to the disk.
    job = Running(cluster, "SELECT md5(n::text) FROM generate_series(1, 400000) s(n)", {"crossdock.task_bytes": 1 << 40})
    assert len(rows_of(job)) == 400_000
    assert len(list(tickets.iterdir())) == 2 and tasks(cluster, "state <> 'committed'") >= 2


# Opening a file whose path holds HANG_UNDER never returns, once the file HANG_FROM exists. Each such call leaves HANG_FROM.hit.
HANGING_PATHS = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>
int open64(const char *path, int flags, int mode) {
    if (strstr(path, getenv("HANG_UNDER")) && access(getenv("HANG_FROM"), F_OK) == 0) {
        char hit[4096];
        snprintf(hit, sizeof hit, "%s.hit", getenv("HANG_FROM"));
        mkdir(hit, 0700);
        for (;;) sleep(1);
    }
    return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}"""


def start_with_a_disk_that_can_hang(cluster, node, folder):
    """Returns a path whose creation makes it hang, and one that exists once the node has hung on it."""
    node.environment |= preloading(folder, HANGING_PATHS) | {"HANG_UNDER": f"{node.dir}/", "HANG_FROM": str(folder / "hang")}
    cluster.restore()
    return folder / "hang", folder / "hang.hit"


def test_the_spool_moves_on_from_a_store_whose_disk_hangs(start_cluster, tmp_path):
    """The store still answers probes. With no other machine to hold a second copy, every output goes to the spool."""
    cluster = start_cluster(workers=2, cores=2, stores=3, worker_options=["--machine", "one"], start=False)
    hang, hit = start_with_a_disk_that_can_hang(cluster, cluster.stores[2], tmp_path)
    hang.touch()
    job = Running(cluster, JOIN, SMALL_TASKS)
    # A request times out by itself after a minute.
    wait_until(job.is_done, "the query to end", timeout_s=58)
    assert job.rows() == ANSWER and hit.exists()


@pytest.mark.long
def test_spooled_data_on_a_store_whose_disk_hangs_is_computed_again(start_cluster, tmp_path):
    cluster = start_cluster(workers=2, cores=1, stores=3, worker_options=["--machine", "one"], start=False)
    store = cluster.stores[2]
    hang, hit = start_with_a_disk_that_can_hang(cluster, store, tmp_path)
    job = Running(cluster, JOIN, SMALL_TASKS)
    job.wait_until(lambda: any(file.is_relative_to(store.dir) for file in committed_spool_files(cluster, stage=1)),
                   "the store had some committed output")
    for worker in cluster.workers:
        worker.kill()
    hang.touch()
    cluster.workers[1].start()
    wait_until(job.is_done, "the query to end", timeout_s=180)
    assert job.rows() == ANSWER
    assert hit.exists() and tasks(cluster, "cause = 'recomputation'")


def test_a_coordinator_whose_own_disk_hangs_goes_on_committing(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, start=False)
    hang, hit = start_with_a_disk_that_can_hang(cluster, cluster.coordinator, tmp_path)
    hang.touch()
    client = Reading(cluster, "CREATE TABLE t AS SELECT 7 AS n")
    wait_until(lambda: not client.read_some(timeout_s=1), "the write to end")
    assert client.complete
    assert cluster.query("SELECT n FROM t") == [(7,)] and hit.exists()


def test_an_output_is_uploaded_by_another_worker_if_its_producer_cannot(network, start_cluster):
    """One worker's path to the store loses all large packets, as with a wrong MTU."""
    cluster = start_cluster(workers=4, cores=1, network=network)
    producer = cluster.workers[0]
    count_unsent = network.cut(producer, [cluster.stores[0].host], only="meta length > 1000")
    assert len(rows_of(Running(cluster, f"{EXPORT} ORDER BY digest", SMALL_TASKS))) == ROWS
    assert count_unsent(), "the cut hit nothing"
    assert tasks(cluster, f"""state = 'committed'
                              AND worker_id IN (SELECT worker_id FROM system.workers WHERE host = '{producer.host}')""")


def test_one_healthy_worker_of_two_goes_on_when_the_other_loses_its_peer_and_the_store(network, start_cluster):
    cluster = start_cluster(workers=2, cores=1, network=network)
    healthy, other = cluster.workers
    job = paused_in_the_first_stage(cluster, JOIN)
    network.cut(other, [healthy.host, cluster.stores[0].host])
    kill_and_resume(cluster, [])
    assert rows_of(job) == ANSWER
    wait_until(lambda: cluster.value("SELECT state FROM system.workers WHERE host = %s", [other.host]) == "cut off", "it to show")


def test_large_tasks_do_not_cost_the_workers_their_leases(network, start_cluster):
    """The statement has 3 MB, and so has each of its 48 tasks. The coordinator's link carries them all in 12 s."""
    cluster = start_cluster(workers=8, cores=2, network=network)
    network.cap_sending(cluster.coordinator, mbit=100)
    sql = f"""SELECT count(*) FROM generate_series(1, 200000000) s(n)
              WHERE CASE WHEN n < 0 THEN strpos('{os.urandom(1_500_000).hex()}', n::text) = 0 ELSE true END"""
    assert rows_of(Running(cluster, sql)) == [(200_000_000,)]
    assert tasks(cluster, "state = 'lost'") == 0


@pytest.mark.long
def test_large_reports_do_not_cost_the_workers_their_leases(network, start_cluster):
    """Each query's rows travel inside its one task's report. The coordinator's link carries them all in 8 s."""
    cluster = start_cluster(workers=3, cores=8, memory_mib=2048, network=network)
    network.cap_receiving(cluster.coordinator, mbit=20)
    sql = "SELECT gen_random_uuid()::text FROM generate_series(1, 500000) s(n) WHERE n % 10 = 0"
    jobs = [Running(cluster, sql, {"crossdock.task_bytes": 1 << 40}) for _ in range(24)]
    assert all(len(rows_of(job)) == 50_000 for job in jobs)
    assert received_bytes(cluster.coordinator) > len(jobs) * 50_000 * 15, "the reports were small"
    assert tasks(cluster, "state = 'lost'") == 0


@pytest.mark.long
def test_large_reports_do_not_cost_the_workers_their_leases_on_a_very_slow_link(network, start_cluster):
    """What TCP alone would queue for this link takes longer to drain than a lease lasts."""
    cluster = start_cluster(workers=3, cores=8, memory_mib=2048, network=network)
    network.cap_receiving(cluster.coordinator, mbit=4)
    sql = "SELECT gen_random_uuid()::text FROM generate_series(1, 500000) s(n) WHERE n % 10 = 0"
    jobs = [Running(cluster, sql, {"crossdock.task_bytes": 1 << 40}) for _ in range(24)]
    assert all(len(job.rows()) == 50_000 for job in jobs)
    assert received_bytes(cluster.coordinator) > len(jobs) * 50_000 * 15, "the reports were small"
    assert tasks(cluster, "state = 'lost'") == 0


@pytest.mark.parametrize("messages", ["tasks", "reports"])
def test_large_messages_do_not_fill_the_queues_of_a_link_of_two_megabits(network, start_cluster, messages):
    cluster = start_cluster(workers=3, cores=8, memory_mib=2048, network=network)
    if messages == "tasks":
        network.cap_sending(cluster.coordinator, mbit=2)
        sql = f"""SELECT count(*) FROM generate_series(1, 30000000) s(n)
                  WHERE CASE WHEN n < 0 THEN strpos('{os.urandom(300_000).hex()}', n::text) = 0 ELSE true END"""
    else:
        network.cap_receiving(cluster.coordinator, mbit=2)
        sql = "SELECT gen_random_uuid()::text FROM generate_series(1, 500000) s(n) WHERE n % 10 = 0"
    jobs = [Running(cluster, sql, {"crossdock.task_bytes": 1 << 40}) for _ in range(6)]
    assert all(rows_of(job) for job in jobs)
    assert tasks(cluster, "state = 'lost'") == 0


def test_a_draining_worker_keeps_its_lease_while_it_sends_large_reports(network, start_cluster):
    """The reports take about 10 s, and no other worker could run their tasks again."""
    cluster = start_cluster(workers=1, cores=4, memory_mib=2048, network=network)
    network.cap_receiving(cluster.coordinator, mbit=2)
    sql = "SELECT gen_random_uuid()::text FROM generate_series(1, 500000) s(n) WHERE n % 10 = 0"
    jobs = [Running(cluster, sql, {"crossdock.task_bytes": 1 << 40}) for _ in range(3)]
    wait_until(lambda: tasks(cluster, "true") == len(jobs), "the tasks to start")
    cluster.workers[0].terminate()
    assert all(len(rows_of(job)) == 50_000 for job in jobs)
    assert received_bytes(cluster.coordinator) > len(jobs) * 50_000 * 15, "the reports were small"
    assert cluster.workers[0].wait() == 0


@pytest.mark.long
def test_our_clients_notice_a_coordinator_whose_machine_went_while_they_were_sending(network, start_cluster, tmp_path):
    """The shell sends a statement just after the loss, and a load is in the middle of its upload. They share the wait."""
    cluster, (keyboard, terminal), screen = start_cluster(workers=1, network=network), pty.openpty(), bytearray()
    os.set_blocking(keyboard, False)

    def shows(text):
        with suppress(BlockingIOError):
            screen.extend(os.read(keyboard, 1 << 16))
        return text in screen

    (tmp_path / "t.csv").write_text("n,pad\n" + "".join(f"{n},{os.urandom(16).hex()}\n" for n in range(1_000_000)))
    network.cap_receiving(cluster.coordinator, mbit=10)
    shell = subprocess.Popen([BINARY, "sql", "--url", cluster.url(), "--home", tmp_path], env=cluster.environment | {"TERM": "dumb"},
                             stdin=terminal, stdout=terminal, stderr=terminal)
    with ExitStack() as stack:
        stack.callback(shell.kill)
        wait_until(lambda: shows(b"crossdock>"), "the prompt")
        before = received_bytes(cluster.coordinator)
        load = subprocess.Popen([BINARY, "load", "--server", cluster.http_url, "--through-coordinator", "t", tmp_path / "t.csv"],
                                env=cluster.environment)
        stack.callback(load.kill)
        wait_until(lambda: received_bytes(cluster.coordinator) > before + (2 << 20), "the upload to be under way")
        network.cut(cluster.coordinator, [f"{network.subnet}.254"])
        os.write(keyboard, b"SELECT 1;\n")
        assert load.wait(100) != 0
        wait_until(lambda: shows(b"error"), "an error in the shell", timeout_s=100)
