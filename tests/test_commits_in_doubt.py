"""A client that does not learn how its write ended looks before it repeats it, and what it sees is final."""
import json
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import wait_until
from harness.clients import Wire, message, new_user, silent_query, wait_for_state
from harness.tap import ROOT_DOCUMENT, Tap, cluster_behind_a_tap

SCHEMA_EXISTS = "SELECT count(*) = 1 FROM information_schema.schemata WHERE schema_name = 'reports'"
SCRIPT = message(b"Q", "CREATE SCHEMA reports")
PIPELINE = (message(b"P", "", "CREATE SCHEMA reports", bytes(2)) + message(b"B", "", "", bytes(6))
            + message(b"E", "", bytes(4)) + message(b"H") + message(b"S"))


def is_the_commit(request):
    return request.is_root("PUT") and b'"reports"' in request.body


@pytest.mark.parametrize("request_, lands_first", [(SCRIPT, True), (SCRIPT, False), (PIPELINE, False)],
                         ids=["answer_is_late", "write_is_late", "commit_at_sync"])
def test_a_look_after_a_hang_up_waits_for_the_commit(start_cluster, seaweedfs, request_, lands_first):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0)
    is_held, may_go_on = threading.Event(), threading.Event()

    def hold(request):
        if is_the_commit(request):
            reply = lands_first and request.forward()
            is_held.set()
            may_go_on.wait(60)
            return reply

    tap.rule = hold
    with Wire(cluster) as wire, ThreadPoolExecutor(1) as pool:
        wire.send(request_)
        assert is_held.wait(60)
        wire.socket.shutdown(socket.SHUT_WR)
        wire.tags()  # It ends when the coordinator has closed the connection too.
        look = pool.submit(cluster.value, SCHEMA_EXISTS)
        is_waiting = lambda: cluster.query("SELECT 1 FROM system.queries WHERE sql = %s", [SCHEMA_EXISTS])
        wait_until(lambda: look.done() or is_waiting(), "the look to begin")
        may_go_on.set()
        assert look.result()


@pytest.mark.parametrize("status, code", [(507, "InsufficientStorage"), (403, "AccessDenied")])
@pytest.mark.parametrize("lands_before_the_look", [True, False])
def test_a_write_whose_first_try_may_still_land_says_so(start_cluster, seaweedfs, status, code, lands_before_the_look):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0)
    tries = []

    def cut_and_then_refuse(request):
        if is_the_commit(request):
            tries.append(request)
            return Tap.CUT if len(tries) == 1 else Tap.refusal(status, code)

    tap.rule = cut_and_then_refuse
    with pytest.raises(psycopg.Error, match="may have been saved"):
        cluster.query("CREATE SCHEMA reports")
    tap.rule = lambda request: None
    has_landed = lands_before_the_look and tries[0].forward()[0] == 200
    assert cluster.value(SCHEMA_EXISTS) == has_landed
    tries[0].forward()
    cluster.query("CREATE SCHEMA unrelated")
    assert cluster.value(SCHEMA_EXISTS) == has_landed


@pytest.mark.parametrize("lands", [True, False])
def test_the_appends_of_a_shared_commit_whose_answer_is_lost_have_one_fate(start_cluster, seaweedfs, lands):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    shared, tries, outcomes = [], [], {}

    def lose_the_first_shared_commit(request):
        if not shared and b'"current-snapshot-id"' in request.body:
            snapshot = json.loads(request.body)["snapshots"][-1]
            shared.extend([snapshot] * (int(snapshot["summary"]["added-records"]) > 1))
        if shared and request.is_root("PUT") and str(shared[0]["snapshot-id"]).encode() in request.body:
            tries.append(request)
            if len(tries) == 1:
                assert not lands or request.forward()[0] == 200
                return Tap.CUT
            return None if lands else Tap.refusal(507, "InsufficientStorage")
        return None

    def insert(number, together):
        with cluster.connect() as connection:
            connection.execute(f"BEGIN; INSERT INTO t VALUES ({number}); SELECT count(*) FROM t")
            together.wait()
            try:
                outcomes[number] = connection.execute("COMMIT").statusmessage
            except psycopg.Error as error:
                outcomes[number] = str(error)

    def has_shared_a_commit():
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(insert, range(len(outcomes), len(outcomes) + 8), [threading.Barrier(8)] * 8))
        return tries

    cluster.query("CREATE TABLE t (n int) WITH (maintenance = 'off')")
    tap.rule = lose_the_first_shared_commit
    wait_until(has_shared_a_commit, "a shared commit")
    tap.rule = lambda request: None
    in_doubt = [outcome for outcome in outcomes.values() if "may have been saved" in outcome]
    assert len(in_doubt) == (0 if lands else int(shared[0]["summary"]["added-records"]))
    acknowledged = sorted((number,) for number, outcome in outcomes.items() if outcome == "COMMIT")
    assert len(acknowledged) + len(in_doubt) == len(outcomes)
    assert cluster.query("SELECT n FROM t ORDER BY n") == acknowledged
    tries[0].forward()
    cluster.query("INSERT INTO t VALUES (-1)")
    assert cluster.query("SELECT n FROM t ORDER BY n") == [(-1,), *acknowledged]


def test_the_audit_trail_has_the_text_of_a_change_whose_client_has_hung_up(start_cluster, seaweedfs):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    sql = "CREATE SCHEMA reports /* token */"
    is_held, may_go_on = threading.Event(), threading.Event()

    def hold(request):
        if is_the_commit(request):
            is_held.set()
            may_go_on.wait(60)

    tap.rule = hold
    with Wire(cluster) as wire:
        wire.send(message(b"Q", sql))
        assert is_held.wait(60)
        wire.socket.shutdown(socket.SHUT_WR)
        wire.tags()
    may_go_on.set()
    assert wait_until(lambda: cluster.query("SELECT sql FROM system.audit WHERE sql LIKE 'CREATE%'"), "the statement's row") == [(sql,)]


@pytest.mark.parametrize("change", ["DROP USER {}", "ALTER USER {} PASSWORD 'another'"])
def test_a_revocation_whose_client_has_hung_up_ends_the_users_sessions_and_queries(start_cluster, seaweedfs, change):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    login, sql = new_user(cluster, "read"), silent_query()
    users_in = lambda root: json.loads(root)["values"]["users"]
    before = users_in(seaweedfs.client.get_object(Bucket=tap.bucket, Key="crossdock" + ROOT_DOCUMENT)["Body"].read())
    is_held, may_go_on = threading.Event(), threading.Event()

    def hold(request):
        if request.is_root("PUT") and users_in(request.body) != before:
            is_held.set()
            may_go_on.wait(60)

    tap.rule = hold
    with Wire(cluster, *login) as idle, Wire(cluster, *login) as busy, Wire(cluster) as administrator:
        busy.send(message(b"Q", sql))
        wait_for_state(cluster, sql, "running")
        administrator.send(message(b"Q", change.format(login[0])))
        assert is_held.wait(60)
        administrator.socket.shutdown(socket.SHUT_WR)
        assert "C" not in administrator.tags()
        may_go_on.set()
        wait_for_state(cluster, sql, "cancelled")
        assert idle.tags() == "[28P01]"


def test_a_write_that_was_applied_and_answered_with_503_says_that_it_may_have_been_saved(start_cluster, seaweedfs):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs, workers=0)
    statuses = []

    def apply_and_then_refuse_everything(request):
        if statuses:
            return Tap.refusal(400, "ExpiredToken")
        if is_the_commit(request):
            statuses.append(request.forward()[0])
            return Tap.refusal(503, "ServiceUnavailable")

    tap.rule = apply_and_then_refuse_everything
    with pytest.raises(psycopg.Error, match="may have been saved"):
        cluster.query("CREATE SCHEMA reports")
    tap.rule = lambda request: None
    assert statuses == [200] and cluster.value(SCHEMA_EXISTS)
