"""Workers that should come back by themselves."""
import ctypes
import signal
from contextlib import suppress

import psycopg
import pytest

from harness import Running, wait_until

ALLOCATES_FOR_EVER = """SELECT sum(length(repeat(n::text, 150000 + (n % 7)::int * 50000) || 'x'))
                        FROM generate_series(1000, 100000000) s(n)"""


@pytest.mark.xfail(strict=False, reason="a thread that crashes inside the allocator holds a lock that the restart needs")
def test_a_worker_restarts_though_its_attempt_crashes_while_it_allocates(start_cluster):
    """About one of a hundred aborts comes at such a moment."""
    cluster = start_cluster(workers=1, cores=2, memory_mib=256)
    [worker] = cluster.workers
    for starts in range(1, 11):
        query = Running(cluster, ALLOCATES_FOR_EVER)
        wait_until(lambda: worker.attempt_thread_ids(), "an attempt to start")
        before = worker.cpu_seconds()
        wait_until(lambda: worker.cpu_seconds() > before + 0.1, "the attempt to be under way")
        assert ctypes.CDLL(None).tgkill(worker.process.pid, worker.attempt_thread_ids()[0], signal.SIGABRT) == 0
        wait_until(lambda: not worker.is_running() or worker.log().count("registered") > starts, "a restart or an end")
        assert worker.is_running()
        query.cancel()
        with suppress(psycopg.Error):
            query.rows()
        wait_until(lambda: not worker.attempt_thread_ids(), "the query's attempts to end")
