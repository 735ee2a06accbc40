"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import shutil
import subprocess

import pytest
from harness import BINARY, crossdock
from harness.cluster import base_environment


def up_and_ask(home, sql):
    """Starts `up`, runs one statement and stops. Returns the answer, or what `up` said if it failed."""
    with subprocess.Popen([BINARY, "up", "--home", home, "--workers", "1", "--memory", "512MiB"], env=base_environment(),
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        try:
            said = ""
            for line in process.stdout:
                said += line
                if "stops it" in line:
                    return crossdock("sql", "--home", home, sql, timeout=30).stdout
            return said
        finally:
            process.terminate()


@pytest.mark.xfail(strict=False, reason="t3c in journal/open-bugs.md")
@pytest.mark.parametrize("coordinator_lost", [False, True], ids=["control", "coordinator_lost"])
def test_t3c_up_serves_again_once_its_store_is_back(tmp_path, coordinator_lost):
    home, local = tmp_path / "home", tmp_path / "home/local"
    up_and_ask(home, "CREATE TABLE t AS SELECT 'the row' AS a")
    (local / "store").rename(tmp_path / "away")
    if coordinator_lost:
        shutil.rmtree(local / "coordinator")
    assert "error" in up_and_ask(home, "TABLE t")
    shutil.rmtree(local / "store")
    (tmp_path / "away").rename(local / "store")
    assert "the row" in up_and_ask(home, "TABLE t")


@pytest.mark.xfail(strict=False, reason="t3d in journal/open-bugs.md")
def test_t3d_up_takes_the_option_that_its_hint_names(tmp_path):
    home, store = tmp_path / "home", tmp_path / "home/local/store"
    up_and_ask(home, "CREATE TABLE t AS SELECT 1 AS a")
    shutil.copytree(store, tmp_path / "backup")
    up_and_ask(home, "DROP TABLE t")
    shutil.rmtree(store)
    shutil.copytree(tmp_path / "backup", store)
    said = up_and_ask(home, "TABLE t")
    assert "older copy" in said
    assert "CROSSDOCK_RESTORE_REVISION" in said or "--restore-revision" in crossdock("up", "--help").stdout
