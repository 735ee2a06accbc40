"""A task for which the kernel keeps killing workers is given up soon. Other deaths are not held against it so early."""
import psycopg

from harness import Running, wait_until
from harness.cluster import preloading

# Kills a worker whenever it reaches one task's comparison. The kernel's counters are read from a file of the test's.
FATAL_COMPARISON = """
#include <fcntl.h>
#include <signal.h>
#include <stddef.h>
#include <stdlib.h>
#include <string.h>
int memcmp(const void *one, const void *other, size_t length) {
    const unsigned char *left = one, *right = other;
    if (length / 100 == 7777) raise(SIGKILL);
    for (size_t at = 0; at < length; at++) if (left[at] != right[at]) return left[at] - right[at];
    return 0;
}
int open64(const char *path, int flags, int mode) {
    return openat(AT_FDCWD, strcmp(path, "/proc/vmstat") ? path : getenv("VMSTAT"), flags, mode);
}
"""


def run_fatal_task(start_cluster, tmp_path, is_for_memory):
    """Returns the cluster and the query, once that has ended or the worker has died for the tenth time."""
    (counters := tmp_path / "vmstat").write_text("oom_kill 0\n")
    cluster = start_cluster(workers=1, environment=preloading(tmp_path, FATAL_COMPARISON) | {"VMSTAT": str(counters)})
    cluster.query("CREATE TABLE t AS SELECT 'a' AS name")
    query = Running(cluster, "SELECT rpad(name, 777750, 'a') < rpad(name, 777750, 'aaaab') FROM t")
    [worker] = cluster.workers
    for deaths in range(10):
        if deaths:
            worker.start()
        wait_until(lambda: query.is_done() or not worker.is_running(), "a death, or the query's end")
        worker.kill()
        if query.is_done():
            break
        wait_until(lambda deaths=deaths: cluster.coordinator.log().count("a worker left") > deaths, "the death to be noticed")
        if is_for_memory:
            counters.write_text(f"oom_kill {deaths + 1}\n")
    return cluster, query


def test_a_task_for_which_the_kernel_kills_workers_is_given_up_within_ten_deaths(start_cluster, tmp_path):
    cluster, query = run_fatal_task(start_cluster, tmp_path, is_for_memory=True)
    assert isinstance(query.error, psycopg.errors.OutOfMemory) and "the kernel" in str(query.error)
    assert cluster.restore().query("SELECT upper(name) FROM t") == [("A",)]


def test_a_task_outlasts_ten_deaths_that_the_kernel_has_not_counted(start_cluster, tmp_path):
    cluster, query = run_fatal_task(start_cluster, tmp_path, is_for_memory=False)
    del cluster.workers[0].environment["LD_PRELOAD"]
    cluster.restore()
    assert query.rows() == [(True,)]
