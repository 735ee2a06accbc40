"""The tools that the other tests rely on."""
import runpy
import secrets
import shutil
from contextlib import ExitStack
from pathlib import Path

from harness import ROOT, SeaweedFS, require


def test_no_thread_of_a_node_runs_once_it_has_been_paused(start_cluster):
    [store] = start_cluster(workers=0).stores
    for _ in range(300):
        store.pause()
        states = {path.read_text().rpartition(") ")[2][0] for path in Path(f"/proc/{store.process.pid}/task").glob("*/stat")}
        assert states == {"T"}
        store.resume()


def test_two_s3_servers_that_draw_the_same_ports_keep_their_data_apart(tmp_path_factory, monkeypatch):
    draws = {2000: secrets.randbelow(2000)}
    monkeypatch.setattr(secrets, "randbelow", lambda limit, draw=secrets.randbelow: draws.get(limit, draw(limit)))
    with ExitStack() as stack:
        first = SeaweedFS(tmp_path_factory.mktemp("first"))
        stack.callback(first.stop)
        first.client.create_bucket(Bucket="first")
        second = SeaweedFS(tmp_path_factory.mktemp("second"))
        stack.callback(second.stop)
        assert [bucket["Name"] for bucket in second.client.list_buckets()["Buckets"]] == ["ready"]


def test_a_rust_test_that_hangs_fails_by_name_and_shows_its_stack(tmp_path):
    require(shutil.which("gdb"), "gdb")
    program = tmp_path / "program"
    program.write_text("#!/bin/sh\nexec sleep 1000\n")
    program.chmod(0o755)
    failure = runpy.run_path(str(ROOT / "scripts/run-rust-tests"))["run"](program, tmp_path, "never::ends", time_limit_s=1)
    assert "never::ends" in failure and "had not ended" in failure
    assert "#0" in failure or "ptrace" in failure
