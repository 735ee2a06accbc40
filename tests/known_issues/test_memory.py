"""Queries that are refused for lack of memory, although they could be run in less."""
import pytest

from harness.memory import check_answered


@pytest.mark.xfail(strict=True, reason="a percentile of more than 128 fractions, or of a computed list, holds its group in memory")
def test_a_percentile_of_many_fractions_spills(watched):
    cluster = watched(memory_mib=256)
    cluster.query("CREATE TABLE many AS SELECT n::bigint AS n FROM generate_series(1, 4000000) s(n)")
    call = f"percentile_disc(ARRAY{[n / 200 for n in range(200)]}) WITHIN GROUP (ORDER BY n)"
    check_answered(cluster, f"SELECT ({call})[101] FROM many", [(2_000_000,)])


@pytest.mark.xfail(strict=True, reason="set-returning functions that share a select list are each made as one list")
def test_two_series_in_one_select_list_need_not_fit_in_memory(watched):
    sql = "SELECT count(*) FROM (SELECT generate_series(1, 30000000), generate_series(1, 2)) q"
    check_answered(watched(), sql, [(30_000_000,)])


@pytest.mark.xfail(strict=True, reason="a series that is made in parts is stepped through to its end before it gives a row")
def test_a_limit_ends_a_huge_series_in_a_select_list(watched):
    check_answered(watched(), "SELECT generate_series(1, 1000000000000) LIMIT 2", [(1,), (2,)])
