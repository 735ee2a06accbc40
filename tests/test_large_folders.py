"""Folders whose listings take many pages, on services that throttle and with keys that may do little."""
import io
import urllib.parse
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lake.parties import Place
from lake.proxy import s3_error

DAYS = [f"year={year}/day={day}" for year in (2025, 2026, 2027) for day in range(10, 30)]
FILES_A_DAY = 70
COLUMNS = "n bigint, day int"


def parquet(**columns):
    output = io.BytesIO()
    pq.write_table(pa.table(columns), output)
    return output.getvalue()


class Bucket:
    """Answers for a place from `objects`, so that thousands of files need no uploads."""

    def __init__(self, place):
        self.cluster, self.events = place.cluster, f"{place.url}/events"
        body = parquet(n=[1])
        self.objects = {f"events/{day}/{number}.parquet": body for day in DAYS for number in range(FILES_A_DAY)}
        self.pages, self.throttled = [], set()
        place.proxy.always(lambda _: True, self.serve)

    def serve(self, request):
        url = urllib.parse.urlsplit(request.path)
        if "list-type" in url.query:
            return self.page(dict(urllib.parse.parse_qsl(url.query)))
        body = self.objects.get(urllib.parse.unquote(url.path).split("/", 2)[2])
        if body is None:
            return 404, {}, b""
        first, last = map(int, request.headers["range"].removeprefix("bytes=").split("-"))
        return 206, {"ETag": '"e"', "Content-Range": f"bytes {first}-{last}/{len(body)}"}, body[first:last + 1]

    def page(self, asked):
        prefix, start = asked.get("prefix", ""), int(asked.get("continuation-token", 0))
        self.pages.append((prefix, start))
        if (prefix, start) in self.throttled:
            self.throttled.remove((prefix, start))
            return s3_error(503, "SlowDown")
        names = {key for key in self.objects if key.startswith(prefix)}
        if "delimiter" in asked:
            names = {prefix + "".join(key[len(prefix):].partition("/")[:2]) for key in names}
        more = f"<NextContinuationToken>{start + 1000}</NextContinuationToken>" * (start + 1000 < len(names))
        entries = "".join(map(self.entry, sorted(names)[start:start + 1000]))
        return 200, {}, f"<ListBucketResult>{more}{entries}</ListBucketResult>".encode()

    def entry(self, name):
        if name.endswith("/"):
            return f"<CommonPrefixes><Prefix>{name}</Prefix></CommonPrefixes>"
        return (f'<Contents><Key>{name}</Key><Size>{len(self.objects[name])}</Size><ETag>"e"</ETag>'
                "<LastModified>2026-01-01T00:00:00.000Z</LastModified></Contents>")

    def declared(self, pattern=""):
        return f"read_parquet('{self.events}{pattern}', columns => '{COLUMNS}')"

    def listed_days(self):
        return {prefix.removeprefix("events/").rstrip("/") for prefix, _ in self.pages} & set(DAYS)


@pytest.fixture
def place(start_cluster, seaweedfs):
    place = Place(start_cluster(workers=1), seaweedfs.client, seaweedfs.url)
    yield place
    place.proxy.stop()


def test_filters_choose_the_partitions_that_are_listed(place):
    bucket = Bucket(place)
    bucket.cluster.query(f"CREATE EXTERNAL TABLE events ({COLUMNS}) LOCATION '{bucket.events}'")
    for sql, days in [
        ("SELECT sum(n) FROM events WHERE year = 2026 AND day = 17", {"year=2026/day=17"}),
        (f"SELECT sum(n) FROM {bucket.declared('/*/*/*.parquet')} WHERE day = 12", set(DAYS[2::20])),
        (f"SELECT sum(n) FROM {bucket.declared('/**/*.parquet')} WHERE year = 2025 AND day < 12", set(DAYS[:2])),
        ("SELECT (SELECT sum(n) FROM events WHERE year = 2026 AND day = 11) + sum(n) FROM events WHERE year = 2026 AND day = 13",
         {"year=2026/day=11", "year=2026/day=13"}),
    ]:
        bucket.pages.clear()
        assert bucket.cluster.value(sql) == FILES_A_DAY * len(days), sql
        assert bucket.listed_days() == days | {DAYS[0], DAYS[-1]}, sql


def test_what_the_first_and_last_partitions_do_not_show_is_still_found(place):
    bucket = Bucket(place)
    query, usual = bucket.cluster.query, dict(bucket.objects)
    one_day = f"FROM '{bucket.events}' WHERE year = 2026 AND day = '17'"

    bucket.objects = usual | {key: parquet(n=[1], note=["x"]) for key in usual if "year=2026" in key}
    assert query(f"SELECT DISTINCT * {one_day}") == [(1, "x", 2026, 17)]
    assert query(f"SELECT DISTINCT * FROM '{bucket.events}' WHERE year = 2025 AND day = 17") == [(1, None, 2025, 17)]
    assert query(f"SELECT count(note) {one_day}") == [(FILES_A_DAY,)]

    bucket.objects = usual | {"events/year=2026/late/day=17/0.parquet": parquet(n=[1000])}
    assert query(f"SELECT sum(n) FROM {bucket.declared()} WHERE year = 2026 AND day = 17") == [(FILES_A_DAY + 1000,)]

    bucket.objects = usual | {"events/year=2026/day=unknown/0.parquet": parquet(n=[1000])}
    assert query(f"SELECT DISTINCT day {one_day}") == [("17",)]

    bucket.objects = usual | {"events/year=2026/loose.parquet": parquet(n=[1000])}
    assert query(f"SELECT sum(n) FROM {bucket.declared()} WHERE year = 2026 AND day IS NULL") == [(1000,)]


def test_a_repeatable_read_keeps_the_partitions_that_its_first_query_left_out(place):
    bucket = Bucket(place)
    count = f"SELECT count(*) FROM {bucket.declared()} WHERE year = 2026 AND day = "
    with bucket.cluster.connect() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert connection.execute(count + "17").fetchone() == (FILES_A_DAY,)
        bucket.objects["events/year=2026/day=18/new.parquet"] = parquet(n=[1])
        assert connection.execute(count + "18").fetchone() == (FILES_A_DAY,)


def test_a_listing_goes_on_from_the_page_that_was_throttled(place):
    bucket = Bucket(place)
    bucket.objects = {f"events/_{number}": b"" for number in range(3500)} | {"events/last.parquet": parquet(n=[7])}
    bucket.throttled = {("events/", 2000), ("events/", 3000)}
    assert bucket.cluster.value(f"SELECT n FROM '{bucket.events}'") == 7
    assert [start for _, start in bucket.pages if start] == [1000, 2000, 2000, 3000, 3000]


def test_a_filter_on_partitions_does_not_spare_a_folder_whose_parent_cannot_be_listed(place):
    place.proxy.always(lambda request: "events" not in request.path, lambda _: s3_error(403, "AccessDenied"))
    bucket = Bucket(place)
    query = f"SELECT sum(n) FROM read_parquet('{bucket.events}', columns => '{COLUMNS}'{{}}) WHERE year = 2026 AND day = 17"
    assert bucket.cluster.value(query.format(", plain_folder => true")) == FILES_A_DAY
    assert len(bucket.listed_days()) < len(DAYS)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="plain_folder"):
        bucket.cluster.query(query.format(""))


def test_keys_that_may_read_only_one_folder_can_read_it(place):
    def is_outside(request):
        url = urllib.parse.urlsplit(request.path)
        return not dict(urllib.parse.parse_qsl(url.query)).get("prefix", url.path.removeprefix(f"/{place.bucket}/")).startswith("raw/")

    for key in "raw/a.parquet", "other.parquet":
        place.put(key, parquet(n=[1]))
    place.proxy.always(is_outside, lambda _: s3_error(403, "AccessDenied"))
    assert place.cluster.value(f"SELECT n FROM read_parquet('{place.url}/raw', plain_folder => true)") == 1
    with pytest.raises(psycopg.Error, match="credentials were refused") as refusal:
        place.cluster.query(f"SELECT n FROM '{place.url}/other.parquet'")
    assert "policy" in refusal.value.diag.message_hint


def test_a_filter_on_a_char_partition_finds_the_folder_with_a_padded_name(place):
    # Only a folder of over 1,000 files is listed in part.
    keys = [f"t/land={land}/{n}.json" for land in ("AUT", "DE ", "USA") for n in range(340)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda key: place.put(key, b'{"n": 1}'), keys))
    place.cluster.query(f"CREATE EXTERNAL TABLE t (n int, land char(3)) LOCATION '{place.url}/t'")
    for condition, count in ("= 'DE'", 340), ("IN ('DE', 'USA')", 680), ("<= 'DE'", 680):
        assert place.cluster.value(f"SELECT count(*) FROM t WHERE land {condition}") == count, condition
