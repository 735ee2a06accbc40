"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import psycopg
import pytest
from test_exports import place  # noqa: F401


@pytest.mark.xfail(strict=True, raises=psycopg.Error, reason="r16 in journal/open-bugs.md")
def test_r16_a_key_with_two_slashes_does_not_fail_a_query_of_another_partition(place):  # noqa: F811
    def double_a_slash(request):
        status, headers, body = request.forward()
        return status, headers, body.replace(b"xa.csv", b"/a.csv")

    place.put("events/day=1/xa.csv", b"n\n1\n")
    place.put("events/day=2/b.csv", b"n\n2\n")
    place.proxy.always(lambda request: "list-type" in request.path, double_a_slash)
    assert place.cluster.query(f"SELECT n FROM '{place.url}/events/**/b.csv'") == [(2,)]
