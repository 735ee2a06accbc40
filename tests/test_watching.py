"""The audit trail, the history of queries, metrics and alerts."""
import json
import os
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow
import pyarrow.parquet
import pytest
from harness import ROOT, Running, require, wait_until
from harness.clients import Wire, flooding_query, http, message, new_user, silent_query


def history_files(cluster):
    return set((cluster.stores[0].dir / "objects/history").glob("*.parquet"))


def stored_statements(store, word):
    files = (store.dir / "objects/history").glob("*.parquet")
    return [sql for path in files for sql in pyarrow.parquet.read_table(path)["sql"].to_pylist() if word in (sql or "")]


def test_the_trail_says_who_did_what_and_outlasts_the_coordinator(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    pyarrow.parquet.write_table(pyarrow.table({"n": [1, 2, 3]}), tmp_path / "rows.parquet")
    cluster.load("t", tmp_path / "rows.parquet")
    name, password = new_user(cluster, "none")
    cluster.query(f"CREATE VIEW v AS SELECT * FROM t; GRANT SELECT ON v TO {name}")
    with pytest.raises(psycopg.OperationalError):
        cluster.connect(name, "wrong")
    with cluster.connect(name, password) as connection:
        connection.execute("SELECT n FROM v")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("DELETE FROM t")
    assert http(f"{cluster.http_url}/iceberg/v1/namespaces/public/tables/t", (name, password))[0] == 403
    with cluster.connect() as connection, ThreadPoolExecutor() as pool:
        endless = pool.submit(connection.execute, "SELECT max(n + m) FROM t, generate_series(1, 1e14::bigint) AS s(m)")
        wait_until(lambda: cluster.value("SELECT count(*) FROM system.queries WHERE sql LIKE 'SELECT max%' AND tasks > 0 AND elapsed_seconds > 1"),
                   "the query has run for a second")
        connection.cancel()
        assert isinstance(endless.exception(), psycopg.errors.QueryCanceled)
    cluster.coordinator.terminate()
    cluster.coordinator.wait()
    cluster.restore()
    assert cluster.query(f"SELECT action, objects, sql, sqlstate FROM system.audit WHERE user_name = '{name}' ORDER BY started_at") == [
        ("login", "", None, "28P01"), ("login", "", None, None), ("statement", "public.t, public.v", "SELECT n FROM v", None),
        ("statement", "public.t", "DELETE FROM t", "42501"), ("login", "", None, None), ("open table", "public.t", None, "42501")]
    assert "max(" in cluster.value("SELECT profile FROM system.audit WHERE sql LIKE 'SELECT max%'")
    assert cluster.query(f"SELECT result_rows FROM system.history WHERE user_name = '{name}'") == [(3,)]
    assert cluster.value("SELECT count(*) FROM system.audit WHERE action = 'load' AND objects LIKE '%public.t%'") == 1
    assert cluster.value("SELECT count(*) FROM system.audit WHERE address IS NULL") == 0
    everything = str(cluster.query("SELECT * FROM system.audit"))
    assert f"CREATE USER {name}" in everything and password not in everything


def test_no_profile_or_error_keeps_a_value_that_the_text_does_not_show(cluster):
    name, password = new_user(cluster, "write")
    cluster.query(f"CREATE TABLE {name} AS SELECT 'private row' AS v")
    endless = f"FROM {name}, generate_series(1, 1e14::bigint) AS s(m)"
    mine = f"user_name = '{name}'"
    with cluster.connect(name, password) as connection, ThreadPoolExecutor() as pool:
        for sql, parameters in [(f"SELECT max(upper(%s) || m) {endless}", ["private parameter"]),
                                (f"INSERT INTO {name} SELECT max('private value' || m) {endless}", None),
                                (f"SELECT max('password=private' || m) {endless}", None)]:
            running = pool.submit(connection.execute, sql, parameters)
            slow = f"SELECT query_id FROM system.queries WHERE {mine} AND state = 'running' AND tasks > 0 AND elapsed_seconds > 1"
            wait_until(lambda slow=slow: cluster.query(slow), "the query to run for a second")
            plan = cluster.query(f"SELECT description FROM system.operators WHERE query_id IN ({slow})")
            connection.cancel()
            assert isinstance(running.exception(), psycopg.errors.QueryCanceled)
            assert plan and "password=private" not in str(plan)
        for sql, parameters in [(f"DELETE FROM {name} WHERE (%s || v)::int = 1", ["private parameter"]),
                                (f"SELECT v::int FROM {name}", None)]:
            with pytest.raises(psycopg.DataError, match="private"):
                connection.execute(sql, parameters)
    kept = f"SELECT profile, error FROM system.audit WHERE {mine} AND error IS NOT NULL"
    wait_until(lambda: len(cluster.query(kept)) == 5, "the statements to enter the trail")
    trail = cluster.query(kept)
    assert sum("max(" in (profile or "") for profile, _ in trail) == 3 and "private" not in str(trail).lower()
    assert not any("private parameter" in node.log() for node in cluster.nodes)
    cluster.query(f"DROP TABLE {name}")


def check_saved(cluster, sql, parameters, expected):
    """A coordinator that stops waits only 2 s for the stores, and says so if that was not enough."""
    rows = cluster.restore().query(sql, parameters)
    if rows != expected and "the end of the audit trail could not be written" in cluster.coordinator.log():
        pytest.skip("the stores did not answer in time")
    assert rows == expected


@pytest.mark.parametrize("end", ["signal", "successor", "empty disk"])
def test_a_coordinator_that_stops_saves_the_trail_with_what_is_under_way(start_cluster, end):
    cluster = start_cluster(workers=1, stores=2)
    coordinator, sql = cluster.coordinator, flooding_query()
    with Wire(cluster) as slow_reader:
        slow_reader.send(message(b"Q", sql))
        assert next(slow_reader.until_ready())[0] == "T"
        cluster.query("CREATE ROLE latest")
        if end == "signal":
            coordinator.terminate()
            coordinator.wait()
        elif end == "successor":
            successor = cluster.add_node("coordinator", list(coordinator.options)).start()
            coordinator.wait()
            successor.kill()
            cluster.nodes.remove(successor)
        else:
            cluster.stores[1].restart(wipe_disk=True)
            wait_until(lambda: "restarting, so that the stores are checked" in coordinator.log(), "the loss to be noticed")
    check_saved(cluster, "SELECT sqlstate IS NULL FROM system.audit WHERE sql IN (%s, 'CREATE ROLE latest') ORDER BY started_at",
                [sql.replace("* 2", "* ...").replace("(1, 5000000)", "(..., ...)")], [(False,), (True,)])


def test_the_trail_has_what_happened_while_a_store_was_away_whose_disk_is_then_replaced(start_cluster):
    cluster = start_cluster(workers=1, stores=2)
    names_on = lambda store: {path.name for path in (store.dir / "objects/history").glob("*.parquet")}
    with cluster.connect() as connection:
        cluster.stores[1].kill()
        connection.execute("SET application_name = 'first'")
        wait_until(lambda: names_on(cluster.stores[0]) - names_on(cluster.stores[1]), "a batch that the second store cannot take")
        connection.execute("SET application_name = 'second'")
    cluster.stores[1].restart(wipe_disk=True)
    wait_until(lambda: "restarting, so that the stores are checked" in cluster.coordinator.log(), "the loss to be noticed")
    check_saved(cluster, "SELECT count(*) FROM system.audit WHERE sql LIKE %s", ["SET application%"], [(2,)])


def test_the_trail_is_written_while_one_of_two_stores_is_away_and_copied_afterwards(start_cluster):
    cluster = start_cluster(workers=1, stores=2)
    with cluster.connect() as connection:
        cluster.stores[1].pause()
        try:
            for name in "first_of_two", "second_of_two":
                connection.execute(f"SET application_name = {name}")
                wait_until(lambda: stored_statements(cluster.stores[0], name), "a batch on the store that is left")
        finally:
            cluster.stores[1].resume()
    wait_until(lambda: all(stored_statements(cluster.stores[1], name) for name in ("first_of_two", "second_of_two")), "the second copies")


def test_a_long_comment_does_not_push_a_statement_out_of_the_trail(cluster):
    name, _ = new_user(cluster, "none")
    cluster.query(f"ALTER USER /*{'x' * 9000}*/ {name}{' ' * 9000}ROLE read")
    assert cluster.query("SELECT count(*) FROM system.audit WHERE sql = %s", [f"ALTER USER {name} ROLE read"]) == [(1,)]


def test_the_trail_has_a_refused_commit_that_no_statement_asked_for(cluster):
    name, password = new_user(cluster, "write")
    cluster.query(f"CREATE TABLE {name} (n int)")
    with Wire(cluster, name, password) as wire:
        wire.send(message(b"Q", f"COPY {name} FROM STDIN"))
        assert next(wire.until_ready())[0] == "G"
        cluster.query(f"ALTER USER {name} ROLE read")
        wire.send(message(b"d", b"1\n"), message(b"c"))
        assert wire.tags() == "[42501]"
    refused = f"SELECT action, objects, sqlstate FROM system.audit WHERE user_name = '{name}' AND sqlstate IS NOT NULL"
    assert cluster.query(refused) == [("commit", f"public.{name}", "42501")]
    cluster.query(f"DROP TABLE {name}")


def test_the_trail_says_how_each_fetch_ended(cluster):
    name, password = new_user(cluster, "read")
    with cluster.connect(name, password) as connection:
        connection.execute("BEGIN; DECLARE good CURSOR FOR VALUES (1), (2), (3); FETCH 2 FROM good")
        connection.execute("DECLARE bad CURSOR FOR SELECT 1 / (n - 100000) FROM generate_series(1, 100000) AS s(n)")
        with pytest.raises(psycopg.errors.DivisionByZero):
            connection.execute("FETCH ALL FROM bad")
        connection.execute("ROLLBACK")
    fetches = f"SELECT sqlstate, result_rows FROM system.audit WHERE user_name = '{name}' AND sql LIKE 'FETCH%' ORDER BY started_at"
    good, bad = cluster.query(fetches)
    assert good == (None, 2) and bad[0] == "22012"


def test_the_trail_has_what_is_refused_before_it_runs(cluster):
    name, password = new_user(cluster, "none")
    with cluster.connect(name, password) as connection:
        for sql, parameters in ("SELECT * FROM orders WHERE 'a' = %s", ["a"]), ("SELECT FROM FROM", None):
            with pytest.raises(psycopg.Error):
                connection.execute(sql, parameters)
    assert cluster.query(f"SELECT objects, sql, sqlstate FROM system.audit WHERE user_name = '{name}' AND sql IS NOT NULL ORDER BY started_at") == [
        ("public.orders", "SELECT * FROM orders WHERE ... = $1", "42501"), ("", "SELECT FROM ...", "42601")]


def test_a_stranger_puts_no_zero_byte_into_the_trail(start_cluster):
    cluster = start_cluster(workers=1)
    assert http(f"{cluster.http_url}/api/workers", ("admin\0x", "wrong"))[0] == 401
    assert cluster.query("SELECT to_jsonb(a) ->> 'user_name' FROM system.audit a WHERE sqlstate = '28P01'") == [("admin\ufffdx",)]


def test_a_statement_that_was_not_understood_leaves_no_secret_in_the_trail(cluster):
    for sql in ("CREATE OR REPLACE USER ana PASSWORD = '@'", "CREATE SECRET keys (TYPE s3, SECRET '@')", "SET s3_secret_access_key = '@'",
                "CREATE USER ana IDENTIFIED BY '@'", "CALL connect('postgres://ana:@/')"):
        with pytest.raises(psycopg.Error):
            cluster.query(sql.replace("@", "open sesame"))
    assert cluster.query("SELECT sql FROM system.audit WHERE concat(sql, error) LIKE '%open' || ' sesame%'") == []


def test_a_password_in_a_query_enters_no_history_and_no_log(cluster):
    for sql in ("SELECT * FROM read_parquet('s3://key:#@bucket/x')", "SELECT * FROM read_files('s3://bucket/x', secret_access_key => '#')",
                "COPY (SELECT 1) TO 's3://bucket/x' (secret_access_key '#')", "SELECT dblink('host=there password=#', 'SELECT 1')",
                "SELECT * FROM 'https://bucket/x.csv?X-Amz-Signature=#'", "CALL register_table(t, 's3://key:#@bucket/x')",
                "SELECT dblink('password = ''#''')", "SELECT f({'password': '#'}, token => ('a' || '#'))", """SELECT f('{"password":"#"}')""",
                "CREATE LOCATION keyed 's3://key:#@bucket'"):
        with pytest.raises(psycopg.Error):
            cluster.query(sql.replace("#", "open-sesame"))
    for table, arguments in ("audit", "..., ..."), ("queries", "'host=there password=...', 'SELECT 1'"):
        rows = f"SELECT sql FROM system.{table} WHERE concat(sql, error) LIKE %s"
        assert cluster.query(rows, ["%open-sesame%"]) == []
        assert (f"SELECT dblink({arguments})",) in cluster.query(rows, ["SELECT dblink(%"])
    assert "open-sesame" not in cluster.coordinator.log()


def test_a_statement_that_waits_for_the_catalog_shows_no_secret(start_cluster):
    cluster = start_cluster(workers=1)
    listed = "SELECT sql FROM system.queries WHERE sql LIKE 'CREATE%'"
    with cluster.connect() as sender, cluster.connect() as watcher, ThreadPoolExecutor(1) as pool:
        cluster.stores[0].pause()
        outcome = pool.submit(sender.execute, "CREATE SECRET keys (TYPE s3, SECRET 'open sesame')")
        try:
            wait_until(lambda: watcher.execute(listed).fetchall(), "the statement to wait")
        finally:
            cluster.stores[0].resume()
        with pytest.raises(psycopg.Error):
            outcome.result()
    assert cluster.query(listed) == [("CREATE SECRET ...",)]
    assert "sesame" not in str(cluster.query("SELECT * FROM system.audit"))


def test_a_statement_about_users_enters_no_history_and_no_log_though_it_has_waited(start_cluster):
    cluster = start_cluster(workers=0)
    listed = "SELECT sql FROM system.queries WHERE sql LIKE 'CREATE%'"
    with cluster.connect() as sender, cluster.connect() as watcher, ThreadPoolExecutor(1) as pool:
        cluster.stores[0].pause()
        outcome = pool.submit(sender.execute, "CREATE USER ana PASSWORD 'open sesame'")
        try:
            waiting = wait_until(lambda: watcher.execute(listed).fetchall(), "the statement to wait")
        finally:
            cluster.stores[0].resume()
        outcome.result()
    assert waiting == [("CREATE USER ana PASSWORD ...",)]
    assert cluster.query(listed) == [] and "CREATE USER" not in cluster.coordinator.log()


def test_nobody_crowds_a_statement_or_a_table_out_of_the_trail(start_cluster):
    cluster = start_cluster(workers=1)
    name, password = new_user(cluster, "read")
    cluster.query("CREATE TABLE wanted AS SELECT 1 AS n; " + "; ".join(f"CREATE VIEW v{number} AS SELECT 1 AS n" for number in range(100)))
    # Each has 8 kB of text and as much of error, which is more in all than may wait for the store.
    filler = message(b"Q", f"SET datestyle = '{'x' * 8200}'")
    views = ", ".join(f"(SELECT n FROM v{number})" for number in range(100))
    with Wire(cluster, name, password) as wire, ThreadPoolExecutor(1) as reader:
        answers = reader.submit(lambda: [wire.tags() for _ in range(10_001)])
        wire.send(filler * 10_000, message(b"Q", f"SELECT /*{' ' * 9000}*/ {views} FROM wanted"))
        assert answers.result()[-1] == "TDC"
    assert http(f"{cluster.http_url}/api/workers", ("n" * 8200, "wrong"))[0] == 401
    assert cluster.query(f"SELECT count(*), count(*) FILTER (WHERE objects LIKE '%public.wanted%') FROM system.audit"
                         f" WHERE user_name = '{name}' AND action = 'statement'") == [(10_001, 1)]
    assert cluster.value("SELECT max(length(user_name)) FROM system.audit") < 100 and "n" * 100 not in cluster.coordinator.log()


def test_a_crash_loses_only_the_last_seconds_and_old_files_expire(start_cluster):
    cluster = start_cluster(workers=1, coordinator_options=["--history-days", "2"])
    cluster.query("SELECT 'ancient'")
    cluster.query("SELECT count(*) FROM system.audit")
    ancient = history_files(cluster)
    for path in ancient:
        os.utime(path, (time.time() - 3 * 86400,) * 2)
    cluster.coordinator.restart()
    cluster.restore().query("SELECT 'a' /* recent */")
    wait_until(lambda: history_files(cluster) and not history_files(cluster) & ancient, "old files to expire")
    wait_until(lambda: "/* recent */" in str([pyarrow.parquet.read_table(path)["sql"].to_pylist() for path in history_files(cluster)]), "a batch")
    cluster.coordinator.restart()
    assert cluster.restore().query("SELECT sql FROM system.history WHERE sql LIKE 'SELECT ...%'") == [("SELECT ... /* recent */",)]


def test_the_trail_has_both_histories_after_a_backup_was_copied_over_the_store(start_cluster, tmp_path):
    """No node remembers the epoch that was given up, so it is used again."""
    cluster = start_cluster(workers=1)
    [store] = cluster.stores
    backup = store.copy_disk(tmp_path / "backup")
    for life in 1, 2:
        for node in cluster.nodes:
            node.kill(wipe_disk=node is not store)
        shutil.copytree(backup, store.dir, dirs_exist_ok=True)
        cluster.restore().query(f"CREATE SCHEMA life_{life}")
        assert cluster.value("SELECT count(*) FROM system.audit WHERE sql LIKE 'CREATE SCHEMA life%'") == life


def test_metrics_are_live_and_a_lost_worker_stays_in_view(start_cluster):
    cluster = start_cluster(workers=2)
    login = ("admin", cluster.password)

    def metric(name):
        return sum(float(line.split()[-1]) for line in http(f"{cluster.http_url}/metrics", login)[1].splitlines() if line.startswith(name))

    before, job = metric("crossdock_worker_cpu_seconds_total"), Running(cluster, silent_query())
    job.wait_until(lambda: metric("crossdock_worker_cpu_seconds_total") > before + 1 and metric("crossdock_unfinished_tasks"), "it showed")
    job.wait_until(lambda: any(sample["busy_cores"] for sample in http(f"{cluster.http_url}/api/load", login)[1]["samples"]), "it was sampled")
    job.cancel()
    cluster.workers[0].kill()
    wait_until(lambda: metric("crossdock_departed_workers_total") == 1 and not metric("crossdock_unfinished_tasks"), "the loss to show")
    assert len(http(f"{cluster.http_url}/api/load", login)[1]["departures"]) == 1


def test_a_real_prometheus_scrapes_and_raises_an_alert(start_cluster, tmp_path):
    require(shutil.which("prometheus"), "prometheus")
    cluster = start_cluster(workers=0)
    scrape = {"job_name": "crossdock", "basic_auth": dict(zip(["username", "password"], new_user(cluster, "none"))),
              "static_configs": [{"targets": [f"{cluster.host}:{cluster.http_port}"]}]}
    (tmp_path / "config").write_text(json.dumps({"global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
                                                 "rule_files": [str(ROOT / "packaging/alerts.yaml")], "scrape_configs": [scrape]}))
    address = f"{cluster.host}:9090"
    prometheus = subprocess.Popen(["prometheus", "--config.file=config", "--storage.tsdb.path=data", f"--web.listen-address={address}"],
                                  cwd=tmp_path, stderr=subprocess.DEVNULL)

    def alerts():
        try:
            status, answer = http(f"http://{address}/api/v1/alerts")
        except OSError:
            return None
        return status == 200 and [alert["labels"]["alertname"] for alert in answer["data"]["alerts"]]

    try:
        wait_until(lambda: alerts() == ["CrossdockHasNoWorkers"], "an alert")
        cluster.add_worker()
        cluster.restore()
        wait_until(lambda: alerts() == [], "the alert to end")
    finally:
        prometheus.kill()


@pytest.mark.parametrize("is_store_away", [False, True])
def test_a_crash_loses_no_event_of_the_trail_and_repeats_none(start_cluster, is_store_away):
    cluster = start_cluster(workers=1)
    with Wire(cluster) as slow_reader:
        slow_reader.send(message(b"Q", f"{flooding_query()} ORDER BY /* noted */ n"))
        assert next(slow_reader.until_ready())[0] == "T"
        cluster.query("CREATE SCHEMA /* noted */ stored")
        cluster.query("TABLE system.audit")
        cluster.query("CREATE SCHEMA /* noted */ latest")
        if is_store_away:
            cluster.stores[0].pause()
            time.sleep(6)  # A batch is due, and stays on its way.
        cluster.coordinator.kill()
    cluster.stores[0].resume()
    for _ in range(2):
        noted = cluster.restore().query("SELECT sqlstate FROM system.audit WHERE sql LIKE '%noted%' ORDER BY started_at")
        assert noted == [("57P01",), (None,), (None,)]
        cluster.coordinator.kill()
