"""A length or a precision that is declared for files in place holds for every value that is read."""
import json
from datetime import datetime, time, timezone

import psycopg
import pyarrow as pa
import pytest
from lake.files import lake, write  # noqa: F401

NOON = datetime(2024, 1, 1, 12)
INSTANT = NOON.replace(tzinfo=timezone.utc)


@pytest.mark.parametrize("source", ["csv", "json", "parquet", "folder"])
@pytest.mark.parametrize("kind, fitting, other", [
    ("varchar(2)", "äö", "abc"), ("char(2)", "a", "abc"), ("timestamp(0)", NOON, NOON.replace(microsecond=600_000)),
    ("timestamptz(3)", INSTANT, INSTANT.replace(microsecond=1)), ("time(1)", time(1, 2, 3, 400_000), time(1, 2, 3, 450_000)),
    ("smallint", 7, 70_000),
])
def test_a_value_beyond_a_declared_limit_is_refused(lake, tmp_path, source, kind, fitting, other):  # noqa: F811
    def count(folder, value):
        name, content = {"csv": ("a.csv", f"n,v\n1,{value}\n"), "json": ("a.json", f'{{"n":1,"v":"{value}"}}'),
                         "parquet": ("a.parquet", {"n": [1], "v": [value]}), "folder": (f"v={value}/a.csv", "n\n1\n")}[source]
        write(tmp_path / folder / name, content)
        unless_skipped = "OR n = 1" if source == "folder" else ""  # A folder that a filter rules out is not read.
        return lake.value(f"SELECT count(*) FROM read_files('{tmp_path / folder}', columns => 'n int, v {kind}') WHERE v >= '{fitting}' {unless_skipped}")

    assert count("fitting", fitting) == 1
    with pytest.raises(psycopg.Error, match='column "v"'):
        count("other", other)


def test_clients_are_told_a_declared_length_which_holds_in_arrays_too(lake, tmp_path):  # noqa: F811
    path = write(tmp_path / "a.parquet", {"v": ["ab"], "padded": ["ab  "], "list": [["abc"]]})
    files = f"read_parquet('{path}', columns => 'v varchar(2), padded char(2), list varchar(2)[]')"
    with lake.connect() as connection:
        cursor = connection.execute(f"SELECT v, padded FROM {files}")
        assert (cursor.description[0].display_size, cursor.fetchall()) == (2, [("ab", "ab")])
    with pytest.raises(psycopg.errors.StringDataRightTruncation):
        lake.query(f"SELECT list FROM {files}")


@pytest.mark.parametrize("kind, shape", [("interval(1)", "%s"), ("interval day to second(1)", "%s"), ("interval(1)[]", "{%s}")])
def test_an_interval_is_read_if_it_fits_its_precision(lake, tmp_path, kind, shape):  # noqa: F811
    query = f"SELECT v::text FROM read_csv('{tmp_path}/a.csv', columns => 'n int, v {kind}')"
    write(tmp_path / "a.csv", "n,v\n1," + shape % "00:00:01.5")
    assert lake.value(query) == shape % "00:00:01.5"
    write(tmp_path / "a.csv", "n,v\n1," + shape % "00:00:01.55")
    with pytest.raises(psycopg.Error, match="would have to be cut"):
        lake.query(query)


def test_a_materialized_view_that_keeps_a_bpchar_takes_a_char_with_a_length(lake, tmp_path):  # noqa: F811
    """a3f88f76 made such a column of an external table's char(2)."""
    path = write(tmp_path / "a.csv", "n,v\n1,US\n")
    lake.query(f"CREATE EXTERNAL TABLE codes (n int, v char(2)) LOCATION '{path}'")
    lake.query("CREATE VIEW code_view AS SELECT 'DE'::bpchar AS v; CREATE MATERIALIZED VIEW kept_codes AS TABLE code_view")
    lake.query("CREATE OR REPLACE VIEW code_view AS SELECT v FROM codes")
    lake.query("REFRESH MATERIALIZED VIEW kept_codes")
    assert lake.query("TABLE kept_codes") == [("US",)]


@pytest.mark.parametrize("name, content", [("a.csv", "n\n1\n"), ("a.json", '{"n":1}'), ("a.parquet", {"n": [1]})])
@pytest.mark.parametrize("kind, others", [("varchar(2)", ["unknown"]), ("text", ["m%FCller", "m%25FCller"]), ("text", ["top1%", "top1%25"])])
def test_a_refused_name_of_a_folder_fails_only_its_readers(lake, tmp_path, name, content, kind, others):  # noqa: F811
    for value in "US", *others:
        write(tmp_path / f"v={value}" / name, content)
    files = f"read_files('{tmp_path}', columns => 'n int, v {kind}')"
    assert lake.value(f"SELECT sum(n) FROM {files}") == 1 + len(others)
    assert lake.query(f"SELECT * FROM {files} WHERE v = 'US'") == [(1, "US")]
    for selected in "*", "max(v)", "DISTINCT v":
        with pytest.raises(psycopg.Error, match=others[0]):
            lake.query(f"SELECT {selected} FROM {files}")
    with pytest.raises(psycopg.Error, match=others[0]):
        lake.query(f"SELECT count(*) FROM {files} WHERE v = '{others[0]}'")


@pytest.mark.parametrize("ending", ["json", "parquet"])
@pytest.mark.parametrize("kind, value, part", [
    ("struct(n int, a varchar(%d))", {"n": 1, "a": "abc"}, "(s).a"), ("struct(a char(%d)[])[]", [{"a": ["abc"]}], "s[1].a[1]"),
    ("struct(b struct(a varchar(%d)))", {"b": {"a": "abc"}}, "((s).b).a"), ("map(text, varchar(%d))", {"a": "abc"}, "s['a']"),
])
def test_a_declared_length_holds_inside_structs_and_maps(lake, tmp_path, ending, kind, value, part):  # noqa: F811
    stored = pa.array([value, None], pa.map_(pa.string(), pa.string()) if kind.startswith("map") else None)
    path = write(tmp_path / f"a.{ending}", json.dumps({"s": value}) + "\n{}" if ending == "json" else {"s": stored})
    query = f"SELECT {part} FROM read_files('{path}', columns => 's {kind}') ORDER BY 1"
    assert lake.query(query % 3) == [("abc",), (None,)]
    with pytest.raises(psycopg.errors.StringDataRightTruncation):
        lake.query(query % 2)
