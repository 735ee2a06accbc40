"""`crossdock sql`, from a script and at a terminal."""
import json
import os
import pty
import select
import subprocess
import termios
from contextlib import contextmanager

import pytest

from harness import BINARY, crossdock, wait_until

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


def test_a_wrong_password_is_named(url):
    done = crossdock("sql", "--url", url, "SELECT 1", environment={"CROSSDOCK_PASSWORD": "a guess"})
    assert done.returncode == 1 and "password" in done.stderr


class Terminal:
    def __init__(self, descriptor):
        self.descriptor, self.unread = descriptor, b""

    def type(self, keys):
        os.write(self.descriptor, keys.encode())

    def expect(self, text):
        def has_appeared():
            while text.encode() not in self.unread and select.select([self.descriptor], [], [], 0)[0]:
                self.unread += os.read(self.descriptor, 4096)
            return text.encode() in self.unread

        wait_until(has_appeared, f"{text!r} on the screen")
        self.unread = self.unread.partition(text.encode())[2]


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
