"""A coordinator that has been replaced does not overwrite a checkpoint with one that lacks the finished tasks."""
import threading

from harness import Relay, wait_until
from harness.failover import GROUPED, SETTINGS, adopted_tasks
from harness.tap import Tap, cluster_behind_a_tap
from test_store_upkeep import NO_CACHE

FILES = 4
ROWS = 50_000


def hold(tap, matches):
    """Returns the event that lets the requests go on."""
    may_go_on = threading.Event()
    tap.rule = lambda request: matches(request) and may_go_on.wait(300) and None
    return may_go_on


def test_a_job_adopts_its_tasks_though_the_old_coordinator_wakes_before_the_checkpoint_is_read(start_cluster, seaweedfs):
    cluster, old_tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0, worker_options=NO_CACHE)
    old = cluster.coordinator
    new = cluster.add_node("coordinator", list(old.options))
    new_tap, workers_tap = (Tap(seaweedfs, old_tap.bucket) for _ in range(2))
    new.environment |= new_tap.environment
    way_to_old = Relay(old.host, cluster.worker_port)

    def add_worker():
        worker = cluster.add_worker(f"{way_to_old.address},{new.host}:{cluster.worker_port}")
        worker.environment |= workers_tap.environment
        worker.start()
        cluster.wait_for_workers(len(cluster.workers))

    def data_files():
        return {item["Key"] for item in seaweedfs.client.list_objects_v2(Bucket=old_tap.bucket, Prefix="crossdock/tables/")["Contents"]}

    add_worker()
    add_worker()
    cluster.query("CREATE TABLE numbers (n bigint) WITH (maintenance = 'off')")
    for _ in range(FILES):
        earlier_files = data_files()
        cluster.query(f"INSERT INTO numbers SELECT n FROM generate_series(1, {ROWS}) AS s(n)")
    [last_file] = [key for key in data_files() - earlier_files if key.endswith(".parquet")]
    job_may_end = hold(workers_tap, lambda request: request.path.endswith(last_file))
    with cluster.connect() as connection:
        connection.execute(SETTINGS)
        connection.execute(f"SUBMIT JOB 'sums' AS CREATE TABLE sums AS {GROUPED}")
    find = "SELECT max(query_id) FROM system.queries WHERE state = 'running' AND committed_tasks >= 2"
    query = wait_until(lambda: cluster.value(find), "some tasks to finish")
    # Each new worker causes a save. The first may have been made before the tasks finished.
    is_saved = threading.Event()
    old_tap.rule = lambda request: request.method == "PUT" and request.path.endswith(f"/checkpoints/{query}") and is_saved.set()
    for _ in range(2):
        is_saved.clear()
        add_worker()
        wait_until(is_saved.is_set, "a checkpoint")

    old.pause()
    old.should_run = False
    old_may_check = hold(old_tap, lambda request: "/catalog/" in request.path)
    new_may_read = hold(new_tap, lambda request: "checkpoints" in request.path)
    cluster.host = new.start().host
    wait_until(lambda: new.log().count("a worker joined") >= len(cluster.workers), "the workers to move")
    # A worker's call would tell it too soon that it has been replaced.
    way_to_old.close()
    old.resume()
    wait_until(lambda: f"a query ended query={query} " in old.log(), "the old coordinator to give up")
    assert f"output is lost task={query}." in old.log()
    for event in new_may_read, old_may_check, job_may_end:
        event.set()

    cluster.query("WAIT FOR JOB 'sums'")
    assert cluster.query("TABLE sums") == [(ROWS, FILES * ROWS * (ROWS + 1) // 2)]
    assert adopted_tasks(cluster, query) >= 2
