"""A statement that is sent again, or resumed by its id, goes on from the work of one that died with its coordinator."""
import socket
import time

import psycopg
import pytest
from harness import Running, wait_until
from harness.clients import new_user
from harness.exchange import COPIES_ON_DISK, SMALL_TASKS
from harness.failover import (DIGEST, DIGESTS, GROUPED, ROWS, TOTAL, adopted_tasks, checkpoints, crash_half_done, pause_half_done,
                              with_numbers)
from test_jobs import ENDLESS
from test_standby import Pair

ANSWER = [(ROWS, TOTAL)]
# No two runs of a task send a row to the same place, so mixing their outputs would lose or repeat rows.
DEALT = f"""SELECT count(*), sum(n) FROM (SELECT n, row_number() OVER (PARTITION BY lot ORDER BY digest) AS nth FROM (
              SELECT n, {DIGEST} AS digest, floor(random() * 1000) AS lot FROM numbers) AS drawn) AS numbered WHERE nth > 0"""


@pytest.fixture
def cluster(start_cluster):
    return with_numbers(start_cluster(workers=3, cores=1))


def interrupted(cluster, sql):
    """Returns the id of a query that has failed in the middle."""
    first = Running(cluster, sql, SMALL_TASKS)
    query = crash_half_done(cluster)
    with pytest.raises(psycopg.OperationalError):
        first.rows()
    return query


def send_again(cluster, sql):
    with cluster.connect() as connection:
        for name, value in SMALL_TASKS.items():
            connection.execute(f"SET {name} = {value}")
        cursor = connection.execute(sql)
        return cursor.fetchall() if cursor.description else cursor.rowcount


def test_a_statement_that_is_sent_again_adopts_finished_tasks_through_two_crashes(cluster):
    # It must outlast both crashes on a fast machine too.
    sql = GROUPED.replace("150", "400")
    first = interrupted(cluster, sql)
    assert f"RESUME QUERY '{first}'" in cluster.value("SELECT error FROM system.queries WHERE query_id = %s", [first])
    second = interrupted(cluster, sql)
    assert send_again(cluster, sql) == ANSWER
    adopted = adopted_tasks(cluster, second)
    assert adopted >= 6
    [(tasks, run)] = cluster.query("""SELECT max(tasks), count(DISTINCT (stage, task)) FROM system.tasks
                                      JOIN system.queries USING (query_id) WHERE reused IS NOT NULL""")
    assert run == tasks - adopted
    wait_until(lambda: not checkpoints(cluster), "the checkpoints to be deleted")


def test_an_adopted_run_has_threads_in_the_name_of_the_live_query(cluster):
    sql = GROUPED.replace("150", "400")
    dead = interrupted(cluster, sql)
    again = Running(cluster, sql, SMALL_TASKS)
    find = "SELECT max(query_id) FROM system.queries WHERE reused LIKE %s"
    live = wait_until(lambda: cluster.value(find, [f"% finished tasks of query {dead}"]), "the adoption")

    def has_threads(query):
        return any(worker.attempt_thread_ids(query) for worker in cluster.workers)

    again.wait_until(lambda: has_threads(live), "it had a thread in its own name")
    assert not has_threads(dead)
    assert again.rows() == ANSWER


def test_a_statement_that_is_sent_again_sees_a_change_to_its_table(cluster):
    interrupted(cluster, GROUPED)
    cluster.query("UPDATE numbers SET n = 0 WHERE n = 1")
    assert send_again(cluster, GROUPED) == [(ROWS, TOTAL - 1)]


def test_a_resumed_query_keeps_its_time_and_its_versions_though_they_have_expired(cluster):
    query = interrupted(cluster, GROUPED.replace("count(*)", "now(), count(*)"))
    later = cluster.value("SELECT now()")
    cluster.query("TRUNCATE numbers")
    cluster.query("CALL expire_versions(numbers, 1)")
    with cluster.connect(*new_user(cluster, "administer")) as other, pytest.raises(psycopg.errors.UndefinedObject):
        other.execute(f"RESUME QUERY '{query}'")
    with cluster.connect() as connection:
        [(now, *totals)] = connection.execute(f"RESUME QUERY '{query}'", prepare=True).fetchall()
    assert now < later
    assert totals == [ROWS, TOTAL]
    assert adopted_tasks(cluster, query)
    wait_until(lambda: not any(file.suffix == ".parquet" for file in cluster.table_files()), "the expired files to be deleted")


def test_a_new_statement_draws_its_own_random_values(cluster):
    query = interrupted(cluster, DEALT)
    assert send_again(cluster, DEALT) == ANSWER
    assert not adopted_tasks(cluster, query)


def test_a_resumed_query_with_random_values_is_exact_though_most_workers_went_too(cluster):
    query = interrupted(cluster, DEALT)
    for worker in cluster.workers[1:]:
        worker.restart(wipe_disk=True)
    assert cluster.query(f"RESUME QUERY '{query}'") == ANSWER
    assert adopted_tasks(cluster, query)
    assert cluster.value("SELECT count(*) FROM system.tasks WHERE cause = 'recomputation'")


def test_rights_are_checked_again(cluster, monkeypatch):
    login = new_user(cluster, "none")
    cluster.query(f"GRANT SELECT ON numbers TO {login[0]}")
    own = cluster.connect(*login)
    with monkeypatch.context() as patch:
        patch.setattr(cluster, "connect", lambda: own)
        Running(cluster, GROUPED, SMALL_TASKS)
    query = crash_half_done(cluster)
    cluster.query(f"REVOKE SELECT ON numbers FROM {login[0]}")
    with cluster.connect(*login) as connection, pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute(f"RESUME QUERY '{query}'")


def test_a_write_adopts_its_files_and_the_replaced_coordinator_neither_commits_nor_deletes_them(start_cluster):
    pair = Pair(start_cluster)
    cluster, old = with_numbers(pair.cluster), pair.serving()
    cluster.query("CREATE TABLE digests (n bigint, digest text)")
    first = Running(cluster, f"INSERT INTO digests {DIGESTS.replace('150', '400')}", SMALL_TASKS)
    query = pause_half_done(cluster, old)
    cluster.host = pair.coordinators[1].host
    cluster.wait_for_workers(2)
    old.resume()
    with pytest.raises(psycopg.OperationalError):
        first.rows()
    pair.stand_by(old)

    assert send_again(cluster, f"RESUME QUERY '{query}'") == ROWS
    assert adopted_tasks(cluster, query)
    with pytest.raises(psycopg.errors.UndefinedObject):
        cluster.query(f"RESUME QUERY '{query}'")
    assert cluster.query("SELECT count(DISTINCT digest), sum(n) FROM digests") == ANSWER


def test_a_coordinator_that_wakes_up_without_its_lease_leaves_the_workers_their_copies(start_cluster):
    pair = Pair(start_cluster)
    cluster, (old, new) = with_numbers(pair.cluster), pair.coordinators
    sql = GROUPED.replace("150", "400")
    first = Running(cluster, sql, SMALL_TASKS)
    query = pause_half_done(cluster, old)

    def listens(node, port):
        with socket.socket() as probe:
            return probe.connect_ex((node.host, port)) == 0

    wait_until(lambda: listens(new, cluster.worker_port), "the standby to take the lease", interval_s=0.001)
    # The workers are then still with the old one.
    new.pause()
    old.resume()
    with pytest.raises(psycopg.OperationalError):
        first.rows()
    new.resume()
    wait_until(lambda: any(listens(node, cluster.postgres_port) for node in (old, new)), "either to serve")
    pair.serving()
    cluster.wait_for_workers(2)
    assert send_again(cluster, sql) == ANSWER
    assert adopted_tasks(cluster, query)
    assert not cluster.value("SELECT count(*) FROM system.tasks WHERE cause = 'recomputation'")


@pytest.mark.parametrize("is_export", [False, True])
def test_a_write_that_has_committed_is_not_adopted(cluster, tmp_path, is_export):
    cluster.query(f"CREATE LOCATION exports '{tmp_path}' WITH (writable)")
    cluster.query("CREATE TABLE digests (n bigint, digest text)")
    sql = f"COPY ({DIGESTS}) TO '{tmp_path}/out' (APPEND)" if is_export else f"INSERT INTO digests {DIGESTS}"
    written = f"read_files('{tmp_path}/out')" if is_export else "digests"
    query = interrupted(cluster, sql)
    path = checkpoints(cluster)[query]
    kept = tmp_path / "checkpoint"
    kept.hardlink_to(path)
    assert send_again(cluster, sql) == ROWS
    assert adopted_tasks(cluster, query)

    # It is as if the coordinator had died between the commit and the deletion of the checkpoint.
    cluster.coordinator.kill()
    if not path.exists():
        path.parent.mkdir(exist_ok=True)
        path.hardlink_to(kept)
    cluster.restore()
    with pytest.raises(psycopg.errors.UndefinedObject, match="(?s)can no longer be resumed.*may have committed"):
        cluster.query(f"RESUME QUERY '{query}'")
    assert not cluster.query("SELECT error FROM system.queries WHERE query_id = %s", [query])
    assert send_again(cluster, sql) == ROWS
    assert not adopted_tasks(cluster, query)
    assert cluster.query(f"SELECT count(*), sum(n) FROM {written}") == [(2 * ROWS, 2 * TOTAL)]


def test_a_write_is_resumed_only_if_it_stood_alone(start_cluster):
    cluster = start_cluster(workers=2, cores=4)
    cluster.query("CREATE TABLE t (n bigint)")
    refused, connections = ["script", "pipeline", "flush"], []
    for manner in [*refused, "sync"]:
        connections.append(cluster.connect())
        wire, insert = connections[-1].pgconn, f"INSERT INTO t /* {manner} */ {ENDLESS}".encode()
        if manner == "script":
            wire.send_query(insert + b"; SELECT 1 / 0")
            continue
        wire.enter_pipeline_mode()
        wire.send_query_params(insert, None)
        if manner == "pipeline":
            wire.send_query_params(b"SELECT 1 / 0", None)
        if manner == "flush":
            wire.send_flush_request()
        else:
            wire.pipeline_sync()
        wire.flush()
    wait_until(lambda: len(checkpoints(cluster)) == 4, "a checkpoint of each write")
    cluster.coordinator.kill()
    for connection in connections:
        connection.close()
    # The writes are endless, so one that is resumed must fail for another reason.
    cluster.restore().query("DROP TABLE t")

    def resume(manner):
        query = cluster.value("SELECT min(query_id) FROM system.queries WHERE sql LIKE %s", [f"INSERT%/* {manner} */%"])
        cluster.query(f"RESUME QUERY '{query}'")

    for manner in refused:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="belonged to a transaction"):
            resume(manner)
    with pytest.raises((psycopg.errors.SerializationFailure, psycopg.errors.UndefinedTable)):
        resume("sync")


def cancel_by_request(connection, write, query):
    write.cancel()
    with pytest.raises(psycopg.errors.QueryCanceled):
        write.rows()


def cancel_by_id(connection, write, query):
    connection.execute(f"CANCEL QUERY '{query}'")


def cancel_by_signal(connection, write, query):
    sql = "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE query LIKE 'INSERT%'"
    assert connection.execute(sql).fetchall() == [(True,)]


def cancel_twice(connection, write, query):
    write.cancel()
    state = "SELECT state FROM system.queries WHERE query_id = %s"
    wait_until(lambda: connection.execute(state, [query]).fetchall() == [("cancelled",)], "the first cancel")
    cancel_by_id(connection, write, query)


@pytest.mark.parametrize(("cancel", "is_export", "circumstance"), [
    (cancel_by_request, False, "no store"), (cancel_by_id, True, "no store, and then new worker processes"),
    (cancel_by_signal, False, "no store"), (cancel_twice, False, "no store"),
    (cancel_by_request, True, "calm"), (cancel_by_id, False, "after a failover")])
def test_a_cancelled_write_cannot_be_resumed(start_cluster, tmp_path, cancel, is_export, circumstance):
    cluster = start_cluster(workers=1, stores=1)
    cluster.query("CREATE TABLE t AS SELECT 1::bigint AS n")
    cluster.query(f"CREATE LOCATION exports '{tmp_path}' WITH (writable)")
    rows = f"SELECT n FROM t UNION ALL {ENDLESS}"
    write = Running(cluster, f"COPY ({rows}) TO '{tmp_path}/out'" if is_export else f"INSERT INTO t {rows}")
    [query] = write.wait_until(lambda: checkpoints(cluster), "it had a checkpoint")
    if circumstance == "after a failover":
        cluster.coordinator.kill()
        cluster.restore()
    with cluster.connect() as connection:
        if "no store" in circumstance:
            # Without its store, the coordinator surely dies before it has cleaned up.
            cluster.stores[0].kill()
        cancel(connection, write, query)
    cluster.coordinator.kill(wipe_disk=True)
    if "new worker processes" in circumstance:
        record = cluster.workers[0].dir / "crossdock-cancelled-writes"
        wait_until(lambda: record.exists() and record.read_text(), "the worker to save the cancel")
        cluster.workers[0].kill()
    # The write is endless, so if it is resumed it must fail for another reason.
    cluster.restore().query("DROP TABLE t")
    with pytest.raises(psycopg.errors.UndefinedObject):
        cluster.query(f"RESUME QUERY '{query}'")


def test_a_damaged_checkpoint_costs_only_its_work(cluster):
    Running(cluster, GROUPED, SMALL_TASKS)
    query = pause_half_done(cluster)
    cluster.coordinator.kill()
    with checkpoints(cluster)[query].open("r+b") as file:
        file.seek(-20, 2)
        file.write(b"damage")
    cluster.restore()
    assert send_again(cluster, GROUPED) == ANSWER
    assert "skipping a checkpoint" in cluster.coordinator.log()


@pytest.mark.long
def test_a_shutdown_says_how_to_resume_and_what_nobody_claims_is_deleted(start_cluster):
    cluster = with_numbers(start_cluster(cores=1, worker_options=COPIES_ON_DISK))
    files = cluster.table_files()
    first = Running(cluster, GROUPED, SMALL_TASKS)
    Running(cluster, f"CREATE TABLE digests AS {DIGESTS}", SMALL_TASKS)
    first.wait_until(lambda: len(checkpoints(cluster)) == 2 and cluster.table_files() != files
                     and any(worker.nameless_files() for worker in cluster.workers), "both had output and checkpoints")
    cluster.coordinator.terminate()
    with pytest.raises(psycopg.errors.AdminShutdown, match="RESUME QUERY"):
        first.rows()
    cluster.coordinator.wait()
    cluster.restore()
    assert any(worker.nameless_files() for worker in cluster.workers)
    wait_until(lambda: not (checkpoints(cluster) or cluster.spool_files() or cluster.table_files() != files
                            or any(worker.nameless_files() for worker in cluster.workers)), "everything to be deleted", interval_s=0.5)


@pytest.mark.long
def test_what_nobody_claims_is_deleted_though_no_coordinator_lasts_a_grace_period(cluster):
    files = cluster.table_files()
    query = interrupted(cluster, f"CREATE TABLE digests AS {DIGESTS}")
    cluster.coordinator.kill(wipe_disk=True)
    cluster.restore()
    assert query in checkpoints(cluster) and cluster.table_files() != files
    term_starts = [time.monotonic()]

    def is_clean_amid_failovers():
        if time.monotonic() > term_starts[-1] + 10:
            cluster.coordinator.kill(wipe_disk=True)
            cluster.restore()
            term_starts.append(time.monotonic())
        return not (checkpoints(cluster) or cluster.spool_files() or cluster.table_files() != files)

    wait_until(is_clean_amid_failovers, "everything to be deleted", timeout_s=90, interval_s=0.5)
    assert len(term_starts) > 1
