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


def test_the_data_folder_of_an_iceberg_table_is_refused_if_its_keys_cannot_look_for_a_log(place):  # noqa: F811
    place.proxy.always(lambda request: not re.search("orders(/|%2F)data", request.path), lambda _: s3_error(403, "AccessDenied"))
    query = f"SELECT count(*) FROM read_parquet('{place.url}/orders/data'{{}})"
    place.put("orders/data/part-0.parquet", parquet_of(n=[1]))
    assert place.cluster.value(query.format("")) == 1
    place.put("orders/data/00000-0-a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11.parquet", parquet_of(n=[1]))
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="plain_folder"):
        place.cluster.query(query.format(""))
    assert place.cluster.value(query.format(", plain_folder => true")) == 2


@pytest.mark.parametrize("sign", [f"{0:020}.json", "_last_checkpoint", "deletion vector", "mapped column", "Iceberg's name"])
def test_any_folder_is_refused_if_something_within_reach_shows_a_table(place, sign):  # noqa: F811
    key = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11"
    place.proxy.always(lambda request: "list-type" in request.path and not re.search("orders(/|%2F)us", request.path), lambda _: s3_error(403, "AccessDenied"))
    query = f"SELECT count(*) FROM '{place.url}/orders/us/*.parquet'"
    place.put("orders/us/a.parquet", parquet_of(n=[1]))
    assert place.cluster.value(query) == 1
    name, column = {"deletion vector": (f"us/deletion_vector_{key}.bin", "n"), "mapped column": ("us/b.parquet", f"col-{key}"),
                    "Iceberg's name": (f"us/00000-0-{key}.parquet", "n")}.get(sign, (f"_delta_log/{sign}", "n"))
    place.put(f"orders/{name}", parquet_of(**{column: [1]}))
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        place.cluster.query(query)


def test_a_folder_that_may_be_a_random_prefix_of_delta_lake_needs_sparks_marker_or_the_users_word(place):  # noqa: F811
    place.proxy.always(lambda request: not re.search("orders(/|%2F)(Xq|us|north)", request.path), lambda _: s3_error(403, "AccessDenied"))
    for folder in "Xq", "us", "north":
        place.put(f"orders/{folder}/part-00000-a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11-c000.snappy.parquet", parquet_of(n=[1]))
    place.put("orders/us/_SUCCESS", b"")
    query = f"SELECT n FROM read_parquet('{place.url}/orders/{{}}'{{}})"
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="plain_folder"):
        place.cluster.query(query.format("Xq", ""))
    for folder, option in ("Xq", ", plain_folder => true"), ("us", ""), ("north", ""):
        assert place.cluster.query(query.format(folder, option)) == [(1,)]
