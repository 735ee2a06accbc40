"""Awkward values of every type, under awkward names and outside UTC, come back unchanged by every way in and out.

`ROWS` are Python's own values, and each way in is given them in its own form.
"""
import csv
import json
import math
import uuid
from datetime import datetime, time, timedelta, timezone
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness.clients import flight
from lake.files import UUID, catalog_of, lake, table  # noqa: F401
from psycopg import sql
from psycopg.types.json import Json, Jsonb
from psycopg.types.string import TextBinaryLoader

ZONE = "Australia/Lord_Howe"
NEPAL = timezone(timedelta(hours=5, minutes=45))
TEXTS = ["NULL", "\\N", "\\.", " a,b;c|d\te ", 'it\'s "so"\\', "two\r\nlines\n", "00501", "é🚚\ufeff", "{?}"]
KEYS = [uuid.UUID(UUID), uuid.UUID(int=0), uuid.UUID(int=2**128 - 1)]
MOMENTS = [datetime(1, 1, 2), datetime(1582, 10, 10, 1, 2, 3), datetime(1969, 12, 31, 23, 59, 59, 999_999), datetime(2024, 10, 6, 2, 15),
           datetime(9999, 12, 30, 23, 59, 59, 1)]
DOUBLES = [0.1, -0.0, 5e-324, 1.7976931348623157e308, 2.0**53 + 2, math.inf, -math.inf, math.nan]
# Each column's name, its SQL type, its Arrow type, and its values.
COLUMNS = [
    ("id", "integer", pa.int32(), list(range(10))),
    ("select", "boolean", pa.bool_(), [True, False]),
    ("Big One", "bigint", pa.int64(), [-2**63, 2**63 - 1, 2**53 + 1]),
    ("big-one", "real", pa.float32(), [0.5, -0.0, 2.0**-20, 2.0**24, math.nan]),
    ("1st", "double precision", pa.float64(), DOUBLES),
    ("año", "numeric(38, 9)", pa.decimal128(38, 9), [Decimal("9" * 29 + "." + "9" * 9), Decimal("-0.000000001"), Decimal("99999999999999.99")]),
    ("a,b", "numeric", pa.decimal128(38, 16), [Decimal("1.0000000000000001"), Decimal(-42)]),
    ('say "x"', "text", pa.string(), TEXTS),
    ("p", "bytea", pa.binary(), [b"\0\xff\\x", b"'\n"]),
    ("P", "date", pa.date32(), [moment.date() for moment in MOMENTS]),
    ("a:b", "time", pa.time64("us"), [time(0), time(23, 59, 59, 999_999)]),
    ("_at", "timestamp", pa.timestamp("us"), MOMENTS),
    ("k=v", "timestamptz", pa.timestamp("us", "UTC"), [moment.replace(tzinfo=NEPAL) for moment in MOMENTS]),
    ("key", "uuid", pa.binary(16), KEYS),
    ("doc", "jsonb", pa.string(), [{"b": [1, None], "a": 'x"\n'}, "a string", 18446744073709551615, []]),
    ("raw", "json", pa.string(), ['{"b": 1.50,  "a": [ ], "b": "\\u00e9"}', '"a string"', "18446744073709551615.0", "[1,\t2]"]),
    ("Code", "char(5)", pa.string(), ["ab", " a b", "00501", "é🚚", "NULL", "\\N", "tab\t"]),
    ("tags", "text[]", pa.list_(pa.string()), [TEXTS, ["", None], []]),
    ("weights", "double precision[]", pa.list_(pa.float64()), [DOUBLES]),
    ("stamps", "timestamptz[]", pa.list_(pa.timestamp("us", "UTC")), [[datetime(2024, 4, 6, 15, tzinfo=timezone.utc), None]]),
]
NAMES, TYPES, ARROW_TYPES, VALUES = zip(*COLUMNS)
ROWS = [tuple(values[row] if row < len(values) else None for values in VALUES) for row in range(10)]
DECLARATION = ", ".join('"%s" %s' % (name.replace('"', '""'), kind) for name, kind in zip(NAMES, TYPES))


def comparable(value):
    """NaN equals itself, and -0 differs from 0. Python takes a repeated local time to equal no instant in another zone."""
    if isinstance(value, datetime) and value.tzinfo:
        return value.astimezone(timezone.utc)
    if isinstance(value, (list, tuple)):
        return list(map(comparable, value))
    return repr(value) if isinstance(value, float) else value


def converted(convert):
    return [[None if value is None else convert(value, kind) for value, kind in zip(row, TYPES)] for row in ROWS]


def for_psycopg(value, kind):
    return Jsonb(value) if kind == "jsonb" else Json(value, dumps=str) if kind == "json" else value


def as_text(value, kind):
    if kind.endswith("[]"):
        quoted = lambda text: '"%s"' % text.replace("\\", "\\\\").replace('"', '\\"')
        return "{%s}" % ",".join("NULL" if element is None else quoted(str(element)) for element in value)
    return json.dumps(value) if kind == "jsonb" else "\\x" + value.hex() if kind == "bytea" else str(value)


def as_json(value, kind):
    if value is None:
        return "null"
    if kind.endswith("[]"):
        return "[%s]" % ",".join(as_json(element, kind[:-2]) for element in value)
    is_native = kind == "jsonb" or isinstance(value, int) or isinstance(value, float) and math.isfinite(value)
    return value if kind == "json" else json.dumps(value if is_native else as_text(value, kind))


def arrow_table():
    rows = converted(lambda value, kind: {"jsonb": json.dumps, "uuid": lambda key: key.bytes}.get(kind, lambda same: same)(value))
    return pa.table([pa.array(values, kind) for values, kind in zip(zip(*rows), ARROW_TYPES)], names=NAMES)


def write_file(path):
    if path.suffix == ".parquet":
        pq.write_table(arrow_table(), path)
    elif path.suffix == ".csv":
        with open(path, "w", newline="") as file:
            csv.writer(file).writerows([NAMES, *converted(as_text)])
    else:
        member = lambda name, value, kind: f"{json.dumps(name)}: {as_json(value, kind)}"
        path.write_text("".join("{%s}\n" % ", ".join(map(member, NAMES, row, TYPES)) for row in ROWS))
    return path


def in_place(path):
    """A query of the file that gives the table's types. Parquet has none for `json`, `jsonb`, `char` and `uuid`."""
    if path.suffix == ".parquet":
        casts = [sql.SQL("{}::" + kind).format(sql.Identifier(name)) for name, kind in zip(NAMES, TYPES)]
        return sql.SQL("SELECT {} FROM {}").format(sql.SQL(", ").join(casts), str(path))
    return sql.SQL("SELECT * FROM read_%s({}, columns => {})" % path.suffix[1:]).format(str(path), DECLARATION)


def by_literals(connection, table):
    for row in converted(as_text):
        connection.execute(sql.SQL(f"INSERT INTO {table} VALUES ({{}})").format(sql.SQL(", ").join(map(sql.Literal, row))))


def by_parameters(connection, table, placeholder):
    connection.cursor().executemany(f"INSERT INTO {table} VALUES ({', '.join([placeholder] * len(NAMES))})", converted(for_psycopg))


def by_copy(connection, table, format):
    with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT {format})") as copy:
        copy.set_types([kind.replace("char", "varchar").split("(")[0] for kind in TYPES])
        for row in converted(for_psycopg):
            copy.write_row(row)


def send(way, lake, connection, table, folder):
    match way.split():
        case ["literals"]:
            by_literals(connection, table)
        case ["parameters", placeholder]:
            by_parameters(connection, table, placeholder)
        case ["copy", "csv"]:
            with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write(write_file(folder / "in.csv").read_bytes())
        case ["copy", format]:
            by_copy(connection, table, format)
        case ["ingestion"]:
            with flight(lake) as ingestion, ingestion.cursor() as cursor:
                cursor.adbc_ingest(table, arrow_table(), mode="append")
        case ["flight", "parameters"]:
            values = ", ".join(f"${place}::{kind}" if kind in ("uuid", "json", "jsonb") else f"${place}" for place, kind in enumerate(TYPES, 1))
            with flight(lake) as sender, sender.cursor() as cursor:
                cursor.executemany(f"INSERT INTO {table} VALUES ({values})", arrow_table())
        case ["load", format]:
            lake.load(table, write_file(folder / f"in.{format}"))
        case ["select", format]:
            connection.execute(sql.SQL(f"INSERT INTO {table} ") + in_place(write_file(folder / f"in.{format}")))


def check(connection, query):
    """In binary, since Python cannot read the text of an offset that has seconds."""
    rows = connection.execute(sql.SQL("SELECT * FROM ({}) AS t ORDER BY id").format(query), binary=True).fetchall()
    padded = converted(lambda value, kind: value.ljust(5) if kind == "char(5)" else value)
    for name, found, expected in zip(NAMES, zip(*rows), zip(*padded), strict=True):
        assert comparable(found) == comparable(expected), name


@pytest.fixture
def connection(lake, table):
    with lake.connect(options=f"-c TimeZone={ZONE}") as connection:
        connection.execute(f"CREATE TABLE {table} ({DECLARATION})")
        # A `json` value is its text.
        connection.adapters.register_loader("json", TextBinaryLoader)
        yield connection


@pytest.mark.parametrize("way", ["literals", "parameters %t", "parameters %b", "copy text", "copy csv", "copy binary", "ingestion",
                                 "flight parameters", "load csv", "load json", "load parquet", "select csv", "select json", "select parquet"])
def test_awkward_values_come_back_unchanged(lake, connection, table, tmp_path, way):
    send(way, lake, connection, table, tmp_path)
    check(connection, sql.SQL(f"SELECT * FROM {table}"))

    theirs = catalog_of(lake).load_table(f"public.{table}").scan().to_arrow().sort_by("id")
    for name, kind, expected in zip(NAMES, TYPES, zip(*ROWS)):
        read = {"jsonb": json.loads, "uuid": lambda key: uuid.UUID(bytes=getattr(key, "bytes", key))}.get(kind, lambda same: same)
        assert comparable([None if value is None else read(value) for value in theirs[name].to_pylist()]) == comparable(expected), name

    for format in "parquet", "csv", "json":
        path = tmp_path / f"out.{format}"
        connection.execute(f"COPY {table} TO '{path}'")
        check(connection, in_place(path))


@pytest.mark.parametrize("format", ["parquet", "json"])
def test_structs_and_maps_come_back_from_an_export(lake, table, tmp_path, format):
    declaration = 's STRUCT("Lat" float8, "a b" STRUCT(at timestamptz, keys uuid[])), m MAP(bigint, bytea)'
    with lake.connect(options=f"-c TimeZone={ZONE}") as connection:
        connection.execute(f"CREATE TABLE {table} ({declaration})")
        connection.execute(f"""INSERT INTO {table} VALUES (ROW('NaN'::float8, ROW(timestamp '2024-01-01', ARRAY['{UUID}'::uuid])),
                               map(ARRAY[9007199254740993], ARRAY['\\x00'::bytea])), (NULL, NULL)""")
        expected = connection.execute(f"SELECT * FROM {table} ORDER BY s::text").fetchall()
        path = tmp_path / f"out.{format}"
        connection.execute(f"COPY {table} TO '{path}'")
        assert connection.execute(f"SELECT * FROM read_{format}('{path}', columns => '{declaration}') ORDER BY s::text").fetchall() == expected
        connection.execute(f"TRUNCATE {table}")
        lake.load(table, path)
        assert connection.execute(f"SELECT * FROM {table} ORDER BY s::text").fetchall() == expected
