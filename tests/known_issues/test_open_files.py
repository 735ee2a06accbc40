"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import re
from contextlib import suppress

import psycopg
import pytest
from lake.proxy import s3_error
from test_exports import parquet_of, place  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="kn23 in journal/open-bugs.md")
def test_kn23_a_random_prefix_of_delta_lake_is_refused_though_its_keys_cannot_see_the_log(place):  # noqa: F811
    place.put("orders/us/a.parquet", parquet_of(n=[1]))
    place.put("orders/_delta_log/0.json", b'{"remove": {"path": "us/a.parquet"}}')
    place.proxy.always(lambda request: not re.search("orders(/|%2F)us", request.path), lambda _: s3_error(403, "AccessDenied"))
    with suppress(psycopg.errors.FeatureNotSupported):
        assert place.cluster.query(f"SELECT n FROM '{place.url}/orders/us'") == []


@pytest.mark.xfail(strict=True, raises=psycopg.errors.InvalidTextRepresentation, reason="m2i in journal/open-bugs.md")
def test_m2i_a_folder_that_is_no_value_of_its_declared_type_fails_only_its_readers(place):  # noqa: F811
    for name in "1", "unknown":
        place.put(f"events/y={name}/a.csv", b"n\n1\n")
    assert place.cluster.value(f"SELECT sum(n) FROM read_csv('{place.url}/events', columns => 'n int, y int')") == 2
