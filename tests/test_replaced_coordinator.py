"""A coordinator has been replaced, and has not yet found out. It gives nothing stale, and blames nothing else."""
import subprocess
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, suppress
from http.client import HTTPConnection

import adbc_driver_manager as adbc
import botocore.config
import botocore.session
import psycopg
import pyarrow.flight
import pyarrow.parquet
import pytest
from pyiceberg.exceptions import BadRequestError

from harness import Relay, Running, wait_until
from harness.clients import flight, http, silent_query, wait_for_state
from harness.cluster import preloading
from harness.tap import Tap, cluster_behind_a_tap
from harness.waiting import require
from lake.daily_file import DailyFile

PASSWORD = "a-long-phrase"


def start_successor(cluster, **environment):
    """On a host of its own. The old one may exit from now on."""
    cluster.coordinator.should_run = False
    successor = cluster.add_silent_successor()
    successor.environment |= environment
    return successor.start()


FIREWALL = """
#include <arpa/inet.h>
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int connect(int socket, const struct sockaddr *to, socklen_t length) {
    in_addr_t host = to->sa_family == AF_INET ? ((struct sockaddr_in *)to)->sin_addr.s_addr : 0;
    if (%s) return errno = ECONNREFUSED, -1;
    return syscall(SYS_connect, socket, to, length);
}
"""


def firewall(cluster, nodes):
    """An environment in which connections to `nodes` are refused, though they run."""
    is_rejected = " || ".join(f'host == inet_addr("{node.host}")' for node in nodes)
    (folder := cluster.dir / "firewall").mkdir()
    return preloading(folder, FIREWALL % is_rejected)


def start_behind_a_firewall(cluster, nodes):
    return start_successor(cluster, **firewall(cluster, nodes))


def swept_before_a_footer_is_read(cluster, tap, seaweedfs, write):
    """Returns the future of `write`, whose new file a successor deletes just before the old coordinator reads it.
    That one's regular checks of the root are held back, so only a check that the missing file prompts can tell it why."""
    def keys():
        return {item["Key"] for item in seaweedfs.client.list_objects_v2(Bucket=tap.bucket)["Contents"]}

    known, held, is_swept, root_is_readable = keys(), [], threading.Event(), threading.Event()

    def rule(request):
        key = request.path.removeprefix(f"/{tap.bucket}/")
        if request.method in ("GET", "HEAD") and key.endswith(".parquet") and "/tables/" in key and key not in known:
            held.append(key)
            is_swept.wait(60)
        elif held and request.is_root("GET"):
            root_is_readable.wait(60)

    tap.rule = rule
    writing = ThreadPoolExecutor(1).submit(write)
    wait_until(lambda: held, "the read of a new file")
    start_successor(cluster)
    wait_until(lambda: held[0] not in keys(), "the successor's sweep", interval_s=0.1)
    is_swept.set()
    # An answer within this time was given without a look at the root.
    threading.Timer(2, root_is_readable.set).start()
    return writing


@pytest.mark.parametrize("sql", [
    "MERGE INTO t USING (SELECT 1 AS id) AS s ON s.id = t.id WHEN MATCHED THEN UPDATE SET v = 1",
    "INSERT INTO t VALUES (2, 0)",
], ids=["merge", "values"])
def test_a_statement_whose_files_the_successor_swept_reports_no_damage(start_cluster, seaweedfs, sql):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    cluster.query("CREATE TABLE t AS SELECT 1 AS id, 0 AS v")
    with pytest.raises(psycopg.Error) as raised:
        swept_before_a_footer_is_read(cluster, tap, seaweedfs, lambda: cluster.query(sql)).result(60)
    # The connection may close first, as the coordinator exits.
    assert raised.value.sqlstate in ("57P01", None)


def test_a_load_whose_files_the_successor_swept_does_not_blame_them(start_cluster, seaweedfs, tmp_path):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0)
    pyarrow.parquet.write_table(pyarrow.table({"n": [1]}), file := tmp_path / "one.parquet")
    load = lambda: cluster.command("load", "--server", cluster.http_url, "t", file)
    done = swept_before_a_footer_is_read(cluster, tap, seaweedfs, load).result(60)
    assert done.returncode != 0 and "does not hold" not in done.stderr and "missing" not in done.stderr, done.stderr


def test_a_statement_that_fails_after_its_queries_is_not_listed_as_finished(cluster):
    cluster.query("CREATE TABLE merged_twice AS SELECT 1 AS id, 0 AS v")
    sql = "MERGE INTO merged_twice t USING (VALUES (1), (1)) AS s(id) ON s.id = t.id WHEN MATCHED THEN UPDATE SET v = 1"
    with pytest.raises(psycopg.errors.CardinalityViolation):
        cluster.query(sql)
    assert cluster.query("SELECT DISTINCT state FROM system.queries WHERE sql = %s", [sql]) == [("failed",)]


def run_at(node, cluster, sql):
    """Waits for the node to serve."""
    def runs():
        with suppress(psycopg.OperationalError), psycopg.connect(cluster.url().replace(cluster.host, node.host), autocommit=True) as link:
            return link.execute(sql)

    wait_until(runs, f"{node.name} to run {sql}", interval_s=0.1)


def replace_unheard(cluster):
    """Returns a successor that can tell neither the old coordinator nor its workers, and so has needed the operator's word."""
    successor = start_successor(cluster, REJECTS_WORKERS="1")
    wait_until(lambda: "may not know that it has been replaced" in successor.log(), "the successor to wait")
    cluster.recover()
    return successor


def answers_given(questions, within_s=3):
    """Asks them all at once. Leaves out those that wait, or say that the coordinator was replaced."""
    threads = ThreadPoolExecutor(len(questions))
    asked = {threads.submit(ask): name for name, ask in questions.items()}
    done, _ = wait(asked, within_s)
    threads.shutdown(wait=False)
    is_replaced = lambda error: isinstance(error, psycopg.Error) and error.sqlstate in (None, "57P01")
    return {asked[answer]: answer.exception() or answer.result() for answer in done if not is_replaced(answer.exception())}


def asking(connection, sql):
    return lambda: connection.execute(sql).statusmessage


# Every clock loses as many milliseconds as the file has bytes, as in a virtual machine that was suspended.
STOPPED_CLOCKS = """
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    struct stat file;
    int outcome = syscall(SYS_clock_gettime, clock, time);
    if (stat(getenv("MILLISECONDS_ASLEEP"), &file) == 0) {
        long long nanoseconds = time->tv_sec * 1000000000LL + time->tv_nsec - file.st_size * 1000000LL;
        *time = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
    }
    return outcome;
}
"""


def test_a_coordinator_whose_machine_slept_gives_no_stale_read(start_cluster, tmp_path):
    cluster, marker = start_cluster(start=False, workers=0), tmp_path / "asleep"
    old = cluster.coordinator
    old.environment |= preloading(tmp_path, STOPPED_CLOCKS) | {"MILLISECONDS_ASLEEP": str(marker)}
    cluster.restore().query("CREATE VIEW v AS SELECT 1 AS version")
    connections = [cluster.connect() for _ in range(4)]
    connections[0].execute("SELECT version FROM v")
    old.pause()
    began = time.monotonic()
    run_at(start_successor(cluster), cluster, "CREATE OR REPLACE VIEW v AS SELECT 2 AS version")
    for connection in connections:
        connection.pgconn.send_query(b"SELECT version FROM v")
        connection.pgconn.flush()
    marker.write_bytes(bytes(int((time.monotonic() - began) * 1000)))
    old.resume()
    assert [connection.pgconn.get_result().ntuples for connection in connections] == [0] * 4


def test_a_commit_that_is_found_in_the_successors_root_is_not_followed_by_a_stale_read(start_cluster, seaweedfs):
    """The commit lands, a successor takes over, and only then is the answer lost."""
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0)
    cluster.query("CREATE VIEW v AS SELECT 1 AS version")
    other = Tap(seaweedfs, tap.bucket)
    is_ready, has_landed, has_taken_over = threading.Event(), threading.Event(), threading.Event()

    def successor(request):
        if request.is_root("PUT"):
            is_ready.set()
            has_landed.wait(60)
            reply = request.forward()
            if reply[0] == 200:
                has_taken_over.set()
            return reply

    def predecessor(request):
        if request.is_root("PUT") and not has_landed.is_set():
            request.forward()
            has_landed.set()
            has_taken_over.wait(60)
            return Tap.CUT

    other.rule, tap.rule = successor, predecessor
    start_successor(cluster, **other.environment)
    assert is_ready.wait(60)
    with suppress(psycopg.OperationalError), cluster.connect() as connection:
        connection.execute("CREATE OR REPLACE VIEW v AS SELECT 2 AS version")
        assert connection.execute("SELECT version FROM v").fetchall() == [(2,)]
    assert has_taken_over.is_set()


def behind_a_relay(start_cluster):
    """The coordinator reaches the first of two stores through a relay. Returns it, and a way to cut that and replace it."""
    cluster = start_cluster(workers=1, stores=2, start=False)
    relay, direct = Relay(cluster.stores[0].host, cluster.store_port), list(cluster.coordinator.options)
    cluster.coordinator.options[1] = f"http://{relay.address},{cluster.store_urls[1]}"

    def replace_and_run(sql):
        relay.cut()
        cluster.coordinator.options = direct
        run_at(replace_unheard(cluster), cluster, sql)

    return cluster.restore(), replace_and_run


def test_one_that_is_cut_off_answers_nothing_from_its_catalog(start_cluster):
    cluster, replace_and_run = behind_a_relay(start_cluster)
    cluster.query(f"CREATE USER ana PASSWORD '{PASSWORD}' ROLE none; CREATE USER eve PASSWORD '{PASSWORD}'")
    cluster.query("CREATE VIEW opened AS SELECT 1 AS n; CREATE TABLE t AS SELECT 1 AS n")
    statements = ["SELECT * FROM system.grants", "SELECT * FROM system.users", "SELECT * FROM system.roles", "ANALYZE later",
                  "CALL expire_versions(later, 1)", "SHOW CREATE TABLE later", "ALTER USER bob ROLE write", "SELECT current_schema",
                  "SELECT current_schemas(true)"]
    questions = {sql: asking(cluster.connect(), sql) for sql in statements}
    questions["a new right"] = asking(cluster.connect("ana", PASSWORD), "SELECT * FROM opened")
    for path in "iceberg/v1/namespaces", "iceberg/v1/namespaces/new", "api/tables":
        questions[path] = lambda path=path: http(f"{cluster.http_url}/{path}", ("admin", cluster.password))
    over_flight = flight(cluster)
    questions["schemas over Flight"] = lambda: over_flight.adbc_get_objects(depth="db_schemas").read_all()

    objects = cluster.stores[1].dir / "objects"
    key = str(next(objects.rglob("tables/*/*/*.parquet")).relative_to(objects))
    config = http(f"{cluster.http_url}/iceberg/v1/namespaces/public/tables/t", ("eve", PASSWORD))[1]["config"]
    files = botocore.session.Session().create_client(
        "s3", "us-east-1", endpoint_url=cluster.http_url, aws_access_key_id=config["s3.access-key-id"],
        aws_secret_access_key=config["s3.secret-access-key"],
        config=botocore.config.Config(s3={"addressing_style": "path"}, proxies={}, retries={"max_attempts": 0}))
    questions["a file"] = lambda: files.get_object(Bucket="crossdock", Key=key)["Body"].read(4)
    assert questions["a file"]() == b"PAR1"

    replace_and_run(f"GRANT SELECT ON opened TO ana; CREATE SCHEMA new; CREATE TABLE later (n int); DROP USER eve; CREATE USER bob PASSWORD '{PASSWORD}'")
    assert not answers_given(questions)


def test_one_that_is_cut_off_stops_showing_other_users_statements(start_cluster):
    cluster, replace_and_run = behind_a_relay(start_cluster)
    cluster.query(f"CREATE USER boss PASSWORD '{PASSWORD}' ROLE administer")
    cluster.stay_logged_in().query("SELECT 'the salaries'")
    boss = cluster.connect("boss", PASSWORD)
    shown = lambda: str(boss.execute("SELECT sql FROM system.queries").fetchall())
    assert "the salaries" in shown()
    replace_and_run("DROP USER boss")
    assert "the salaries" not in shown() + str(boss.execute("SELECT query FROM pg_stat_activity").fetchall())


def test_a_dropped_administrator_gets_no_token_and_cancels_only_their_own_queries_at_one_that_is_cut_off(start_cluster):
    cluster, replace_and_run = behind_a_relay(start_cluster)
    cluster.query(f"CREATE USER boss PASSWORD '{PASSWORD}' ROLE administer")
    login, api = ("boss", PASSWORD), f"{cluster.http_url}/api"
    bearer = {"Authorization": f"Bearer {http(f'{api}/login', login, '')[1]['token']}"}
    boss, own, other = cluster.connect(*login), cluster.connect(*login), cluster.connect()
    replace_and_run("DROP USER boss")
    for connection in own, other:
        connection.pgconn.send_query(b"SELECT * FROM system.users")
    in_flight = lambda: {query["user"]: query["id"] for query in http(f"{api}/queries", headers=bearer)[1]["in_flight"]}
    wait_until(lambda: len(in_flight()) == 2, "both statements to wait")
    queries, pid = in_flight(), other.info.backend_pid

    for sql in f"CANCEL QUERY '{queries['admin']}'", f"SELECT pg_cancel_backend({pid})", f"SELECT pg_terminate_backend({pid})":
        with pytest.raises(psycopg.errors.IoError, match="another user's query"):
            boss.execute(sql)
    assert "another user's query" in str(http(f"{api}/queries/{queries['admin']}/cancel", body="", headers=bearer)[1])
    handshake = pyarrow.flight.connect(f"grpc://{cluster.host}:{cluster.flight_port}").authenticate_basic_token
    assert not answers_given({
        "a token for a token": lambda: http(f"{api}/login", body="", headers=bearer),
        "a token for a password": lambda: http(f"{api}/login", login, ""),
        "a token over Flight": lambda: handshake(*login),
        "a key": lambda: http(f"{cluster.http_url}/iceberg/v1/namespaces/public/tables/t", headers=bearer)})
    assert http(f"{api}/queries/{queries['boss']}/cancel", body="", headers=bearer)[1]["cancelled"]
    wait_until(lambda: list(in_flight()) == ["admin"], "only their own statement to end")


@pytest.mark.parametrize("way", ["CANCEL QUERY", "pg_cancel_backend", "the console"])
def test_a_query_can_be_cancelled_while_the_store_and_every_worker_are_away(start_cluster, way):
    cluster, sql = start_cluster(workers=1), silent_query()
    job = Running(cluster, sql)
    query, pid = wait_for_state(cluster, sql, "running"), job.connection.info.backend_pid
    cluster.workers[0].kill()
    cluster.wait_for_workers(0)
    cluster.stores[0].pause()
    if way == "the console":
        assert http(f"{cluster.http_url}/api/queries/{query}/cancel", ("admin", cluster.password), "")[1]["cancelled"]
    else:
        cluster.connect(connect_timeout=5).execute(f"CANCEL QUERY '{query}'" if way == "CANCEL QUERY" else f"SELECT {way}({pid})")
    with pytest.raises(psycopg.errors.QueryCanceled):
        job.rows()


@pytest.mark.parametrize("workers", [0, 1])
def test_a_replaced_coordinator_that_its_successor_cannot_tell_lets_in_no_dropped_user(start_cluster, workers):
    cluster = start_cluster(workers=workers, start=False)
    relay, direct = Relay(cluster.stores[0].host, cluster.store_port), list(cluster.coordinator.options)
    cluster.coordinator.options[1] = f"http://{relay.address}"
    cluster.restore().query(f"CREATE USER eve PASSWORD '{PASSWORD}'")
    token = http(f"{cluster.http_url}/api/login", ("eve", PASSWORD), "")[1]["token"]
    relay.cut()
    cluster.coordinator.options = direct
    run_at(replace_unheard(cluster) if workers else start_successor(cluster), cluster, "DROP USER eve")
    assert not answers_given({"a login": lambda: cluster.connect("eve", PASSWORD),
                              "a new token": lambda: http(f"{cluster.http_url}/api/login", None, "", headers={"Authorization": f"Bearer {token}"})})
    assert cluster.coordinator.is_running()


@pytest.mark.parametrize("remedy", ["they wake", "they restart", "recover"])
def test_a_successor_takes_no_write_while_its_predecessor_could_find_half_of_its_workers(start_cluster, remedy):
    cluster = start_cluster(workers=2)
    cluster.query("CREATE VIEW v AS SELECT 1 AS n")
    cluster.coordinator.pause(), cluster.workers[0].pause()
    successor = start_successor(cluster)
    run_at(successor, cluster, "SELECT n FROM v")
    cluster.host = successor.host
    wait_until(lambda: f"{cluster.workers[0].dir}). Start them" in successor.log(), "the successor to say whom it waits for")
    with pytest.raises(psycopg.errors.QueryCanceled):
        cluster.connect(options="-c statement_timeout=1s").execute("DROP VIEW v")
    if remedy == "they restart":
        cluster.workers[0].kill()
    {"they wake": cluster.workers[0].resume, "they restart": cluster.workers[0].start, "recover": cluster.recover}[remedy]()
    cluster.query("DROP VIEW v")


@pytest.mark.parametrize("workers", [1, 3, 5])
def test_a_standby_takes_writes_after_the_coordinator_is_killed_with_under_half_of_the_workers(start_cluster, workers):
    cluster = start_cluster(workers=workers, coordinator_options=["--standby"])
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options)).start()
    cluster.query("CREATE SCHEMA earlier")
    for node in cluster.coordinator, *cluster.workers[:workers // 2]:
        node.kill()
    run_at(standby, cluster, "SET statement_timeout = '10s'; CREATE SCHEMA later")


@pytest.mark.parametrize("workers, remedy", [(2, "a worker returns"), (4, "a worker returns"), (2, "recover")])
def test_a_standby_serves_reads_after_the_coordinator_is_killed_with_half_of_the_workers_and_writes_once_it_is_safe(start_cluster, workers, remedy):
    cluster = start_cluster(workers=workers, coordinator_options=["--standby"])
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options)).start()
    cluster.query("CREATE VIEW v AS SELECT 1 AS n")
    for node in cluster.coordinator, *cluster.workers[:workers // 2]:
        node.kill()
    run_at(standby, cluster, "SET statement_timeout = '10s'; SELECT n FROM v")
    wait_until(lambda: "may not know that it has been replaced" in standby.log(), "the standby to say why writes wait")
    {"a worker returns": cluster.workers[0].start, "recover": cluster.recover}[remedy]()
    run_at(standby, cluster, "SET statement_timeout = '10s'; CREATE SCHEMA later")


def test_a_successor_takes_no_write_while_a_firewall_rejects_exactly_half_of_the_workers(start_cluster):
    """If the store then went back, that half would confirm the old coordinator, which lacks the write."""
    cluster = start_cluster(workers=2)
    old, other = cluster.coordinator, cluster.workers[0]
    cluster.query("CREATE VIEW v AS SELECT 1 AS n")
    old.pause()
    successor = start_behind_a_firewall(cluster, [old, other])
    wait_until(lambda: f"{other.dir}). Start them" in successor.log(), "the successor to wait for the other half")
    run_at(successor, cluster, "SELECT n FROM v")
    cluster.host = successor.host
    with pytest.raises(psycopg.errors.QueryCanceled):
        cluster.connect(options="-c statement_timeout=5s").execute("DROP VIEW v")
    assert cluster.value("SELECT n FROM v") == 1


@pytest.mark.parametrize("workers, has_new_first_store", [(0, True), (1, False), (3, False)])
def test_a_successor_takes_no_write_on_refused_connections_alone(start_cluster, workers, has_new_first_store):
    cluster = start_cluster(workers=workers, stores=2)
    cluster.query("CREATE VIEW v AS SELECT 1 AS n")
    cluster.coordinator.pause()
    if has_new_first_store:
        cluster.store_urls[0] = f"http://{cluster.add_node('store', ['--port', cluster.store_port]).start().host}:{cluster.store_port}"
        cluster.coordinator.options[1] = ",".join(cluster.store_urls)
        cluster.recover("--moved")
    successor = start_behind_a_firewall(cluster, [cluster.coordinator, *cluster.workers])
    run_at(successor, cluster, "SELECT n FROM v")
    cluster.host = successor.host
    wait_until(lambda: "may not know that it has been replaced" in successor.log(), "the successor to wait")
    with pytest.raises(psycopg.errors.QueryCanceled):
        cluster.connect(options="-c statement_timeout=1s").execute("DROP VIEW v")
    cluster.recover()
    cluster.query("DROP VIEW v")


@pytest.mark.parametrize("takeovers, reaches_worker", [(1, True), (1, False), (2, False)])
def test_one_that_is_cut_off_from_the_store_is_told_by_its_successor(start_cluster, takeovers, reaches_worker):
    """Its worker shares its way to the store, and knows no other coordinator. The silent successor would tell a worker.
    A worker that the successor reaches passes the news on, and may be first."""
    cluster = start_cluster(workers=2 - takeovers, start=False)
    old, relay, direct = cluster.coordinator, Relay(cluster.stores[0].host, cluster.store_port), list(cluster.coordinator.options)
    old.options[1] = f"http://{relay.address}"
    cluster.restore().query(f"CREATE USER eve PASSWORD '{PASSWORD}' ROLE administer")
    session = cluster.connect("eve", PASSWORD)
    token = http(f"{cluster.http_url}/api/login", ("eve", PASSWORD), "")[1]["token"]
    relay.cut()
    old.should_run = False
    session.execute("SELECT * FROM system.queries")
    if takeovers == 2:
        between = cluster.add_silent_successor(direct).start()
        run_at(between, cluster, "CREATE SCHEMA between_them")
        between.kill()
    successor = cluster.add_node("coordinator", direct)
    if cluster.workers and not reaches_worker:
        successor.environment |= firewall(cluster, cluster.workers)
        cluster.add_worker(f"{successor.host}:{cluster.worker_port}").start()  # A commit needs a witness.
    run_at(successor.start(), cluster, "DROP USER eve")
    news = ["says that it has replaced"] + ["refusal=this coordinator (epoch 1) has been replaced by epoch 2"] * reaches_worker
    wait_until(lambda: any(line in old.log() for line in news), "the old one to be told")
    answers = answers_given({
        "a login": lambda: cluster.connect("eve", PASSWORD), "a session": asking(session, "SELECT * FROM system.queries"),
        "a token": lambda: http(f"{cluster.http_url}/api/queries", headers={"Authorization": f"Bearer {token}"})})
    assert all(isinstance(answer, OSError) for answer in answers.values()), answers
    assert old.wait() != 0


def test_a_coordinator_on_a_copy_that_was_said_to_have_moved_does_not_depose_the_original(start_cluster):
    cluster, trial = start_cluster(workers=1), start_cluster(workers=0, start=False)
    cluster.stores[0].copy_disk(trial.stores[0].dir)
    for node in trial.nodes:
        node.environment["CROSSDOCK_SECRET"] = cluster.secret
        node.start()
    trial.environment["CROSSDOCK_SECRET"] = cluster.secret
    trial.recover("--moved")
    trial.recover()
    wait_until(lambda: "says that it has replaced" in cluster.coordinator.log(), "the original to be told")
    cluster.query("CREATE SCHEMA still_serving")
    cluster.stay_logged_in().stores[0].pause()
    cluster.query("SELECT * FROM system.queries")


def test_a_drill_whose_worker_has_the_name_of_the_originals_leaves_the_original_alone(start_cluster):
    require(subprocess.run(["unshare", "-rm", "true"], check=False).returncode == 0, "a mount namespace")
    cluster, trial = start_cluster(workers=1, start=False), start_cluster(workers=1, start=False)
    [worker], [twin] = cluster.workers, trial.workers
    twin.host = worker.host
    cluster.restore().query("CREATE SCHEMA copied")
    # The original commits nothing after the copy, so the drill's root includes all that its worker remembers.
    cluster.coordinator.kill()
    cluster.stores[0].copy_disk(trial.stores[0].dir)
    twin.dir.mkdir(exist_ok=True)
    twin.launcher = ["unshare", "-rm", "sh", "-c", f'mount --bind "{twin.dir}" "{worker.dir}" && exec "$@"', "-"]
    twin.dir = worker.dir
    trial.password = cluster.password
    for node in trial.nodes:
        node.environment["CROSSDOCK_SECRET"] = cluster.secret
        node.start()
    trial.environment["CROSSDOCK_SECRET"] = cluster.secret
    trial.recover()
    run_at(trial.coordinator, trial, "CREATE SCHEMA drill")
    cluster.restore().query("CREATE SCHEMA drill")


def test_a_token_is_not_accepted_by_one_that_has_slept_through_its_replacement(start_cluster):
    cluster = start_cluster(workers=0)
    cluster.query(f"CREATE USER eve PASSWORD '{PASSWORD}' ROLE administer")
    token = http(f"{cluster.http_url}/api/login", ("eve", PASSWORD), "")[1]["token"]
    old = cluster.coordinator
    with closing(HTTPConnection(cluster.host, cluster.http_port)) as console:
        console.request("GET", "/api/queries", headers={"Authorization": f"Bearer {token}"})
        assert console.getresponse().read()
        old.pause()
        run_at(start_successor(cluster), cluster, "DROP USER eve")
        console.request("GET", "/api/queries", headers={"Authorization": f"Bearer {token}"})
        old.resume()
        with suppress(OSError):
            assert console.getresponse().status != 200


def test_a_delete_that_arrives_late_spares_a_new_file_of_the_same_name(start_cluster, seaweedfs):
    """As one does that a coordinator was about to send when it was paused."""
    daily = DailyFile(*cluster_behind_a_tap(start_cluster, seaweedfs), seaweedfs)
    delete = daily.add(1).expire()
    daily.add(2)
    delete.forward()
    assert daily.cluster.query("SELECT n FROM t") == [(2,)]
    # A service that takes no such condition still deletes.
    daily.expire(lambda request: Tap.refusal(501, "NotImplemented") if "if-match" in map(str.lower, request.headers) else None)


def test_a_name_can_be_used_again_after_its_delete_was_throttled(start_cluster, seaweedfs):
    daily, answers = DailyFile(*cluster_behind_a_tap(start_cluster, seaweedfs), seaweedfs), [Tap.refusal(503, "SlowDown")]
    daily.add(1).expire(lambda request: answers.pop() if answers else None)
    daily.add(2)
    assert not answers and daily.cluster.query("SELECT n FROM t") == [(2,)]


@pytest.mark.parametrize("cause, name", [("the network", "today"), ("a successor", "today"), ("the network", str(uuid.UUID(int=7)))])
def test_a_name_is_not_used_again_while_a_delete_of_it_may_be_on_its_way(start_cluster, seaweedfs, cause, name):
    """S3 could not tell a new file from the old one, if it had the same bytes, as one has that is restored."""
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    daily, held = DailyFile(cluster, tap, seaweedfs, f"{name}.parquet"), []
    daily.add(1).expire()

    def hold_the_first(request):
        if not held:
            held.append(request)
            if cause == "a successor":
                cluster.coordinator.restart()
            return Tap.CUT

    daily.add(1).expire(hold_the_first)
    cluster.restore()
    with pytest.raises(BadRequestError, match="could still take this file"):
        daily.add(1)
    held[0].forward()
    assert cluster.query("SELECT n FROM t") == []


@pytest.mark.parametrize("workers_left", [1, 2, 3])
def test_one_that_is_cut_off_with_a_first_store_that_is_replaced_answers_nothing(start_cluster, workers_left):
    """The others are given an empty first store. No worker knows the successor's address."""
    cluster = start_cluster(start=False, workers=3, stores=2)
    old, relay = cluster.coordinator, Relay(cluster.stores[1].host, cluster.store_port)
    old.options[1] = f"{cluster.store_urls[0]},http://{relay.address}"
    cluster.restore().query("CREATE VIEW v AS SELECT 1 AS n")
    cluster.query(f"CREATE USER eve PASSWORD '{PASSWORD}' ROLE administer")
    session = cluster.connect()
    relay.cut()
    assert session.execute("SELECT n FROM v").fetchall() == [(1,)]
    for worker in cluster.workers[workers_left:]:
        worker.kill()
    cluster.store_urls[0] = f"http://{cluster.add_node('store', ['--port', cluster.store_port]).start().host}:{cluster.store_port}"
    old.options[1] = ",".join(cluster.store_urls)
    cluster.recover("--moved")
    successor = start_successor(cluster)
    if workers_left == 1:
        wait_until(lambda: "may not know that it has been replaced" in successor.log(), "the successor to wait")
        cluster.recover()
    run_at(successor, cluster, "DROP VIEW v")
    # This comes first, since a user who has a statement under way is let in to cancel it.
    assert not answers_given({"the administrator's login": cluster.connect})
    assert not answers_given({"a read": asking(session, "SELECT n FROM v"), "a login": lambda: cluster.connect("eve", PASSWORD)})


@pytest.mark.parametrize("stores", [1, 2])
def test_a_successor_takes_writes_without_half_of_the_workers_once_the_old_one_has_found_out_by_itself(start_cluster, stores):
    """The old one reads the new root, and exits before any call reaches it."""
    cluster = start_cluster(workers=2, stores=stores)
    old = cluster.coordinator
    cluster.query("CREATE VIEW v AS SELECT 1 AS n")
    old.pause()
    cluster.workers[0].kill()
    successor = start_behind_a_firewall(cluster, [old])
    wait_until(lambda: "may not know that it has been replaced" in successor.log(), "the successor to wait")
    old.resume()
    assert old.wait() != 0
    run_at(successor, cluster, "SET statement_timeout = '10s'; DROP VIEW v")


def test_a_successor_to_one_that_stopped_in_good_order_takes_writes_without_its_workers(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.coordinator.terminate()
    cluster.coordinator.wait()
    cluster.workers[0].kill()
    successor = start_successor(cluster)
    cluster.add_worker(f"{successor.host}:{cluster.worker_port}").start()
    run_at(successor, cluster, "SET statement_timeout = '10s'; CREATE SCHEMA moved")


def test_a_login_waits_out_an_outage_that_is_longer_than_the_time_to_log_in(start_cluster):
    cluster = start_cluster(workers=0)
    cluster.stores[0].pause()
    with ThreadPoolExecutor(2) as pool:
        logins = [pool.submit(cluster.connect), pool.submit(flight, cluster)]
        done, _ = wait(logins, timeout=18)
        cluster.stores[0].resume()
        assert not done
        for login in logins:
            login.result().close()


def test_losing_the_second_store_and_half_of_the_workers_stops_no_read_or_login(start_cluster):
    cluster = start_cluster(workers=2, stores=2)
    cluster.query("CREATE VIEW v AS SELECT 1 AS n")
    cluster.stores[1].pause()
    cluster.workers[0].kill()
    assert cluster.query("SELECT n FROM v") == [(1,)]


def test_one_that_lacks_the_second_store_answers_again_as_soon_as_its_workers_are_back(start_cluster):
    cluster = start_cluster(workers=1, stores=3)
    with cluster.connect() as session:
        session.execute("CREATE VIEW v AS SELECT 1 AS n")
        cluster.stores[1].kill()
        cluster.workers[0].kill()
        session.execute("SET statement_timeout = '2s'")

        def is_held_up():
            with suppress(psycopg.errors.QueryCanceled):
                return not session.execute("SELECT n FROM v")
            return True

        wait_until(is_held_up, "a statement to wait for the second store")
        cluster.workers[0].start()
        wait_until(lambda: not is_held_up(), "an answer")


@pytest.mark.parametrize("cause", ["successor", "standby", "empty store"])
def test_clients_are_told_why_their_queries_fail_before_the_coordinator_goes(start_cluster, cause):
    cluster = start_cluster(workers=1, stores=2, coordinator_options=["--standby"] * (cause == "standby"))
    old, texts = cluster.coordinator, [silent_query() for _ in range(3)]

    def over_flight(sql):
        # Closing the statement would fail too, and hide the first error.
        with suppress(adbc.Error), flight(cluster) as connection, connection.cursor() as cursor, pytest.raises((adbc.Error, OSError)) as raised:
            cursor.execute(sql).fetchall()
        return str(raised.value)

    def over_http(sql):
        return http(f"{cluster.http_url}/api/sql", ("admin", cluster.password), sql)[1]

    pool = ThreadPoolExecutor()
    answers = [pool.submit(send, sql) for send, sql in zip([cluster.query, over_flight, over_http], texts, strict=True)]
    under_way = "SELECT count(*) FROM system.queries WHERE sql = ANY(%s) AND state IN ('queued', 'running')"
    wait_until(lambda: cluster.value(under_way, [texts]) == 3, "the three queries")
    if cause == "empty store":
        cluster.stores[1].restart(wipe_disk=True)
    else:
        old.pause()
        successor = start_successor(cluster)
        wait_until(lambda: "serving clients" in successor.log(), "the successor")
        old.resume()
    assert answers[0].exception(60).sqlstate == "57P01"
    assert "57P01" in answers[1].result(60)
    assert answers[2].result(60)["error"]["sqlstate"] == "57P01"


def test_its_sweep_spares_the_successors_record_of_how_long_queries_have_been_kept(start_cluster, seaweedfs):
    """Without that record, the next failover would keep their exchange data for another 45 s."""
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    is_sweeping, may_sweep, is_over = threading.Event(), threading.Event(), threading.Event()

    def keys(part):
        return [each["Key"] for each in seaweedfs.client.list_objects_v2(Bucket=tap.bucket)["Contents"] if part in each["Key"]]

    def hold_back(request):
        if request.method == "GET" and "checkpoints" in request.path.partition("?")[2]:
            is_sweeping.set()
            may_sweep.wait(120)
        elif request.is_root("GET") and is_sweeping.is_set():
            is_over.wait(120)

    orphan, ended = Running(cluster, silent_query()), Running(cluster, silent_query())
    orphan.wait_until(lambda: len(keys("/checkpoints/q")) == 2, "both had a checkpoint")
    garbage = keys("/checkpoints/q")[0] + "999"
    tap.rule = hold_back
    ended.cancel()
    assert is_sweeping.wait(60)
    successor = start_successor(cluster, REJECTS_WORKERS="1", **Tap(seaweedfs, tap.bucket).environment)
    wait_until(lambda: "waiting for workers" in successor.log(), "the successor to wait")
    cluster.recover()
    wait_until(lambda: keys("first-seen"), "the successor to find the query")
    seaweedfs.client.put_object(Bucket=tap.bucket, Key=garbage, Body=b"")
    may_sweep.set()
    wait_until(lambda: not keys(garbage), "a sweep")
    is_over.set()
    assert cluster.coordinator.wait() != 0
    assert keys("first-seen")
