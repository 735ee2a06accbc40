"""Checks for tests that push against the memory of a node."""
import re
import threading
from contextlib import suppress
from pathlib import Path

import numpy
import psycopg
import pyarrow
import pyarrow.parquet

MIB = 1 << 20
KILLED_AT = 2048 * MIB
REFUSALS = ("53200", "53300", "54001")


class Watcher:
    """Records the peak of each node, and kills any that reaches 2 GiB, so that a failing test cannot harm the machine."""

    def __init__(self, cluster):
        self.ended = threading.Event()
        self.thread = threading.Thread(target=self.watch, args=(cluster,), daemon=True)
        self.thread.start()

    def watch(self, cluster):
        while not self.ended.wait(0.01):
            for node in filter(lambda node: node.is_running(), cluster.nodes):
                node.peak_memory()  # the kernel forgets the peak when a worker restarts itself
                if resident_bytes(node) > KILLED_AT:
                    node.kill()

    def stop(self):
        self.ended.set()
        self.thread.join()


def resident_bytes(node):
    with suppress(OSError, TypeError):
        return int(re.search(r"VmRSS:\s+(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) << 10
    return 0


def outcome(cluster, sql, parameters=None, seconds=300):
    """The rows, or the error."""
    try:
        with cluster.connect(options=f"-c statement_timeout={seconds}s") as connection:
            cursor = connection.execute(sql, parameters)
            return cursor.fetchall() if cursor.description else cursor.rowcount
    except psycopg.Error as error:
        return error


def is_refusal(result):
    return isinstance(result, psycopg.Error) and result.sqlstate in REFUSALS


def check_no_restart(cluster, result):
    restarts = sum(worker.log().count("cannot be stopped") for worker in cluster.workers)
    assert restarts == 0, f"the worker restarted itself, and the statement gave: {str(result)[:200]}"


def check_answered(cluster, sql, expected):
    """For queries whose every value and group is far smaller than the worker."""
    result = outcome(cluster, sql)
    check_no_restart(cluster, result)
    assert result == expected


def check_answered_or_refused(cluster, sql, expected):
    result = outcome(cluster, sql)
    check_no_restart(cluster, result)
    assert result == expected or is_refusal(result), result
    assert "the task needs" not in str(result), "only the watchdog stopped it"


def numbers(count):
    """A relation that is no table, so that its query runs on the coordinator."""
    return f"unnest(ARRAY[{','.join(map(str, range(count)))}])"


def write_many_row_groups(path, columns, groups):
    """Only the footer matters, so each row group has one row."""
    table = pyarrow.table({f"c{n}": numpy.arange(groups) for n in range(columns)})
    pyarrow.parquet.write_table(table, path, row_group_size=1)
