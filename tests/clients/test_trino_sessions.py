"""Trino's protocol has no connection, so these show that what a session promises holds from one request to the next."""
import secrets
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException
from types import SimpleNamespace

import psycopg
import pytest
from harness import wait_until
from harness.clients import flooding_query, http, new_user, silent_query
from harness.trino_client import Pages, connect, rows
from trino.exceptions import TrinoUserError


@pytest.fixture
def table(cluster):
    name = f"carried_{secrets.token_hex(4)}"
    cluster.query(f"CREATE TABLE {name} (n bigint)")
    yield name
    cluster.query(f"DROP TABLE {name}")


@pytest.mark.parametrize("end", ["ROLLBACK", "COMMIT"])
def test_a_client_that_ignores_its_transaction_is_not_told_that_it_has_ended_one(cluster, table, end):
    connection = connect(cluster)
    rows(connection, "START TRANSACTION")
    rows(connection, f"INSERT INTO {table} VALUES 1")
    assert cluster.value(f"SELECT count(*) FROM {table}") == 1
    with pytest.raises(TrinoUserError, match="NOT_IN_TRANSACTION"):
        rows(connection, end)


@pytest.mark.parametrize("path", [{"Schema": "pg_temp"}, {"Session": "search_path=missing%2Cpg_temp"}])
@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_the_search_path_makes_nothing_that_would_vanish(cluster, path, kind):
    assert Pages(cluster, f"CREATE {kind} vanishing AS SELECT 1 AS n", **path).finish() == "NOT_SUPPORTED"


def test_set_local_hides_a_property_of_the_session(cluster):
    headers = {"Session": "dialect=postgresql,TimeZone=Europe/Berlin"}
    begun = Pages(cluster, "BEGIN", Transaction_Id="NONE", **headers)
    assert begun.finish() is None
    headers["Transaction_Id"] = begun.headers["X-Trino-Started-Transaction-Id"]
    assert Pages(cluster, "SET LOCAL TimeZone = 'Asia/Tokyo'", **headers).finish() is None
    shown = Pages(cluster, "SHOW TimeZone", **headers)
    assert (shown.finish(), shown.rows) == (None, [["Asia/Tokyo"]])
    assert Pages(cluster, "COMMIT", **headers).finish() is None


def test_a_token_that_has_signed_out_fetches_no_page(cluster):
    login = new_user(cluster, "read")
    bearer = {"Authorization": "Bearer " + http(f"{cluster.http_url}/api/login", login, "")[1]["token"]}
    page = http(f"{cluster.http_url}/v1/statement", body=flooding_query(), headers=bearer | {"X-Trino-Session": "dialect=postgresql"})[1]
    page = http(page["nextUri"], headers=bearer)[1]
    assert http(f"{cluster.http_url}/api/logout", body="", headers=bearer)[0] == 200
    assert http(page["nextUri"], headers=bearer)[0] == 401
    cluster.query(f"DROP USER {login[0]}")


def test_a_change_does_not_run_once_its_session_has_been_ended(cluster, table):
    pages = Pages(cluster, f"INSERT INTO {table} VALUES 1", Source=table)
    [(pid,)] = wait_until(lambda: cluster.query("SELECT pid FROM pg_stat_activity WHERE application_name = %s", [table]), "its session")
    assert cluster.value(f"SELECT pg_terminate_backend({pid})")
    assert (pages.finish(), cluster.value(f"SELECT count(*) FROM {table}")) == ("USER_CANCELED", 0)


def test_a_refused_page_says_that_a_change_may_have_been_saved(cluster, table):
    login = new_user(cluster, "write")
    pages = Pages(cluster, f"INSERT INTO {table} VALUES 1", login)
    while pages.next:
        last = pages.next
        pages.advance()
    cluster.query(f"ALTER USER {login[0]} PASSWORD 'another-long-password'")
    status, answer = pages.ask(last)
    assert (status, cluster.value(f"SELECT count(*) FROM {table}")) == (401, 1)
    assert "may have been saved" in answer["error"]["hint"]


def test_the_successors_pages_do_not_keep_a_coordinator_that_has_handed_over(start_cluster):
    """A load balancer that only checks the port goes on sending them there."""
    cluster = start_cluster(workers=0, coordinator_options=["--standby", "--drain-seconds", 600])
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options))
    cluster.add_worker(",".join(f"{node.host}:{cluster.worker_port}" for node in (cluster.coordinator, standby)))
    cluster.restore()
    holding_the_drain, idle = Pages(cluster, "CREATE TABLE t (n int)"), cluster.connect()
    wait_until(lambda: "standing by" in standby.log(), "the standby")
    cluster.coordinator.terminate()
    with pytest.raises(psycopg.errors.AdminShutdown):
        wait_until(lambda: not idle.execute("SELECT 1"), "the drain")
    with cluster.connect(autocommit=False) as holding_the_port, ThreadPoolExecutor() as threads:
        passed_on = threads.submit(holding_the_port.execute, "SELECT * FROM t")
        assert holding_the_drain.finish() is None and passed_on.result().fetchall() == []
        successor = SimpleNamespace(http_url=cluster.http_url.replace(cluster.host, standby.host), password=cluster.password)
        pages = Pages(successor, silent_query(), Session="dialect=postgresql")
        by_old_port = pages.next.replace(standby.host, cluster.host)
        assert pages.ask(by_old_port)[0] == 200

    def has_left():
        with suppress(OSError, HTTPException):
            pages.ask(by_old_port)
        return not cluster.coordinator.is_running()

    wait_until(has_left, "the old coordinator to leave")
    assert cluster.coordinator.wait() == 0 and "error" not in pages.advance().page
