"""Known issues of stores that are away."""
import psycopg
import pytest
from test_lost_store import CREATE, INSERT, exclude


@pytest.mark.xfail(strict=True, raises=psycopg.errors.QueryCanceled, reason="a store catches up only while the stores that share its files answer")
def test_writes_go_on_once_the_first_of_two_absent_neighbours_has_returned(start_cluster):
    cluster = start_cluster(workers=1, stores=4)
    cluster.query(CREATE)
    exclude(cluster, cluster.stores[2].kill)
    cluster.stores[3].kill()
    cluster.stores[2].start()
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '15s'")
        connection.execute(INSERT)


@pytest.mark.xfail(strict=True, raises=psycopg.errors.QueryCanceled, reason="new workers cannot be listed without the second store")
def test_reads_go_on_without_the_second_store_after_most_workers_are_replaced(start_cluster):
    cluster = start_cluster(workers=3, stores=2)
    cluster.query("CREATE VIEW v AS SELECT 1 AS n")
    cluster.stay_logged_in().stores[1].kill()
    assert cluster.value("SELECT n FROM v") == 1
    for worker in cluster.workers[:2]:
        cluster.add_worker().start()
        cluster.wait_for_workers(4)
        worker.kill()
        cluster.wait_for_workers(3)
    cluster.query("SET statement_timeout = '10s'")
    assert cluster.value("SELECT n FROM v") == 1
