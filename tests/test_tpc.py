"""All of TPC-H and TPC-DS against DuckDB. TPC_SCALE sets the scale factor."""
import os
import random
import re
import threading

import pytest

from harness import Reference, check_answer, tpc

SCALE = os.environ.get("TPC_SCALE", "0.05")
QUERY_COUNTS = {"tpch": 22, "tpcds": 99}

pytestmark = pytest.mark.parametrize("suite", QUERY_COUNTS)


def loaded(start_cluster, suite, **options):
    tables, queries = tpc.generated(suite, SCALE)
    assert len(queries) == QUERY_COUNTS[suite]
    return start_cluster(**options).load_folders(tables), Reference(tables), queries


def without_float_noise(name, sql):
    """DuckDB divides decimals in floating point, which breaks exact ties in two TPC-DS queries: equal
    sort keys in one, and 43 / 40 rounded down to 1.07 in the other. Only its copy of them is changed."""
    if name == "q57":
        return sql.replace("ORDER BY sum_sales - avg_monthly_sales", "ORDER BY round(sum_sales - avg_monthly_sales, 9)")
    return sql.replace("round(", "round(1e-12 + ") if name == "q78" else sql


def check_all(cluster, reference, queries, before_each=lambda: None):
    failures = []
    for name, sql in queries.items():
        before_each()
        try:
            check_answer(reference, without_float_noise(name, sql), cluster.query(sql))
        except Exception as error:
            failures.append(f"{name}: {str(error)[:600]}")
    assert not failures, "\n".join(failures)


def test_answers_equal_duckdbs(start_cluster, suite):
    check_all(*loaded(start_cluster, suite, workers=3, memory_mib=2048))


def test_answers_equal_duckdbs_in_256_mib(start_cluster, suite):
    check_all(*loaded(start_cluster, suite, workers=3, memory_mib=256))


def test_answers_equal_duckdbs_while_workers_are_killed(start_cluster, suite):
    cluster, reference, queries = loaded(start_cluster, suite, workers=4)
    is_over, choose, victims = threading.Event(), random.Random(1), []

    def kill_busy_workers():
        while not is_over.wait(0.002):
            busy = [worker for worker in cluster.workers if worker.attempt_threads()]
            if busy:
                victims.append(victim := choose.choice(busy))
                victim.restart(wipe_disk=True)
                cluster.wait_for_workers(len(cluster.workers))
                is_over.wait(0.2)

    killer = threading.Thread(target=kill_busy_workers)
    killer.start()
    try:
        check_all(cluster, reference, queries, before_each=victims.clear)
    finally:
        is_over.set()
        killer.join()
    lost = cluster.value("SELECT count(*) FROM system.tasks WHERE state = 'lost'")
    print(f"{lost} attempts were lost with their workers")
    assert lost > 0


def test_the_order_of_a_from_list_does_not_change_the_plan(start_cluster, suite):
    cluster, _, queries = loaded(start_cluster, suite)

    def scans(sql):
        """The tables in the order of the plan's leaves."""
        return re.findall(r"Scan (\S+)", "\n".join(line for (line,) in cluster.query(f"EXPLAIN {sql}")))

    shuffled = {name: tpc.with_tables_shuffled(sql, random.Random(1)) for name, sql in queries.items()}
    assert all(scans(sql) for sql in queries.values())
    assert [name for name, sql in queries.items() if scans(sql) != scans(shuffled[name])] == []
