"""Queries that are refused for lack of memory, although they could be run in less."""
import pytest

from harness.memory import check_answered


@pytest.mark.xfail(strict=True, reason="a series that is made in parts is stepped through to its end before it gives a row")
def test_a_limit_ends_a_huge_series_in_a_select_list(watched):
    check_answered(watched(), "SELECT generate_series(1, 1000000000000) LIMIT 2", [(1,), (2,)])
