"""Files that are queried where they lie, and exports, give each value whole and in its own column, or an error."""
import gzip
import json
import os
from contextlib import suppress
from datetime import datetime, timedelta, timezone
from decimal import Decimal

import duckdb
import psycopg
import pyarrow as pa
import pytest
from lake.files import REFUSED, UUID, answer, is_loaded, lake, table, write  # noqa: F401

USUAL_LINES = '{"id": 1, "items": [{"n": 1}]}\n' * 20_000  # More than is sampled.


@pytest.mark.parametrize("usual, late, right", [
    ("2024-01-01", "2024-01-02 13:30:00", ["2024-01-02 13:30:00"]),
    ("2024-01-01 10:00:00", "2024-01-01 10:00:00+05:00", ["2024-01-01 10:00:00+05:00", "2024-01-01 05:00:00+00"]),
    ("1.5", "9007199254740993", ["9007199254740993", "9007199254740993.0"]),
    ("12345", "00501", ["00501"]),
], ids=["time of day", "zone", "long integer", "leading zeros"])
def test_a_value_past_the_sample_is_read_whole_or_is_an_error(lake, tmp_path, usual, late, right):
    small = write(tmp_path / "small.csv", f"id,v\n0,{usual}\n-1,{late}\n")
    assert lake.value(f"SELECT v::text FROM '{small}' WHERE id = -1") in right
    large = write(tmp_path / "large.csv", "id,v\n" + "".join(f"{n},{usual}\n" for n in range(150_000)) + f"-1,{late}\n")
    assert answer(lake, f"SELECT v::text FROM '{large}' WHERE id = -1") in [REFUSED, *([(text,)] for text in right)]


@pytest.mark.parametrize("declared, text", [("numeric(5, 2)", "1.239"), ("date", "2024-01-02 13:30:00")])
def test_a_value_that_does_not_fit_its_declared_column_is_never_rounded(lake, tmp_path, declared, text):
    file = write(tmp_path / "a.csv", f"v\n{text}\n")
    assert answer(lake, f"SELECT v FROM read_csv('{file}', columns => 'v {declared}')") == REFUSED


@pytest.mark.parametrize("numbers", [["18446744073709551615", "18446744073709551614"], ["9007199254740993", "0.5"]])
def test_long_integers_in_json_lines_are_never_rounded(lake, tmp_path, numbers):
    file = write(tmp_path / "a.json", "".join(f'{{"id": {n}, "v": {number}}}\n' for n, number in enumerate(numbers)))
    rows = answer(lake, f"SELECT v::text FROM '{file}' ORDER BY id")
    assert rows == REFUSED or [Decimal(text) for text, in rows] == list(map(Decimal, numbers))


def test_a_partitioned_export_keeps_an_empty_string_apart_from_null(lake, tmp_path):
    rows = "SELECT * FROM (VALUES (1, ''), (2, NULL), (3, 'a')) AS t (id, k)"
    if answer(lake, f"COPY ({rows}) TO '{tmp_path}/out' (PARTITION_BY (k))") != REFUSED:
        assert lake.query(f"SELECT id, k FROM '{tmp_path}/out' ORDER BY id") == [(1, ""), (2, None), (3, "a")]


def test_a_folder_above_the_named_file_does_not_replace_its_column(lake, table, tmp_path):
    file = write(tmp_path / "status=done/a.csv", "id,status\n1,paid\n2,void\n")
    lake.load(table, file)
    assert lake.query(f"SELECT * FROM {table} ORDER BY id") == [(1, "paid"), (2, "void")]
    assert lake.query(f"SELECT id, status FROM '{file}' ORDER BY id") == [(1, "paid"), (2, "void")]


def test_a_file_outside_the_sample_keeps_a_column_that_others_have_in_their_folders(lake, tmp_path):
    files = [write(tmp_path / f"in/{'az'[number // 150]}/day={number}/a.parquet", {"v": [number]}) for number in range(300)]
    for number, file in enumerate([write(tmp_path / "in/old.parquet", {"v": [-1], "day": [777]}), *files]):
        os.utime(file, (1_700_000_000 + number,) * 2)
    assert lake.query(f"SELECT day FROM read_parquet('{tmp_path}/in', union_by_name => true) WHERE v = -1") == [(777,)]
    assert lake.query(f"SELECT day FROM '{tmp_path}/in' WHERE v = -1") == [(777,)]


def test_a_filter_finds_a_file_outside_the_sample_that_contradicts_its_folder(lake, tmp_path):
    for number in range(100, 300):
        file = write(tmp_path / f"in/day={number}/a.parquet", {"v": [number], "day": [7 if number == 101 else number]})
        os.utime(file, (1_700_000_000 + number,) * 2)
    for condition, rows in ("day = 7", [(101, 7)]), ("v = 101", [(101, 7)]), ("day = 101", []), ("day = 102", [(102, 102)]):
        assert lake.query(f"SELECT v, day FROM '{tmp_path}/in' WHERE {condition}") == rows


@pytest.mark.parametrize("name", ["a.parquet", "a.csv", "a.json"])
def test_a_file_outside_the_sample_may_not_contradict_a_folder_that_filters_believe(lake, tmp_path, name):
    """Otherwise its row would show one day, and a filter for that day would not find it."""
    for number in range(100, 300):
        row = {"v": number} | ({"day": 7} if number == 101 else {})
        content = {"a.parquet": pa.Table.from_pylist([row]), "a.json": json.dumps(row),
                   "a.csv": ",".join(row) + "\n" + ",".join(map(str, row.values()))}[name]
        os.utime(write(tmp_path / f"in/day={number}" / name, content), (1_700_000_000 + number,) * 2)
    assert lake.query(f"SELECT v, day FROM '{tmp_path}/in' WHERE day = 102") == [(102, 102)]
    # DuckDB and pyarrow too take the file's rows to be of day 101.
    assert lake.query(f"SELECT v FROM '{tmp_path}/in' WHERE day = 7") == []
    for condition in "v = 101", "day = 101", "v = 101 OR day = 7":
        with pytest.raises(psycopg.errors.BadCopyFileFormat, match="is 7 in the file, and 101 by its folder"):
            lake.query(f"SELECT day FROM '{tmp_path}/in' WHERE {condition}")


def test_a_filter_finds_a_file_outside_the_sample_that_has_values_in_the_folder_for_null(lake, tmp_path):
    for number in range(100, 300):
        folder, own = ("__HIVE_DEFAULT_PARTITION__", {"day": [7]}) if number == 101 else (number, {})
        file = write(tmp_path / f"in/{'az'[number > 101]}/day={folder}/a.parquet", {"v": [number]} | own)
        os.utime(file, (1_700_000_000 + number,) * 2)
    for condition in "v = 101", "day = 7":
        assert lake.query(f"SELECT v, day FROM '{tmp_path}/in' WHERE {condition}") == [(101, 7)]


def test_a_folder_gives_its_column_to_the_files_at_any_depth_below_it(lake, table, tmp_path):
    named = tmp_path / "env=test/data/region=eu"
    for folders, number in ("year=2024/batch", 1), ("year=2025", 2), ("late/year=2024/a/b", 3):
        write(named / folders / "a.parquet", {"v": [number]})
    lake.load(table, named)
    for source in table, f"'{named}'", f"'{named}/**/*.parquet'":
        assert lake.query(f"SELECT * FROM {source} WHERE year = 2024 ORDER BY v") == [(1, "eu", 2024), (3, "eu", 2024)]


def test_a_folder_that_tells_the_named_files_apart_gives_its_column(lake, table, tmp_path):
    files = [write(tmp_path / folders / "a.parquet", {"v": [number]}) for folders, number in (("year=2024/batch", 1), ("year=2025", 2))]
    lake.load(table, *files)
    for source in table, *(f"read_parquet(ARRAY{list(map(str, named))})" for named in (files, [file.parent for file in files])):
        assert lake.query(f"SELECT * FROM {source} ORDER BY v") == [(1, 2024), (2, 2025)]


def test_a_time_in_a_folders_name_is_in_the_sessions_time_zone(lake, tmp_path):
    write(tmp_path / "in/at=2024-01-01 10%3A00/a.csv", "own\n2024-01-01 10:00\n")
    query = f"SELECT at = own FROM read_csv('{tmp_path}/in', columns => 'own timestamptz, at timestamptz') WHERE at = '2024-01-01 10:00'"
    with lake.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        assert connection.execute(query).fetchall() == [(True,)]


@pytest.mark.parametrize("kind, options, hour", [
    (pa.timestamp("ns"), {}, 10), (pa.timestamp("us", "UTC"), {}, 19), (pa.timestamp("us"), {"use_deprecated_int96_timestamps": True}, 19),
], ids=["local", "instant", "int96"])
def test_a_local_time_in_parquet_is_in_the_sessions_time_zone(lake, tmp_path, kind, options, hour):
    ten = datetime(2024, 1, 1, 10)
    path = write(tmp_path / "a.parquet", {"at": pa.array([ten], kind), "ats": pa.array([[ten]], pa.list_(kind))}, **options)
    files = f"read_parquet('{path}', columns => 'at timestamptz, ats timestamptz[]')"
    with lake.connect() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        for zone, expected in ("UTC", "2024-01-01 10:00"), ("Asia/Tokyo", f"2024-01-01 {hour}:00"):
            connection.execute(f"SET TIME ZONE '{zone}'")
            assert connection.execute(f"SELECT ats[1] = at FROM {files} WHERE at = '{expected}'").fetchall() == [(True,)]


@pytest.mark.parametrize("options, stored", [("", "1970-01-01 09:00:00"), (", columns => 'at timestamp'", "1970-01-01 00:00:00")])
def test_sparks_96_bit_timestamp_is_an_instant_unless_it_is_declared_otherwise(lake, table, tmp_path, options, stored):
    rows = pa.table({"at": pa.array([0], pa.timestamp("us"))}, metadata={"org.apache.spark.version": "4.1.0"})
    file = write(tmp_path / "a.parquet", rows, use_deprecated_int96_timestamps=True)
    with lake.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        connection.execute(f"CREATE TABLE {table} (at timestamp); INSERT INTO {table} SELECT * FROM read_parquet('{file}'{options})")
    assert lake.value(f"SELECT at::text FROM {table}") == stored


def test_a_struct_may_hold_a_local_time_beside_an_instant(lake, tmp_path):
    path = write(tmp_path / "a.parquet", {"s": [{"here": datetime(2024, 1, 1, 9), "utc": datetime(2024, 1, 1, tzinfo=timezone.utc)}]})
    query = f"SELECT s.here = s.utc FROM read_parquet('{path}', columns => 's STRUCT(here timestamptz, utc timestamptz)')"
    with lake.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        assert connection.execute(query).fetchall() == [(True,)]


def test_a_declared_column_finds_its_folders_whatever_their_case(lake, table, tmp_path):
    write(tmp_path / "in/Year=2024/a.parquet", {"Id": [1]})
    lake.query(f"CREATE EXTERNAL TABLE {table} (Id bigint, Year int) LOCATION '{tmp_path}/in'")
    assert lake.query(f"SELECT Id, Year FROM {table}") == [(1, 2024)]


def test_a_declared_column_is_found_in_every_file_whatever_its_case(lake, tmp_path):
    write(tmp_path / "in/a.parquet", {"ID": [1]})
    write(tmp_path / "in/b.parquet", {"Id": [2]})
    assert lake.query(f"SELECT id FROM read_parquet('{tmp_path}/in', columns => 'id bigint') ORDER BY 1") == [(1,), (2,)]


def test_a_declared_member_of_a_struct_is_found_whatever_its_case(lake, tmp_path):
    file = write(tmp_path / "a.parquet", {"Address": [{"City": "Kiel"}]})
    assert lake.query(f"SELECT Address.City FROM read_parquet('{file}', columns => 'Address STRUCT(City text)')") == [("Kiel",)]


@pytest.mark.parametrize("name, content", [("b.csv", "id;v\n2;b\n3;c\n"), ("b.tsv", "id\tv\n2\tb\n3\tc\n"),
                                           ("b.json", '{"id":2,"v":"b"}\n{"id":3,"v":"c"}\n')], ids=["semicolons", "tabs", "json"])
def test_a_file_that_is_not_laid_out_as_the_first_is_read_rightly_or_refused(lake, tmp_path, name, content):
    write(tmp_path / "in/a.csv", "id,v\n1,a\n")
    assert lake.query(f"SELECT id, v FROM '{write(tmp_path / 'in' / name, content)}' ORDER BY id") == [(2, "b"), (3, "c")]
    assert answer(lake, f"SELECT id, v FROM '{tmp_path}/in' ORDER BY id") in (REFUSED, [(1, "a"), (2, "b"), (3, "c")])


def test_a_tsv_file_is_cut_at_its_tabs(lake, tmp_path):
    file = write(tmp_path / "a.tsv", "last, first\tage\nDoe, Jane\t40\n")
    assert lake.query(f"SELECT * FROM '{file}'") == [("Doe, Jane", 40)]


@pytest.mark.parametrize("value, declared", [("NaN", "float8"), ("-Infinity", "real"), ("24:00:00", "time"), (r"\x00ff", "bytea")])
def test_a_json_export_holds_the_values_of_its_query(lake, tmp_path, value, declared):
    file = tmp_path / "out.json"
    if answer(lake, f"COPY (SELECT '{value}'::{declared} AS v) TO '{file}'") != REFUSED:
        assert lake.value(f"SELECT v::text FROM read_json('{file}', columns => 'v {declared}')") == value, file.read_text()


def test_a_json_export_holds_uuids_in_an_array_as_text(lake, tmp_path):
    file = tmp_path / "out.json"
    if answer(lake, f"COPY (SELECT ARRAY['{UUID}'::uuid] AS v) TO '{file}'") != REFUSED:
        assert json.loads(file.read_text()) == {"v": [UUID]}


def test_a_csv_export_of_one_column_keeps_null_apart_from_an_empty_string(lake, table, tmp_path):
    lake.query(f"COPY (SELECT v FROM (VALUES (1, NULL), (2, ''), (3, 'a')) AS t (id, v) ORDER BY id) TO '{tmp_path}/out.csv'")
    lake.query(f"CREATE TABLE {table} (v text)")
    with lake.connect() as connection, connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER)") as copy:
        copy.write((tmp_path / "out.csv").read_bytes())
    assert lake.query(f"SELECT v FROM {table} ORDER BY v") == [("",), ("a",), (None,)]


def test_a_csv_export_is_read_back_with_the_same_word_for_null(lake, tmp_path):
    """NA is Namibia. The export quotes it, so that it is not null."""
    lake.query(f"COPY (SELECT * FROM (VALUES (1, NULL), (2, 'NA')) AS t (id, country)) TO '{tmp_path}/out.csv' (NULL 'NA')")
    assert lake.query(f"SELECT * FROM read_csv('{tmp_path}/out.csv', null => 'NA') ORDER BY id") == [(1, None), (2, "NA")]


@pytest.mark.parametrize("has_index", [False, True])
def test_a_page_index_of_another_type_hides_no_row(lake, tmp_path, has_index):
    """One file among many has its numbers as text, and is not in the sample. Without an index, that is an error."""
    for number in range(300):
        file = write(tmp_path / f"in/{number:03}.parquet", {"v": ["10", "5", "9"] if number == 1 else [0]}, write_page_index=has_index)
        os.utime(file, (1_700_000_000 + number,) * 2)
    assert answer(lake, f"SELECT count(*) FROM '{tmp_path}/in' WHERE v = 5") in (REFUSED, [(1,)])


def test_a_line_of_three_zero_bytes_does_not_end_a_csv_file(lake, tmp_path):
    file = write(tmp_path / "a.csv", "id,v\n1,a\n\0\0\0\n2,b\n3,c\n")
    assert answer(lake, f"SELECT max(v) FROM '{file}'") in (REFUSED, [("c",)])


def test_a_pattern_that_names_one_hidden_folder_does_not_open_all_others(lake, tmp_path):
    write(tmp_path / "a/_raw/part.csv", "id\n1\n")
    write(tmp_path / "a/_raw/_temporary/0/part.csv", "id\n1\n")
    assert lake.query(f"SELECT id FROM '{tmp_path}/a/_raw/**'") == [(1,)]
    assert lake.query(f"SELECT id FROM '{tmp_path}/*/_raw/**'") == [(1,)]


def test_a_hidden_file_with_an_equals_sign_is_passed_over(lake, tmp_path):
    """This is how rsync names a file until it is complete."""
    write(tmp_path / "in/day=1.csv", "id\n1\n2\n")
    write(tmp_path / "in/.day=1.csv.Xy12Ab", "id\n1\n")
    assert lake.query(f"SELECT id FROM read_csv('{tmp_path}/in') ORDER BY id") == [(1,), (2,)]


def test_an_escape_before_an_ordinary_letter_is_kept(lake, table, tmp_path):
    """As in PostgreSQL, and in our own COPY."""
    file = write(tmp_path / "a.csv", 'id,path\n1,"C:\\data\\new, old"\n')
    lake.query(f"CREATE TABLE {table} (id int, path text)")
    with lake.connect() as connection, connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER, ESCAPE '\\')") as copy:
        copy.write(file.read_bytes())
    assert lake.value(f"SELECT path FROM {table}") == "C:\\data\\new, old"
    assert lake.query(f"SELECT path FROM read_csv('{file}', escape => '\\')") == [("C:\\data\\new, old",)]


@pytest.mark.parametrize("name", ["a.csv", "a.parquet"])
def test_two_columns_of_one_name_do_not_become_one(lake, tmp_path, name):
    """The CSV file's second column has no name, and is given that of the first."""
    content = "column2,,c\n1,2,3\n" if name == "a.csv" else pa.table([[1], [2], [3]], names=["a", "a", "c"])
    assert answer(lake, f"SELECT * FROM '{write(tmp_path / name, content)}'") in (REFUSED, [(1, 2, 3)])


@pytest.mark.parametrize("late", ['"00501"', "1.5", "[1]", "true"])
def test_a_json_value_past_the_sample_must_be_of_the_kind_that_was_inferred(lake, tmp_path, late):
    file = write(tmp_path / "a.json", '{"v": {"n": 1}}\n' * 40_000 + '{"v": {"n": %s}}\n' % late)
    assert answer(lake, f"SELECT sum(v.n) FROM '{file}'") == REFUSED


@pytest.mark.parametrize("name, text, option, values", [
    ("a.csv", 'id,s\n1,"say \\"hi\\" now"\n', "escape => '\\'", ['say "hi" now']),
    ("a.tsv", 'id\ts\n1\t"Weird Al" Yankovic\n', "quote => ''", ['"Weird Al" Yankovic']),
    ("a.tsv", 'id\ts\n1\t"Cut off\n2\tplain\n3\t"Another\n', "quote => ''", ['"Cut off', "plain", '"Another']),
], ids=["backslashes", "a quoted word", "two stray quotes"])
def test_text_after_a_closing_quote_is_not_read_as_another_value(lake, table, tmp_path, name, text, option, values):
    file = write(tmp_path / name, text)
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match="line 2 has text after a closing quote"):
        lake.query(f"SELECT s FROM '{file}'")
    assert "line 2 has text after a closing quote" in lake.command("load", "--server", lake.http_url, table, file).stderr
    assert [value for value, in lake.query(f"SELECT s FROM read_csv('{file}', {option}) ORDER BY id")] == values


def test_a_json_key_past_the_sample_is_not_cut_from_what_is_read_whole(lake, tmp_path):
    usual = '{"id": 1, "v": {"n": 1}, "items": [{"n": 1}]}\n' * 20_000
    file = write(tmp_path / "a.json", usual + '{"id": 2, "v": {"n": 1, "late": 2}, "items": [{"n": 1, "late": 2}]}\n')
    for column in "v", "items":
        with pytest.raises(psycopg.errors.InvalidTextRepresentation, match='key "late"'):
            lake.query(f"SELECT {column} FROM '{file}' WHERE id = 2")
    parts = "sum(id), sum(v.n), count(*) FILTER (WHERE v IS NOT NULL), sum(items[1].n), sum(cardinality(items))"
    assert lake.query(f"SELECT {parts} FROM '{file}'") == [(20_002, *[20_001] * 4)]
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match='key "late"'):
        lake.query(f"SELECT items[1] FROM '{file}' WHERE id = 2")
    assert lake.value(f"SELECT v->>'late' FROM read_json('{file}', columns => 'id int, v jsonb') WHERE id = 2") == "2"

    file = write(tmp_path / "b.json", '{"id": 1, "v": {"n": 1, "m": 1}}\n' * 20_000 + '{"id": 2, "v": {"n": 1, "late": null}, "late": 2}\n')
    assert lake.query(f"SELECT sum(v.n) FROM read_json('{file}', union_by_name => true)") == [(20_001,)]
    assert lake.query(f"SELECT count(DISTINCT filename), sum(id) FROM read_json('{file}', union_by_name => true, filename => true)") == [(1, 20_002)]
    assert lake.value(f"SELECT count(DISTINCT v) FROM '{file}'") == 2
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match='key "late"'):
        lake.query(f"SELECT * FROM read_json('{file}', union_by_name => true) WHERE id = 2")


def test_a_star_does_not_leave_out_a_key_of_a_json_line_past_the_sample(lake, table, tmp_path):
    write(tmp_path / "day=1/a.json", '{"id": 1}\n' * 60_000 + '{"id": 2, "late": "kept"}\n')
    files = f"'{tmp_path}'"
    lake.query(f"CREATE VIEW {table}_view AS SELECT * FROM {files}")
    for statement in ("SELECT * FROM {} WHERE id = 2", "SELECT f.* FROM (SELECT * FROM {}) f", f"CREATE TABLE {table} AS SELECT * FROM {{}}",
                      "WITH f AS (SELECT * FROM {}) TABLE f UNION TABLE f", f"TABLE {table}_view", "SELECT * EXCLUDE (day) FROM {}",
                      "SELECT max(to_json(f)::text) FROM {} f", "SELECT count(*) FROM (SELECT DISTINCT * FROM {}) f"):
        with pytest.raises(psycopg.errors.InvalidTextRepresentation, match='key "late"'):
            lake.query(statement.format(files))
    lake.query(f"DROP VIEW {table}_view")
    for named in f"SELECT id, day FROM {files}", f"SELECT * FROM read_json({files}, columns => 'id int')":
        assert lake.query(f"SELECT * FROM ({named}) named WHERE id = 2") == [(2, 1)]
    assert lake.query(f"SELECT count(*), sum(id), sum(day) FROM {files}") == [(60_001, 60_002, 60_001)]


def test_a_duration_in_parquet_is_refused_unless_it_is_left_out_or_declared(lake, tmp_path):
    for unit in "us", "ns":
        waits = pa.array([5], pa.duration("s")).cast(pa.duration(unit))
        write(tmp_path / f"{unit}.parquet", {"ids": pa.array([[1]], pa.large_list(pa.int64())), "wait": waits, "id": [1],
                                             "trip": pa.StructArray.from_arrays([pa.array([2]), waits], ["stops", "wait"])})
    for query in "SELECT count(DISTINCT wait) FROM {}", "SELECT max(wait) FROM {}", "SELECT id FROM {} WHERE wait = 5", "SELECT trip FROM {}":
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="holds a duration"):
            lake.query(query.format(f"'{tmp_path}'"))
    assert lake.query(f"SELECT count(*), sum(id), sum(ids[1]), sum(trip.stops) FROM '{tmp_path}'") == [(2, 2, 2, 4)]
    assert lake.value(f"SELECT wait FROM read_parquet('{tmp_path}/us.parquet', columns => 'wait bigint')") == 5_000_000


def test_a_variant_in_parquet_may_be_declared_as_jsonb(lake, tmp_path):
    with duckdb.connect() as writer:
        writer.execute(f"COPY (SELECT {{'b': [1, 2], 'a': 'x'}}::variant AS v) TO '{tmp_path}/a.parquet'")
    assert lake.query(f"SELECT v::text FROM read_parquet('{tmp_path}', columns => 'v jsonb')") == [('{"a": "x", "b": [1, 2]}',)]
    write(tmp_path / "a.parquet", {"v": [{"a": "x"}]})
    assert answer(lake, f"SELECT v::text FROM read_parquet('{tmp_path}', columns => 'v jsonb')") == REFUSED


def test_a_variant_in_parquet_is_refused_unless_it_is_left_out(lake, tmp_path):
    with duckdb.connect() as writer:
        writer.execute(f"COPY (SELECT 1 AS id, 7::variant AS v) TO '{tmp_path}/a.parquet'")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match='"v" holds a variant'):
        lake.query(f"SELECT v::text FROM '{tmp_path}/a.parquet'")
    assert lake.query(f"SELECT * EXCLUDE (v) FROM '{tmp_path}/a.parquet'") == [(1,)]


def test_the_keys_of_json_objects_are_found_whatever_their_case(lake, tmp_path):
    file = write(tmp_path / "a.json", '{"ID": 1, "At": {"City": "Kiel"}}\n{"Id": 2, "id": 3}\n')
    query = f"SELECT id, at.city FROM read_json('{file}', columns => 'id int, at STRUCT(city text)') ORDER BY id"
    assert lake.query(query) == [(1, "Kiel"), (3, None)]


@pytest.mark.parametrize("folder", ["the user named", "was renamed"])
def test_a_filter_finds_an_exported_file_whose_folder_does_not_come_from_its_rows(lake, tmp_path, folder):
    lake.query(f"COPY (SELECT n, n AS k FROM generate_series(101, 399) AS s(n)) TO '{tmp_path}/out' (PARTITION_BY (k))")
    if folder == "was renamed":
        lake.query(f"COPY (SELECT 7 AS n, 7 AS k) TO '{tmp_path}/out' (PARTITION_BY (k), APPEND)")
        (tmp_path / "out/k=7").rename(tmp_path / "out/k=1010")
    else:
        lake.query(f"COPY (SELECT 7 AS n, 7 AS k) TO '{tmp_path}/out/k=1010'")
    # It is neither new nor first, and so outside the sample.
    os.utime(next((tmp_path / "out/k=1010").glob("*.parquet")), (1_700_000_000,) * 2)
    assert lake.query(f"SELECT n FROM '{tmp_path}/out' WHERE k = 7") == [(7,)]


def test_the_folders_of_an_export_still_rule_out_its_files(lake, tmp_path):
    lake.query(f"COPY (SELECT n, n AS k FROM generate_series(100, 399) AS s(n)) TO '{tmp_path}/out' (PARTITION_BY (k))")
    [file] = (tmp_path / "out/k=101").iterdir()
    os.utime(write(file, "not Parquet"), (0, 0))
    assert lake.value(f"SELECT n FROM '{tmp_path}/out' WHERE k = 102") == 102


def test_a_local_file_whose_name_ends_in_a_hash_and_a_number_is_not_passed_over(lake, tmp_path):
    write(tmp_path / "in/batch", "id\n1\n")
    write(tmp_path / "in/batch#2", "id\n2\n")
    assert answer(lake, f"SELECT id FROM read_csv('{tmp_path}/in') ORDER BY id") in (REFUSED, [(1,), (2,)])


def test_a_link_whose_target_is_missing_is_not_passed_over(lake, tmp_path):
    write(tmp_path / "in/a.csv", "id\n1\n")
    for name in "b.csv", ".#a.csv":
        (tmp_path / "in" / name).symlink_to(tmp_path / "unmounted/b.csv")
    for url in "in", "in/*.csv":
        for options in "", ", columns => 'id int'":
            with pytest.raises(psycopg.Error, match="b.csv"):
                lake.query(f"SELECT id FROM read_csv('{tmp_path}/{url}'{options})")
    assert lake.query(f"SELECT id FROM '{tmp_path}/in/a*.csv'") == [(1,)]
    write(tmp_path / "unmounted/b.csv", "id\n2\n")
    assert lake.query(f"SELECT id FROM '{tmp_path}/in' ORDER BY id") == [(1,), (2,)]


@pytest.mark.parametrize("url", ["", "/*/*.csv", "/k=*/a.csv", "/**/*.csv"])
def test_a_link_to_a_folder_that_is_missing_is_not_passed_over(lake, tmp_path, url):
    write(tmp_path / "in/k=1/a.csv", "id\n1\n")
    (tmp_path / "in/k=2").symlink_to(tmp_path / "unmounted")
    (tmp_path / "in/.hidden").symlink_to(tmp_path / "missing")
    total = f"SELECT sum(id) FROM read_csv('{tmp_path}/in{url}')"
    with pytest.raises(psycopg.Error, match="k=2"):
        lake.query(total)
    assert lake.value(f"SELECT sum(id) FROM read_csv('{tmp_path}/in/*1/*.csv')") == 1
    write(tmp_path / "unmounted/a.csv", "id\n10\n")
    assert lake.value(total) == 11


@pytest.mark.parametrize("name, url", [("report{}.csv", "report{}.csv"), ("out{}/a.csv", "out{}/*.csv"), ("out{}/a.csv", "out{}")])
def test_a_name_with_brackets_is_not_taken_for_the_name_that_they_match(lake, tmp_path, name, url):
    write(tmp_path / name.format("1"), "id\n1\n")
    write(tmp_path / name.format("[1]"), "id\n2\n")
    with pytest.raises(psycopg.Error, match="are wildcards") as refusal:
        lake.query(f"SELECT id FROM '{tmp_path}/{url.format('[1]')}'")
    assert lake.query(f"SELECT id FROM '{refusal.value.diag.message_hint.split()[-1]}'") == [(2,)]
    assert lake.query(f"SELECT id FROM '{tmp_path}/{name.format('[0-9]')}'") == [(1,)]


@pytest.mark.parametrize("key", [".k", "_k"])
def test_an_export_is_read_back_whatever_its_partition_column_begins_with(lake, tmp_path, key):
    lake.query(f"""COPY (SELECT 1 AS n, 2 AS "{key}") TO '{tmp_path}/out' (PARTITION_BY ("{key}"))""")
    assert lake.query(f"""SELECT n, "{key}" FROM '{tmp_path}/out'""") == [(1, 2)]


@pytest.mark.parametrize("layout", [{}, {"use_deprecated_int96_timestamps": True}, {"use_deprecated_int96_timestamps": True, "use_dictionary": False}],
                         ids=["64 bits", "96 bits", "96 bits without a dictionary"])
def test_nanoseconds_are_dropped_only_from_a_column_whose_type_is_declared(lake, tmp_path, layout):
    fine, whole = (pa.array([nanoseconds, None], pa.timestamp("ns")) for nanoseconds in (1001, 1000))
    file = write(tmp_path / "a.parquet", {"fine": fine, "whole": whole, "nested": pa.StructArray.from_arrays([fine], ["at"])}, **layout)
    assert answer(lake, f"SELECT fine FROM '{file}'") == answer(lake, f"SELECT nested.at FROM '{file}'") == REFUSED
    for query in f"SELECT max(whole)::text FROM '{file}'", f"SELECT max(fine)::text FROM read_parquet('{file}', columns => 'fine timestamp')":
        assert lake.value(query) == "1970-01-01 00:00:00.000001"


@pytest.mark.parametrize("ending", ["csv", "parquet"])
def test_files_that_spell_a_name_in_different_cases_give_one_column(lake, tmp_path, ending):
    def put(name, row):
        text = ",".join(row) + "\n" + ",".join(map(str, row.values()))
        write(tmp_path / f"in/{name}.{ending}", text if ending == "csv" else pa.Table.from_pylist([row]))

    put("a", {"id": 1, "amount": 10, "p": 1, "P": 2})
    put("b", {"ID": 2, "Amount": 20, "P": 3})
    assert lake.query(f"SELECT * FROM '{tmp_path}/in' ORDER BY 1") == [(1, 10, 1, 2), (2, 20, None, 3)]


def test_a_quote_inside_a_name_hides_no_delimiter(lake, table, tmp_path):
    lake.load(table, file := write(tmp_path / "a.csv", 'a,size"\n1,5";;;\n'))
    for source in table, f"'{file}'":
        assert lake.query(f"SELECT * FROM {source}") == [(1, '5";;;')]


@pytest.mark.parametrize("text", ["\na;b\n1,5;2\n", "a;b\r1,5;2\r,,,,;\r", '"a\n";b\n1,5;2\n'], ids=["empty line", "returns", "break"])
def test_the_delimiter_is_that_of_the_first_record(lake, table, tmp_path, text):
    lake.load(table, file := write(tmp_path / "a.csv", text))
    for source in table, f"'{file}'":
        assert lake.query(f"SELECT * FROM {source} WHERE b = 2") == [("1,5", 2)]


def test_the_delimiter_is_not_guessed_from_a_file_that_is_empty(lake, tmp_path):
    write(tmp_path / "a.csv.gz", gzip.compress(b""))
    write(tmp_path / "b.csv.gz", gzip.compress(b"a;b\n1;2\n"))
    assert lake.query(f"SELECT * FROM '{tmp_path}'") == [(1, 2)]


@pytest.mark.parametrize("name, options", [
    ("a.csv", "APPEND"), ("a.csv", "DELIMITER '\"'"), ("a.csv", "NULL 'a,b'"), ("a.csv", "QUOTE ''"), ("folder", "PARTITION_BY (s)"),
])
def test_an_export_that_would_lose_rows_or_could_not_be_read_back_is_refused(lake, tmp_path, name, options):
    file = write(tmp_path / "a.csv", "n\n1\n")
    assert answer(lake, f"COPY (SELECT 2 AS n, {{'a': 1}} AS s) TO '{tmp_path}/{name}' ({options})") == REFUSED
    assert list(tmp_path.iterdir()) == [file] and file.read_text() == "n\n1\n"


@pytest.mark.parametrize("text, options, row", [
    ("'x;y;z',n\n'p;q;r',2\n", "quote => ''''", ("p;q;r", 2)),
    ('"a;b\n1;2\n', "quote => ''", (1, 2)),
    ('"a\\";;",b\n1,2\n', "escape => '\\'", (1, 2)),
])
def test_the_delimiter_is_guessed_with_the_quote_and_the_escape_that_were_given(lake, tmp_path, text, options, row):
    assert lake.query(f"SELECT * FROM read_csv('{write(tmp_path / 'a.csv', text)}', {options})") == [row]


def test_a_declared_column_is_filled_by_a_folder_at_any_height(lake, tmp_path):
    write(tmp_path / "n=old/year=2024/batch/a.parquet", {"n": [1]})
    write(tmp_path / "n=old/year=2024/batch/a.json", '{"n": 1}')
    for reader, name in ("parquet", "a.parquet"), ("json", "*.json"):
        files = f"read_{reader}('{tmp_path}/n=old/year=2024/batch/{name}', columns => 'n bigint, year int')"
        assert lake.query(f"SELECT * FROM {files} WHERE year = 2024") == [(1, 2024)]


def test_repeatable_read_sees_a_folder_as_it_was_at_the_first_statement_or_fails(lake, tmp_path):
    for folder in "exported", "changed":
        write(tmp_path / folder / "a.parquet", {"n": [1]})
    with lake.connect() as connection:
        connection.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM '{tmp_path}/exported' a, '{tmp_path}/changed' b")
        lake.query(f"COPY (SELECT 2 AS n) TO '{tmp_path}/exported' (APPEND)")
        connection.execute(f"COPY (SELECT 3 AS n) TO '{tmp_path}/exported' (APPEND)")
        write(tmp_path / "changed/a.parquet", {"n": [2]})
        assert connection.execute(f"SELECT n FROM '{tmp_path}/exported' ORDER BY n").fetchall() == [(1,), (3,)]
        with suppress(psycopg.errors.DataCorrupted):
            assert connection.execute(f"SELECT n FROM '{tmp_path}/changed'").fetchall() == [(1,)]
        connection.close()


@pytest.mark.parametrize("exports", [False, True])
def test_a_statement_that_is_described_first_meets_the_same_refusal_as_any_other(lake, tmp_path, exports):
    """A parameter without a type has the statement described."""
    file = write(tmp_path / "in/a.parquet", {"n": [1]})
    with lake.connect() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        if exports:
            connection.execute(f"COPY (SELECT 1 AS n) TO '{tmp_path}/out'")
        write(file, {"n": [2]})
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="first query"):
            connection.execute(f"SELECT n FROM '{file}' WHERE n > %s", ["0"])
        connection.close()


def test_repeatable_read_reads_a_folder_after_its_own_export_of_no_rows(lake, tmp_path):
    lake.query(f"COPY (SELECT 1 AS n) TO '{tmp_path}/out'")
    with lake.connect() as connection:
        connection.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM '{tmp_path}/out'")
        connection.execute(f"COPY (SELECT 2 AS n LIMIT 0) TO '{tmp_path}/out' (APPEND)")
        assert connection.execute(f"SELECT n FROM '{tmp_path}/out'").fetchall() == [(1,)]
        connection.close()


def test_declared_columns_follow_the_order_of_each_csv_files_header(lake, tmp_path):
    for name, text in {"a": "id,qty\n1,100\n", "b": "QTY,id\n200,2\n", "c": "id,amount\n3,300\n"}.items():
        write(tmp_path / f"{name}.csv", text)
    files = f"read_csv('{tmp_path}', columns => 'id int, qty int', header => true)"
    assert lake.query(f"SELECT id, qty FROM {files} ORDER BY id") == [(1, 100), (2, 200), (3, 300)]
    assert lake.value(f"SELECT sum(qty) FROM {files}") == 600
    assert lake.query(f"SELECT * FROM read_csv('{tmp_path}/b.csv', columns => 'x int, y int', header => true)") == [(200, 2)]
    write(tmp_path / "d.csv", "qty,key\n400,4\n")
    assert answer(lake, f"SELECT id FROM {files}") == REFUSED


def test_a_key_of_a_json_line_past_the_sample_is_not_left_out_under_a_limit(lake, tmp_path):
    file = write(tmp_path / "a.json", USUAL_LINES + '{"id": 2, "late": "kept"}\n')
    rows = answer(lake, f"SELECT * FROM '{file}' WHERE id = 2 LIMIT 1")
    assert rows == REFUSED or "kept" in rows[0]


@pytest.mark.parametrize("sql", [
    "WITH x AS (SELECT * FROM '{}') SELECT id FROM x", "SELECT count(*) FROM (SELECT * FROM '{}') x",
    "SELECT 1 WHERE EXISTS (SELECT * FROM '{}' WHERE id = 1)", """SELECT * EXCLUDE ("Name", "ID") FROM '{}'"""])
def test_some_columns_of_a_star_over_json_can_be_read(lake, tmp_path, sql):
    assert lake.query(sql.format(write(tmp_path / "a.json", '{"id": 1, "Name": "x", "ID": 2}\n'))) == [(1,)]


def test_a_json_key_past_the_sample_fails_only_a_star_over_an_external_table(lake, table, tmp_path):
    file = write(tmp_path / "a.json", USUAL_LINES + '{"id": 2, "late": "kept"}\n')
    lake.query(f"CREATE EXTERNAL TABLE {table} LOCATION '{file}'")
    assert lake.value(f"SELECT count(*) FROM {table}") == 20_001
    assert lake.query(f"SELECT max(id), count(items) FROM {table}") == [(2, 20_000)]
    for star in "*", "* EXCLUDE (items)", "to_json(t)":
        with pytest.raises(psycopg.errors.InvalidTextRepresentation, match='key "late"'):
            lake.query(f"SELECT {star} FROM {table} t WHERE id = 2")


def test_a_json_key_past_the_sample_does_not_fail_a_query_of_another_member_of_unnested_objects(lake, tmp_path):
    file = write(tmp_path / "a.json", USUAL_LINES + '{"id": 2, "items": [{"n": 1, "late": 2}]}\n')
    assert lake.value(f"SELECT sum((item).n) FROM (SELECT unnest(items) AS item FROM '{file}') unnested") == 20_001


def test_a_file_of_uuids_can_be_read_outside_a_sample_of_their_exports(lake, tmp_path):
    os.utime(write(tmp_path / "101.parquet", {"key": pa.array([bytes(16)], pa.uuid())}), (0, 0))
    for number in set(range(300)) - {101}:
        write(tmp_path / f"{number:03}.parquet", {"key": ["0" * 32]})
    assert answer(lake, f"SELECT count(key) FROM '{tmp_path}'") == [(300,)]
    assert lake.value(f"SELECT count(*) FROM '{tmp_path}' WHERE key = '00000000-0000-0000-0000-000000000000'") == 1


def test_loaded_durations_are_equal_whatever_their_units(lake, table, tmp_path):
    for unit in "us", "ns":
        write(tmp_path / f"waits/{unit}.parquet", {"wait": pa.array([timedelta(seconds=5)], pa.duration(unit))})
    assert not is_loaded(lake, table, tmp_path / "waits") or lake.value(f"SELECT count(DISTINCT wait) FROM {table}") == 1


def test_a_load_decodes_or_refuses_a_variant(lake, table, tmp_path):
    with duckdb.connect() as writer:
        writer.execute(f"COPY (SELECT 7::variant AS v) TO '{tmp_path}/a.parquet'")
    assert not is_loaded(lake, table, tmp_path / "a.parquet") or lake.value(f"SELECT v::text FROM {table}") == "7"


def test_a_merge_from_a_text_file_keeps_the_cents_of_an_amount(lake, table, tmp_path):
    file = write(tmp_path / "a.csv", "k,v\n1,12345678901234.56\n")
    lake.query(f"CREATE TABLE {table} (k bigint, v numeric(18, 2))")
    lake.query(f"MERGE INTO {table} t USING '{file}' s ON s.k = t.k WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.v)")
    assert lake.value(f"SELECT v::text FROM {table}") == "12345678901234.56"


def test_a_duration_in_a_list_of_structs_does_not_fail_a_query_of_another_member(lake, tmp_path):
    file = write(tmp_path / "a.parquet", {"trips": [[{"stops": 2, "wait": timedelta(seconds=5)}]]})
    assert lake.value(f"SELECT trips[1].stops FROM '{file}'") == 2


@pytest.mark.parametrize("sign", "|;\t")
def test_an_export_of_one_column_whose_values_hold_other_delimiters_is_read_back_whole(lake, tmp_path, sign):
    values = ["red", "blue", sign.join("SML"), sign.join(["38", "40", "42"])]
    rows = ", ".join(f"('{value}')" for value in values)
    lake.query(f"COPY (SELECT * FROM (VALUES {rows}) v(sizes)) TO '{tmp_path}/out.csv'")
    assert lake.query(f"SELECT * FROM '{tmp_path}/out.csv'") == [(value,) for value in values]


def test_an_export_keeps_leading_spaces(lake, tmp_path):
    lake.query(f"COPY (VALUES (1, ' a'), (2, '  b'), (3, ' ')) TO '{tmp_path}/out.csv' (HEADER false)")
    found = lake.query(f"SELECT * FROM read_csv('{tmp_path}/out.csv', header => false, columns => 'n int, s text')")
    assert found == [(1, " a"), (2, "  b"), (3, " ")]


@pytest.mark.parametrize("ending, lacking, holding", [
    ("csv", "n\n1\n", "n,k\n2,8\n"), ("json", '{"n": 1}', '{"n": 2, "k": 8}'), ("parquet", {"n": [1]}, {"n": [2], "k": [8]}),
])
def test_a_folders_code_is_not_made_a_number_because_another_file_holds_one(lake, tmp_path, ending, lacking, holding):
    write(tmp_path / f"k=08/a.{ending}", holding)
    assert lake.query(f"SELECT k FROM '{tmp_path}'") == [(8,)]
    write(tmp_path / f"k=007/a.{ending}", lacking)
    assert lake.value(f"SELECT sum(n) FROM '{tmp_path}'") == 3
    for condition in "true", "k = 8":
        with pytest.raises(psycopg.Error, match="text in the folders' names"):
            lake.query(f"SELECT k FROM '{tmp_path}' WHERE {condition}")
