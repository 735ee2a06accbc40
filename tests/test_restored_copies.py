"""A copy that has been restored, or that `up` starts from a copied home, keeps apart from its original."""
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from types import SimpleNamespace

from harness import crossdock, wait_until
from lake.parties import Place
from test_exports import EXPORT, is_copy_to
from test_local_restore import up
from test_store_upkeep import back_up, comes_true, restore, start_drill, stop, with_small_files


def test_a_worker_of_the_original_stops_a_copy_that_has_been_restored_in_place(start_cluster, tmp_path):
    live = with_small_files(start_cluster(workers=1), 1)
    drill = start_drill(start_cluster, live, back_up(live, tmp_path / "of the original"))
    live.query("INSERT INTO t VALUES (2)")
    backup = back_up(drill, tmp_path / "of the copy")
    for number in range(20):
        drill.query(f"CREATE SCHEMA s{number}")
    restore(drill, backup).coordinator.should_run = False
    [witness] = live.workers
    stop(witness)
    earlier, witness.options = len(witness.log()), drill.workers[0].options
    witness.start()
    wait_until(lambda: "registered" in witness.log()[earlier:] or not drill.coordinator.is_running(), "the copy to hear the worker")
    assert not drill.coordinator.is_running()


def test_a_copy_of_a_local_clusters_home_leaves_its_export_alone(seaweedfs, tmp_path, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    home, copy = tmp_path / "home", tmp_path / "copy"
    is_copied, may_answer = threading.Event(), threading.Event()

    def sql(text):
        return crossdock("sql", "--home", home, text, timeout=200)

    def answer_late(request):
        answer = request.forward()
        is_copied.set()
        may_answer.wait(120)
        return answer

    with up(home), ThreadPoolExecutor(1) as threads, ExitStack() as ending:
        place = Place(SimpleNamespace(query=sql), seaweedfs.client, seaweedfs.url)
        ending.callback(place.proxy.stop)
        ending.callback(may_answer.set)
        place.proxy.always(is_copy_to("k=3"), answer_late)
        export = threads.submit(sql, EXPORT.format(place.url))
        wait_until(lambda: is_copied.is_set() and len(place.visible()) == 4, "the copies")
        subprocess.run(["cp", "-a", home, copy], check=False)
        with up(copy):
            comes_true(lambda: not place.visible(), 20)
        may_answer.set()
        assert export.result().stderr == ""
