"""A file gives the same rows and types whether it is loaded or queried in place, or both ways name what is wrong."""
# ruff: noqa: F811
import gzip
import json
from datetime import UTC, date, datetime
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from lake.files import REFUSED, answer, is_loaded, lake, table, write  # noqa: F401

CSV = 'id,depot,price,day\n1,Kiel,9.5,2024-01-31\n2,"Malmö, east",10.5,2024-02-13\n'
OBJECTS = [{"id": 1, "depot": "Kiel", "price": 9.5, "day": "2024-01-31"}, {"id": 2, "depot": "Malmö, east", "price": 10.5, "day": "2024-02-13"}]
LINES = "".join(json.dumps(row, ensure_ascii=False) + "\n" for row in OBJECTS)
USUAL = ("id int8, depot text, price float8, day date", [(1, "Kiel", 9.5, date(2024, 1, 31)), (2, "Malmö, east", 10.5, date(2024, 2, 13))])


def delimited(delimiter):
    return CSV.replace(",", delimiter).replace(f"ö{delimiter} ", "ö, ")


# Each has the content of one or more files, the columns, and the rows in order.
READ = {
    "plain.csv": (CSV, *USUAL),
    "crlf.csv": (CSV.replace("\n", "\r\n"), *USUAL),
    "cr.csv": (CSV.replace("\n", "\r"), *USUAL),
    "mark.csv": (CSV.encode("utf-8-sig"), *USUAL),
    "excel_unicode.txt": (delimited("\t").encode("utf-16"), *USUAL),
    "big_endian.CSV.GZ": (gzip.compress(f"\ufeff{CSV}".encode("utf-16-be")), *USUAL),
    "semicolons.csv": (delimited(";"), *USUAL),
    "spaces.csv": (delimited(", "), *USUAL),
    "sep.csv": ("\ufeffsep=:\r\n" + delimited(":"), *USUAL),
    "blank_lines.csv": ("\n \n" + CSV.replace("\n2,", "\n  \n\n2,") + "\n\n", *USUAL),
    "title.csv": ("Depots in 2024\n" + CSV, *USUAL),
    "padded_title.csv": ('"Depots, 2024",,,\nby price,,,\n,,,\n' + CSV, *USUAL),
    "title_and_semicolons.csv": ("Depots, 2024\n\n" + delimited(";"), *USUAL),
    "title_above_words.csv": ("Staff\n\nname,city\nAnn,Kiel\n", "name text, city text", [("Ann", "Kiel")]),
    "two_layouts.csv": (["id,v\n1,a\n", "Late\nV;id\nb;2\n"], "id int8, v text", [(1, "a"), (2, "b")]),
    "no_header.csv": (["1,Kiel\n2,Oslo\n", "3,Kiel\n"], "column1 int8, column2 text", [(1, "Kiel"), (2, "Oslo"), (3, "Kiel")]),
    "no_header_codes.csv": ("00501;1,5\n10115;2\n", "column1 text, column2 text", [("00501", "1,5"), ("10115", "2")]),
    "no_header_na.csv": ("1,NA\n2,5\n", "column1 int8, column2 text", [(1, "NA"), (2, "5")]),
    "years.csv": ("land,2023,2024\nDE,5,6\n", "land text, 2023 int8, 2024 int8", [("DE", 5, 6)]),
    "decades.csv": ("land,2020,2010,2000\nDE,5,6,7\n", "land text, 2020 int8, 2010 int8, 2000 int8", [("DE", 5, 6, 7)]),
    "months.csv": ("land,2024-01\nDE,5\n", "land text, 2024-01 int8", [("DE", 5)]),
    "names.csv": (",a ,a\n0,1,2\n", "column1 int8, a int8, a_3 int8", [(0, 1, 2)]),
    "one_column.csv": ("tags\na|b\nc|d\n", "tags text", [("a|b",), ("c|d",)]),
    "nulls.csv": ('id,s,n\n1,"",""\n2,, \n3, x , 4 \n', "id int8, s text, n int8", [(1, "", None), (2, None, None), (3, " x ", 4)]),
    "lookalikes.csv": ("zip,version,hash,day,local\n00501,1.9,12e3,2024-13-45,01/02/2024\n10115,1.10,4567,2024-01-01,03/04/2024\n",
                       "zip text, version text, hash text, day text, local text",
                       [("00501", "1.9", "12e3", "2024-13-45", "01/02/2024"), ("10115", "1.10", "4567", "2024-01-01", "03/04/2024")]),
    "infinity.csv": ("v\n10.50\n9.5\n-inf\n", "v float8", [(float("-inf"),), (9.5,), (10.5,)]),
    "long.csv": ("amount,ratio\n12345678901234.56,0.30000000000000004\n", "amount numeric, ratio float8", [(Decimal("12345678901234.56"), 0.1 + 0.2)]),
    "wider_later.csv": (["v\n1\n", "v\n2.5\n"], "v float8", [(1,), (2.5,)]),
    "lines.jsonl": (LINES, *USUAL),
    "utf16.json": (LINES.replace("\n", "\r\n").encode("utf-16"), *USUAL),
    "concatenated.json": (LINES.replace("\n", ""), *USUAL),
    "array.json": ("\ufeff" + json.dumps(OBJECTS, indent=2), *USUAL),
    "indented.json": ("\n".join(json.dumps(row, indent=2) for row in OBJECTS), *USUAL),
    "strings.json": ('{"at": "2024-01-01T08:00:00Z", "no": "2024-13-45", "zip": "10115", "days": ["2024-01-01"]}',
                     "at timestamptz, no text, zip text, days date[]", [(datetime(2024, 1, 1, 8, tzinfo=UTC), "2024-13-45", "10115", [date(2024, 1, 1)])]),
    "infinity.json": (json.dumps([{"v": 1}, {"v": float("inf")}]), "v float8", [(1,), (float("inf"),)]),
    "pandas.parquet": ([{"v": [5]}, {"V": [6.5, None]}], "v float8", [(5,), (6.5,), (None,)]),
    "integers.parquet": ([{"v": pa.array([5], pa.int32())}, {"v": [2**40]}], "v int8", [(5,), (2**40,)]),
    "decimals.parquet": ([{"v": [Decimal("1.125")]}, {"v": [Decimal("1000.5")]}], "v numeric(7,3)", [(Decimal("1.125"),), (Decimal("1000.5"),)]),
    "decimal_and_integer.parquet": ([{"v": [Decimal("0.5")]}, {"v": [2**63 - 1]}], "v numeric(20,1)", [(Decimal("0.5"),), (2**63 - 1,)]),
    "days.parquet": ([{"v": [date(2024, 1, 1)]}, {"v": [datetime(2024, 1, 1, 8)]}], "v timestamp", [(datetime(2024, 1, 1),), (datetime(2024, 1, 1, 8),)]),
    "lists.parquet": ([{"v": [None]}, {"v": [[1]]}, {"v": [[2.5]]}], "v float8[]", [([1],), ([2.5],), (None,)]),
}

# Each has the content, the cause, and the option that reads it to give this many rows.
DOUBTFUL = {
    "windows.csv": (CSV.encode("cp1252"), "line 3 is not UTF-8", "encoding => 'windows-1252'", "--encoding=windows-1252", 2),
    "unmarked.csv": (CSV.encode("utf-16-le"), "UTF-16", "encoding => 'utf-16'", "--encoding=utf16", 2),
    "details.csv": ("Exported,2024-01-01\nBy,Ann\n\n" + CSV, "line 4 looks like the header", "skip => 3", "--skip=3", 2),
    "title_or_header.csv": ("Staff,\nname,city\nAnn,Kiel\n", "line 2 looks like the header", "skip => 1", "--skip=1", 1),
    "year_or_number.csv": ("land,2023\nDE,5\n", "line 1 could be a header or a row", "header => true", "--header", 1),
    "numbered.csv": ("name,1,2,3\nAnn,5,0,7\n", "line 1 could be a header or a row", "header => true", "--header", 1),
    "repeated_word.csv": ("Kiel,DE\nBonn,DE\n", "line 1 could be a header or a row", "header => false", "--no-header", 2),
}


def result(lake, source):
    with lake.connect() as connection:
        cursor = connection.execute(f"SELECT * FROM {source} ORDER BY 1")
        return ", ".join(f"{column.name} {column.type_display}" for column in cursor.description), cursor.fetchall()


@pytest.mark.parametrize("name", READ)
def test_files_give_the_same_rows_and_types_both_ways(lake, table, tmp_path, name):
    contents, columns, rows = READ[name]
    for number, content in enumerate(contents if isinstance(contents, list) else [contents]):
        write(tmp_path / f"{number}{name}", content)
    assert result(lake, f"'{tmp_path}'") == (columns, rows)
    lake.load(table, tmp_path)
    assert result(lake, table) == (columns, rows)
    lake.query(f"TRUNCATE {table}")
    lake.load(table, tmp_path)
    assert result(lake, table) == (columns, rows)


@pytest.mark.parametrize("name", DOUBTFUL)
def test_a_doubtful_file_is_refused_both_ways_until_an_option_decides(lake, table, tmp_path, name):
    content, cause, option, flag, count = DOUBTFUL[name]
    file = write(tmp_path / name, content)
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match=cause):
        result(lake, f"'{file}'")
    assert cause in lake.command("load", "--server", lake.http_url, table, file).stderr
    lake.load(table, flag, file)
    assert result(lake, table) == result(lake, f"read_csv('{file}', {option})")
    assert lake.value(f"SELECT count(*) FROM {table}") == count


@pytest.mark.parametrize("names, kind", [(["1.1", "1.10"], "text"), (["2.10"], "text"), (["1", "1.0"], "text"), (["01", "2"], "text"),
                                         (["2024-02-30"], "text"), (["1.5", "2.5"], "float8"), (["2024-02-29"], "date")])
def test_folders_names_keep_their_values_both_ways(lake, table, tmp_path, names, kind):
    for number, name in enumerate(names):
        write(tmp_path / f"k={name}/a.parquet", {"n": [number]})
    lake.load(table, tmp_path)
    for source in table, f"'{tmp_path}'":
        assert result(lake, source)[0] == f"n int8, k {kind}"
        assert lake.value(f"SELECT array_agg(k::text ORDER BY n) FROM {source}") == names


def test_nested_json_and_nan_are_read_both_ways(lake, table, tmp_path):
    for name, text, query in [("a.json", '{"s": {"n": 10.5}}\n{"s": {"n": 9.5}}', "min((s).n)"), ("a.csv", "n\n10.5\nNaN\n9.5\n", "min(n)")]:
        lake.load(table, file := write(tmp_path / name, text))
        assert lake.value(f"SELECT {query} FROM {table}") == lake.value(f"SELECT {query} FROM '{file}'") == 9.5
        lake.query(f"DROP TABLE {table}")


@pytest.mark.parametrize("indent", [None, 1])
def test_a_json_array_that_is_too_large_for_one_part_is_read_whole(lake, table, tmp_path, indent):
    file = write(tmp_path / "a.json", json.dumps([{"n": n, "pad": "é}" * 200} for n in range(30_000)], indent=indent))
    lake.load(table, file)
    assert lake.value("SELECT total_files FROM system.table_versions WHERE table_name = %s", [table]) > 1
    for source in table, f"'{file}'":
        assert lake.query(f"SELECT count(*), sum(n) FROM {source}") == [(30_000, sum(range(30_000)))]


@pytest.mark.parametrize("text, declared, count", [
    ("1,Kiel\n2,Oslo\n", "id int, depot text", 2), ("1,Kiel\n", "id text, depot text", 1), ("yes,Kiel\n", "ok boolean, depot text", 1),
    ("Ann,Kiel\nBob,Oslo\n", "name text, depot text", None), ("1,soon\n2,2024-01-01\n", "id int, day date", None),
    ("Ann,\nBob,none yet\nCy,5\n", "name text, score text", None),
    ("1,error\n2,fine\n", "id int, error text", None), ("Ann,555-1234\nBob,12345\n", "name text, phone text", None),
])
def test_declared_columns_lose_no_first_row(lake, table, tmp_path, text, declared, count):
    file = write(tmp_path / "a.csv", text)
    assert answer(lake, f"SELECT count(*) FROM read_csv('{file}', columns => '{declared}')") == ([(count,)] if count else REFUSED)
    lake.query(f"CREATE TABLE {table} ({declared})")
    assert is_loaded(lake, table, file) == bool(count)
    assert lake.value(f"SELECT count(*) FROM {table}") == (count or 0)


@pytest.mark.parametrize("first, second", [(1, "one"), (0.5, 2**53 + 1), ([0.5], [2**53 + 1])])
def test_a_column_that_no_type_holds_fails_only_its_readers(lake, table, tmp_path, first, second):
    write(tmp_path / "a.parquet", {"id": [1], "v": [first]})
    write(tmp_path / "b.parquet", {"id": [2], "v": [second]})
    assert lake.value(f"SELECT sum(id) FROM '{tmp_path}'") == 3
    with pytest.raises(psycopg.errors.DatatypeMismatch, match='column "v" is .* in .*b.parquet'):
        lake.query(f"SELECT v FROM '{tmp_path}'")
    refusal = lake.command("load", "--server", lake.http_url, table, tmp_path).stderr
    assert "b.parquet" in refusal and 'column "v"' in refusal


@pytest.mark.parametrize("first, second", [(5, 6.5), (5, Decimal("6.5")), (Decimal("5.1"), 6.5), (date(2024, 1, 1), datetime(2024, 1, 2, 8))])
def test_a_filter_finds_the_rows_of_a_file_that_has_another_type(lake, tmp_path, first, second):
    for name, value in ("a", first), ("b", second):
        write(tmp_path / f"{name}.parquet", {"v": [value] * 100}, write_page_index=True)
    for condition in f"v = '{first}'", f"v < '{second}'", f"v IN (SELECT min(v) FROM '{tmp_path}')":
        assert lake.value(f"SELECT count(*) FROM '{tmp_path}' WHERE {condition}") == 100


@pytest.mark.parametrize("query", ["SELECT (s).at FROM {0}", "SELECT (s).at FROM (SELECT s FROM {0} UNION ALL SELECT s FROM {0}) u",
                                   "WITH c AS MATERIALIZED (SELECT s FROM {0}) SELECT (a.s).at FROM c a, c b WHERE (b.s).n = 2"])
def test_members_are_followed_through_a_query_in_any_time_zone(lake, tmp_path, query):
    usual = '{"s": {"at": "2024-01-01T00:00:00Z", "n": 1}}\n'
    file = write(tmp_path / "a.json", usual * 20_000 + usual.replace("1}", '2, "late": 1}'))
    with lake.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        found = connection.execute(f"SELECT DISTINCT at::text FROM ({query.format(repr(str(file)))}) q").fetchall()
    assert found == [("2024-01-01 09:00:00+09",)]


@pytest.mark.parametrize("first, is_read", [("1.5", False), ("1.5e-7", True), ("1.2345678901234567", True)])
def test_a_long_fraction_after_the_sample_fits_only_a_column_that_it_would_not_have_changed(lake, tmp_path, first, is_read):
    file = write(tmp_path / "a.csv", f"v\n{first}\n" + "1.5\n" * 200_000 + "12345678901234.56\n")
    assert answer(lake, f"SELECT max(v)::text FROM '{file}'") == ([("12345678901234.56",)] if is_read else REFUSED)
