"""REPEATABLE READ reads a place for the first time in a later statement, after a change that left no date."""
import time
from contextlib import closing

import psycopg
import pytest
from test_exports import place  # noqa: F401

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"


def check_is_noticed(cluster, query, change, before, after, first_query=None):
    time.sleep(3)  # Dates have whole seconds, and must not be what gives the change away.
    assert cluster.value(first_query or query) == before
    with closing(cluster.connect()) as connection:
        connection.execute(BEGIN)
        change()
        assert cluster.value(query) == after
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute(query)
        connection.execute(f"ROLLBACK; {BEGIN}")
        assert connection.execute(query).fetchall() == [(after,)]


@pytest.mark.parametrize("pattern", ["events", "events/*/*.csv"])
def test_a_deleted_object_is_noticed(place, pattern):  # noqa: F811
    for name in "ab":
        place.put(f"events/{name}/0.csv", b"n\n1\n")
    check_is_noticed(place.cluster, f"SELECT count(*) FROM '{place.url}/{pattern}'",
                     lambda: place.client.delete_object(Bucket=place.bucket, Key="events/b/0.csv"), 2, 1)


def test_an_object_that_appears_long_after_its_date_is_noticed(place):  # noqa: F811
    """AWS dates an upload in parts by its beginning."""
    def hide(request):
        status, headers, body = request.forward()
        return status, headers, body.replace(b"b.csv", b"_.csv")

    for name in "ab":
        place.put(f"events/{name}.csv", b"n\n1\n")
    place.proxy.always(lambda request: "list-type" in request.path, hide)
    check_is_noticed(place.cluster, f"SELECT count(*) FROM '{place.url}/events'", place.proxy.rules.clear, 1, 2)


def test_a_swap_of_attached_tables_is_noticed(lake):
    def swap():
        lake.theirs.rename_table("sales.t", "sales.old")
        lake.theirs.rename_table("sales.new", "sales.t")

    lake.make([1])
    lake.make([2], "sales.new")
    check_is_noticed(lake.cluster, "SELECT n FROM lake.sales.t", swap, 1, 2)


@pytest.mark.parametrize("seen, later", [("events", "events/day=1"), ("events", "events/*/*.csv"), ("events/day=1", "events")])
def test_a_deleted_object_is_noticed_under_another_url(place, seen, later):  # noqa: F811
    for name in "ab":
        place.put(f"events/day=1/{name}.csv", b"n\n1\n")
    check_is_noticed(place.cluster, f"SELECT count(*) FROM '{place.url}/{later}'",
                     lambda: place.client.delete_object(Bucket=place.bucket, Key="events/day=1/b.csv"), 2, 1,
                     first_query=f"SELECT count(*) FROM '{place.url}/{seen}'")


@pytest.mark.parametrize("seen, later", [("events/day=1", "events"), ("events", "events/*/*/*.csv"), ("events/day=1/hour=1", "events")])
def test_a_folder_that_vanishes_is_noticed_from_above(place, seen, later):  # noqa: F811
    for day in 1, 2:
        place.put(f"events/day={day}/hour=1/a.csv", b"n\n1\n")
    time.sleep(3)  # Dates have whole seconds, and must not be what gives the change away.
    place.cluster.query(f"SELECT count(*) FROM '{place.url}/{seen}'")
    query = f"SELECT count(*) FROM '{place.url}/{later}'"
    with closing(place.cluster.connect()) as connection:
        connection.execute(BEGIN)
        place.client.delete_object(Bucket=place.bucket, Key="events/day=1/hour=1/a.csv")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute(query)
        connection.execute(f"ROLLBACK; {BEGIN}")
        assert connection.execute(query).fetchall() == [(1,)]


@pytest.mark.parametrize("seen, gone, later", [
    *[(gone, gone, later) for gone in ("a/b/1.csv", "a/c/0.csv", "c/b/0.csv") for later in ("", "*/*/*.csv")],
    ("a/0.csv", "a/0.csv", ""), ("a/*.csv", "a/0.csv", ""),
])
def test_a_listing_misses_a_file_that_was_read_by_itself(place, seen, gone, later):  # noqa: F811
    for name in "a/b/0.csv", gone:
        place.put(f"events/{name}", b"n\n1\n")
    check_is_noticed(place.cluster, f"SELECT count(*) FROM '{place.url}/events/{later}'",
                     lambda: place.client.delete_object(Bucket=place.bucket, Key=f"events/{gone}"), 1, 1,
                     first_query=f"SELECT count(*) FROM '{place.url}/events/{seen}'")
