"""The spool loses what a result rests on, or one of its stores is away. Only rows that were sent limit what can be redone."""
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pyarrow.parquet
import pytest

from harness import Reading, Running, require, wait_until
from harness.exchange import (ANSWER, EXPORT, JOIN, ROWS, SMALL_TASKS, committed_spool_files, lose_the_spool_and_the_copies,
                              numbers_and_error, paused_reader, tasks)
from lake.files import catalog_of

# With no other machine to hold a second copy, every output goes to the spool at once.
ONE_MACHINE = {"worker_options": ["--machine", "one"]}


@pytest.mark.parametrize("task_bytes", [1 << 20, 1 << 40], ids=["many tasks", "one task, which is partly sent"])
def test_a_result_that_is_lost_while_it_is_read_is_computed_again(start_cluster, task_bytes):
    cluster = start_cluster(workers=2, cores=1)
    client = paused_reader(cluster, EXPORT, {"crossdock.task_bytes": task_bytes})
    lose_the_spool_and_the_copies(cluster)
    numbers, error = numbers_and_error(client)
    assert error is None and numbers == list(range(1, ROWS + 1))
    assert tasks(cluster, "cause = 'recomputation'")


@pytest.mark.parametrize("clauses, numbers", [
    ("LIMIT 2000000", range(1, 2_000_001)),
    ("ORDER BY n DESC LIMIT 2000000 OFFSET 5", range(ROWS - 5, ROWS - 2_000_005, -1)),
], ids=["unordered", "ordered"])
def test_a_limited_result_that_is_lost_while_it_is_read_is_computed_again(start_cluster, clauses, numbers):
    """Its input stops once it has enough rows, which must be after the same tasks both times."""
    cluster = start_cluster(workers=2, cores=2)
    client = paused_reader(cluster, f"{EXPORT} {clauses}")
    lose_the_spool_and_the_copies(cluster)
    assert numbers_and_error(client) == (list(numbers), None)
    assert tasks(cluster, "cause = 'recomputation'")


def test_a_partly_sent_task_draws_the_same_again(start_cluster):
    cluster = start_cluster(workers=2, cores=1)
    sql = f"SELECT n, gen_random_uuid(), ARRAY[random(), NULL] FROM generate_series(1, {ROWS // 2}) s(n) WHERE random() < 0.9"
    client = paused_reader(cluster, sql, {"crossdock.task_bytes": 1 << 40})
    lose_the_spool_and_the_copies(cluster)
    numbers, error = numbers_and_error(client)
    assert error is None and numbers == sorted(set(numbers)) and 0.895 < len(numbers) / (ROWS // 2) < 0.905
    assert tasks(cluster, "cause = 'recomputation'")


@pytest.mark.parametrize("sql", [
    f"{EXPORT} ORDER BY random()",
    f"""SELECT n, md5(n::text) FROM (SELECT n, row_number() OVER (PARTITION BY lot ORDER BY n) AS nth
        FROM (SELECT n, floor(random() * 500) AS lot FROM generate_series(1, {ROWS}) s(n)) drawn) dealt WHERE nth > 0""",
], ids=["shuffled", "dealt"])
def test_a_partly_sent_result_whose_order_is_random_is_computed_again(start_cluster, sql):
    cluster = start_cluster(workers=2, cores=1)
    client = paused_reader(cluster, sql)
    lose_the_spool_and_the_copies(cluster)
    numbers, error = numbers_and_error(client)
    assert error is None and sorted(numbers) == list(range(1, ROWS + 1))
    assert tasks(cluster, "stage = (SELECT max(stage) - 1 FROM system.tasks) AND cause = 'recomputation'")


def test_a_partly_sent_task_is_computed_again_by_a_smaller_worker(start_cluster):
    cluster = start_cluster(workers=1, cores=1, memory_mib=1024)
    worker = cluster.workers[0]
    client = paused_reader(cluster, EXPORT, {"crossdock.task_bytes": 1 << 40})
    worker.options[worker.options.index("--memory") + 1] = "192MiB"
    lose_the_spool_and_the_copies(cluster)
    numbers, error = numbers_and_error(client)
    assert error is None and numbers == list(range(1, ROWS + 1))
    assert tasks(cluster, "cause = 'recomputation'")


@pytest.mark.parametrize("sql, task_bytes, first, last", [
    ("SELECT DISTINCT * FROM t", 32 << 20, 1, ROWS),
    ("SELECT n / 3, max(repeat(digest, 6)) FROM t GROUP BY 1", 64 << 20, 0, ROWS // 3),
    ("SELECT n, digest FROM t ORDER BY n % 3", 1 << 40, 1, ROWS),
], ids=["an aggregate", "partial states", "ties"])
def test_a_partly_sent_task_is_computed_again_by_a_worker_on_which_it_spills(start_cluster, sql, task_bytes, first, last):
    cluster = start_cluster(workers=2, cores=1, memory_mib=1024)
    assert Reading(cluster, f"CREATE TABLE t AS {EXPORT}", SMALL_TASKS).read_all().complete
    client = paused_reader(cluster, sql, {"crossdock.task_bytes": task_bytes})
    for worker in cluster.workers:
        worker.options[worker.options.index("--memory") + 1] = "192MiB"
    lose_the_spool_and_the_copies(cluster)
    numbers, error = numbers_and_error(client)
    assert error is None and sorted(numbers) == list(range(first, last + 1))
    assert "ORDER BY" not in sql or numbers == sorted(numbers, key=lambda n: n % 3)
    assert tasks(cluster, "cause = 'recomputation'")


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
    committed_spool_files(cluster, stage=1)[0].unlink()
    cluster.restore()
    assert client.read_all().error is None
    rows = client.rows or cluster.query("SELECT * FROM t")
    assert [tuple(map(int, row)) for row in rows] == ANSWER
    assert tasks(cluster, "cause = 'recomputation'")


def test_spooled_data_on_a_store_that_is_gone_is_computed_again(start_cluster):
    """The query reads no table. The store that is left has the catalog."""
    cluster = start_cluster(workers=2, cores=1, stores=2, **ONE_MACHINE)
    job = Running(cluster, JOIN, SMALL_TASKS)
    lost_store = cluster.stores[1]
    job.wait_until(lambda: any(file.is_relative_to(lost_store.dir) for file in committed_spool_files(cluster, stage=1)),
                   "the second store had some committed output")
    # Either worker may have made that output, and so have a copy of it.
    for node in [*cluster.workers, lost_store]:
        node.kill()
    cluster.workers[1].start()
    wait_until(job.is_done, "the query to end", timeout_s=90)
    assert job.rows() == ANSWER
    assert tasks(cluster, "cause = 'recomputation'")


@pytest.mark.long
def test_a_result_waits_for_a_store_that_is_gone_only_once(start_cluster):
    """That takes twenty seconds, and not the two minutes for which a store may be waited for."""
    cluster = start_cluster(workers=2, cores=1, stores=2)
    client = paused_reader(cluster, EXPORT)
    for node in [*cluster.workers, cluster.stores[1]]:
        node.kill()
    for worker in cluster.workers:
        worker.start()
    began = time.monotonic()
    assert numbers_and_error(client) == (list(range(1, ROWS + 1)), None)
    assert time.monotonic() - began < 120
    assert tasks(cluster, "cause = 'recomputation'") >= 2


def test_a_result_whose_new_rows_contradict_those_sent_waits_for_its_store(start_cluster):
    """The table's file is swapped for another, checksums and all, behind the cluster's back. So a second run gives other rows."""
    cluster = start_cluster(workers=1, cores=1, stores=2, worker_options=["--cache-limit", "0"])
    cluster.query("CREATE TABLE t (word text)")
    table = catalog_of(cluster).load_table("public.t")
    for name, word in ("word", "before"), ("forged", "behind"):
        with table.io.new_output(f"{table.location()}/data/{name}.parquet").create() as file:
            pyarrow.parquet.write_table(pyarrow.table({"word": [word]}), file, compression="none", write_statistics=False)
    table.add_files([f"{table.location()}/data/word.parquet"])
    sql = f"SELECT n, md5(word || n) FROM generate_series(1, {ROWS}) s(n), t"
    client = paused_reader(cluster, sql, {"crossdock.task_bytes": 1 << 40})
    [path] = cluster.stores[0].dir.glob("objects/tables/*/data/word.parquet")
    path.with_name("forged.parquet").replace(path)
    store = cluster.stores[1]
    assert any(file.is_relative_to(store.dir) for file in cluster.spool_files())
    store.kill()
    cluster.workers[0].restart()
    with ThreadPoolExecutor(1) as thread:
        reading = thread.submit(numbers_and_error, client)
        wait_until(lambda: reading.done() or "going back to an output" in cluster.coordinator.log(), "the contradiction", timeout_s=100)
        assert not reading.done()
        store.start()
    assert reading.result() == (list(range(1, ROWS + 1)), None)


@pytest.mark.parametrize("machines", [ONE_MACHINE, {}], ids=["stored by producers", "saved by homes"])
def test_the_spool_moves_on_from_a_store_that_is_full(start_cluster, tmp_path, machines):
    require(subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "none", tmp_path]).returncode == 0, "the right to mount")
    with ExitStack() as stack:
        stack.callback(subprocess.run, ["umount", "--lazy", tmp_path])
        cluster = start_cluster(workers=2, cores=1, stores=2, start=False, **machines)
        cluster.stores[1].dir = tmp_path / "store"
        stack.callback(cluster.stop)
        cluster.restore()
        with pytest.raises(OSError, match="No space"):
            (tmp_path / "ballast").write_bytes(bytes(8 << 20))
        assert Running(cluster, JOIN, SMALL_TASKS).rows() == ANSWER
        # The input of a streaming result is saved. Each object is as likely to meet the full store as the other.
        for _ in range(3):
            client = Reading(cluster, "SELECT min(n) FROM generate_series(1, 600000) s(n) GROUP BY md5(n::text)",
                             {"crossdock.task_bytes": 1 << 18})
            assert client.read_all().complete and len(client.rows) == 600_000


def test_queries_that_wait_for_a_lost_store_hold_up_none_that_does_not_need_it(start_cluster):
    """They are all one user's, so sharing among users is of no help."""
    cluster = start_cluster(workers=2, cores=2, stores=2, worker_options=["--cache-limit", "0"])
    assert Reading(cluster, f"CREATE TABLE t AS {EXPORT}", SMALL_TASKS).read_all().complete
    assert any(file.is_relative_to(cluster.stores[1].dir) and file.suffix == ".parquet" for file in cluster.table_files())
    # The coordinator then knows the table's files.
    cluster.query("EXPLAIN SELECT max(digest || 'x') FROM t")
    for file in cluster.stores[0].dir.glob("objects/tables/**/*.parquet"):  # the other store then has the only copies
        file.unlink()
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
    cluster.stay_logged_in().stores[0].pause()
    cluster.query(f"CANCEL QUERY '{query}'")
    wait_until(lambda: not left(), "the healthy store's spool to be emptied", timeout_s=60)
    client.connection.close()
