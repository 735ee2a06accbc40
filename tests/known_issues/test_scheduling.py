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


@pytest.mark.xfail(strict=True, reason="an endless task is safe for twice as long as it last ran, and the finite one waits out every turn")
def test_a_query_ends_in_time_though_endless_ones_have_had_long_turns():
    assert "no progress" not in replay(80170682)


@pytest.mark.xfail(strict=True, reason="each task tries the broken worker first, and then waits for a claim on the well one")
def test_a_query_ends_in_time_beside_endless_ones_and_a_worker_that_fails_every_task():
    assert "no progress" not in replay(80147428)
