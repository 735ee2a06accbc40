"""A bucket that was put back is served, though the volume that remembers more is listed and only late. Each test asserts what should hold."""
import pytest

from harness import wait_until
from test_old_disks import set_version
from test_redeploys import PUT_BACK, deploy, end, put_back_without_renewals, wait_for_words
from test_witnesses import contents


def is_open(bug):
    return pytest.mark.xfail(strict=False, raises=AssertionError, reason=f"{bug} in journal/open-bugs.md")


def lose_a_commit(pods, bucket, backup):
    set_version(pods.cluster, 2)
    end([pods.coordinators[0], *pods.workers()], "kill")
    put_back_without_renewals(bucket, backup)


def assert_it_waits(coordinator):
    wait_until(lambda: coordinator.log().count(PUT_BACK) > 1 or "coordinating" in coordinator.log(), "a decision")
    assert "coordinating" not in coordinator.log()


@is_open("vw1")
def test_vw1_a_standby_that_slept_through_a_commit_does_not_vouch_for_the_bucket(start_cluster, bucket):
    pods = deploy(start_cluster, bucket, workers=1)
    standby = pods.coordinators[1]
    wait_for_words(standby, "standing by")
    standby.pause()
    lose_a_commit(pods, bucket, contents(bucket))
    standby.resume()
    assert_it_waits(standby)


@is_open("vw2")
def test_vw2_a_worker_that_died_before_a_commit_does_not_stand_in_for_its_volume(start_cluster, bucket):
    pods = deploy(start_cluster, bucket, workers=1)
    standby, [listed] = pods.coordinators[1], pods.workers()
    end([standby, listed], "kill")
    backup = contents(bucket)
    pods.start_worker()
    lose_a_commit(pods, bucket, backup)
    pods.start_coordinator(standby)
    listed.start()
    assert_it_waits(standby)
