"""Open bugs of turns and cancels, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import psycopg
import pytest
from harness import Running, wait_until
from harness.clients import new_user
from harness.failover import long_query
from lake.parties import error_of
from test_jobs import ENDLESS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="kn51 in journal/open-bugs.md")
def test_kn51_a_long_task_keeps_its_work_when_another_gets_a_turn(start_cluster):
    cluster = start_cluster(workers=1, cores=1)
    for number in range(3):
        Running(cluster, f"{ENDLESS} AND n > {number}")

    def queries_after_a_turn():
        """The worker has room for two. A query's further tasks are beyond its share, and may be stopped."""
        queries = cluster.query("SELECT bool_or(state = 'running'), bool_and(state = 'stopped') FROM system.tasks GROUP BY query_id")
        return len(queries) == 3 and not all(is_running for is_running, _ in queries) and queries

    queries = wait_until(queries_after_a_turn, "each query to begin", 300, interval_s=0.5)
    assert not any(has_lost_all_work for _, has_lost_all_work in queries)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="kn62 in journal/open-bugs.md")
def test_kn62_a_cancelled_write_is_not_resumed_after_the_workers_that_knew_are_lost(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (n bigint)")
    Running(cluster, f"INSERT INTO t {ENDLESS}")
    query = long_query(cluster)
    with cluster.connect() as connection:
        cluster.stores[0].kill()
        connection.execute(f"CANCEL QUERY '{query}'")
    cluster.coordinator.kill()
    cluster.workers[0].kill(wipe_disk=True)
    # The write is endless, so if it is resumed it must fail for another reason.
    cluster.restore().query("DROP TABLE t")
    assert error_of(cluster, f"RESUME QUERY '{query}'").sqlstate == "42704"


@pytest.mark.xfail(strict=True, raises=psycopg.errors.IoError, reason="kn62 in journal/open-bugs.md")
def test_kn62_an_administrator_cancels_anothers_query_while_the_store_is_away(start_cluster):
    cluster = start_cluster(workers=1)
    Running(cluster, ENDLESS)
    query = long_query(cluster)
    with cluster.connect(*new_user(cluster, "administer")) as connection:
        cluster.stores[0].kill()
        connection.execute(f"CANCEL QUERY '{query}'")
