"""Files that are valid, or nearly so, and that were once misread or took a node down."""
import datetime
import json
import struct
from decimal import Decimal

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness.clients import open_http


def refusal(cluster, table, path):
    done = cluster.command("load", "--server", cluster.http_url, table, path)
    assert done.returncode == 1, done.stdout
    return done.stderr


def varint(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + varint(number >> 7)


def file_with_schema(elements):
    """No rows, and a schema of (name, number of children) in Thrift's compact encoding."""
    def element(name, children):
        named = varint(len(name)) + name
        if children:
            return b"\x35\x02\x18" + named + b"\x15" + varint(2 * children) + b"\0"
        return b"\x15\x02\x25\x02\x18" + named + b"\0"

    schema = b"\x19\xfc" + varint(len(elements)) + b"".join(element(*each) for each in elements)
    footer = b"\x15\x02" + schema + b"\x16\x00\x19\x0c\0"
    return b"PAR1" + footer + struct.pack("<I", len(footer)) + b"PAR1"


def nested(depth):
    return file_with_schema([(b"s", 1)] * depth + [(b"leaf", 0)])


def test_a_footer_that_would_take_gigabytes_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    long_names = file_with_schema([(b"root", 1), (b"x" * 500_000, 10_000)] + [(b"c%d" % n, 0) for n in range(10_000)])
    for number, (content, reason) in enumerate([(nested(20_000), "nested"), (nested(200), "nested"), (long_names, "names")]):
        path = tmp_path / f"{number}.parquet"
        path.write_bytes(content)
        assert reason in refusal(cluster, "deep", path)
        # The same again, from a client that checks nothing.
        login = ("admin", cluster.password)
        with open_http(f"{cluster.http_url}/api/loads?table=deep", login, b"") as lease:
            url = f"{cluster.http_url}/api/loads/{json.loads(lease.readline())['id']}/files/0"
            with open_http(url, login, content, method="PUT") as answer:
                assert answer.status == 400 and reason in answer.read().decode()
    assert cluster.coordinator.peak_memory() < 500 << 20
    (tmp_path / "fine.parquet").write_bytes(nested(32))
    cluster.load("deep", tmp_path / "fine.parquet")
    assert cluster.value("SELECT count(*) FROM deep") == 0
    assert cluster.value("SELECT count(*) FROM system.table_versions") == 1


@pytest.mark.parametrize("rows_before, version", [(0, "1.0"), (300_000, "2.0")])
def test_a_tiny_file_with_one_huge_list_fails_its_query_and_restarts_no_worker(start_cluster, tmp_path, rows_before, version):
    cluster = start_cluster(workers=1, memory_mib=256)
    items = 40_000_000
    offsets = np.array([0] * (rows_before + 1) + [items], np.int32)
    lists = pa.ListArray.from_arrays(offsets, pa.array(np.zeros(items, np.int64)))
    pq.write_table(pa.table({"items": lists}), tmp_path / "bomb.parquet", data_page_version=version)
    assert (tmp_path / "bomb.parquet").stat().st_size < 5000
    cluster.load("bomb", tmp_path / "bomb.parquet")
    with pytest.raises(psycopg.errors.OutOfMemory):
        cluster.query("SELECT max(cardinality(items)) FROM bomb")
    assert "restarting" not in cluster.workers[0].log()

    # As many items in one page, spread over many rows, are no trouble.
    lists = pa.ListArray.from_arrays(np.arange(0, items + 1, 100, np.int32), lists.values)
    pq.write_table(pa.table({"items": lists}), tmp_path / "spread.parquet", data_page_version=version, max_rows_per_page=items)
    cluster.load("spread", tmp_path / "spread.parquet")
    assert cluster.value("SELECT sum(cardinality(items)) FROM spread") == items


# Each day as Spark's legacy calendar numbers it. 1500 is a leap year only in that calendar.
JULIAN_DAYS = {"0001-01-01": -719164, "1000-01-01": -354280, "1500-01-01": -171655, "1500-03-01": -171595,
               "1582-10-04": -141428, "1582-10-15": -141427, "2020-02-29": 18321}


def legacy_file(path, notes, int96=False):
    days = pa.array(JULIAN_DAYS.values(), pa.int32()).cast(pa.date32())
    noons = pa.array([(day * 24 + 12) * 3_600_000_000 for day in JULIAN_DAYS.values()], pa.timestamp("us", "UTC"))
    lists = pa.ListArray.from_arrays(range(len(days) + 1), days)
    table = pa.table({"name": list(JULIAN_DAYS), "day": days, "noon": noons, "days": lists})
    path.parent.mkdir(exist_ok=True)
    with pq.ParquetWriter(path, table.schema, use_deprecated_int96_timestamps=int96, write_page_index=True, store_schema=False) as writer:
        writer.write_table(table, row_group_size=2)
        writer.add_key_value_metadata({f"org.apache.spark.{key}": value for key, value in notes.items()})
    return path


def test_sparks_legacy_calendar_is_read_as_spark_reads_it(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    legacy = {"version": "3.5.1", "legacyDateTime": "", "timeZone": "UTC"}
    cluster.load("plain", legacy_file(tmp_path / "plain.parquet", legacy))
    cluster.load("int96", legacy_file(tmp_path / "int96.parquet", legacy | {"legacyINT96": ""}, int96=True))
    cluster.load("hive", legacy_file(tmp_path / "region=north" / "0.parquet", legacy).parent)
    cluster.query(f"CREATE LOCATION here '{tmp_path}'")
    for table in "plain", "int96", "hive", f"'{tmp_path}/plain.parquet'", f"'{tmp_path}/int96.parquet'":
        rows = cluster.query(f"SELECT name, day::text, left(noon::text, 19), days[1]::text FROM {table} ORDER BY 1")
        assert rows == [(name, name, f"{name} 12:00:00", name) for name in JULIAN_DAYS]
        for name in JULIAN_DAYS:
            assert cluster.query(f"SELECT name FROM {table} WHERE day = '{name}' AND noon = '{name} 12:00'") == [(name,)]

    # Spark 2 does not say which time zone it used.
    old = legacy_file(tmp_path / "old.parquet", {"version": "2.4.8"})
    assert "legacy calendar" in cluster.command("load", "--server", cluster.http_url, "old", old).stderr
    cluster.query(f"CREATE EXTERNAL TABLE old LOCATION '{old}'")
    assert cluster.value("SELECT min(day) FROM old") == datetime.date(1, 1, 1)
    assert cluster.value("SELECT noon::date FROM old WHERE day > '2000-01-01'") == datetime.date(2020, 2, 29)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="legacy calendar"):
        cluster.query("SELECT noon FROM old")
    cluster.load("modern", legacy_file(tmp_path / "modern.parquet", {"version": "3.5.1"}))
    assert cluster.value("SELECT day::text FROM modern WHERE name = '1500-01-01'") == "1500-01-10"


def test_a_csv_number_that_a_double_would_round_is_numeric(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    (tmp_path / "n.csv").write_text("a,b,c,d\n9007199254740993,1.5,9007199254740992,-9007199254740993.25\n1.5,9007199254740993,1.5,2\n")
    cluster.load("numbers", tmp_path / "n.csv")
    assert sorted(cluster.query("SELECT * FROM numbers")) == [
        (Decimal("1.5"), 9007199254740993, Decimal("1.5"), 2), (9007199254740993, Decimal("1.5"), 9007199254740992, Decimal("-9007199254740993.25"))]
