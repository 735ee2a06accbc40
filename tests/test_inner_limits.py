"""A length or a precision holds inside a table's structs and maps."""
import json
from datetime import datetime

import pyarrow as pa
import pytest
from lake import files
from lake.files import catalog_of, is_loaded, write
from psycopg.errors import InvalidParameterValue, StringDataRightTruncation

lake = files.lake
table = files.table


@pytest.mark.parametrize("kind, value, part", [
    ("struct(n int, a varchar(2))", "{'n': 1, 'a': '%s'}", "(s).a"), ("struct(a char(2)[])[]", "ARRAY[{'a': ARRAY['%s']}]", "s[1].a[1]"),
    ("struct(b struct(a varchar(2)), c text)", "{'b': {'a': '%s'}, 'c': 'long'}", "((s).b).a"),
    ("map(text, varchar(2))", "map(ARRAY['long'], ARRAY['%s'])", "s['long']")])
@pytest.mark.parametrize("way", ["create", "like", "show"])
def test_a_length_holds_for_every_statement(lake, table, kind, value, part, way):
    copy = f"CREATE TEMP TABLE model (k int, s {kind}); CREATE TABLE {table} (LIKE model); DROP TABLE model"
    lake.query(copy if way == "like" else f"CREATE TABLE {table} (k int, s {kind})")
    if way == "show":
        lake.query(f"DROP TABLE {table}; " + lake.value(f"SHOW CREATE TABLE {table}"))
    lake.query(f"INSERT INTO {table} VALUES (0, NULL), (1, NULL), (2, NULL)")
    for statement in (f"INSERT INTO {table} VALUES (3, {value})", f"UPDATE {table} SET s = {value} WHERE k = 1",
                      f"MERGE INTO {table} USING (VALUES (2)) v(n) ON k = n WHEN MATCHED THEN UPDATE SET s = {value}"):
        with pytest.raises(StringDataRightTruncation, match='column "s"'):
            lake.query(statement % "abc")
        lake.query(statement % "ab  ")
    assert lake.query(f"SELECT {part} FROM {table} ORDER BY k") == [(None,), ("ab",), ("ab",), ("ab",)]


def test_a_precision_rounds_a_member_but_no_key(lake, table):
    late = "timestamp '2024-01-01 00:00:00.7'"
    lake.query(f"CREATE TABLE {table} (s struct(at timestamp(0)), m map(timestamp(0), int)); INSERT INTO {table} VALUES ({{'at': {late}}}), (NULL)")
    lake.query(f"UPDATE {table} SET s = {{'at': {late}}} WHERE s IS NULL")
    assert lake.query(f"SELECT (s).at FROM {table}") == [(datetime.fromisoformat("2024-01-01 00:00:01"),)] * 2
    with pytest.raises(InvalidParameterValue, match="key"):
        lake.query(f"UPDATE {table} SET m = map(ARRAY[{late}], ARRAY[1])")


def test_a_length_holds_for_loads_and_other_tools(lake, table, tmp_path):
    lake.query(f"CREATE TABLE {table} (s struct(b text, a varchar(2)))")
    catalog_of(lake).load_table(f"public.{table}").update_schema().move_first("s.a").commit()
    for text in "abc", "ab":
        value = {"a": text, "b": "long"}
        for path in write(tmp_path / "a.json", json.dumps({"s": value})), write(tmp_path / "a.parquet", {"s": [value]}):
            assert is_loaded(lake, table, path) == (text == "ab")
    theirs = catalog_of(lake).load_table(f"public.{table}")
    theirs.append(pa.table({"s": [value, None]}))
    with pytest.raises(Exception, match="does not fit"):
        theirs.append(pa.table({"s": [value | {"a": "abc"}]}))
    assert lake.query(f"SELECT count(*), max((s).a) FROM {table}") == [(4, "ab")]
