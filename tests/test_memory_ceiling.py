"""A worker's resident memory, as the kernel measures it, never passes --memory.

The harness checks that of every worker when a cluster stops. These tests push against it.
"""
from functools import cache

import psycopg
import pytest

from harness import Reference, Running, harrowgate_query, wait_until
from harness.cluster import preloading

HEAVY = [harrowgate_query(name) for name in (
    "reconciliation", "heavy/a_group_for_every_order", "heavy/hot_key_in_a_window", "heavy/hot_key_on_the_build_side",
    "heavy/sorted_export")]
IMPOSSIBLE = [
    "SELECT length(string_agg(scanned_ref || scanned_ref || scanned_ref, ',')) FROM events",
    "SELECT cardinality(array_agg(repeat(scanned_ref, 5))) FROM events",
    "SELECT max(length(repeat(tracking_ref, 100000000))) FROM orders",
    # Each value is allowed, but one call holds all of them, and nothing is reserved for them.
    "SELECT length(greatest({})) FROM (SELECT repeat(name, 900000) AS text FROM depots WHERE depot_id = 1) t".format(
        ", ".join(f"reverse(substr(text, {start}))" for start in range(1, 60))),
]
# Stands for a library that holds 424 MiB which nobody has counted. Only workers are given it.
HOARDING_LIBRARY = """
#include <string.h>
#include <sys/mman.h>
__attribute__((constructor)) static void hoard(int count, char **arguments) {
    if (count > 1 && strcmp(arguments[1], "worker") == 0)
        mmap(0, 424 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
}
"""
# Its task has a share for it, so one call allocates it all, and checks nothing meanwhile. It passes the wait line however little code is resident.
UNSTOPPABLE = "SELECT length(repeat(left(name, 1), 72000000)) FROM depots WHERE depot_id = 1"
# Stands for a library's call that never returns.
ENDLESS_COMPARISON = """
#include <stddef.h>
int memcmp(const unsigned char *left, const unsigned char *right, size_t length) {
    while (length / 100 == 7777) {}
    for (size_t at = 0; at < length; at++) if (left[at] != right[at]) return left[at] - right[at];
    return 0;
}
"""


@pytest.fixture
def small_workers(start_cluster, large_harrowgate):
    return start_cluster(workers=2, cores=2, memory_mib=256).load_folders(large_harrowgate)


def check_twenty_at_once(cluster, data):
    queries = [(sql, Running(cluster, sql)) for sql in HEAVY + IMPOSSIBLE + HEAVY * 2 + HEAVY[:1]]
    reference = Reference(data)
    reference.rows = cache(reference.rows)
    for sql, query in queries:
        if sql in HEAVY:
            reference.check(sql, query.rows())
            continue
        with pytest.raises(psycopg.errors.OutOfMemory) as refusal:
            query.rows()
        assert "MiB" in str(refusal.value) and refusal.value.diag.message_hint, sql
    cluster.wait_for_workers(len(cluster.workers))
    blamed = cluster.query("SELECT sql FROM system.queries JOIN system.tasks t USING (query_id)"
                           " WHERE t.error LIKE '%the task needs%'")
    assert set(blamed) == {(IMPOSSIBLE[-1],)}, "the watchdog must stop the culprit, and only it"


def test_twenty_heavy_queries_at_once_are_exact_or_refused_alone(small_workers, large_harrowgate):
    check_twenty_at_once(small_workers, large_harrowgate)


def test_queries_that_look_impossible_are_answered(small_workers, large_harrowgate):
    reference = Reference(large_harrowgate)
    some_ids = "SELECT tracking_ref FROM orders ORDER BY order_id LIMIT 60000"
    long_list = ", ".join(f"'{text}'" for (text,) in reference.rows(some_ids))
    assert small_workers.value(f"SELECT count(*) FROM orders WHERE tracking_ref IN ({long_list})") == 60000
    assert small_workers.value(f"SELECT count(*) FROM orders WHERE tracking_ref NOT IN ({long_list}, NULL)") == 0
    # Every pair of the hot key's rows is a candidate.
    last_of_each = "NOT EXISTS (SELECT 1 FROM events b WHERE b.order_id = a.order_id AND b.event_id > a.event_id)"
    reference.check("SELECT count(DISTINCT order_id) FROM events",
                    small_workers.query(f"SELECT count(order_id) FROM events a WHERE {last_of_each}"))
    for sql in [
        "SELECT max(n) FROM (SELECT count(DISTINCT event_id) OVER () n FROM events) t",
        "SELECT max(n) FROM (SELECT median(event_id) OVER () n FROM events) t",
        "SELECT percentile_disc(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY event_id) FROM events",
        "SELECT max(md5(text)) FROM (SELECT lag(repeat(tracking_ref, 500)) OVER (ORDER BY order_id) AS text"
        " FROM orders WHERE carrier_id = 9) t",
        "SELECT count(*) FROM (SELECT DISTINCT order_id, repeat(status, 5000) AS text FROM orders WHERE carrier_id = 30) t"
        " WHERE text > ''",
        # A few very long strings among many empty ones.
        "SELECT max(substr(text, 9, 9)) FROM (SELECT max(text) OVER (ORDER BY order_id ROWS 5000 PRECEDING) AS text FROM"
        " (SELECT order_id, CASE WHEN carrier_id > 57 THEN repeat(tracking_ref, 10000) ELSE '' END AS text"
        " FROM orders WHERE origin_depot_id = 30) x) t",
    ]:
        reference.check(sql, small_workers.query(sql))
    assert not any("cannot be stopped" in worker.log() for worker in small_workers.workers)


def test_tables_with_very_many_columns_or_very_uneven_rows_are_written_and_read(small_workers):
    columns = ", ".join(f"order_id % {1000 * n + 7} AS c{n}" for n in range(400))
    small_workers.query(f"CREATE TABLE wide AS SELECT {columns} FROM orders WHERE carrier_id = 3")
    assert small_workers.value("SELECT count(c399) - (SELECT count(*) FROM orders WHERE carrier_id = 3) FROM wide") == 0
    small_workers.query("CREATE TABLE uneven AS SELECT CASE WHEN n <= 400 THEN repeat(md5(n::text), 20000) ELSE '' END"
                        " AS text FROM generate_series(1, 200000) t(n)")
    assert small_workers.value("SELECT sum(octet_length(text)) FROM uneven") == 400 * 32 * 20000
    reference = Reference()  # DuckDB puts these strings in a dictionary, so a batch is far larger than its buffers
    reference.db.execute("CREATE TABLE shared AS SELECT repeat('ab' || n % 3, 10000) AS text FROM range(9000) t(n)")
    small_workers.load_from(reference, "shared")
    assert small_workers.query("SELECT max(left(upper(text), 3)) FROM shared WHERE upper(text) < 'AB2'") == [("AB1",)]
    assert not any("cannot be stopped" in worker.log() for worker in small_workers.workers)


def test_a_huge_result_waits_for_its_slow_client_outside_the_coordinator(small_workers):
    before = small_workers.coordinator.peak_memory()
    with small_workers.connect() as connection:
        rows = connection.cursor().stream("SELECT repeat(tracking_ref, 500) FROM orders WHERE order_id % 8 = 0")
        received = len(next(rows)[0])
        # While that client reads nothing, others are served.
        expected = 9000 * small_workers.value("SELECT count(*) FROM orders WHERE order_id % 8 = 0")
        assert small_workers.query(HEAVY[0])
        received += sum(len(text) for (text,) in rows)
    assert received == expected > 1 << 30
    assert small_workers.coordinator.peak_memory() - before < 256 << 20


def test_memory_that_no_operator_counts_cannot_break_the_ceiling(start_cluster, harrowgate, tmp_path):
    cluster = start_cluster(workers=1, memory_mib=512, environment=preloading(tmp_path, HOARDING_LIBRARY))
    cluster.load("depots", harrowgate / "depots")
    [worker] = cluster.workers
    refused = Running(cluster, UNSTOPPABLE)
    while not refused.is_done():  # the kernel forgets the peak when the worker restarts
        worker.peak_memory()
    with pytest.raises(psycopg.errors.OutOfMemory, match=r"stage 1: out of memory in an expression: .* needs \d+ MiB"):
        refused.rows()
    assert worker.peak_memory() > 446 << 20
    assert "cannot be stopped" in worker.log(), "the query was refused before it reached the backstop"
    assert cluster.value("SELECT count(name) FROM depots") == 400


def test_an_attempt_that_ignores_its_stop_is_gone_within_five_seconds_of_cpu(start_cluster, harrowgate, tmp_path):
    cluster = start_cluster(workers=1, environment=preloading(tmp_path, ENDLESS_COMPARISON))
    cluster.load("depots", harrowgate / "depots")
    [worker] = cluster.workers
    query = Running(cluster, "SELECT rpad(name, 777750, 'a') < rpad(name, 777750, 'b') FROM depots WHERE depot_id = 1")
    query.wait_until(lambda: worker.cpu_seconds() > 1, "the call began")
    query.cancel()
    cancelled_at = worker.cpu_seconds()
    wait_until(lambda: worker.log().count("registered worker") == 2, "the worker to restart itself")
    assert "cannot be stopped" in worker.log() and worker.attempt_threads() == 0
    assert worker.cpu_seconds() - cancelled_at < 5
    assert cluster.value("SELECT count(name) FROM depots") == 400
