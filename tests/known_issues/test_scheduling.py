"""Queries that wait, although the workers could finish them."""
import os
import subprocess

import pytest

from harness import ROOT


def replay(seed):
    command = [ROOT / "scripts/run-rust-tests", "queries_end_beside_their_users_endless_ones"]
    return subprocess.run(command, env=os.environ | {"SEED": str(seed)}, capture_output=True, text=True).stdout


@pytest.mark.xfail(strict=True, reason="a task that takes minutes cannot be told from endless ones, and takes ever longer turns with them")
def test_a_long_task_ends_in_time_beside_endless_ones():
    assert "no progress" not in replay(82865467)
