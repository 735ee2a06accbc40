"""Coordinators on an S3 service that is busy, fails requests, or does not keep its word."""
import itertools
import statistics
import time
from contextlib import suppress

import psycopg
import pytest

from harness import wait_until
from harness.tap import Tap, cluster_behind_a_tap


def start_successor(cluster, tap):
    cluster.coordinator.should_run = False
    successor = cluster.add_silent_successor()
    successor.environment |= tap.environment
    return successor.start()


def wait_until_it_coordinates(cluster, node):
    wait_until(lambda: cluster.check_no_node_crashed() or "coordinating" in node.log(), "the takeover")


@pytest.mark.parametrize("refusals", [1, 20], ids=["once", "for longer than one request is tried"])
def test_refused_requests_do_not_stop_the_coordinator(start_cluster, seaweedfs, refusals):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0)
    cluster.query("CREATE VIEW v AS SELECT 1 AS n")
    refused = []

    def rule(request):
        if request.is_root("GET") and len(refused) < refusals:
            refused.append(request)
            return Tap.refusal(400, "ExpiredToken")

    tap.rule = rule
    wait_until(lambda: cluster.check_no_node_crashed() or len(refused) == refusals, "the checks of the epoch")
    assert cluster.value("SELECT n FROM v") == 1


@pytest.mark.parametrize("answer", [None, Tap.refusal(500, "InternalError")], ids=["lost races", "errors"])
def test_a_successor_takes_over_from_one_that_commits_before_each_of_its_tries(start_cluster, seaweedfs, answer):
    cluster, first_tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0)
    tap, tries = Tap(seaweedfs, first_tap.bucket), []

    def rule(request):
        if request.is_root("PUT"):
            tries.append(request)
            with suppress(psycopg.Error):
                cluster.query(f"CREATE SCHEMA s{len(tries)}")
                return answer if len(tries) % 2 else None

    tap.rule = rule
    wait_until_it_coordinates(cluster, start_successor(cluster, tap))
    assert len(tries) > 1 and cluster.coordinator.wait() != 0 and "has been replaced" in cluster.coordinator.log()


def test_a_standby_takes_over_though_every_tenth_request_fails(start_cluster, seaweedfs):
    cluster, first_tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0, coordinator_options=["--standby"])
    tap, requests = Tap(seaweedfs, first_tap.bucket), []
    tap.rule = lambda request: requests.append(request) or (None if len(requests) % 10 else Tap.refusal(500, "InternalError"))
    standby = start_successor(cluster, tap)
    wait_until(lambda: "standing by" in standby.log() and len(requests) > 10, "the standby to meet an error")
    cluster.coordinator.kill()
    wait_until_it_coordinates(cluster, standby)


@pytest.mark.parametrize("period", [1, 4], ids=["each", "every_fourth"])
def test_a_standby_takes_over_though_writes_take_over_a_second(start_cluster, seaweedfs, period):
    cluster, first_tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0, coordinator_options=["--standby"])
    tap, slowed = Tap(seaweedfs, first_tap.bucket), []
    is_slow = itertools.cycle([True] + [False] * (period - 1))

    def slow_down(request):
        if request.method == "PUT" and "/lease" in request.path and next(is_slow):
            slowed.append(time.sleep(1.3))

    tap.rule = slow_down
    standby = start_successor(cluster, tap)
    wait_until(lambda: "standing by" in standby.log(), "a standby")
    cluster.coordinator.kill()
    wait_until_it_coordinates(cluster, standby)
    assert slowed


@pytest.mark.parametrize("header", ["If-Match", "If-None-Match"])
def test_a_service_that_ignores_a_condition_is_refused(start_cluster, seaweedfs, header):
    tap = Tap(seaweedfs)
    tap.rule = lambda request: (200, [("ETag", '"taken"')], b"") if header.lower() in map(str.lower, request.headers) else None
    cluster = start_cluster(start=False, workers=0, store_urls=[f"s3://{tap.bucket}/crossdock"], environment=tap.environment)
    assert cluster.coordinator.start().wait() != 0 and f"ignores {header}" in cluster.coordinator.log()


@pytest.mark.parametrize("answer", [(404, [], b"<html>no route</html>"), Tap.refusal(410, "Gone")], ids=["404", "410"])
def test_a_proxys_answer_is_not_taken_for_a_lost_bucket(start_cluster, seaweedfs, answer):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0)
    cluster.query("CREATE VIEW v AS SELECT 1 AS n")
    answers = [answer] * 3
    tap.rule = lambda request: answers.pop() if request.is_root("GET") and answers else None
    assert cluster.value("SELECT n FROM v") == 1 and not answers


def test_a_standby_outlasts_a_refusal_of_its_first_request(start_cluster, seaweedfs):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0, coordinator_options=["--standby"])
    own_tap, answers = Tap(seaweedfs, tap.bucket), [Tap.refusal(400, "ExpiredToken")] * 2
    own_tap.rule = lambda request: answers.pop() if answers else None
    standby = start_successor(cluster, own_tap)
    wait_until(lambda: cluster.check_no_node_crashed() or "standing by" in standby.log(), "the standby")


def test_a_store_that_serves_reads_and_refuses_writes_causes_no_failover(start_cluster, seaweedfs):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs, coordinator_options=["--standby"])
    standby = cluster.add_node("coordinator", list(cluster.coordinator.options))
    standby.environment |= tap.environment
    standby.start()
    wait_until(lambda: "standing by" in standby.log(), "a standby")
    for _ in range(5):
        refused = []
        tap.rule = lambda request: (refused.append(request) or Tap.refusal(503, "SlowDown")) if request.method == "PUT" else None
        time.sleep(4)  # Twice as long as the lease.
        tap.rule = lambda request: None
        time.sleep(2)
        assert refused and "has been replaced" not in cluster.coordinator.log()


def test_throttling_does_not_slow_the_renewals_of_the_lease(start_cluster, seaweedfs):
    """Other requests come ever more seldom, until they are further apart than the lease lasts."""
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0, coordinator_options=["--standby"])
    tries = []

    def refuse_every_other(request):
        if request.method == "PUT" and request.path.endswith("/lease.json"):
            tries.append(time.monotonic())
            return Tap.refusal(503, "SlowDown") if len(tries) % 2 else None

    tap.rule = refuse_every_other
    wait_until(lambda: len(tries) > 60, "thirty renewals")
    assert statistics.median(later - earlier for earlier, later in itertools.pairwise(tries[40:])) < 1


def test_the_lease_does_not_expire_while_the_store_takes_only_empty_objects(start_cluster, seaweedfs):
    cluster, holders_tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0, coordinator_options=["--standby"])
    standby, tap, writes = cluster.add_node("coordinator", list(cluster.coordinator.options)), Tap(seaweedfs, holders_tap.bucket), []
    standby.environment |= tap.environment
    standby.start()
    wait_until(lambda: "standing by" in standby.log(), "a standby")

    def refuse_data(request):
        return Tap.refusal(500, "InternalError") if request.method == "PUT" and request.body else None

    def note_writes(request):
        if request.method == "PUT":
            writes.append(request.path)
        return refuse_data(request)

    holders_tap.rule, tap.rule = refuse_data, note_writes
    wait_until(lambda: len(writes) >= 25, "more of the standby's looks than the lease lasts")
    assert not [path for path in writes if path.endswith("/lease.json")]
