"""Queries that exchange every row, and ways to catch them half done."""
from .background import Running
from .reading import Reading
from .waiting import wait_until

ROWS = 3_000_000
# Every row is exchanged, and any that is lost or repeated shows. The first stage has no aggregate, so it is reproducible.
JOIN = f"""SELECT count(*), sum(a.n) FROM (SELECT n, md5(n::text) AS digest FROM generate_series(1, {ROWS}) s(n)) a
           JOIN (SELECT md5(n::text) AS digest FROM generate_series(1, {ROWS}) s(n)) b USING (digest)"""
ANSWER = [(ROWS, ROWS * (ROWS + 1) // 2)]
EXPORT = f"SELECT n, md5(n::text) AS digest FROM generate_series(1, {ROWS}) s(n)"
SMALL_TASKS = {"crossdock.task_bytes": 1 << 20, "crossdock.broadcast_bytes": 0}
# For tests that damage copies, which they cannot do in a worker's memory.
COPIES_ON_DISK = ["--copy-memory-limit", "0"]


def tasks(cluster, condition):
    return cluster.value(f"SELECT count(*) FROM system.tasks WHERE {condition}")


def committed_spool_files(cluster, stage):
    """The files of that stage's winners. Those of other attempts are never read, so their loss is no fault."""
    winners = cluster.query(f"""SELECT query_id, task, attempt FROM system.tasks WHERE stage = {stage} AND state = 'committed'""")
    patterns = [f"{query}/{stage}/{task}.{attempt}.*" for query, task, attempt in winners]
    return [file for file in cluster.spool_files() if any(map(file.match, patterns))]


def paused_when(cluster, sql, condition):
    """Start a query. Return it with every worker paused, at a moment when some task meets `condition`."""
    job = Running(cluster, sql, SMALL_TASKS)

    def is_caught():
        if not tasks(cluster, condition):
            return False
        for worker in cluster.workers:
            worker.pause()
        return True

    job.wait_until(is_caught, f"a task had {condition}")
    return job


def paused_before_the_end_of(cluster, sql, answer, stage):
    """Some of the stage's tasks have started, and some have not. On a busy machine the pause may come too late for that."""
    def catch():
        job = paused_when(cluster, sql, f"stage = {stage}")
        if tasks(cluster, f"stage = {stage}") < cluster.value(f"SELECT tasks FROM system.stages WHERE stage = {stage}"):
            return job
        kill_and_resume(cluster, [])
        assert job.rows() == answer
        # The system tables then have only the next run.
        cluster.coordinator.restart()
        cluster.restore()

    return wait_until(catch, f"a pause within stage {stage}", timeout_s=180)


def paused_in_the_first_stage(cluster, sql):
    """Every worker has committed some output."""
    return paused_when(cluster, sql, f"""(SELECT count(DISTINCT worker_id) FROM system.tasks
                                          WHERE state = 'committed' AND query_id IN (
                                            SELECT query_id FROM system.queries WHERE state = 'running')) >= {len(cluster.workers)}""")


def kill_and_resume(cluster, victims):
    """The others go on before the victims' disks are wiped. On a busy disk that can take a second, and a worker that is
    paused for so long counts as failed too."""
    for worker in victims:
        worker.peak_memory()
        worker.process.kill()
    for worker in cluster.workers:
        if worker not in victims and worker.is_running():
            worker.resume()
    for worker in victims:
        worker.kill(wipe_disk=True)


def lose_the_spool_and_the_copies(cluster):
    for file in cluster.spool_files():
        file.unlink(missing_ok=True)
    for worker in cluster.workers:
        worker.restart()


def paused_reader(cluster, sql, settings=SMALL_TASKS):
    """A client that has its first rows, and whose query has made what it may make ahead of it."""
    client = Reading(cluster, sql, settings)
    client.read_some()
    wait_until(lambda: not tasks(cluster, "state = 'running'"), "the query to wait for its client")
    return client


def numbers_and_error(client):
    """Reads to the end. Returns the first column, in the order in which it came, and the error if there was one."""
    numbers = []
    while True:
        has_more = client.read_some()
        numbers += [int(row[0]) for row in client.rows]
        client.rows.clear()
        if not has_more:
            return numbers, client.error
