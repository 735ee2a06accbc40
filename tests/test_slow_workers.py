"""A worker that is far slower than its peers is left out, shown as such, and taken back once it has recovered."""
from harness import Running, wait_until
from harness.clients import http
from harness.exchange import COPIES_ON_DISK, SMALL_TASKS
from harness.slowness import Disk, slow_link, slow_processor

ROWS = 400_000
JOIN = f"""SELECT count(*), sum(a.n) FROM (SELECT n, md5(n::text) AS digest FROM generate_series(1, {ROWS}) s(n)) a
           JOIN (SELECT md5(n::text) AS digest FROM generate_series(1, {ROWS}) s(n)) b USING (digest)"""


def run_join(cluster):
    """Returns the hosts that were given its tasks."""
    assert Running(cluster, JOIN, SMALL_TASKS).rows() == [(ROWS, ROWS * (ROWS + 1) // 2)]
    latest = "SELECT query_id FROM system.queries WHERE tasks > 0 ORDER BY submitted_at DESC LIMIT 1"
    used = cluster.query(f"SELECT host FROM system.tasks JOIN system.workers USING (worker_id) WHERE query_id = ({latest})")
    return {host for host, in used}


def reason(cluster, worker):
    return cluster.value("SELECT max(slow_reason) FROM system.workers WHERE host = %s AND state = 'slow'", [worker.host])


def check_that_it_returns(cluster, worker):
    wait_until(lambda: worker.host in run_join(cluster), "the worker to get tasks again")


def test_a_worker_that_keeps_pausing_is_left_out_until_it_stops(start_cluster):
    cluster = start_cluster(workers=4, cores=1)
    victim, login = cluster.workers[0], ("admin", cluster.password)

    def shown():
        return [(worker["host"], worker["state"], worker["slow_reason"]) for worker in http(f"{cluster.http_url}/api/workers", login)[1]]

    with slow_processor(victim):
        # It may be silent at any one moment.
        wait_until(lambda: reason(cluster, victim) == "pauses", "system.workers to show it")
        wait_until(lambda: 'crossdock_slow_workers{reason="pauses"} 1' in http(f"{cluster.http_url}/metrics", login)[1], "the metric")
        wait_until(lambda: (victim.host, "slow", "pauses") in shown(), "the console to show it")
        assert victim.host not in run_join(cluster)
    check_that_it_returns(cluster, victim)


def test_a_worker_behind_a_slow_link_is_left_out_until_that_is_mended(network, start_cluster):
    cluster = start_cluster(workers=5, cores=1, network=network)
    victim = cluster.workers[0]
    with slow_link(victim):
        wait_until(lambda: run_join(cluster) and reason(cluster, victim), "the worker to be found slow")
        assert victim.host not in run_join(cluster)
    check_that_it_returns(cluster, victim)


def test_a_worker_with_a_slow_disk_is_left_out_until_that_is_mended(start_cluster, tmp_path):
    cluster = start_cluster(workers=5, cores=1, worker_options=COPIES_ON_DISK, start=False)
    victim = cluster.workers[0]
    disk = Disk(victim, tmp_path / "disk")
    cluster.restore()
    with disk.slow():
        wait_until(lambda: run_join(cluster) and reason(cluster, victim), "the worker to be found slow")
        assert disk.has_delayed_a_call()
        assert victim.host not in run_join(cluster)
    check_that_it_returns(cluster, victim)


def test_a_slow_worker_is_used_when_too_few_others_are_left(start_cluster):
    cluster = start_cluster(workers=3, cores=1)
    victim = cluster.workers[0]
    with slow_processor(victim):
        wait_until(lambda: reason(cluster, victim), "the worker to be found slow")
        for worker in cluster.workers[1:]:
            worker.kill()
        assert cluster.value("SELECT sum(n) FROM generate_series(1, 1000000) s(n)") == 500_000_500_000
        assert cluster.value("SELECT count(*) FROM system.tasks WHERE state = 'committed'") > 0
