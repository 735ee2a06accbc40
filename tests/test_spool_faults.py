"""The spool loses what a result rests on, or one of its stores is away. Only rows that were sent limit what can be redone."""
import pytest

from harness import Reading, Running, wait_until
from harness.exchange import ANSWER, EXPORT, JOIN, ROWS, SMALL_TASKS, numbers_and_error, paused_reader, tasks

# With no other machine to hold a second copy, every output goes to the spool at once.
ONE_MACHINE = {"worker_options": ["--machine", "one"]}


def lose_the_spool_and_the_copies(cluster):
    for file in cluster.spool_files():
        file.unlink(missing_ok=True)
    for worker in cluster.workers:
        worker.restart()


@pytest.mark.parametrize("task_bytes", [1 << 20, 1 << 40], ids=["many tasks", "one task, which is partly sent"])
def test_a_result_that_is_lost_while_it_is_read_is_computed_again(start_cluster, task_bytes):
    cluster = start_cluster(workers=2, cores=1)
    client = paused_reader(cluster, EXPORT, {"crossdock.task_bytes": task_bytes})
    lose_the_spool_and_the_copies(cluster)
    numbers, error = numbers_and_error(client)
    assert error is None and numbers == list(range(1, ROWS + 1))
    assert tasks(cluster, "cause = 'recomputation'")


def test_a_partly_sent_task_that_comes_out_differently_fails_its_query(start_cluster):
    cluster = start_cluster(workers=2, cores=1)
    client = paused_reader(cluster, f"{EXPORT} WHERE random() < 0.9", {"crossdock.task_bytes": 1 << 40})
    lose_the_spool_and_the_copies(cluster)
    numbers, _ = numbers_and_error(client)
    assert client.sqlstate == "XX001" and numbers == sorted(set(numbers))


@pytest.mark.parametrize("statement", ["{}", "CREATE TABLE t AS {}"], ids=["a read", "a write"])
def test_a_query_whose_client_has_no_row_yet_outlasts_a_loss_in_the_spool(start_cluster, statement):
    """Its one row comes at the very end, and its input cannot be drawn again."""
    cluster = start_cluster(workers=2, cores=1, **ONE_MACHINE)
    query = f"""SELECT count(*), sum(n) FROM (SELECT *, row_number() OVER () AS place FROM (
                  SELECT n, gen_random_uuid()::text AS id FROM generate_series(1, {ROWS}) s(n)) drawn) numbered
                WHERE md5(repeat(id, 10)) <> place::text"""
    client = Reading(cluster, statement.format(query), SMALL_TASKS)
    wait_until(lambda: tasks(cluster, "stage = 2"), "the second stage to begin")
    for worker in cluster.workers:
        worker.kill()
    cluster.spool_files()[0].unlink()
    cluster.restore()
    assert client.read_all().error is None
    rows = client.rows or cluster.query("SELECT * FROM t")
    assert [tuple(map(int, row)) for row in rows] == ANSWER
    assert tasks(cluster, "cause = 'recomputation'")


def test_spooled_data_on_a_store_that_is_gone_is_computed_again(start_cluster):
    """The query reads no table. The store that is left has the catalog."""
    cluster = start_cluster(workers=2, cores=1, stores=2, **ONE_MACHINE)
    job = Running(cluster, JOIN, SMALL_TASKS)
    job.wait_until(lambda: tasks(cluster, "stage = 1 AND state = 'committed'") >= 8, "some output was committed")
    cluster.workers[0].kill()
    cluster.stores[1].kill()
    wait_until(job.is_done, "the query to end", timeout_s=90)
    assert job.rows() == ANSWER
    assert tasks(cluster, "cause = 'recomputation'")


def test_queries_that_wait_for_a_lost_store_hold_up_none_that_does_not_need_it(start_cluster):
    """They are all one user's, so sharing among users is of no help."""
    cluster = start_cluster(workers=2, cores=2, stores=2, worker_options=["--cache-limit", "0"])
    assert Reading(cluster, f"CREATE TABLE t AS {EXPORT}", SMALL_TASKS).read_all().complete
    # The coordinator then knows the table's files.
    cluster.query("EXPLAIN SELECT max(digest || 'x') FROM t")
    cluster.stores[1].pause()
    waiting = [Running(cluster, f"SELECT max(digest || '{number}') FROM t") for number in range(30)]
    wait_until(lambda: tasks(cluster, "cause = 'store unreachable'"), "a task to be given back")
    job = Running(cluster, "SELECT count(*) FROM generate_series(1, 700000000) s(n) WHERE n % 7 = 0")
    wait_until(job.is_done, "the query to end", timeout_s=60)
    assert job.rows() == [(100_000_000,)]
    assert not any(job.is_done() for job in waiting)
    cluster.stores[1].resume()
    assert all(job.rows() for job in waiting)


def test_a_cancelled_querys_data_leaves_a_healthy_store_while_the_first_is_away(start_cluster):
    cluster = start_cluster(workers=2, cores=1, stores=2)
    client = paused_reader(cluster, EXPORT)
    query = cluster.value("SELECT query_id FROM system.queries WHERE sql = %s", [EXPORT])
    left = lambda: [file for file in cluster.spool_files() if file.is_relative_to(cluster.stores[1].dir)]
    assert left()
    cluster.stores[0].pause()
    cluster.query(f"CANCEL QUERY '{query}'")
    wait_until(lambda: not left(), "the healthy store's spool to be emptied", timeout_s=60)
    client.connection.close()
