"""Statements wait for another party's bucket that is away."""
import io
import threading
import time

import pyarrow
import pyarrow.parquet
import pytest
from harness import Running
from lake.parties import Place
from lake.proxy import s3_error
from test_exports import outage


@pytest.fixture
def place(start_cluster, seaweedfs):
    place = Place(start_cluster(workers=1), seaweedfs.client, seaweedfs.url)
    place.put("events/a.csv", b"n\n1\n")
    place.sql = f"SELECT n FROM '{place.url}/events'"
    assert place.cluster.query(place.sql) == [(1,)]
    yield place
    place.proxy.stop()
    assert failures(place)


def failures(place):
    return sum(status == 500 for _, _, status in place.proxy.seen)


@pytest.mark.long
def test_a_new_view_outlasts_an_outage_of_its_bucket(place):
    place.proxy.always(lambda _: True, outage(60))
    place.cluster.query(f"CREATE VIEW v AS {place.sql}")


@pytest.mark.parametrize("adds_a_location", [False, True])
def test_a_query_after_a_restart_waits_for_a_bucket_that_has_answered_before(place, adds_a_location):
    place.cluster.coordinator.restart()
    place.cluster.restore()
    if adds_a_location:
        place.cluster.query(f"CREATE LOCATION other 's3://other/' WITH (endpoint = '{place.cluster.http_url}', region = 'us-east-1', anonymous)")
    place.proxy.always(lambda _: True, outage(15))
    assert place.cluster.query(place.sql) == [(1,)]


def test_an_outage_may_begin_with_the_read_of_a_long_footer(place):
    file, fail, reads = io.BytesIO(), outage(15), []
    pyarrow.parquet.write_table(pyarrow.table({"n": [1]}, metadata={"note": "x" * 1_000_000}), file)
    place.put("long.parquet", file.getvalue())

    def after_the_first_read(request):
        reads.append(request)
        return fail(request) if len(reads) > 1 else None

    place.proxy.always(lambda request: request.method == "GET" and request.path.endswith("/long.parquet"), after_the_first_read)
    assert place.cluster.query(f"SELECT n FROM '{place.url}/long.parquet'") == [(1,)]


@pytest.mark.long
def test_a_pause_is_not_held_against_a_request_that_was_failing(place):
    is_back, coordinator = threading.Event(), place.cluster.coordinator
    place.proxy.always(lambda _: not is_back.is_set(), lambda _: s3_error(500, "InternalError"))
    query = Running(place.cluster, place.sql)
    query.wait_until(lambda: failures(place) > 5, "its requests failed")
    coordinator.pause()
    # Longer than a statement waits for a bucket.
    time.sleep(122)
    before = failures(place)
    coordinator.resume()
    query.wait_until(lambda: failures(place) > before + 5, "it had tried again")
    is_back.set()
    assert query.rows() == [(1,)]
