"""A location that is one partition of a Delta Lake table, whose log lies above it."""
import re

import psycopg
import pytest
from harness.s3 import REGION
from lake.catalogs import KEYS
from lake.files import write
from lake.proxy import s3_error
from test_exports import parquet_of, place  # noqa: F401


@pytest.mark.parametrize("folder", ["orders/region=north", "link"])
def test_a_local_log_above_the_location_is_seen(start_cluster, tmp_path, folder):
    cluster = start_cluster(workers=1)
    (tmp_path / "link").symlink_to(write(tmp_path / "orders/region=north/a.parquet", {"n": [1]}).parent)
    cluster.query(f"CREATE LOCATION files '{tmp_path / folder}'")
    query = f"SELECT n FROM '{tmp_path / folder}'"
    assert cluster.query(query) == [(1,)]
    write(tmp_path / "orders/_delta_log/0.json", '{"remove": {"path": "region=north/a.parquet"}}')
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="belongs to a Delta Lake table"):
        cluster.query(query)


def query_of_one_partition(place):  # noqa: F811
    url = f"{place.url}/orders/region=north"
    place.put("orders/region=north/a.csv", b"n\n1\n")
    place.cluster.query("DROP LOCATION place")
    place.cluster.query(f"CREATE LOCATION place '{url}' WITH ({KEYS}, endpoint = '{place.proxy.url}', region = '{REGION}')")
    assert place.cluster.query(f"SELECT n FROM '{url}'") == [(1,)]
    return f"SELECT n FROM read_csv('{url}'{{}})"


def test_a_buckets_log_above_the_location_is_seen_and_stays_closed(place):  # noqa: F811
    query = query_of_one_partition(place)
    place.put("orders/_delta_log/0.json", b'{"remove": {}}')
    for option in "", ", plain_folder => true":
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="belongs to a Delta Lake table"):
            place.cluster.query(query.format(option))
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        place.cluster.query(f"SELECT * FROM '{place.url}/orders/_delta_log/0.json'")


def test_a_partition_is_refused_if_its_keys_cannot_look_for_a_log(place):  # noqa: F811
    query = query_of_one_partition(place)
    place.proxy.always(lambda request: "north" not in request.path, lambda _: s3_error(403, "AccessDenied"))
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="plain_folder"):
        place.cluster.query(query.format(""))
    assert place.cluster.query(query.format(", plain_folder => true")) == [(1,)]


def allow_only(place, folder):  # noqa: F811
    place.proxy.always(lambda request: not re.search(folder.replace("/", "(/|%2F)"), request.path), lambda _: s3_error(403, "AccessDenied"))


def test_a_folder_whose_parent_cannot_be_listed_needs_the_word_of_the_query_or_of_its_location(place):  # noqa: F811
    place.put("orders/us/a.parquet", parquet_of(n=[1]))
    place.put("orders/us/_SUCCESS", b"")
    allow_only(place, "orders/us")
    read = lambda path, option="": place.cluster.query(f"SELECT n FROM read_parquet('{place.url}/orders/us{path}'{option})")  # noqa: E731
    for path in "", "/", "/*.parquet":
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="plain_folder"):
            read(path)
        assert read(path, ", plain_folder => true") == [(1,)]
    assert read("/a.parquet") == [(1,)]
    place.cluster.query(f"CREATE OR REPLACE LOCATION place '{place.url}' WITH ({KEYS}, endpoint = '{place.proxy.url}', region = '{REGION}', plain_folder = true)")
    assert read("") == [(1,)]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="plain_folder"):
        read("", ", plain_folder => false")


def test_a_partition_is_refused_if_only_its_parent_can_be_listed(place):  # noqa: F811
    place.put("orders/day=1/hour=2/a.parquet", parquet_of(n=[1]))
    allow_only(place, "orders/day")
    query = f"SELECT n FROM read_parquet('{place.url}/orders/day=1/hour=2'{{}})"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="/orders may not be listed"):
        place.cluster.query(query.format(""))
    assert place.cluster.query(query.format(", plain_folder => true")) == [(1,)]


@pytest.mark.parametrize("sign", ["deletion vector", "mapped column", "Iceberg's name", "log"])
def test_a_folder_whose_parent_can_be_listed_is_read_until_something_shows_a_table(place, sign):  # noqa: F811
    key = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
    allow_only(place, "team/orders")
    query = f"SELECT count(*) FROM '{place.url}/team/orders/us/*.parquet'"
    place.put("team/orders/us/a.parquet", parquet_of(n=[1]))
    assert place.cluster.value(query) == 1
    name, column = {"deletion vector": (f"us/deletion_vector_{key}.bin", "n"), "mapped column": ("us/b.parquet", f"col-{key}"),
                    "Iceberg's name": (f"us/00000-0-{key}.parquet", "n"), "log": ("_delta_log/_last_checkpoint", "n")}[sign]
    place.put(f"team/orders/{name}", parquet_of(**{column: [1]}))
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        place.cluster.query(query)


@pytest.mark.parametrize("pattern", ["**/*.parquet", "*/*.parquet"])
def test_a_deletion_vector_in_a_folder_of_its_own_shows_a_table_unless_that_folder_is_one(place, pattern):  # noqa: F811
    vector, query = "deletion_vector_a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11.bin", f"SELECT n FROM '{place.url}/orders/{pattern}'"
    place.put("orders/k=1/a.parquet", parquet_of(n=[1]))
    place.put(f"orders/other/{vector}", b"1")
    place.put("orders/other/_delta_log/0.json", b"{}")
    assert place.cluster.query(query) == [(1,)]
    place.put(f"orders/xY/{vector}", b"1")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="belongs to a Delta Lake table"):
        place.cluster.query(query)


def test_a_users_local_location_inside_a_closed_one_needs_no_option(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    folder = write(tmp_path / "open/a.parquet", {"n": [1]}).parent
    cluster.query(f"CREATE LOCATION closed '{tmp_path}' WITH (administrators_only = true)")
    cluster.query(f"CREATE LOCATION open '{folder}'")
    cluster.query("CREATE USER ann PASSWORD 'a-long-password'")
    with cluster.connect("ann", "a-long-password") as connection:
        assert connection.execute(f"SELECT n FROM '{folder}'").fetchall() == [(1,)]
