"""A worker's resident memory, as the kernel measures it, never passes --memory.

The harness checks that of every worker when a cluster stops. These tests push against it.
"""
import psycopg
import pytest

from harness import Reference, Running, harrowgate_query, wait_until

HEAVY = [harrowgate_query(name) for name in (
    "reconciliation", "heavy/a_group_for_every_order", "heavy/hot_key_in_a_window", "heavy/hot_key_on_the_build_side",
    "heavy/sorted_export")]
IMPOSSIBLE = [
    "SELECT length(string_agg(scanned_ref || scanned_ref || scanned_ref, ',')) FROM events",
    "SELECT cardinality(array_agg(repeat(scanned_ref, 5))) FROM events",
    "SELECT max(length(repeat(tracking_ref, 100000000))) FROM orders",
    # Each value is allowed, but one call holds all of them, and nothing is reserved or checked inside a call.
    "SELECT length(greatest({})) FROM (SELECT repeat(name, 900000) AS text FROM depots WHERE depot_id = 1) t".format(
        ", ".join(f"reverse(substr(text, {start}))" for start in range(1, 60))),
]


@pytest.fixture
def small_workers(start_cluster, large_harrowgate):
    return start_cluster(workers=2, cores=2, memory_mib=256).load_folders(large_harrowgate)


def test_twenty_heavy_queries_at_once_are_exact_or_refused_alone(small_workers, large_harrowgate):
    queries = [(sql, Running(small_workers, sql)) for sql in HEAVY + IMPOSSIBLE + HEAVY * 2 + HEAVY[:1]]
    reference = Reference(large_harrowgate)
    for sql, query in queries:
        if sql in HEAVY:
            reference.check(sql, query.rows())
            continue
        with pytest.raises(psycopg.errors.OutOfMemory) as refusal:
            query.rows()
        assert "MiB" in str(refusal.value) and refusal.value.diag.message_hint, sql
    small_workers.wait_for_workers(2)
    blamed = small_workers.query("SELECT sql FROM system.queries JOIN system.tasks t USING (query_id)"
                                 " WHERE t.error LIKE '%the task needs%'")
    assert set(blamed) == {(IMPOSSIBLE[-1],)}, "the watchdog must stop the culprit, and only it"


def test_memory_that_no_operator_counts_cannot_break_the_ceiling(start_cluster, harrowgate):
    cluster = start_cluster(workers=1, memory_mib=256)
    cluster.load("depots", harrowgate / "depots")
    [worker] = cluster.workers
    refused = Running(cluster, IMPOSSIBLE[-1])
    while not refused.is_done():  # the kernel forgets the peak when the worker restarts
        worker.peak_memory()
    with pytest.raises(psycopg.errors.OutOfMemory):
        refused.rows()
    assert worker.peak_memory() > 200 << 20
    assert "cannot be stopped" in worker.log(), "the query was refused before it reached the backstop"
    assert cluster.value("SELECT count(name) FROM depots") == 400


def test_an_attempt_that_ignores_its_stop_is_gone_within_five_seconds_of_cpu(start_cluster, harrowgate):
    cluster = start_cluster(workers=1)
    cluster.load("depots", harrowgate / "depots")
    [worker] = cluster.workers
    # One call of the regular expression library, which follows thousands of partial matches for minutes.
    query = Running(cluster, "SELECT string_agg(md5(n::text), '') ~ '[0-7][0-9a-f]{5000}[g-z]'"
                             " FROM generate_series(1, 200000) t(n)")
    query.wait_until(lambda: worker.cpu_seconds() > 1, "the call began")
    query.cancel()
    cancelled_at = worker.cpu_seconds()
    wait_until(lambda: worker.log().count("registered worker") == 2, "the worker to restart itself")
    assert "cannot be stopped" in worker.log() and worker.attempt_threads() == 0
    assert worker.cpu_seconds() - cancelled_at < 5
    assert cluster.value("SELECT count(name) FROM depots") == 400
