"""Asks Trino and Crossdock one case, and tells whether their answers are the same.

A case is a statement or an expression. It runs once as it is, and once with each part in backquotes read from a column.
An answer is "error", or Trino's types and rows as its protocol sends them.
"""
import base64
import datetime
import decimal
import json
import math
import re
import struct
import urllib.request
import zoneinfo

import psycopg

HTTP = urllib.request.build_opener(urllib.request.ProxyHandler({}))
# Only these mean that Crossdock has refused a statement by name: what is not supported, and an unknown function.
REFUSALS = {"0A000", "42883"}
WIRE_TYPES = {"boolean": "bool", "tinyint": "int2", "smallint": "int2", "integer": "int4", "bigint": "int8", "real": "float4",
              "double": "float8", "decimal": "numeric", "date": "date", "varbinary": "bytea", "uuid": "uuid"}


def statements(case):
    case = case.lstrip("!")
    sql = case if re.match(r"(SELECT|WITH|VALUES|SHOW|DESCRIBE|EXECUTE|TABLE|\(SELECT .*\) (UNION|EXCEPT|ORDER))\b", case) else "SELECT " + case
    yield sql.replace("`", "")
    if values := re.findall("`(.*?)`", case):
        names = [f"c{number}" for number in range(len(values))]
        unused, row = iter(names), f"ROW({', '.join(values)})"
        yield f"{re.sub('`.*?`', lambda _: next(unused), sql)} FROM (VALUES {row}, {row}) t({', '.join(names)}) LIMIT 1"


def ask_trino(url, sql, zone):
    """Returns the answer, and the message of its error."""
    headers = {"X-Trino-User": "test", "X-Trino-Time-Zone": zone, "X-Trino-Client-Capabilities": "PARAMETRIC_DATETIME"}
    request, rows, types = urllib.request.Request(url + "/v1/statement", sql.encode(), headers), [], []
    while request:
        with HTTP.open(request) as response:
            page = json.load(response)
        if "error" in page:
            return "error", page["error"]["message"]
        types = [column["type"].lower() for column in page.get("columns", ())] or types
        rows += page.get("data", ())
        request = page.get("nextUri")
    return [types, rows], None


def connect(cluster, zone):
    connection = cluster.connect()
    connection.execute(f"SET TIME ZONE '{zone}'; SET dialect = 'trino'")
    connection.prepare_threshold = None
    # Python cannot hold every date, and takes a month for 30 days.
    for name in "date", "time", "timestamp", "timestamptz", "interval", "uuid", "json":
        connection.adapters.register_loader(name, psycopg.types.string.TextLoader)
    return connection


def verdict(connection, sql, answer):
    """Returns "same", "refused", "eager" or "differs", and what Crossdock gave."""
    try:
        cursor = connection.execute(sql)
    except psycopg.DatabaseError as error:
        if error.sqlstate is None or error.sqlstate.startswith("XX"):
            return "differs", f"{error.sqlstate}: {error}"
        if error.sqlstate.startswith("22") and answer != "error" and answer[1] == [[None]] and "NULL" in sql:
            # Beside a null, Trino leaves the other arguments alone. Here they may be computed, and fail.
            return "eager", error.diag.message_primary
        outcome = "same" if answer == "error" else "refused" if error.sqlstate in REFUSALS else "differs"
        return outcome, f"{error.sqlstate}: {error.diag.message_primary}"
    rows, wire_types = cursor.fetchall(), [column.type_display.split("(")[0] for column in cursor.description]
    if answer != "error":
        types, wanted = answer
        are_alike = len(types) == len(wire_types) and all(WIRE_TYPES.get(name.split("(")[0], own) == own for name, own in zip(types, wire_types))
        if are_alike and len(rows) == len(wanted) and all(all(map(same, row, other, types)) for row, other in zip(rows, wanted)):
            return "same", rows
    return "differs", (wire_types, rows)


def inner_types(name):
    parts, depth = [""], 0
    for letter in name[name.index("(") + 1:-1]:
        depth += (letter == "(") - (letter == ")")
        if letter == "," and depth == 0:
            parts.append("")
        else:
            parts[-1] += letter
    is_named = re.compile(r'^(?!interval |timestamp|time\()"?\w+"? (?=\w)')
    return [is_named.sub("", part.strip()) for part in parts]


def same(got, want, name):
    """`got` is what PostgreSQL's protocol gave, which sends maps, rows and nested arrays as JSON."""
    kind = re.match("[a-z]+", name)[0]
    if got is None or want is None:
        return got is want
    if kind in ("array", "map", "row") and isinstance(got, str):
        got = json.loads(got, parse_float=decimal.Decimal)
    if kind in ("array", "row"):
        got = list(got.values()) if isinstance(got, dict) else got
        types = inner_types(name) * (len(want) if kind == "array" else 1)
        return isinstance(got, list) and len(got) == len(want) and all(map(same, got, want, types))
    if kind == "map":
        key_type, value_type = inner_types(name)
        return len(got) == len(want) and all(
            any(same(ours, theirs, key_type) and same(got[ours], want[theirs], value_type) for ours in got) for theirs in want)
    if kind in ("double", "real"):
        got, want = float(got), float(want)
        if kind == "real":
            got, want = struct.unpack("2f", struct.pack("2f", got, want))
        return math.isnan(got) and math.isnan(want) or math.isclose(got, want, rel_tol=1e-12 if kind == "double" else 2e-7)
    if kind == "varbinary":
        return (bytes.fromhex(got[2:]) if isinstance(got, str) else got) == base64.b64decode(want)
    if kind == "interval":
        return length_of(got) == length_in_trino(want)
    if kind in ("time", "timestamp"):
        return moment(got) == moment(want) or "with time zone" in name and moment(got) == moment(want, fold=1)
    if kind == "decimal":
        return format(decimal.Decimal(got), "f") == want
    return str(got).lower() == str(want).lower() if kind == "boolean" else str(got) == str(want)


def moment(text, fold=0):
    day, clock, zone = re.fullmatch(r"(?:(\S+?)[ T])?(\d\d:[\d:.]+) ?(.*)", text).groups()
    if not zone:
        return day, decimal.Decimal(clock.replace(":", ""))
    if zone[0] in "+-":
        return datetime.datetime.fromisoformat(f"{day} {clock}{zone}").timestamp()
    return datetime.datetime.fromisoformat(f"{day} {clock}").replace(tzinfo=zoneinfo.ZoneInfo(zone), fold=fold).timestamp()


def length_of(interval):
    """The months and the seconds in PostgreSQL's text."""
    parts = {unit: int(count) for count, unit in re.findall(r"(-?\d+) (year|mon|day)", interval)}
    sign, *clock = next(iter(re.findall(r"(-?)(\d+):(\d+):([\d.]+)", interval)), ("", 0, 0, 0))
    seconds = sum(decimal.Decimal(part) * unit for part, unit in zip(clock, (3600, 60, 1)))
    return parts.get("year", 0) * 12 + parts.get("mon", 0), parts.get("day", 0) * 86400 + (-seconds if sign else seconds)


def length_in_trino(interval):
    sign, parts = -1 if interval.startswith("-") else 1, [decimal.Decimal(part) for part in re.findall(r"[\d.]+", interval)]
    if len(parts) == 2:
        return sign * (parts[0] * 12 + parts[1]), 0
    return 0, sign * sum(part * unit for part, unit in zip(parts, (86400, 3600, 60, 1)))
