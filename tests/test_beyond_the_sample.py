"""What the sample of a query's files did not show is not misread, and does not vanish."""
import os

import psycopg
import pyarrow as pa
import pytest
from lake.files import lake, table, write  # noqa: F401


@pytest.mark.parametrize("shape, column, declared", [("%s", "e", "e bigint"), ('{"s":[%s]}', "s[1].e", "s struct(e bigint)[]")])
def test_a_key_in_another_case_counts_only_in_a_file_that_lacks_the_name(lake, tmp_path, shape, column, declared):  # noqa: F811
    own, other = shape % '{"e":1}' + "\n", shape % '{"E":456}' + "\n"
    path = write(tmp_path / "both.json", own * 70_000 + other)
    assert lake.value(f"SELECT max({column}) FROM '{path}'") == 1
    with pytest.raises(psycopg.Error, match='a key "E"'):
        lake.query(f"SELECT * FROM '{path}'")
    query = f"SELECT max({column}) FROM read_json('%s', columns => '{declared}')"
    assert lake.value(query % path) == 456
    assert lake.value(query % write(tmp_path / "together.json", shape % '{"E":2,"e":1}')) == 1


def test_a_declared_key_is_found_whatever_rows_came_before(lake, table, tmp_path):  # noqa: F811
    path = write(tmp_path / "a.json", '{"name":"a","Name":null}\n{"Name":"b"}\n')
    lake.query(f"CREATE TABLE {table} (name text)")
    lake.load(table, path)
    for source in table, f"read_json('{path}', columns => 'name text')":
        assert lake.query(f"SELECT name FROM {source} ORDER BY 1") == [("a",), ("b",)]


def test_later_parts_of_a_file_know_how_its_start_spells_a_key(lake, tmp_path):  # noqa: F811
    path = write(tmp_path / "a.json", '{"e":1}\n' * 70_000 + ('{"E":456' + " " * 1000 + "}\n") * 80_000)
    assert lake.value(f"SELECT max(e) FROM '{path}'") == 1


def folder_with_an_unsampled_file(folder, ending, usual, unusual):
    for number in range(300):
        write(folder / f"{number:03}.{ending}", usual)
    os.utime(write(folder / f"001.{ending}", unusual), (0, 0))
    return folder


@pytest.mark.parametrize("ending, usual, wider, whole, named", [
    ("csv", "n,m\n1,1\n", "n,m,extra\n1,1,2\n", "*", "n, m"),
    ("parquet", {"n": [1], "m": [1]}, {"n": [1], "m": [1], "extra": [2]}, "*", "n, m"),
    ("parquet", {"n": [1], "s": [{"a": 1}]}, {"n": [1], "s": [{"a": 1, "extra": 2}]}, "s", "(s).a, s IS NULL"),
    ("parquet", {"n": [1], "s": [[{"a": 1}]]}, {"n": [1], "s": [[{"a": 1, "extra": 2}]]}, "*", "s[1].a"),
])
def test_what_only_an_unsampled_file_has_does_not_vanish(lake, tmp_path, ending, usual, wider, whole, named):  # noqa: F811
    folder = folder_with_an_unsampled_file(tmp_path, ending, usual, wider)
    assert len(lake.query(f"SELECT {named} FROM '{folder}'")) == 300
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match='001.*"extra"'):
        lake.query(f"SELECT {whole} FROM '{folder}'")
    assert lake.value(f"SELECT sum(n) FROM (SELECT * FROM '{folder}') t") == 300
    assert len(lake.query(f"SELECT {whole} FROM read_files('{folder}', union_by_name => true)")) == 300


@pytest.mark.parametrize("ending, usual, wider", [("csv", "n\n1\n", "n,\n1,\n"), ("parquet", {"n": [1]}, {"n": [1], "extra": pa.array([None], pa.int64())})])
def test_an_unsampled_column_without_values_is_not_missed(lake, tmp_path, ending, usual, wider):  # noqa: F811
    assert lake.query(f"SELECT * FROM '{folder_with_an_unsampled_file(tmp_path, ending, usual, wider)}'") == [(1,)] * 300


@pytest.mark.parametrize("ending, usual, wider", [
    ("csv", "n,m\n1,1\n", "n,m,extra\n1,1,2\n"), ("parquet", {"n": [1], "m": [1]}, {"n": [1], "m": [1], "extra": [2]}),
    ("json", '{"n":1,"m":1}', '{"n":1,"m":1,"extra":2}'),
])
@pytest.mark.parametrize("star", ["*", "* EXCLUDE (m)", "* REPLACE (0 AS m)"])
def test_every_kind_of_star_misses_an_unsampled_column_if_it_is_used_whole(lake, table, tmp_path, ending, usual, wider, star):  # noqa: F811
    folder = folder_with_an_unsampled_file(tmp_path, ending, usual, wider)
    rows = f"SELECT {star} FROM '{folder}'"
    lake.query(f"CREATE VIEW {table}_view AS SELECT DISTINCT {star} FROM '{folder}'")
    whole_uses = [
        rows, f"SELECT count(*) FROM {table}_view", f"WITH w AS (SELECT * FROM '{folder}') SELECT {star} FROM w",
        f"SELECT * FROM ({rows}) t JOIN (VALUES (1)) v(n) USING (n)", f"{rows} UNION ALL {rows} ORDER BY 1",
        f"SELECT count(*) FROM ({rows} UNION {rows}) t", f"SELECT count(*) FROM ({rows} INTERSECT {rows}) t",
        f"SELECT t::text FROM ({rows}) t", f"CREATE TABLE {table} AS {rows}"]
    for query in whole_uses:
        with pytest.raises(psycopg.Error, match='"extra"'):
            lake.query(query)
    # JSON refuses a new key under any `*`.
    if ending != "json":
        assert lake.value(f"SELECT sum(n) FROM ({rows}) t") == 300
    write(folder / f"001.{ending}", usual)
    for query in whole_uses:
        lake.query(query)
    lake.query(f"DROP VIEW {table}_view")
