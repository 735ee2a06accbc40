"""What is unusual in a file or a table fails only the queries that cannot do without it."""
import json
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from lake.files import is_loaded, write
from lake.proxy import s3_error
from test_exports import flat_place, place  # noqa: F401


@pytest.fixture
def local(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION here '{tmp_path}'")
    return cluster


def test_times_with_and_without_a_zone_are_read_together_only_if_declared(local, tmp_path):
    folder = tmp_path / "times"
    for zone in None, "UTC":
        write(folder / f"{zone}.parquet", {"n": [1], "v": pa.array([datetime(2024, 1, 1)], pa.timestamp("us", zone))})
    for condition in "true", "v > '2024-01-01 01:00Z'":
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="without a zone"):
            local.query(f"SELECT v FROM '{folder}' WHERE {condition}")
    assert not is_loaded(local, "t", folder)
    assert local.value(f"SELECT sum(n) FROM '{folder}'") == 2
    declared = local.query(f"SELECT v FROM read_parquet('{folder}', columns => 'v timestamptz')")
    assert declared == [(datetime(2024, 1, 1, tzinfo=timezone.utc),)] * 2


def test_a_wide_decimal_is_read_if_its_values_fit(local, tmp_path):
    def file_of(name, *values):
        return write(tmp_path / f"{name}.parquet", {"v": pa.array(values, pa.decimal256(76, 38))})

    values = [Decimal("-123456789012.25"), Decimal("1.5"), None]
    path = file_of("a", *values)
    local.load("t", path)
    for source in f"'{path}'", "t":
        assert local.query(f"SELECT v FROM {source} ORDER BY v") == [(value,) for value in values]
        assert local.value(f"SELECT count(*) FROM {source} WHERE v = 1.5") == 1
    for value in "1e-30", "1e30":
        with pytest.raises(psycopg.Error, match="too many digits"):
            local.query(f"SELECT v FROM '{file_of(value, Decimal(value))}'")
        assert not is_loaded(local, "t", file_of(value, Decimal(value)))


@pytest.mark.parametrize("ending", ["parquet", "csv"])
def test_an_archived_partition_fails_only_its_own_readers(place, ending):  # noqa: F811
    for day, name in (1, "archived"), (2, "recent"):
        place.cluster.query(f"COPY (SELECT {day} AS n) TO '{place.url}/events/day={day}/{name}.{ending}'")
    place.proxy.always(lambda request: f"archived.{ending}" in request.path, lambda _: s3_error(403, "InvalidObjectState"))
    query = f"SELECT count(*) FROM read_{ending}('{place.url}/events', columns => 'n bigint, day int')"
    assert place.cluster.value(f"{query} WHERE day = 2") == 1
    with pytest.raises(psycopg.Error, match="archived"):
        place.cluster.query(query)


@pytest.mark.parametrize("member, item", [
    ("schemas", {"schema-id": 9, "type": "struct", "fields": [{"id": 2, "name": "v", "required": False, "type": "unknown"}]}),
    ("partition-specs", {"spec-id": 9, "fields": [{"name": "z", "transform": "zorder", "source-id": 1, "field-id": 1000}]}),
])
def test_an_unknown_part_of_a_tables_past_does_not_close_it(lake, member, item):
    def add_item(request):
        answer = json.loads(request.forward()[2])
        answer["metadata"][member].append(item)
        return 200, {}, json.dumps(answer).encode()

    lake.make([1])
    lake.catalog.always(lambda request: request.method == "GET" and request.path.endswith("/tables/t"), add_item)
    assert lake.our_numbers() == [1]
    if member == "partition-specs":
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="unknown transform"):
            lake.cluster.query("DELETE FROM lake.sales.t")


@pytest.mark.parametrize("hours", [-2, 25])
def test_a_time_outside_the_day_is_refused(local, tmp_path, hours):
    path = write(tmp_path / "a.parquet", {"n": [1], "t": pa.array([hours * 3_600_000_000]).view(pa.time64("us"))})
    assert local.value(f"SELECT n FROM '{path}'") == 1
    with pytest.raises(psycopg.Error, match='column "t".*out of range'):
        local.query(f"SELECT t::text FROM '{path}'")


@pytest.mark.parametrize("meaning", ["interval day", "interval year to month", "pandas.period"])
def test_an_interval_of_spark_or_a_period_of_pandas_is_no_number(local, tmp_path, meaning):
    span = pa.field("span", pa.int32() if "month" in meaning else pa.int64())
    fields = [{"name": "n", "type": {"type": "array", "elementType": "long"}}, {"name": "span", "type": meaning}]
    notes = {"org.apache.spark.sql.parquet.row.metadata": json.dumps({"type": "struct", "fields": fields})}
    if meaning == "pandas.period":
        span, notes = span.with_metadata({"ARROW:extension:name": meaning}), None
    schema = pa.schema([("n", pa.list_(pa.int64())), span], notes)
    path = write(tmp_path / "a.parquet", pa.table({"n": [[1]], "span": [3]}, schema))
    assert local.value(f"SELECT n FROM '{path}'") == [1]
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="duration"):
        local.query(f"SELECT span FROM '{path}'")
    assert local.value(f"SELECT span FROM read_parquet('{path}', columns => 'span bigint')") == 3


def test_durations_are_known_after_pyarrow_has_changed_the_columns_of_sparks_file(local, tmp_path):
    types = {"dropped": "interval day", "n": "long", "spans": {"type": "array", "elementType": "interval day"}}
    note = json.dumps({"type": "struct", "fields": [{"name": name, "type": kind} for name, kind in types.items()]})
    columns = {"n": [1], "spans": [[3]], "added": [timedelta(hours=1)]}
    path = write(tmp_path / "a.parquet", pa.table(columns, metadata={"org.apache.spark.sql.parquet.row.metadata": note}))
    assert local.value(f"SELECT n FROM '{path}'") == 1
    for column in "spans", "added":
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="duration"):
            local.query(f"SELECT {column} FROM '{path}'")


def test_a_folder_that_cannot_be_decoded_is_not_merged_with_its_own_escape(local, tmp_path):
    for name in "M%FCller", "M%25FCller":
        write(tmp_path / f"people/who={name}/a.csv", "n\n1\n")
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match="who=M%FCller"):
        local.query(f"SELECT DISTINCT who FROM '{tmp_path}/people'")
    assert not is_loaded(local, "t", tmp_path / "people")


def test_folders_whose_escapes_are_not_utf8_stay_apart(local, tmp_path):
    for name in "M%FCller", "M%F6ller":
        write(tmp_path / f"people/who={name}/a.csv", "n\n1\n")
    assert local.query(f"SELECT who FROM '{tmp_path}/people' ORDER BY 1") == [("M%F6ller",), ("M%FCller",)]


@pytest.mark.parametrize("name, lacking, holding", [("a.csv", "n\n1\n", "n,k\n2,3.1\n"), ("a.parquet", {"n": [1]}, {"n": [2], "k": [3.1]})])
def test_a_load_does_not_turn_a_folders_label_into_a_number(local, tmp_path, name, lacking, holding):
    write(tmp_path / "runs/k=3.10" / name, lacking)
    write(tmp_path / "runs/k=3.1" / name, holding)
    assert "create the table first" in local.command("load", "--server", local.http_url, "runs", tmp_path / "runs").stderr


@pytest.mark.parametrize("ending", ["csv", "parquet"])
@pytest.mark.parametrize("odd, shown", [("./", "./"), ("&#13;", r"\\r")])
def test_a_key_that_cannot_be_read_fails_only_its_own_readers(place, ending, odd, shown):  # noqa: F811
    stand_in = "Z" * len(odd)

    def respell(request):
        status, headers, body = request.forward()
        return status, headers, body.replace(f"/{stand_in}".encode(), f"/{odd}".encode())

    for day, name in (1, f"{stand_in}a"), (2, "b"):
        place.cluster.query(f"COPY (SELECT {day} AS n) TO '{place.url}/events/day={day}/{name}.{ending}'")
    place.put(f"events/day=2/{stand_in}empty", b"")
    place.proxy.always(lambda request: "list-type" in request.path, respell)
    for rest in f"/**/b.{ending}'", "' WHERE day = 2", "/day=2'":
        assert place.cluster.query(f"SELECT n FROM '{place.url}/events{rest}") == [(2,)]
    with pytest.raises(psycopg.Error, match=f"day=1/{shown}a.{ending}"):
        place.cluster.query(f"SELECT count(*) FROM '{place.url}/events'")


def test_a_key_with_two_slashes_is_read_and_no_escape_leads_up(flat_place):  # noqa: F811
    for number, key in enumerate(["events/day=1/a.csv", "events/day=1//a.csv", "events///day=2/a.csv", "closed/a.csv"]):
        flat_place.put(key, f"n\n{number}\n".encode())
    cluster, url = flat_place.cluster, f"{flat_place.url}/events"
    assert cluster.query(f"SELECT n, day FROM '{url}' ORDER BY n") == [(0, 1), (1, 1), (2, 2)]
    assert cluster.query(f"SELECT n, filename FROM read_csv('{url}/*/*/a.csv', filename => true)") == [(1, f"{url}/day=1//a.csv")]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.query(f"SELECT n FROM '{url}/\uffff2e2e/closed'")
