"""Users, roles, TLS, and what the HTTP port gives to whom."""
import json
import shutil
import socket
import ssl
import subprocess
import threading
import time
from base64 import b64encode
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from http.client import HTTPConnection

import adbc_driver_manager as adbc
import psycopg
import pytest
from harness import paths_under, require, wait_until
from harness.clients import Wire, flight, http, message, new_user, silent_query, state_of, wait_for_state
from harness.clock import ShiftedClock
from psycopg import errors


def test_a_wrong_password_and_an_unknown_user_get_the_same_answer(cluster):
    for user in "admin", "nobody":
        with pytest.raises(psycopg.OperationalError, match=f'password authentication failed for user "{user}"'):
            cluster.connect(user, "wrong")
        assert http(f"{cluster.http_url}/api/workers", (user, "wrong"))[0] == 401
    with pytest.raises(psycopg.OperationalError, match="does not exist"):
        cluster.connect(dbname="other")


def test_each_role_may_do_only_its_part(cluster):
    statements = {"read": ["SELECT count(*) FROM orders"],
                  "write": ["CREATE TABLE by_role AS SELECT 1 AS n", "INSERT INTO by_role SELECT 2", "DROP TABLE by_role"],
                  "administer": ["CREATE USER by_role", "ALTER USER by_role ROLE write", "DROP USER by_role"]}
    for rank, role in enumerate(statements):
        with cluster.connect(*new_user(cluster, role)) as connection:
            for needed_rank, group in enumerate(statements.values()):
                for sql in group:
                    if rank >= needed_rank:
                        connection.execute(sql)
                    else:
                        with pytest.raises(errors.InsufficientPrivilege):
                            connection.execute(sql)


def test_users_may_change_their_own_password_and_nothing_else(cluster):
    name, password = new_user(cluster, "read")
    token = http(f"{cluster.http_url}/api/login", (name, password), "")[1]["token"]
    with_token = lambda: http(f"{cluster.http_url}/api/workers", headers={"Authorization": f"Bearer {token}"})[0]
    assert with_token() == 200
    with cluster.connect(name, password) as connection:
        for sql in f"ALTER USER {name} ROLE administer", "ALTER USER admin PASSWORD 'mine'":
            with pytest.raises(errors.InsufficientPrivilege):
                connection.execute(sql)
        verifier = connection.pgconn.encrypt_password("nöw".encode(), name.encode(), b"scram-sha-256").decode()
        connection.execute(f"ALTER USER {name} PASSWORD '{verifier}'")  # as psql's \password does
    cluster.connect(name, "nöw").close()
    assert with_token() == 401
    with pytest.raises(psycopg.OperationalError):
        cluster.connect(name, password)


def test_guessing_is_slowed_and_the_real_user_is_not(start_cluster):
    cluster = start_cluster(workers=0)

    def status_from(address, password):
        with closing(HTTPConnection(cluster.host, cluster.http_port, 60, (address, 0))) as link:
            link.request("POST", "/api/login", headers={"Authorization": "Basic " + b64encode(f"admin:{password}".encode()).decode()})
            return link.getresponse().status

    assert status_from("127.9.9.1", cluster.password) == 200
    began = time.monotonic()
    with ThreadPoolExecutor(16) as threads:
        # Neither many connections nor many addresses help.
        guesses = [threads.submit(status_from, f"127.9.8.{1 + number % 4}", number) for number in range(16)]
        wait_until(lambda: sum(guess.done() for guess in guesses) >= 10, "the first guesses")
        assert status_from("127.9.9.1", cluster.password) == 200 and not all(guess.done() for guess in guesses)
        assert status_from("127.9.9.2", cluster.password) == 200
    assert {guess.result() for guess in guesses} == {401} and time.monotonic() - began > 3
    began = time.monotonic()
    for _ in range(10):
        with pytest.raises(psycopg.OperationalError):
            cluster.connect("admin", "wrong")
    assert time.monotonic() - began > 0.3


def test_a_new_password_ends_the_sessions_and_queries_of_the_old_one(cluster):
    name, password = new_user(cluster, "write")
    sql = silent_query()
    with cluster.connect(name, password) as thief, cluster.connect(name, password) as busy, \
            cluster.connect(name, password) as owner, ThreadPoolExecutor() as threads:
        running = threads.submit(busy.execute, sql)
        wait_for_state(cluster, sql, "running")
        owner.execute(f"ALTER USER {name} PASSWORD 'a new one'")
        try:
            assert isinstance(running.exception(timeout=30), errors.QueryCanceled)
        finally:
            busy.cancel()
        with pytest.raises(errors.InvalidPassword, match="has been changed"):
            thief.execute(f"ALTER USER {name} PASSWORD '{password}'")
        assert thief.closed
        wait_until(lambda: owner.execute("SELECT count(*) FROM pg_stat_activity").fetchone() == (1,), "the other sessions to end")


def test_an_open_portal_gives_no_row_to_a_user_who_was_dropped(cluster):
    login = new_user(cluster, "read")
    one_row = message(b"E", "p", (1).to_bytes(4)) + message(b"S")
    with Wire(cluster, *login) as wire:
        wire.send(message(b"Q", "BEGIN"), message(b"P", "", "VALUES (1), (2)", bytes(2)), message(b"B", "p", "", bytes(6)), one_row)
        assert (wire.tags(), wire.tags()) == ("C", "12Ds")
        cluster.query(f"DROP USER {login[0]}")
        wait_until(lambda: not cluster.query(f"SELECT 1 FROM pg_stat_activity WHERE usename = '{login[0]}'"), "the session to end")
        assert wire.tags() == "[28P01]"


def test_an_open_portal_ends_no_session_after_a_demotion(cluster):
    login = new_user(cluster, "administer")
    with cluster.connect() as victim, Wire(cluster, *login) as wire:
        terminate = f"SELECT pg_terminate_backend({victim.info.backend_pid})"
        wire.send(message(b"Q", "BEGIN"), message(b"P", "", terminate, bytes(2)), message(b"B", "p", "", bytes(6)), message(b"S"))
        assert (wire.tags(), wire.tags()) == ("C", "12")
        cluster.query(f"ALTER USER {login[0]} ROLE none")
        wire.send(message(b"E", "p", bytes(4)), message(b"S"))
        assert wire.tags() == "[42501]"
        victim.execute("SELECT 1")


@pytest.mark.parametrize("role, repeated, revocation", [("none", "PASSWORD 'of the thief'", "PASSWORD 'reset'"),
                                                        ("administer", "ROLE administer", "ROLE none")])
def test_a_revocation_holds_against_a_user_who_keeps_changing_their_account(cluster, role, repeated, revocation):
    for _ in range(5):
        name, password = new_user(cluster, role)
        is_revoked = threading.Event()

        def repeat():
            while not is_revoked.is_set():
                session.execute(f"ALTER USER {name} {repeated}")
            session.execute(f"ALTER USER {name} {repeated}")

        with cluster.connect(name, password) as session, ThreadPoolExecutor(1) as thread:
            session.execute(f"ALTER USER {name} {repeated}")
            repeating = thread.submit(repeat)
            try:
                cluster.query(f"ALTER USER {name} {revocation}")
            finally:
                is_revoked.set()
            assert isinstance(repeating.exception(), psycopg.Error)


def test_a_request_that_was_held_open_changes_nothing_after_a_new_password(cluster):
    name, password = new_user(cluster, "write")
    body = json.dumps({"namespace": [name]}).encode()
    with socket.create_connection((cluster.host, cluster.http_port), 60) as thief, thief.makefile("rb") as answers:
        thief.sendall(b"POST /iceberg/v1/namespaces HTTP/1.1\r\nHost: h\r\nContent-Type: application/json\r\nExpect: 100-continue\r\n"
                      b"Authorization: Basic %s\r\nContent-Length: %d\r\n\r\n" % (b64encode(f"{name}:{password}".encode()), len(body)))
        assert b" 100 " in answers.readline() + answers.readline()
        cluster.query(f"ALTER USER {name} PASSWORD 'another'")
        thief.sendall(body)
        assert b" 401 " in answers.readline()
    assert cluster.query(f"SELECT 1 FROM pg_namespace WHERE nspname = '{name}'") == []


def test_nobody_makes_the_check_of_their_password_costly(cluster):
    name, _ = new_user(cluster, "none")
    verifier = lambda iterations: "SCRAM-SHA-256${0}:c2FsdA==${1}:{1}".format(iterations, b64encode(bytes(32)).decode())
    cluster.query(f"ALTER USER {name} PASSWORD '{verifier(4096)}'")
    with pytest.raises(psycopg.Error, match="4096 iterations"):
        cluster.query(f"ALTER USER {name} PASSWORD '{verifier(1_000_000)}'")


def test_a_change_reaches_sessions_that_are_open(cluster):
    name, password = new_user(cluster, "administer")
    with cluster.connect(name, password) as connection:
        cluster.query(f"ALTER USER {name} ROLE read")
        assert connection.execute("SELECT * FROM system.users").fetchall() == [(name, "read")]
        cluster.query(f"DROP USER {name}; CREATE USER {name}")
        with pytest.raises(psycopg.Error, match="has been dropped"):
            connection.execute("SELECT 1")


def test_people_see_and_cancel_only_their_own_queries(cluster):
    login = new_user(cluster, "write")
    with Wire(cluster) as admins, cluster.connect(*login) as connection:
        admins.send(message(b"Q", sql := silent_query()))
        query = wait_for_state(cluster, sql, "running")
        for table in "queries", "stages", "tasks":
            count = f"SELECT count(*) FROM system.{table} WHERE query_id = '{query}'"
            assert connection.execute(count).fetchone() == (0,)
            wait_until(lambda: cluster.value(count), f"admin to see it in system.{table}")
        with pytest.raises(errors.UndefinedObject):
            connection.execute(f"CANCEL QUERY '{query}'")
        assert http(f"{cluster.http_url}/api/queries", login)[1]["in_flight"] == []
        assert http(f"{cluster.http_url}/api/queries/{query}", login)[0] == 404
        assert http(f"{cluster.http_url}/api/queries/{query}/cancel", login, "")[0] == 404
        assert state_of(cluster, sql) == "running"


def test_users_outlast_the_coordinator_and_no_password_is_kept_or_logged(start_cluster):
    cluster = start_cluster(workers=0, environment={"CROSSDOCK_LOG": "debug"})
    name, password = new_user(cluster, "read")
    with pytest.raises(errors.InsufficientPrivilege, match="someone must be left"):
        cluster.query("DROP USER admin")
    assert http(f"{cluster.http_url}/api/sql", (name, password), f"ALTER USER {name} PASSWORD '{password}'")[0] == 200
    flight(cluster, name, password).close()
    assert password not in str(cluster.query("SELECT * FROM system.queries"))

    cluster.coordinator.environment["CROSSDOCK_PASSWORD"] = "only the first coordinator's counts"
    cluster.coordinator.restart(wipe_disk=True)
    cluster.restore().connect(name, password).close()
    written = b"".join(path.read_bytes() for path in paths_under(cluster.dir) if path.is_file())
    assert b"SCRAM-SHA-256$" in written
    assert not any(secret.encode() in written for secret in (password, cluster.password, cluster.secret))


def test_http_gives_strangers_nothing_but_health(cluster):
    assert [http(f"{cluster.http_url}/{path}")[0] for path in ("", "health", "ready")] == [200] * 3
    for path in "metrics", "api/queries", "api/queries/q1_1", "api/tables", "api/workers":
        assert http(f"{cluster.http_url}/{path}")[0] == 401
    for path in "api/login", "api/sql", "api/queries/q1_1/cancel":
        assert http(f"{cluster.http_url}/{path}", body="SELECT 1")[0] == 401
    from_elsewhere = {"Sec-Fetch-Site": "cross-site"}
    assert http(f"{cluster.http_url}/api/sql", ("admin", cluster.password), "SELECT 1", from_elsewhere)[0] == 403


def test_readiness_and_metrics(start_cluster):
    cluster = start_cluster(workers=0)

    def metrics():
        lines = http(f"{cluster.http_url}/metrics", ("admin", cluster.password))[1].splitlines()
        return {name: float(value) for name, value in (line.rsplit(" ", 1) for line in lines if line[0] != "#")}

    assert [http(f"{cluster.http_url}/{path}")[0] for path in ("health", "ready")] == [200, 503]
    cluster.add_worker()
    cluster.restore()
    assert http(f"{cluster.http_url}/ready")[0] == 200
    before = metrics()
    cluster.query("SELECT n FROM generate_series(1, 1000000) AS s(n) WHERE n <= 10")
    with pytest.raises(errors.DivisionByZero):
        cluster.query("SELECT 1 / 0")
    after = metrics()
    assert after['crossdock_workers{state="active"}'] == 1
    assert [after[f"crossdock_{name}"] - before[f"crossdock_{name}"] for name in (
        'queries_ended_total{state="finished"}', 'queries_ended_total{state="failed"}', "result_rows_total",
        'query_seconds_bucket{le="1000"}')] == [1, 1, 10, 2]


def test_with_a_certificate_every_port_requires_tls(start_cluster, harrowgate, tmp_path):
    require(shutil.which("openssl"), "openssl")
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    cluster = start_cluster(workers=1, coordinator_options=["--tls-certificate", certificate, "--tls-key", key], start=False)
    subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=crossdock", "-keyout", key,
                    "-out", certificate, "-addext", f"subjectAltName=IP:{cluster.host}",
                    "-addext", "basicConstraints=critical,CA:FALSE"], check=True, capture_output=True)
    cluster.restore()

    with cluster.connect(sslmode="verify-full", sslrootcert=certificate, channel_binding="require") as connection:
        assert len(connection.execute("SELECT * FROM generate_series(1, 300000)").fetchall()) == 300_000
        connection.pgconn.send_query(silent_query().encode())
        connection.cancel_safe()
        assert b"user request" in connection.pgconn.get_result().error_message
        connection.close()
    with pytest.raises(psycopg.OperationalError, match="requires TLS"):
        cluster.connect(sslmode="disable")
    with socket.create_connection((cluster.host, cluster.postgres_port)) as meddler:
        meddler.sendall(bytes.fromhex("0000000804d2162f") + b"smuggled before the handshake")
        assert meddler.makefile("rb").read() == b"S"

    https = cluster.http_url.replace("http:", "https:")
    assert http(f"{https}/health", tls=ssl.create_default_context(cafile=certificate)) == (200, "ok\n")
    with pytest.raises(Exception):
        http(f"{cluster.http_url}/health")
    cluster.environment["SSL_CERT_FILE"] = str(certificate)
    assert cluster.command("load", "--server", https, "depots", harrowgate / "depots").returncode == 0

    trust = {"adbc.flight.sql.client_option.tls_root_certs": certificate.read_text()}
    with flight(cluster, scheme="grpc+tls", **trust) as connection, connection.cursor() as cursor:
        assert cursor.execute("SELECT count(*) > 0 FROM depots").fetchall() == [(True,)]
    with pytest.raises(adbc.Error):
        flight(cluster)


def test_a_store_that_requires_tls(start_cluster, harrowgate, reference):
    cluster = start_cluster(start=False, environment={"CROSSDOCK_REQUIRE_TLS": "true"})
    cluster.coordinator.options[1] = cluster.store_urls[0].replace("http:", "https:")
    cluster.restore().load_folders(harrowgate)
    sql = "SELECT * FROM events ORDER BY event_id"
    reference.check(sql, cluster.query(sql))
    assert cluster.value("SELECT spooled_bytes FROM system.queries WHERE sql = %s", [sql]) > 0

    with pytest.raises(OSError):
        http(cluster.store_urls[0])
    assert "refused a client without TLS" in cluster.stores[0].log()


def test_a_token_ends_after_a_day_or_with_its_coordinator(start_cluster, tmp_path):
    clock = ShiftedClock(tmp_path)
    cluster = start_cluster(workers=0, environment=clock.environment)
    new_token = lambda: http(f"{cluster.http_url}/api/login", ("admin", cluster.password), "")[1]["token"]
    status_with = lambda token: http(f"{cluster.http_url}/api/workers", headers={"Authorization": f"Bearer {token}"})[0]
    token = new_token()

    def let_time_pass(hours):
        clock.move_to(minutes=60 * hours)
        new_token()  # The coordinator believes its clock once a store has answered with the same time.

    let_time_pass(23)
    bought = http(f"{cluster.http_url}/api/login", body="", headers={"Authorization": f"Bearer {token}"})[1]["token"]
    assert (status_with(token), status_with(bought)) == (200, 200)
    let_time_pass(24)
    assert (status_with(token), status_with(bought)) == (401, 401)
    assert status_with(token := new_token()) == 200
    cluster.coordinator.restart()
    cluster.restore()
    assert status_with(token) == 401
