"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest
from lake.parties import error_of
from lake.proxy import s3_error
from test_jobs_of_single_files import WAIT, is_part, shows_the_file, submission
from test_jobs_once import Crash, place, store  # noqa: F401


@pytest.mark.xfail(strict=True, reason="lk4 in journal/open-bugs.md")
def test_lk4_a_file_that_is_taken_away_is_not_written_again_where_no_part_can_be_copied(place):  # noqa: F811
    place.proxy.always(is_part, lambda _: s3_error(501, "NotImplemented"))
    assert Crash(place.cluster, [place.proxy], shows_the_file).during([submission(place.url), WAIT])
    place.client.delete_object(Bucket=place.bucket, Key="out.csv")
    error_of(place.cluster.restore(), WAIT)
    assert not place.visible()
