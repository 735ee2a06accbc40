"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import time
from contextlib import closing, suppress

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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fi1 and kn22 in journal/open-bugs.md")
@pytest.mark.parametrize("text, values", [
    ("Shirt sizes\nS|M|L\n38|40|42\n", ["S|M|L", "38|40|42"]), ("release\n1.10\n2.25\n", ["1.10", "2.25"]),
])
def test_fi1_kn22_text_that_looks_like_a_titled_table_or_like_prices_stays_text(place, text, values):  # noqa: F811
    place.put("a.csv", text.encode())
    assert place.cluster.query(f"SELECT * FROM '{place.url}/a.csv'") == [(value,) for value in values]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="t4g in journal/open-bugs.md")
def test_t4g_a_folder_that_vanishes_is_noticed_from_above(place):  # noqa: F811
    for day in 1, 2:
        place.put(f"events/day={day}/a.csv", b"n\n1\n")
    time.sleep(7)  # The objects' dates must not be what refuses the read.
    place.cluster.query(f"SELECT * FROM '{place.url}/events/day=1'")
    with closing(place.cluster.connect()) as connection, suppress(psycopg.errors.SerializationFailure):
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        place.client.delete_object(Bucket=place.bucket, Key="events/day=1/a.csv")
        assert connection.execute(f"SELECT count(*) FROM '{place.url}/events'").fetchall() == [(2,)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="t4h in journal/open-bugs.md")
@pytest.mark.parametrize("text", [b"adidas\nNike\nPuma\n", b'"Ann","Kiel"\n'])
def test_t4h_a_first_row_that_is_spelled_like_a_header_is_kept_or_refused(place, text):  # noqa: F811
    place.put("a.csv", text)
    with suppress(psycopg.errors.BadCopyFileFormat):
        assert place.cluster.value(f"SELECT count(*) FROM '{place.url}/a.csv'") == text.count(b"\n")
