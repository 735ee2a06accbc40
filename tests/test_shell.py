"""`crossdock sql`, from a script and at a terminal."""
import json
import os
import pty
import re
import select
import signal
import socket
import struct
import subprocess
import termios
import threading
from contextlib import contextmanager, suppress

import pytest

from harness import BINARY, ROOT, crossdock, wait_until
from harness.cluster import base_environment

AWKWARD = """SELECT * FROM (VALUES (1, 'a,"b"', 1.50, true), (20, '', NULL, false), (300, NULL, -2.25, NULL))
             t(n, "tëxt", amount, flag) ORDER BY n"""


@pytest.fixture
def url(cluster):
    return f"postgresql://{cluster.host}:{cluster.postgres_port}"


def test_each_format_keeps_nulls_apart_from_empty_strings(cluster, url):
    def lines(format):
        return cluster.command("sql", "--url", url, "--format", format, AWKWARD).stdout.splitlines()

    assert lines("csv") == ["n,tëxt,amount,flag", '1,"a,""b""",1.50,t', '20,"",,f', "300,,-2.25,"]
    assert [list(json.loads(line).values()) for line in lines("json")] == [
        [1, 'a,"b"', 1.5, True], [20, "", None, False], [300, None, -2.25, None]]
    assert lines("table") == [
        "   n │ tëxt  │ amount │ flag",
        "─────┼───────┼────────┼──────",
        '   1 │ a,"b" │   1.50 │ t',
        "  20 │       │   NULL │ f",
        " 300 │ NULL  │  -2.25 │ NULL"]


def test_a_script_stops_at_its_first_error_and_points_at_it(cluster, url):
    script = "SELECT 'é;' AS a; -- not the end;\nSELECT 1\nFROM depots WHERE );\nSELECT 'never';"
    done = cluster.command("sql", "--url", url, "--format", "csv", input=script)
    assert (done.returncode, done.stdout) == (1, "a\né;\n")
    assert "[42601]\n  FROM depots WHERE )\n                    ^" in done.stderr


def test_what_the_url_sets_is_obeyed_or_refused(cluster, url):
    def run(url):
        return cluster.command("sql", "--url", url, "--format", "csv", "SHOW application_name")

    assert "hostaddr" in run(f"{url}?hostaddr={cluster.host}").stderr
    with socket.create_server((cluster.host, 0)) as silent:
        both = url.replace("//", f"//{cluster.host}:{silent.getsockname()[1]},")
        assert run(f"{both}?connect_timeout=3&application_name=nightly").stdout == "application_name\nnightly\n"


def test_a_wrong_password_is_named(url):
    done = crossdock("sql", "--url", url, "SELECT 1", environment={"CROSSDOCK_PASSWORD": "a guess"})
    assert done.returncode == 1 and "password" in done.stderr


@pytest.fixture
def numbers(cluster, request):
    """The name of a new table of five rows."""
    name = f"numbers_{abs(hash(request.node.name))}"
    cluster.query(f"CREATE TABLE {name} AS SELECT n FROM generate_series(1, 5) AS s(n)")
    return name


def count(cluster, table):
    return cluster.value(f"SELECT count(*) FROM {table}")


def start_script(cluster, url, *arguments, **options):
    return subprocess.Popen([BINARY, "sql", "--url", url, *arguments], env=cluster.environment, text=True,
                            stdout=subprocess.PIPE, stderr=subprocess.PIPE, **options)


def test_a_script_fails_if_its_reader_leaves_before_its_last_statement(cluster, url, numbers):
    flood = "SELECT n FROM generate_series(1, 1000000) AS s(n)"
    for script, code in [(flood, 0), (f"BEGIN; INSERT INTO {numbers} VALUES (6); {flood}; COMMIT", 1)]:
        with start_script(cluster, url, script) as process:
            process.stdout.readline()
            process.stdout.close()
            assert process.wait(60) == code
    assert count(cluster, numbers) == 5


def test_a_script_that_leaves_a_transaction_open_fails_and_warnings_are_shown(cluster, url, numbers):
    done = cluster.command("sql", "--url", url, f"BEGIN; INSERT INTO {numbers} VALUES (6); DROP CREDENTIAL IF EXISTS {numbers}")
    assert done.returncode == 1 and "warning:" in done.stderr and "rolled back" in done.stderr
    assert count(cluster, numbers) == 5


def test_ctrl_c_stops_a_script_of_statements_too_quick_to_cancel(cluster, url, numbers, tmp_path):
    script = tmp_path / "script.sql"
    script.write_text("SELECT 'begun';\n" + "SET application_name = 'script';\n" * 100_000 + f"DELETE FROM {numbers};")
    for _ in range(5):
        with open(script) as statements, start_script(cluster, url, stdin=statements) as process:
            assert any("begun" in line for line in process.stdout)
            process.send_signal(signal.SIGINT)
            assert process.wait(100) == 1
    assert count(cluster, numbers) == 5


def test_ctrl_c_stops_a_script_whose_server_does_not_answer(start_cluster):
    cluster = start_cluster(workers=1)
    with start_script(cluster, cluster.url(), "SELECT sum(n % 7) FROM generate_series(1, 1000000000000) AS s(n)") as process:
        try:
            wait_until(lambda: cluster.query("SELECT 1 FROM system.queries WHERE sql LIKE 'SELECT sum%'"), "the query to begin")
            cluster.coordinator.pause()
            process.send_signal(signal.SIGINT)
            assert process.wait(60) == 1 and "cannot reach the server to cancel" in process.stderr.read()
        finally:
            process.kill()


@pytest.mark.parametrize("first", ["SELECT 'a' ||-- it's joined\n 'b'", r"SELECT E'\xc3\xa9\';'", "SELECT $a$;$$;$a$ /* ; /* ; */ ; */"])
def test_a_script_is_split_as_the_server_would(cluster, url, first):
    done = cluster.command("sql", "--url", url, "--format", "csv", f"{first}; SELECT 2 AS last")
    assert done.returncode == 0 and done.stdout.endswith("last\n2\n"), done.stderr


def test_the_statements_before_a_malformed_token_run_and_none_after_it(cluster, url):
    done = cluster.command("sql", "--url", url, "--format", "csv", "SELECT 1 AS a; SELECT b'1'; SELECT 2;")
    assert (done.returncode, done.stdout) == (1, "a\n1\n")


def test_json_output_keeps_every_column_of_one_name(cluster, url):
    done = cluster.command("sql", "--url", url, "--format", "json", "SELECT 1 AS n, 2 AS n, 3 AS n_2")
    assert json.loads(done.stdout) == {"n": 1, "n_3": 2, "n_2": 3}


def test_csv_output_quotes_what_would_end_a_copy(cluster, url):
    select = r"SELECT * FROM (VALUES ('a'), ('\.'), ('b')) AS v(word)"
    for sql in [select, f"COPY ({select}) TO STDOUT (FORMAT csv, HEADER)"]:
        assert cluster.command("sql", "--url", url, "--format", "csv", sql).stdout == 'word\na\n"\\."\nb\n'


def test_each_value_is_under_its_own_name_while_the_table_is_replaced(cluster, url):
    shapes = ["SELECT 'a' AS a, 'b' AS b", "SELECT 'b' AS b, 'a' AS a"]
    cluster.query(f"CREATE TABLE shifting_pair AS {shapes[0]}")
    done = threading.Event()

    def replace():
        with cluster.connect() as connection:
            while not done.is_set():
                shapes.reverse()
                connection.execute(f"CREATE OR REPLACE TABLE shifting_pair AS {shapes[0]}")

    replacing = threading.Thread(target=replace)
    replacing.start()
    try:
        lines = cluster.command("sql", "--url", url, "--format", "json", input="SELECT * FROM shifting_pair;" * 1000).stdout.splitlines()
    finally:
        done.set()
        replacing.join()
    assert len(lines) == 1000 and set(lines) == {'{"a":"a","b":"b"}', '{"b":"b","a":"a"}'}


@pytest.mark.parametrize("request_code", [0, 3, 5], ids=["none", "in the clear", "md5"])
def test_a_server_that_does_not_ask_by_scram_gets_neither_the_password_nor_a_statement(request_code):
    with socket.create_server(("127.0.0.1", 0)) as listener:
        command = [BINARY, "sql", "--url", f"postgresql://127.0.0.1:{listener.getsockname()[1]}", "SELECT 1"]
        with subprocess.Popen(command, env=base_environment() | {"CROSSDOCK_PASSWORD": "the password"}) as process:
            with listener.accept()[0] as client:
                client.recv(8)
                client.sendall(b"N")
                assert b"admin" in client.recv(4096)
                salt = b"salt" * (request_code == 5)
                client.sendall(b"R" + struct.pack("!II", 8 + len(salt), request_code) + salt + b"Z\0\0\0\5I" * (request_code == 0))
                with suppress(ConnectionResetError):
                    assert client.recv(4096) == b""
            assert process.wait(60) == 1


OPEN, FAILED, IDLE = "(in a transaction) ", "(transaction failed) ", ""


class Terminal:
    def __init__(self, descriptor):
        self.descriptor, self.unread, self.is_at_prompt = descriptor, b"", False

    def type(self, keys):
        os.write(self.descriptor, keys.encode())

    def expect(self, text):
        def has_appeared():
            while text.encode() not in self.unread and select.select([self.descriptor], [], [], 0)[0]:
                self.unread += os.read(self.descriptor, 4096)
            return text.encode() in self.unread

        wait_until(has_appeared, f"{text!r} on the screen")
        before, _, self.unread = self.unread.partition(text.encode())
        return before.decode(errors="replace")

    def converse(self, *exchanges):
        """Types each line, and waits for what it should show and then for a prompt in that state."""
        for line, shown, state in exchanges:
            self.type(f"{line}\r")
            self.expect(shown)
            assert re.search(r"(\([a-z ]+\) )?$", self.expect("crossdock> ")).group() == state, line
        self.is_at_prompt = True


@contextmanager
def shell(cluster, url, home, pager=""):
    ours, theirs = pty.openpty()
    termios.tcsetwinsize(theirs, (40, 200))
    command = ["setsid", "--ctty", BINARY, "sql", "--url", url, "--home", home]
    with subprocess.Popen(command, stdin=theirs, stdout=theirs, stderr=theirs,
                          env=cluster.environment | {"TERM": "xterm", "PAGER": pager}) as process:
        try:
            terminal = Terminal(ours)
            terminal.expect("crossdock> ")
            yield terminal
            if not terminal.is_at_prompt:
                terminal.expect("crossdock> ")
            terminal.type("\x04")
            assert process.wait(60) == 0
        finally:
            process.kill()


def test_ctrl_c_cancels_the_query_and_not_the_shell(cluster, url, tmp_path):
    with shell(cluster, url, tmp_path) as terminal:
        terminal.type("SELECT max(a::bigint * b % 1013) FROM generate_series(1, 1000000000) x(a), generate_series(1, 9999) y(b);\r")
        terminal.expect(" tasks")
        terminal.type("\x03")
        terminal.expect("[57014]")
        terminal.expect("crossdock> ")
        terminal.type("\\d\r")
        terminal.expect("sensor_readings")


def test_ctrl_c_stops_a_flood_of_rows(cluster, url, tmp_path):
    with shell(cluster, url, tmp_path) as terminal:
        terminal.type("SELECT n FROM generate_series(1, 5000000) s(n);\r")
        terminal.expect("─\r\n")
        terminal.type("\x03")
        terminal.expect("[57014]")


def test_a_table_that_is_too_wide_gets_a_line_for_each_value(cluster, url, tmp_path):
    with shell(cluster, url, tmp_path) as terminal:
        terminal.type("SELECT 7 AS n, repeat('a', 150) AS first, repeat('b', 150) AS second;\r")
        terminal.expect(f"      n │ 7\r\n  first │ {'a' * 150}\r\n second │ b")


def test_history_outlasts_the_shell(cluster, url, tmp_path):
    with shell(cluster, url, tmp_path) as terminal:
        terminal.type("SELECT 1111 *\r")
        terminal.expect("-> ")
        terminal.type("3;\r")
        terminal.expect("3333")
    with shell(cluster, url, tmp_path) as terminal:
        terminal.type("\x1b[A\r")
        terminal.expect("3333")


def test_tab_completes_names_even_of_a_table_that_is_new(cluster, url, tmp_path):
    with shell(cluster, url, tmp_path) as terminal:
        terminal.type('CREATE TEMP TABLE crates AS SELECT 4242 AS "Weight";\r')
        terminal.expect("1 row")
        terminal.expect("crossdock> ")
        terminal.type("sel\t 1 from sensor_r\t cross join pg_temp.cr\t where wei\t > 0 limit 1;\r")
        terminal.expect("1 row")


def test_a_long_result_goes_to_the_pager_and_leaving_that_ends_the_query(cluster, url, tmp_path):
    with shell(cluster, url, tmp_path, pager="sed -n 3s/^/paged/p;3q") as terminal:
        terminal.type("SELECT n FROM generate_series(7, 100000000000) s(n);\r")
        terminal.expect("paged")
        terminal.expect("crossdock> ")
        terminal.type("SELECT 1111 * 3;\r")
        terminal.expect("3333")


def test_a_commit_that_was_a_rollback_says_so(cluster, url, numbers, tmp_path):
    with shell(cluster, url, tmp_path) as terminal:
        terminal.converse(("BEGIN;", "Done", OPEN),
                          (f"INSERT INTO {numbers} VALUES (6);", "1 row", OPEN),
                          ("SELECT 1 / 0;", "[22012]", FAILED),
                          ("COMMIT;", "Rolled back", IDLE))
    assert count(cluster, numbers) == 5


def test_leaving_the_pager_keeps_the_transaction(cluster, url, numbers, tmp_path):
    with shell(cluster, url, tmp_path, pager="head -1") as terminal:
        terminal.converse(("BEGIN;", "Done", OPEN),
                          (f"INSERT INTO {numbers} VALUES (6);", "1 row", OPEN),
                          ("SELECT n FROM generate_series(1, 1000000) AS s(n);", "Stopped", OPEN),
                          ("COMMIT;", "Done", IDLE))
    assert count(cluster, numbers) == 6


def test_nothing_that_was_typed_for_a_lost_connection_runs_on_the_next(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")

    def restart():
        cluster.coordinator.restart()
        cluster.wait_for_workers(1)

    with shell(cluster, cluster.url(), tmp_path) as terminal:
        terminal.converse(("BEGIN;", "Done", OPEN))
        restart()
        terminal.converse(("DELETE FROM t;", "not run", FAILED),
                          ("DELETE FROM t;", "refused", FAILED),
                          ("COMMIT;", "Rolled back", IDLE),
                          ("SET search_path = elsewhere;", "Done", IDLE))
        restart()
        terminal.converse(("DELETE FROM t;", "not run", IDLE), ("SELECT 1111 * 3;", "3333", IDLE))
    assert count(cluster, "t") == 1


def test_the_history_holds_no_key_and_replaces_nobodys_file(cluster, url, tmp_path):
    (tmp_path / "history").write_text("of the world\n")
    for home in [tmp_path, tmp_path / "home"]:
        with shell(cluster, url, home) as terminal:
            terminal.converse(("SELECT 'harmless';", "1 row", IDLE),
                              ("CRATE CREDENTIAL k WITH (access_key_id = 'id', secret_access_key = 'hidden');", "[42601]", IDLE))
    history = (tmp_path / "home/history").read_text()
    assert "harmless" in history and "hidden" not in history
    assert (tmp_path / "history").read_text() == "of the world\n"


@pytest.mark.parametrize("digest", ["sha256", "sha384"])
def test_our_own_clients_accept_the_certificate_that_the_documents_make(start_cluster, tmp_path, digest):
    cluster = start_cluster(workers=1)
    [recipe] = [line for line in (ROOT / "docs/operations.md").read_text().splitlines() if line.startswith("openssl ")]
    subprocess.run(f"{recipe} -{digest}", shell=True, cwd=tmp_path, env=base_environment() | {"HOST": cluster.host}, check=True)
    cluster.coordinator.options += ["--tls-certificate", tmp_path / "chain.pem", "--tls-key", tmp_path / "key.pem"]
    cluster.coordinator.restart()
    cluster.wait_for_workers(1)
    (tmp_path / "t.csv").write_text("n\n6\n")
    for arguments in [["load", "--server", cluster.http_url.replace("http", "https"), "t", tmp_path / "t.csv"],
                      ["sql", "--url", cluster.url(), "TABLE t"],
                      ["sql", "--url", f"{cluster.url()}?sslmode=verify-full&channel_binding=require", "TABLE t"]]:
        done = crossdock(*arguments, environment=cluster.environment | {"SSL_CERT_FILE": str(tmp_path / "chain.pem")})
        assert done.returncode == 0, done.stderr
        assert "certificate" in crossdock(*arguments, environment=cluster.environment).stderr


def test_a_script_runs_to_its_end_even_if_it_cannot_show_a_warning(cluster):
    script = "CREATE TABLE unwarned (n int); COMMIT; INSERT INTO unwarned VALUES (1)"
    with open("/dev/full", "w") as full:
        subprocess.run([BINARY, "sql", "--url", cluster.url(), script], env=base_environment(), stderr=full, check=True)
    rows = cluster.query("TABLE unwarned")
    cluster.query("DROP TABLE unwarned")
    assert rows == [(1,)]
