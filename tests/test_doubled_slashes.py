"""A URL that was joined from parts may have two slashes in a row."""
import psycopg
import pytest
from test_exports import flat_place  # noqa: F401


def test_a_doubled_slash_before_a_wildcard_names_the_same_files(flat_place):  # noqa: F811
    for key in "1.csv", "12.csv", "_temporary/0/13.csv", "_temporary/0/14.csv":
        flat_place.put(f"sales/{key}", b"n\n1\n")
    for pattern in "sales//*.csv", "sales//**/*.csv", "sales///*":
        assert flat_place.cluster.value(f"SELECT sum(n) FROM '{flat_place.url}/{pattern}'") == 2, pattern


@pytest.mark.parametrize("rest, wanted, options", [("1.csv", "*.csv", ""), ("1.csv", "**/*.csv", ""), ("day=1/x.csv", "day=*/x.csv", ", columns => 'n int, day int'")])
def test_a_doubled_slash_finds_the_keys_that_have_it_unless_others_match_too(flat_place, rest, wanted, options):  # noqa: F811
    def total(pattern):
        return flat_place.cluster.value(f"SELECT sum(n) FROM read_csv('{flat_place.url}/{pattern}'{options})")

    flat_place.put(f"sales//{rest}", b"n\n1\n")
    assert total(f"sales//{wanted}") == 1
    flat_place.put(f"sales/{rest}", b"n\n20\n")
    with pytest.raises(psycopg.Error, match="doubled slash"):
        total(f"sales//{wanted}")
    assert total(f"sales/**/{wanted}") == 21


@pytest.mark.parametrize("key", ["a//b.csv", "c//d", "f/./g.csv"])
def test_an_export_to_an_odd_key_is_refused_before_it_begins(flat_place, key):  # noqa: F811
    with pytest.raises(psycopg.errors.InvalidParameterValue, match=f'the key "[^"]*{key}" has an empty segment'):
        flat_place.cluster.query(f"COPY (SELECT 1 AS n) TO '{flat_place.url}/{key}'")
