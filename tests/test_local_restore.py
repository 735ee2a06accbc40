"""`up` while the folder of its store is away, as in the middle of a restore."""
import errno
import json
import os
import shutil
import signal
import socket
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest
from harness import BINARY, crossdock, wait_until
from harness.cluster import base_environment


@contextmanager
def up(home, **environment):
    """Gives whether the local cluster has started."""
    command = [BINARY, "up", "--home", home, "--workers", "1", "--cores", "1", "--memory", "256MiB"]
    with subprocess.Popen(command, env=base_environment() | environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            yield "is up" in process.stdout.readline()
        finally:
            process.terminate()


def test_up_does_not_open_the_machines_files_again_after_its_store_was_missing(tmp_path):
    home, store = tmp_path / "home", tmp_path / "home/local/store"
    (tmp_path / "private.csv").write_text("a\n1\n")

    def is_refused():
        return "42501" in crossdock("sql", "--home", home, f"SELECT * FROM '{tmp_path}/private.csv'", timeout=30).stderr

    with up(home):
        assert crossdock("sql", "--home", home, "DROP LOCATION this_machine", timeout=30).returncode == 0
    with up(home):
        assert is_refused()
    store.rename(tmp_path / "away")
    with up(home) as has_started:
        assert not has_started
    shutil.rmtree(store, ignore_errors=True)
    (tmp_path / "away").rename(store)
    with up(home) as has_started:
        assert has_started and is_refused()


def test_up_starts_beside_the_tls_variables_of_another_cluster(tmp_path):
    variables = {"CROSSDOCK_TLS_CERTIFICATE": "chain.pem", "CROSSDOCK_TLS_KEY": "key.pem", "CROSSDOCK_REQUIRE_TLS": "true"}
    with up(tmp_path / "home", **variables) as has_started:
        assert has_started
        assert crossdock("sql", "--home", tmp_path / "home", "CREATE TABLE t AS SELECT 1 AS a", timeout=60).returncode == 0


def test_no_other_program_can_take_a_port_of_up_while_its_node_is_down(tmp_path):
    home = tmp_path / "home"
    with up(home) as has_started:
        assert has_started
        owner = int((home / "local/owner").read_text())
        # It starts no node again while it is stopped.
        os.kill(owner, signal.SIGSTOP)
        try:
            for node in Path(f"/proc/{owner}/task/{owner}/children").read_text().split():
                os.kill(int(node), signal.SIGKILL)
            for port in (port for name, port in json.loads((home / "local/access.json").read_text()).items() if name.endswith("_port")):
                wait_until(lambda: is_refused_at(port), "the node to be gone")  # noqa: B023
                with pytest.raises(OSError, match="in use"):
                    socket.create_server(("127.0.0.1", port))
        finally:
            os.kill(owner, signal.SIGCONT)
        wait_until(lambda: crossdock("sql", "--home", home, "SELECT 1", timeout=30).returncode == 0, "the nodes to start again")


def is_refused_at(port):
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == errno.ECONNREFUSED
