"""Detached statements commit exactly once, whatever happens to their clients and their coordinators."""
import json
import mmap
import secrets
import shutil
import threading

import psycopg
import pytest
from harness import BINARY, crossdock, wait_until
from harness.clients import http, new_user, open_http
from harness.failover import DIGESTS, ROWS, SETTINGS, TOTAL, adopted_tasks, checkpoints, crash_half_done, pause_half_done, with_numbers
from lake.parties import Lake
from lake.proxy import is_commit
from test_standby import Pair

ENDLESS = "SELECT max(n) AS n FROM generate_series(1, 1000000000000000) AS s(n) WHERE md5(n::text) = ''"


@pytest.fixture
def name(cluster):
    """It serves as the id of a job, and as the name of a table."""
    name = f"job_{secrets.token_hex(4)}"
    cluster.query(f"CREATE TABLE {name} (n bigint)")
    yield name
    cluster.query(f"DROP TABLE {name}")


def result_of(cluster, job):
    with cluster.connect(row_factory=psycopg.rows.dict_row) as connection:
        return connection.execute(f"WAIT FOR JOB '{job}'", prepare=True).fetchone()["result"]


def test_a_repeated_submission_runs_once(cluster, name):
    for _ in range(3):
        cluster.query(f"SUBMIT JOB '{name}' AS INSERT INTO {name} VALUES (1), (2)")
        assert result_of(cluster, name) == "INSERT 0 2"
    assert cluster.value(f"SELECT count(*) FROM {name}") == 2
    with pytest.raises(psycopg.errors.DuplicateTable, match="another statement"):
        cluster.query(f"SUBMIT JOB '{name}' AS DELETE FROM {name}")
    [(job, *_)] = cluster.query(f"SUBMIT JOB AS UPDATE {name} SET n = n + 1")
    assert result_of(cluster, job) == "UPDATE 2"


def test_waiting_for_a_failed_job_gives_its_error(cluster, name):
    cluster.query(f"SUBMIT JOB '{name}' AS INSERT INTO {name} SELECT 1 / (n - 5) FROM generate_series(1, 9) AS s(n)")
    with pytest.raises(psycopg.errors.DivisionByZero):
        result_of(cluster, name)


@pytest.mark.parametrize(("sql", "sqlstate"), [
    ("SUBMIT JOB AS SELECT 1", "0A000"), ("SUBMIT JOB AS CREATE TEMP TABLE t AS SELECT 1", "0A000"),
    ("SUBMIT JOB AS CREATE USER eve PASSWORD 'a long password'", "0A000"), ("SUBMIT JOB AS INSERT INTO", "42601"),
    ("SUBMIT JOB AS", "42601"), ("SUBMIT JOB '../x' AS DELETE FROM t", "22023"),
    ("BEGIN; SUBMIT JOB AS DELETE FROM t", "25001"), ("WAIT FOR JOB 'none'", "42704"), ("RESUME QUERY 'q1_1'", "42704")])
def test_bad_requests_are_refused(cluster, sql, sqlstate):
    with pytest.raises(psycopg.errors.lookup(sqlstate)):
        cluster.query(sql)


def test_a_job_has_its_users_rights_and_is_hidden_from_others(cluster, name):
    cluster.query(f"SUBMIT JOB '{name}' AS INSERT INTO {name} VALUES (1)")
    result_of(cluster, name)
    login = new_user(cluster, "read")
    cluster.query(f"GRANT INSERT ON {name} TO {login[0]}")
    with cluster.connect(*login) as reader:
        assert reader.execute("SELECT * FROM system.jobs").fetchall() == []
        for verb in "CANCEL", "SHOW", "WAIT FOR":
            with pytest.raises(psycopg.errors.UndefinedObject):
                reader.execute(f"{verb} JOB '{name}'")
        reader.execute(f"SUBMIT JOB '{name}.2' AS DELETE FROM {name}")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            reader.execute(f"WAIT FOR JOB '{name}.2'")


@pytest.mark.parametrize("role", ["none", "read"])
def test_a_login_that_may_write_nothing_leaves_no_job(cluster, name, role):
    with cluster.connect(*new_user(cluster, role)) as connection, pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute(f"SUBMIT JOB '{name}' AS INSERT INTO {name} VALUES (1)")
    assert not cluster.query("SELECT * FROM system.jobs WHERE job_id = %s", [name])


def test_the_values_of_a_jobs_insert_are_not_kept(cluster, name):
    for _ in range(2):
        cluster.query(f"SUBMIT JOB '{name}' AS INSERT INTO {name} VALUES (4111111111111111)")
        assert result_of(cluster, name) == "INSERT 0 1"
    cluster.query(f"SUBMIT JOB '{name}.2' AS INSERT INTO {name} VALUES ('card 4111111111111111')")
    with pytest.raises(psycopg.errors.InvalidTextRepresentation):
        result_of(cluster, f"{name}.2")
    jobs, trail = (str(cluster.query(f"SELECT * FROM system.{table} WHERE sql LIKE %s", [f"%{name}%"])) for table in ("jobs", "audit"))
    assert f"INSERT INTO {name} VALUES (...)" in jobs
    assert f"SUBMIT JOB '{name}' AS INSERT INTO {name} VALUES (...)" in trail
    assert "4111111111111111" not in jobs + trail


def test_jobs_over_http(cluster, name):
    login, url = ("admin", cluster.password), f"{cluster.http_url}/api/jobs"
    with open_http(f"{url}/{name}", login, f"SET TimeZone = 'UTC'; INSERT INTO {name} VALUES (1);".encode(), method="PUT") as answer:
        assert json.load(answer)["id"] == name
    assert http(f"{url}/{name}/wait", login)[1]["result"] == "INSERT 0 1"
    open_http(f"{url}/{name}.2", login, f"INSERT INTO {name} {ENDLESS}".encode(), method="PUT").close()
    wait_until(lambda: http(f"{url}/{name}.2", login)[1]["query"], "the job's query")
    assert http(f"{url}/{name}.2/cancel", login, "")[1]["state"] == "cancelled"
    assert [job["state"] for job in http(url, login)[1] if job["id"].startswith(name)] == ["cancelled", "succeeded"]
    assert http(url)[0] == 401


def test_jobs_from_the_command_line(cluster, name):
    def job(*arguments):
        url = f"postgresql://admin@{cluster.host}:{cluster.postgres_port}/crossdock"
        return crossdock("job", *arguments, "--url", url, environment={"CROSSDOCK_PASSWORD": cluster.password})

    assert job("submit", "--id", name, f"INSERT INTO {name} VALUES (1)").returncode == 0
    assert "INSERT 0 1" in job("wait", name).stdout
    assert "too late" in job("cancel", name).stderr
    assert job("submit", "--id", f"{name}.2", f"INSERT INTO {name} {ENDLESS}").returncode == 0
    assert "running" in job("show", f"{name}.2").stdout
    assert job("cancel", f"{name}.2").returncode == 0
    assert job("wait", f"{name}.2").returncode == 1
    assert f"{name}.2" in job("list").stdout


@pytest.mark.parametrize("is_export", [False, True])
def test_a_job_commits_once_on_its_first_versions_through_failovers_kills_and_appends(start_cluster, tmp_path, is_export):
    cluster = with_numbers(start_cluster(cores=1))
    cluster.query(f"CREATE LOCATION exports '{tmp_path}' WITH (writable)")
    slower = DIGESTS.replace("150", "400")
    sql = f"COPY ({slower}) TO '{tmp_path}/out'" if is_export else f"CREATE TABLE digests AS {slower}"
    for _ in range(3):
        cluster.query(f"{SETTINGS} SUBMIT JOB 'nightly' AS {sql}")
        query = crash_half_done(cluster)
        cluster.query("INSERT INTO numbers VALUES (-1)")
        cluster.workers[0].restart(wipe_disk=True)
    assert result_of(cluster, "nightly").endswith(f" {ROWS}")
    assert adopted_tasks(cluster, query) >= 9
    assert cluster.value("SELECT state FROM system.queries WHERE query_id = %s", [query]) == "failed"
    cluster.coordinator.restart()
    cluster.restore().query(f"{SETTINGS} SUBMIT JOB 'nightly' AS {sql}")
    result_of(cluster, "nightly")
    written = f"read_files('{tmp_path}/out')" if is_export else "digests"
    assert cluster.query(f"SELECT count(*), sum(n) FROM {written}") == [(ROWS, TOTAL)]


def test_a_cancel_during_a_failover_holds_when_the_old_coordinator_wakes_up(start_cluster):
    pair = Pair(start_cluster)
    cluster, old = with_numbers(pair.cluster), pair.serving()
    files = cluster.table_files()
    cluster.query(f"{SETTINGS} SUBMIT JOB 'nightly' AS CREATE TABLE digests AS {DIGESTS.replace('150', '400')}")
    pause_half_done(cluster, old)
    cluster.host = pair.coordinators[1].host
    cluster.wait_for_workers(2)
    cluster.query("CANCEL JOB 'nightly'")
    pair.coordinators[1].kill()
    old.resume()
    cluster.host = old.host
    wait_until(lambda: old.log().count("coordinating") == 2, "the old coordinator to take over again")
    cluster.wait_for_workers(2)
    with pytest.raises(psycopg.errors.QueryCanceled):
        result_of(cluster, "nightly")
    wait_until(lambda: cluster.table_files() == files and not checkpoints(cluster), "the job's files to be deleted")
    with pytest.raises(psycopg.errors.UndefinedTable):
        cluster.query("TABLE digests")


def test_a_job_does_not_go_on_without_its_users_right(start_cluster):
    cluster = with_numbers(start_cluster(cores=1))
    login = new_user(cluster, "none")
    cluster.query(f"CREATE TABLE digests (n bigint, digest text); GRANT SELECT, INSERT ON numbers, digests TO {login[0]}")
    with cluster.connect(*login) as connection:
        connection.execute(f"{SETTINGS} SUBMIT JOB 'nightly' AS INSERT INTO digests {DIGESTS.replace('150', '400')}")
    wait_until(lambda: any(worker.attempt_threads() for worker in cluster.workers), "the job to run")
    cluster.query(f"REVOKE SELECT ON numbers FROM {login[0]}")
    crash_half_done(cluster)
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        result_of(cluster, "nightly")
    assert cluster.value("SELECT count(*) FROM digests") == 0


def test_another_build_runs_a_job_again_on_the_same_versions(start_cluster, tmp_path):
    other_build = tmp_path / "crossdock"
    shutil.copy(BINARY, other_build)
    with other_build.open("r+b") as file, mmap.mmap(file.fileno(), 0) as program:
        program[program.find(b"waiting for the coordinator")] = ord("W")
    cluster = with_numbers(start_cluster(cores=1))
    cluster.query(f"{SETTINGS} SUBMIT JOB 'nightly' AS CREATE TABLE digests AS {DIGESTS}")
    wait_until(lambda: any(worker.attempt_threads() for worker in cluster.workers), "the job to run")
    cluster.query("INSERT INTO numbers VALUES (-1)")
    query = pause_half_done(cluster)
    for node in [cluster.coordinator, *cluster.workers]:
        node.kill()
        node.binary = other_build
    assert result_of(cluster.restore(), "nightly") == f"SELECT {ROWS}"
    assert not adopted_tasks(cluster, query)
    assert cluster.value("SELECT sum(n) FROM digests") == TOTAL


@pytest.mark.parametrize("lands", ["at once", "late", "never"])
@pytest.mark.parametrize("change", ["INSERT", "UPDATE"])
def test_a_job_commits_once_to_another_catalog_though_its_coordinator_dies_in_the_commit(start_cluster, seaweedfs, monkeypatch, lands, change):
    statement, tag, numbers = {"INSERT": ("INSERT INTO lake.sales.t VALUES (2)", "INSERT 0 1", [1, 2]),
                               "UPDATE": ("UPDATE lake.sales.t SET n = n + 1", "UPDATE 1", [2])}[change]
    monkeypatch.setenv("no_proxy", "*")
    lake = Lake(start_cluster(workers=1), seaweedfs)
    has_died, has_ended, was_answered = threading.Event(), threading.Event(), threading.Event()

    def crash(request):
        lake.cluster.coordinator.kill()
        if lands == "at once":
            request.forward()
        has_died.set()
        if lands == "late" and has_ended.wait(120):
            request.forward()
        was_answered.set()
        return 503, {}, b"{}"

    try:
        lake.make([1])
        lake.catalog.once(is_commit, crash)
        lake.cluster.query(f"SUBMIT JOB 'nightly' AS {statement}")
        assert has_died.wait(120)
        assert result_of(lake.cluster.restore(), "nightly") == tag
        has_ended.set()
        assert was_answered.wait(120)
        assert lake.their_numbers() == numbers
    finally:
        lake.stop()


def test_a_job_waits_for_a_place_in_a_full_queue(start_cluster):
    def states_of(pattern):
        return [state for state, in cluster.query(f"SELECT state FROM system.queries WHERE sql LIKE '{pattern}'")]

    cluster = start_cluster(workers=0, coordinator_options=["--max-queries", 4])
    cluster.query("CREATE TABLE t (n bigint)")
    for number in range(8):
        cluster.query(f"SUBMIT JOB 'j{number}' AS INSERT INTO t SELECT max(n) FROM generate_series(0, {number}) AS s(n)")
        wait_until(lambda number=number: {"queued", "failed"} & set(states_of(f"INSERT%(0, {number})%")), "the job to reach the queue")
    assert states_of("INSERT%") == ["queued"] * 8
    with pytest.raises(psycopg.OperationalError, match="the queue is full"):
        cluster.query("CREATE TABLE refused AS SELECT n FROM generate_series(1, 9) AS s(n)")
    cluster.query("CANCEL JOB 'j7'")
    cluster.add_worker()
    cluster.restore()
    for number in range(7):
        cluster.query(f"WAIT FOR JOB 'j{number}'")
    assert cluster.query("SELECT n FROM t ORDER BY n") == [(n,) for n in range(7)]
