"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest

from harness import Running, wait_until
from harness.cluster import preloading

# Stands for the kernel, which kills a worker whenever it reaches one task's comparison.
FATAL_COMPARISON = """
#include <signal.h>
#include <stddef.h>
int memcmp(const unsigned char *left, const unsigned char *right, size_t length) {
    if (length / 100 == 7777) raise(SIGKILL);
    for (size_t at = 0; at < length; at++) if (left[at] != right[at]) return left[at] - right[at];
    return 0;
}
"""


@pytest.mark.xfail(strict=False, reason="kn38 in journal/open-bugs.md")
def test_kn38_a_task_that_has_its_workers_killed_is_given_up_within_ten_deaths(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, environment=preloading(tmp_path, FATAL_COMPARISON))
    cluster.query("CREATE TABLE t AS SELECT 'a' AS name")
    query = Running(cluster, "SELECT rpad(name, 777750, 'a') < rpad(name, 777750, 'aaaab') FROM t")
    [worker] = cluster.workers
    for _ in range(10):
        wait_until(lambda: query.is_done() or not worker.is_running(), "a death, or the query's end")
        if query.is_done():
            break
        worker.kill()
        worker.start()
    assert query.error, "ten workers have died, and the query goes on"
