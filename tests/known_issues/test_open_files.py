"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""

import psycopg
import pytest
from test_exports import parquet_of, place  # noqa: F401


@pytest.mark.xfail(strict=True, raises=psycopg.errors.InvalidTextRepresentation, reason="m2i in journal/open-bugs.md")
def test_m2i_a_folder_that_is_no_value_of_its_declared_type_fails_only_its_readers(place):  # noqa: F811
    for name in "1", "unknown":
        place.put(f"events/y={name}/a.csv", b"n\n1\n")
    assert place.cluster.value(f"SELECT sum(n) FROM read_csv('{place.url}/events', columns => 'n int, y int')") == 2
