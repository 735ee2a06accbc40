"""Waiting for a condition, and doing without what a machine lacks."""
import os
import time

import pytest


def wait_until(condition, what, timeout_s=60):
    """Return the first true value of `condition()`. Tests wait for facts, never for a fixed time."""
    deadline = time.monotonic() + timeout_s
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout_s} s for {what}"
        time.sleep(0.02)
    return value


def require(present, what):
    """Skip a test that needs root or a system package. CI must skip nothing, so there it fails."""
    if not present:
        (pytest.fail if os.environ.get("CI") else pytest.skip)(f"needs {what}")
