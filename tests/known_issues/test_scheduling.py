"""Queries that wait, although the workers could finish them."""
import os
import subprocess

import pytest

from harness import ROOT


@pytest.mark.xfail(strict=True, reason="endless queries keep the well worker, and the finite one gets its share on the slow one")
def test_a_query_ends_in_time_beside_endless_ones_and_a_worker_that_is_slow():
    command = [ROOT / "scripts/run-rust-tests", "queries_end_beside_their_users_endless_ones"]
    replay = subprocess.run(command, env=os.environ | {"SEED": "60154411"}, capture_output=True, text=True)
    assert "no progress" not in replay.stdout
