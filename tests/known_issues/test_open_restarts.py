"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest
from test_oom_kills import run_fatal_task


@pytest.mark.xfail(strict=True, reason="kn38 in journal/open-bugs.md")
def test_kn38_a_task_for_which_another_program_kills_workers_is_given_up_within_ten_deaths(start_cluster, tmp_path):
    _, query = run_fatal_task(start_cluster, tmp_path, is_for_memory=False)
    assert query.error, "ten workers have died, and the query goes on"
