"""Queries that wait, although the workers could finish them."""
import os
import subprocess

import pytest

from harness import ROOT


def replay(seed):
    command = [ROOT / "scripts/run-rust-tests", "queries_end_beside_their_users_endless_ones"]
    return subprocess.run(command, env=os.environ | {"SEED": str(seed)}, capture_output=True, text=True).stdout


@pytest.mark.xfail(strict=True, reason="endless queries keep the well worker, and the finite one gets its share on the slow one")
def test_a_query_ends_in_time_beside_endless_ones_and_a_worker_that_is_slow():
    assert "no progress" not in replay(60154411)


@pytest.mark.xfail(strict=True, reason="a query's last attempt is stopped although no other query wants its slot")
def test_a_querys_last_attempt_is_stopped_only_for_another_query():
    assert "was stopped while wanted" not in replay(80845435)
