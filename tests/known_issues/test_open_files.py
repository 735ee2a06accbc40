"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import re
from contextlib import suppress

import psycopg
import pytest
from lake.proxy import s3_error
from test_exports import parquet_of, place  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fi1 and kn22 in journal/open-bugs.md")
@pytest.mark.parametrize("text, values", [
    ("Shirt labels\nsize|fit|length\n38|40|42\n", ["size|fit|length", "38|40|42"]), ("release\n1.10\n2.25\n", ["1.10", "2.25"]),
])
def test_fi1_kn22_text_that_looks_like_a_titled_table_or_like_prices_stays_text(place, text, values):  # noqa: F811
    place.put("a.csv", text.encode())
    assert place.cluster.query(f"SELECT * FROM '{place.url}/a.csv'") == [(value,) for value in values]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="t4h, h2a and f2b in journal/open-bugs.md")
@pytest.mark.parametrize("text", [b"adidas\nNike\nPuma\n", b",0\nGalaxy,899\nPixel,799\n", b'\xef\xbb\xbf"007"\n12\n', b'\xef\xbb\xbf"Ann","Kiel"\n'])
def test_t4h_a_first_row_that_is_spelled_like_a_header_is_kept_or_refused(place, text):  # noqa: F811
    place.put("a.csv", text)
    with suppress(psycopg.errors.BadCopyFileFormat):
        assert place.cluster.value(f"SELECT count(*) FROM '{place.url}/a.csv'") == text.count(b"\n")


@pytest.mark.xfail(strict=True, raises=psycopg.errors.BadCopyFileFormat, reason="t8b in journal/open-bugs.md")
def test_t8b_an_unusual_name_above_one_column_of_words_needs_no_option(place):  # noqa: F811
    place.put("a.csv", b"Fruit\nApple\n")
    assert place.cluster.query(f"SELECT * FROM '{place.url}/a.csv'") == [("Apple",)]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.BadCopyFileFormat, reason="t8d in journal/open-bugs.md")
def test_t8d_an_export_whose_every_name_needs_quotes_is_read_back(place):  # noqa: F811
    place.cluster.query(f"""COPY (SELECT 'red' AS "Lee, Ann") TO '{place.url}/a.csv'""")
    assert place.cluster.query(f"SELECT * FROM '{place.url}/a.csv'") == [("red",)]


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
