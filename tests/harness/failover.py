"""Catches a long statement half done, and takes its coordinator away."""
import time

from .background import Running
from .exchange import SMALL_TASKS
from .waiting import paths_under, wait_until

ROWS = 6_000_000
TOTAL = ROWS * (ROWS + 1) // 2
SETTINGS = "".join(f"SET {name} = {value}; " for name, value in SMALL_TASKS.items())
# It costs some seconds of CPU for the whole table.
DIGEST = "md5(repeat(n::text, 150))"
# Every row is exchanged, and any that is lost or repeated shows.
GROUPED = f"SELECT count(*), sum(n) FROM (SELECT sum(n) AS n FROM numbers GROUP BY {DIGEST}) AS groups"
DIGESTS = f"SELECT n, {DIGEST} AS digest FROM numbers"
# A query gets checkpoints once it has run for this long.
LONG_S = 2


def with_numbers(cluster):
    with cluster.connect() as connection:
        connection.execute("SET crossdock.task_bytes = 262144")
        connection.execute(f"CREATE TABLE numbers AS SELECT n::bigint FROM generate_series(1, {ROWS}) AS s(n)")
    return cluster


def checkpoints(cluster):
    return {path.name: path for store in cluster.stores for path in paths_under(store.dir) if path.parent.name == "checkpoints"}


def pause_half_done(cluster, coordinator=None):
    """Pauses the coordinator once the store has a checkpoint with finished tasks of its running query. Returns the query's id."""
    coordinator = coordinator or cluster.coordinator
    find = """SELECT max(query_id) FROM system.queries WHERE state = 'running' AND query_id IN (
                SELECT query_id FROM system.tasks WHERE state = 'committed' GROUP BY 1 HAVING count(*) >= 3)"""
    query = wait_until(lambda: cluster.value(find), "some tasks to finish")
    # The query grows old while it stands still, so that it cannot end first on a fast machine. A standby would take over.
    if query not in checkpoints(cluster) and "--standby" not in coordinator.options:
        coordinator.pause()
        time.sleep(LONG_S)
        coordinator.resume()
    versions = set()

    def is_saved_twice():
        """The first version that is seen may have been made before the tasks finished."""
        if path := checkpoints(cluster).get(query):
            versions.add(path.read_bytes())
        return len(versions) >= 2

    wait_until(is_saved_twice, "a checkpoint of those tasks")
    coordinator.pause()
    return query


def crash_half_done(cluster):
    """Returns the id of the query that has died, once a successor with an empty disk has all the workers."""
    query = pause_half_done(cluster)
    cluster.coordinator.kill(wipe_disk=True)
    cluster.restore()
    return query


def adopted_tasks(cluster, query):
    reused = cluster.query("SELECT reused FROM system.queries WHERE reused LIKE %s", [f"% finished tasks of query {query}"])
    return sum(int(text.split()[0]) for text, in reused)


def long_query(cluster):
    """Returns the id of the running query, once it has a checkpoint."""
    running = "SELECT query_id FROM system.queries WHERE state = 'running'"
    return wait_until(lambda: {query for query, in cluster.query(running)} & set(checkpoints(cluster)), "a checkpoint").pop()


def fail_over(cluster):
    cluster.coordinator.kill()
    return cluster.restore()


def crash_before_any_task(cluster, sql):
    """Returns the id of a query that can be resumed, however short it is. The workers stand still until its coordinator is dead."""
    for worker in cluster.workers:
        worker.pause()
    Running(cluster, sql)
    query = long_query(cluster)
    cluster.coordinator.kill()
    for worker in cluster.workers:
        worker.resume()
    cluster.restore()
    return query
