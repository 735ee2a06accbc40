"""`crossdock up` while the folder of its store is away, or has been put back to a backup."""
import json
import re
import shutil
import socket
import subprocess

import pytest

from harness import BINARY, crossdock
from harness.cluster import base_environment


def up_and_ask(home, sql, *options):
    """Starts `up`, runs one statement and stops. Returns the answer, or what `up` said if it failed."""
    command = [BINARY, "up", "--home", home, "--workers", "1", "--memory", "512MiB", *options]
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with subprocess.Popen(command, env=base_environment(), **output) as process:
        try:
            said = ""
            for line in process.stdout:
                said += line
                if "stops it" in line:
                    return crossdock("sql", "--home", home, sql, timeout=30).stdout
            return said
        finally:
            process.terminate()


@pytest.mark.parametrize("is_coordinator_lost", [False, True])
def test_up_serves_again_once_its_store_is_back(tmp_path, is_coordinator_lost):
    home, local = tmp_path / "home", tmp_path / "home/local"
    assert "the row" in (said := up_and_ask(home, "CREATE TABLE t AS SELECT 'the row' AS a; TABLE t")), said
    (local / "store").rename(tmp_path / "away")
    if is_coordinator_lost:
        shutil.rmtree(local / "coordinator")
    assert "came back empty" in up_and_ask(home, "TABLE t")
    shutil.rmtree(local / "store")
    (tmp_path / "away").rename(local / "store")
    assert "the row" in up_and_ask(home, "TABLE t")


@pytest.mark.parametrize("is_coordinator_lost", [False, True])
def test_up_restores_a_backup_with_the_option_that_its_hint_names(tmp_path, is_coordinator_lost):
    home, store = tmp_path / "home", tmp_path / "home/local/store"
    assert "the row" in (said := up_and_ask(home, "CREATE TABLE t AS SELECT 'the row' AS a; TABLE t")), said
    shutil.copytree(store, tmp_path / "backup")
    up_and_ask(home, "DROP TABLE t")
    shutil.rmtree(store)
    shutil.copytree(tmp_path / "backup", store)
    if is_coordinator_lost:
        shutil.rmtree(home / "local/coordinator")
    option = re.search(r"--restore-revision \d+", up_and_ask(home, "TABLE t"))[0]
    assert "the row" in up_and_ask(home, "TABLE t", *option.split())


def test_up_refuses_an_old_store_that_only_a_worker_which_it_no_longer_starts_contradicts(tmp_path):
    home, local = tmp_path / "home", tmp_path / "home/local"
    assert "the row" in (said := up_and_ask(home, "CREATE TABLE t AS SELECT 'the row' AS a; TABLE t")), said
    shutil.copytree(local / "store", tmp_path / "backup")
    up_and_ask(home, "DROP TABLE t")
    (local / "worker1").rename(local / "worker2")
    for folder in "store", "coordinator":
        shutil.rmtree(local / folder)
    shutil.copytree(tmp_path / "backup", local / "store")
    option = re.search(r"--restore-revision \d+", up_and_ask(home, "TABLE t"))[0]
    assert "the row" in up_and_ask(home, "TABLE t", *option.split())
    assert "the row" in up_and_ask(home, "TABLE t")


def test_up_needs_no_command_if_its_stores_port_has_been_taken(tmp_path):
    home = tmp_path / "home"
    assert "the row" in (said := up_and_ask(home, "CREATE TABLE t AS SELECT 'the row' AS a; TABLE t")), said
    # Another test may have the real port by now, so the home is told of one that this test holds.
    with socket.create_server(("127.0.0.1", 0)) as taken:
        access = home / "local/access.json"
        access.write_text(json.dumps(json.loads(access.read_text()) | {"store_port": taken.getsockname()[1]}))
        assert "the row" in (said := up_and_ask(home, "TABLE t")), said
    assert "timeline" not in json.loads((home / "local/store/objects/catalog/root.json").read_text())


def test_a_moved_home_begins_one_timeline_and_keeps_its_tables(tmp_path):
    home, moved = tmp_path / "home", tmp_path / "moved"
    assert "the row" in (said := up_and_ask(home, "CREATE TABLE t AS SELECT 'the row' AS a; TABLE t")), said
    home.rename(moved)
    home.symlink_to(moved)
    timelines = set()
    for path in moved, moved, home:
        assert "the row" in (said := up_and_ask(path, "INSERT INTO t TABLE t; TABLE t")), said
        timelines.add(json.loads((moved / "local/store/objects/catalog/root.json").read_text())["timeline"])
    assert len(timelines) == 1
