"""A worker's resident memory, as the kernel measures it, never passes --memory.

The harness checks that of every worker when a cluster stops. These tests push against it.
"""
import psycopg
import pytest

from harness import Reference, Running, harrowgate_query

HEAVY = [harrowgate_query(name) for name in (
    "reconciliation", "heavy/a_group_for_every_order", "heavy/hot_key_in_a_window", "heavy/hot_key_on_the_build_side",
    "heavy/sorted_export")]
IMPOSSIBLE = [
    "SELECT length(string_agg(scanned_ref || scanned_ref || scanned_ref, ',')) FROM events",
    "SELECT cardinality(array_agg(repeat(scanned_ref, 5))) FROM events",
    "SELECT max(length(repeat(tracking_ref, 100000000))) FROM orders",
    # These grow inside a library function, which reserves nothing and checks for no stop.
    "SELECT max(length(replace(repeat(name, 3000), 'e', repeat(name, 30000)))) FROM depots",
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


def test_an_allocation_larger_than_the_budget_is_never_made(start_cluster, harrowgate):
    cluster = start_cluster(workers=1, memory_mib=256)
    cluster.load("depots", harrowgate / "depots")
    [worker] = cluster.workers
    with pytest.raises(psycopg.errors.OutOfMemory):
        cluster.query(IMPOSSIBLE[-1])
    assert "cannot be stopped" in worker.log(), "the query was refused before it reached the backstop"
    assert cluster.value("SELECT count(name) FROM depots") == 400
