"""A URL that was joined from parts may have two slashes in a row."""
from test_exports import flat_place  # noqa: F401


def test_a_doubled_slash_before_a_wildcard_names_the_same_files(flat_place):  # noqa: F811
    for key in "1.csv", "12.csv", "_temporary/0/13.csv", "_temporary/0/14.csv":
        flat_place.put(f"sales/{key}", b"n\n1\n")
    for pattern in "sales//*.csv", "sales//**/*.csv", "sales///*":
        assert flat_place.cluster.value(f"SELECT sum(n) FROM '{flat_place.url}/{pattern}'") == 2, pattern
