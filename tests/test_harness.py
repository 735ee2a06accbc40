"""The tools that the other tests rely on."""
import secrets
from contextlib import ExitStack
from pathlib import Path

from harness import SeaweedFS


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
