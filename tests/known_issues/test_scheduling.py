"""Queries that wait, although the workers could finish them."""
import subprocess

import pytest

from harness import ROOT


@pytest.mark.xfail(strict=True, reason="a task that takes minutes cannot be told from endless ones, and takes ever longer turns with them")
def test_a_long_task_ends_in_time_beside_endless_ones():
    command = ["cargo", "test", "--locked", "--workspace", "--test", "scheduler", "--", "--ignored", "a_long_task_ends_in_time"]
    assert "the long task has not ended" not in subprocess.run(command, cwd=ROOT, capture_output=True, text=True).stdout
