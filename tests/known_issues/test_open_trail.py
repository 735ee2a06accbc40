"""Changes that the audit trail should keep."""
import pytest
from test_trail_behind_failures import count_a_grant_after


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a commit carries only the latest 512 KiB of unstored changes")
def test_many_later_changes_push_no_change_out_of_the_trail(start_cluster, seaweedfs):
    changes = [f"CREATE ROLE r{n}" for n in range(30)] + [f"CREATE TAG SCHEMA s{n}" for n in range(90)]
    assert count_a_grant_after(start_cluster, seaweedfs, changes) == 1
