"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest
from lake.parties import error_of
from test_jobs_once import ROWS, Crash, place, store  # noqa: F401


@pytest.mark.xfail(strict=True, reason="lk4 in journal/open-bugs.md")
def test_lk4_a_file_that_is_taken_away_during_the_failover_is_not_written_again(place):  # noqa: F811
    crash = Crash(place.cluster, [place.proxy], lambda request: request.method == "PUT" and request.path.endswith("/out.csv"))
    assert crash.during([f"SUBMIT JOB 'out' AS COPY ({ROWS}) TO '{place.url}/out.csv'", "WAIT FOR JOB 'out'"])
    place.client.delete_object(Bucket=place.bucket, Key="out.csv")
    error_of(place.cluster.restore(), "WAIT FOR JOB 'out'")
    assert not place.visible()
