"""An export is read back unchanged, and CSV that could mean two things is refused."""
import os
import random

import psycopg
import pyarrow.csv
import pytest
from lake.files import is_loaded, lake, table, write  # noqa: F401

SEEDS = range(*map(int, os.environ.get("EXPORT_RUNS", "0:4").split(":")))
NULLS = ["", "", "-1", "NA", "\\N", "0", "t", "2024-01-31"]
TEXTS = [*NULLS, " ", "  b", " a", "a ", "S|M|L", "38|40|42", "a;b;c", "1;2;3", "a,b", "\t", '"', "'", "\\", "\\.", 'x\\"y', "a\nb", "\r",
         "\r\n", "\ufeffa", "sep=;", "# note", "007", "red", "blue", "Kiel", "é", "[1]"]
VALUES = {"text": TEXTS, "bigint": ["-1", "0", "7", "2024"], "boolean": ["t", "f"], "date": ["2024-01-31", "1999-12-31"],
          "double precision": ["-1", "0", "0.1", "NaN", "1e300"], "numeric(9, 2)": ["-1", "1.10"], "bytea": ["", "\\x2c22"]}
NAMES = ["fruit", "shade", "Kiel", "id", "2023", "2024", "a b", "x|y"]


def literal(text):
    return "NULL" if text is None else "'" + text.replace("'", "''") + "'"


def random_rows(chance, types):
    """Each column draws on few values, so that whole columns of odd ones are common."""
    pools = [chance.choices([None] * (1 + len(VALUES[kind]) // 5) + VALUES[kind], k=chance.randint(1, 4)) for kind in types]
    rows = [", ".join(f"{literal(chance.choice(pool))}::{kind}" for pool, kind in zip(pools, types, strict=True))
            for _ in range(chance.choice([1, 2, 3, 5, 40]))]
    return "VALUES " + ", ".join(f"({row})" for row in rows)


@pytest.mark.parametrize("seed", SEEDS)
def test_random_exports_are_read_back_with_their_options(lake, tmp_path, seed):  # noqa: F811
    """`EXPORT_RUNS=0:100` tries more seeds."""
    chance = random.Random(seed)
    choices = {"header": ["true", "false", "false"], "delimiter": ",;\t| :", "quote": "\"'", "escape": "\\\"", "null": NULLS}
    for number in range(100):
        types = chance.choices(["text"] * 5 + list(VALUES), k=chance.choice([1, 1, 2, 3]))
        names = [f'"{name}"' for name in chance.sample(NAMES, len(types))]
        options = {name: literal(chance.choice(values)) for name, values in choices.items() if chance.random() < 0.5}
        options["format"] = "'csv'"
        query = f"SELECT * FROM ({random_rows(chance, types)}) v({', '.join(names)})"
        path = tmp_path / f"{number}.csv"
        lake.query(f"COPY ({query}) TO '{path}' ({', '.join(f'{name} {value}' for name, value in options.items())})")
        options["columns"] = literal(", ".join(map(" ".join, zip(names, types, strict=True))))
        reading = ", ".join(f'"{name}" => {value}' for name, value in options.items())
        try:
            found = lake.query(f"SELECT * FROM read_csv('{path}', {reading})")
        except psycopg.Error as error:
            found = error
        assert repr(found) == repr(lake.query(query)), (reading, path.read_bytes())


@pytest.mark.parametrize("names, rows", [
    ("fruit, shade", [("apple", "red"), ("pear", "green")]), ("red", [("red",), ("blue",)]), ('"7", "3"', [(6, 4), (8, 2)]),
    ('"Sales Rep", "Sales Territory"', [("Ann Lee", "North"), ("Bob Roe", "South")]), ('"Sales Rep", "Sales Territory"', [("Ann", "North")] * 10),
    ('"Sales Rep"', [("Ann",), ("Bob",)]), ('"Sales Rep", "Home Base"', [("Ann", "Kiel")]), ('"#12"', [(13,), (14,)]),
    ('"x|y"', [("red",)]), ('"Lee, Ann"', [("red",)]), ('shop, "2024"', [("Kiel", 5)]),
])
def test_an_exports_header_is_known_without_an_option(lake, tmp_path, names, rows):  # noqa: F811
    values = ", ".join(f"({', '.join(map(repr, row))})" for row in rows)
    lake.query(f"COPY (SELECT * FROM (VALUES {values}) v({names})) TO '{tmp_path}/a.csv'")
    assert lake.query(f"SELECT {names} FROM '{tmp_path}/a.csv'") == rows


@pytest.mark.parametrize("text, options, rows", [
    ("\n\n\n", "header => false, columns => 's text'", [(None,)] * 3),
    ('n,b\n1,-1\n2,"-1"\n', "nullstr => '-1'", [(1, None), (2, -1)]),
    ('"n","b"\n"1","5"\n"2","-1"\n', "nullstr => '-1'", [(1, 5), (2, None)]),
    ('n,b\n1,5\n2,"NA"\n', "nullstr => 'NA', columns => 'n int, b int'", [(1, 5), (2, None)]),
])
def test_nulls_are_told_from_values(lake, tmp_path, text, options, rows):  # noqa: F811
    assert lake.query(f"SELECT * FROM read_csv('{write(tmp_path / 'a.csv', text)}', {options})") == rows


@pytest.mark.parametrize("text, option, rows", [
    ("sizes\nred\nblue\nS|M|L\n38|40|42\n", "skip => 0", [("red",), ("blue",), ("S|M|L",), ("38|40|42",)]),
    ("1, a\n2,  b\n3, \n", "delimiter => ','", [(1, " a"), (2, "  b"), (3, " ")]),
    ("iPhone,1999\nGalaxy,899\n", "header => false", [("iPhone", 1999), ("Galaxy", 899)]),
    ("name\tcity, state\nAnn\tAustin, TX\n", "delimiter => '\t'", [("Ann", "Austin, TX")]),
    ('"007"\n12\n13\n', "header => false", [("007",), ("12",), ("13",)]),
    ('\ufeff"007"\r\n12\r\n', "header => false", [("007",), ("12",)]),
    ('\ufeff"1,5"\n7\n', "header => true", [(7,)]),
    ("1,188;35;227\n2,17;4;90\n", "delimiter => ','", [(1, "188;35;227"), (2, "17;4;90")]),
    ("188|35,1\n17|4,2\n", "delimiter => ','", [("188|35", 1), ("17|4", 2)]),
])
def test_a_file_with_two_readings_asks_for_the_option_that_decides(lake, table, tmp_path, text, option, rows):  # noqa: F811
    path = write(tmp_path / "a.csv", text)
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match=f"{option.split()[0]} =>"):
        lake.query(f"SELECT * FROM '{path}'")
    assert not is_loaded(lake, table, path)
    assert lake.query(f"SELECT * FROM read_csv('{path}', {option})") == rows


@pytest.mark.parametrize("header", ["name,city", "Name,City", "First Name,Home Town", "who,where", "WHO,WHERE", "Vorname,Wohnort", "a,b"])
def test_an_ordinary_header_above_words_needs_no_option(lake, tmp_path, header):  # noqa: F811
    path = write(tmp_path / "a.csv", f"{header}\nAnn,Kiel\nBob,Ulm\n")
    assert lake.query(f"SELECT * FROM '{path}'") == [("Ann", "Kiel"), ("Bob", "Ulm")]


@pytest.mark.parametrize("text, columns", [('"007"\n12\n13\n', "s text"), ('"1","2"\n3,4\n5,6\n', "a int, b int"), ('"red"\nblue\npink\n', "s text")])
def test_quotes_do_not_make_a_header_of_what_fits_the_declared_columns(lake, tmp_path, text, columns):  # noqa: F811
    query = f"SELECT count(*) FROM read_csv('{write(tmp_path / 'a.csv', text)}', columns => '{columns}'{{}})"
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match="header =>"):
        lake.query(query.format(""))
    assert lake.value(query.format(", header => false")) == 3


@pytest.mark.parametrize("names, count", [(["Sales Rep", "42"], 0), (["<18", "18+"], 0), (["Lee, Ann"], 0), (["2024"], 3)])
def test_an_export_without_values_whose_names_look_like_values_is_read_back(lake, table, tmp_path, names, count):  # noqa: F811
    path = tmp_path / "a.csv"
    columns = ", ".join(f'NULL AS "{name}"' for name in names)
    lake.query(f"COPY (SELECT {columns} FROM generate_series(1, {count})) TO '{path}'")
    lake.load(table, path)
    for source in f"'{path}'", table:
        assert lake.query(f'SELECT "{names[-1]}" FROM {source}') == [(None,)] * count
    assert pyarrow.csv.read_csv(path).column_names == names


@pytest.mark.parametrize("text, names, count", [
    ('"fruit","shade"\napple,red\n', ["fruit", "shade"], 1), ('"shop","2024"\nKiel,5\n', ["shop", "2024"], 1), ('\ufeff"7","3"\n6,4\n', ["7", "3"], 1),
    ('\ufeff"Sales Rep"\nAnn\n', ["Sales Rep"], 1), ('\ufeff"Sales Rep","42"\r', ["Sales Rep", "42"], 0), ('\ufeff"2024"\r\r\r\r', ["2024"], 3),
])
def test_the_exports_of_earlier_builds_are_read_back(lake, tmp_path, text, names, count):  # noqa: F811
    with lake.connect() as connection:
        cursor = connection.execute(f"SELECT * FROM '{write(tmp_path / 'a.csv', text)}'")
        assert ([column.name for column in cursor.description], cursor.rowcount) == (names, count)


@pytest.mark.parametrize("name", ["007", "1,5"])
def test_an_export_whose_name_any_writer_would_quote_as_a_value_asks_for_header(lake, tmp_path, name):  # noqa: F811
    lake.query(f"""COPY (SELECT 12 AS "{name}") TO '{tmp_path}/a.csv'""")
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match="header =>"):
        lake.query(f"SELECT * FROM '{tmp_path}/a.csv'")
    assert lake.query(f"""SELECT "{name}" FROM read_csv('{tmp_path}/a.csv', header => true)""") == [(12,)]


def test_copy_from_reads_an_export_that_begins_with_many_nulls(lake, table, tmp_path):  # noqa: F811
    rows = 'SELECT CASE WHEN n > 300000 THEN n END AS "2024" FROM generate_series(1, 300003) AS s(n) ORDER BY n'
    lake.query(f"COPY ({rows}) TO '{tmp_path}/out.csv'")
    lake.query(f"CREATE TABLE {table} (v int)")
    with lake.connect() as connection, connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER)") as copy:
        copy.write((tmp_path / "out.csv").read_bytes())
    assert lake.query(f"SELECT count(*), count(v) FROM {table}") == [(300_003, 3)]


def test_an_export_without_rows_is_read_back(lake, tmp_path):  # noqa: F811
    lake.query(f"""COPY (SELECT 1 AS "Rep", 2 AS "Territory" WHERE false) TO '{tmp_path}/a.csv'""")
    assert lake.query(f"""SELECT "Rep" FROM '{tmp_path}/a.csv'""") == []


@pytest.mark.parametrize("text", ["customerId\nC001\nC002\n", "CustomerID\nALFKI\nANATR\n", "ProductCode\nS10_1678\n", "Hostname\nweb-01\n",
                                  "IBAN\nDE89370400\n", "Ticker\nAAPL\n", "Website\nx.org\n", "OrderID,CustomerID,OrderDate\n"])
def test_an_ordinary_header_of_one_column_or_without_rows_needs_no_option(lake, tmp_path, text):  # noqa: F811
    assert lake.value(f"SELECT count(*) FROM '{write(tmp_path / 'a.csv', text)}'") == text.count("\n") - 1


@pytest.mark.parametrize("seed", SEEDS)
def test_random_exports_keep_their_names_and_rows_without_any_option(lake, tmp_path, seed):  # noqa: F811
    chance = random.Random(seed)
    with lake.connect() as connection:
        for number in range(100):
            types = chance.choices(["text"] * 5 + list(VALUES), k=chance.choice([1, 1, 2, 3]))
            names = chance.sample([*NAMES, "<18", "18+", "Sales Rep", "Lee, Ann"], len(types))
            listed = ", ".join(f'"{name}"' for name in names)
            query = f"SELECT * FROM ({random_rows(chance, types)}) v({listed}) LIMIT {chance.choice([0, 99, 99, 99])}"
            path = tmp_path / f"{number}.csv"
            lake.query(f"COPY ({query}) TO '{path}'")
            print(path.read_bytes()[:200])
            cursor = connection.execute(f"SELECT * FROM '{path}'")
            assert ([column.name for column in cursor.description], cursor.rowcount) == (names, len(lake.query(query)))


def test_a_lone_quoted_row_after_a_byte_order_mark_is_kept(lake, tmp_path):  # noqa: F811
    path = tmp_path / "a.csv"
    path.write_text('"Ann","42","2024-01-01"\r\n', encoding="utf-8-sig")
    assert lake.value(f"SELECT count(*) FROM '{path}'") == 1


@pytest.mark.parametrize("text, options, row", [
    ("1,x|y\n", ", columns => 'n int, s text'", (1, "x|y")), ('1,"x|y"\n', "", (1, "x|y")),
    ("1,x|y\n", "", None), ("1,Ann,a;b\n", "", None), ("12,rue de la Paix;75002\n5,avenue Foch;75016\n", "", None),
    ("x|y,1\n", ", header => false, columns => 's text, n int'", ("x|y", 1)),
    ("a,b,x|y\n", ", header => false, columns => 'r text, s text, t text'", ("a", "b", "x|y")),
    ("name, tags|more\nAnn, x|y\n", ", delimiter => ', '", ("Ann", "x|y")),
    ("Ann,x|y\n", ", header => false", None), ("12, Main St|Ann\n", "", None), ("Ann|Austin,TX,78701\n", "", None),
    ("1,50;Tee,lose\n", "", None), ("1,Ann,a;b\n", ", columns => 's text, t text'", None),
])
def test_a_delimiter_inside_values_is_known_only_by_declared_columns(lake, tmp_path, text, options, row):  # noqa: F811
    query = f"SELECT * FROM read_csv('{write(tmp_path / 'a.csv', text)}'{options})"
    if row:
        assert lake.query(query) == [row]
    else:
        with pytest.raises(psycopg.errors.BadCopyFileFormat, match="delimiter =>"):
            lake.query(query)


@pytest.mark.parametrize("nulls, values", [(65_535, 0), (65_536, 0), (65_537, 0), (300_000, 0), (3_000_000, 0), (65_536, 2), (1_500_000, 2)])
def test_an_export_that_begins_with_many_nulls_gains_no_row(lake, tmp_path, nulls, values):  # noqa: F811
    path = tmp_path / "a.csv"
    lake.query(f"""COPY (SELECT CASE WHEN n > {nulls} THEN 2000 END AS "2024" FROM generate_series(1, {nulls + values}) n ORDER BY n) TO '{path}'""")
    assert lake.query(f"""SELECT count(*), count("2024") FROM read_csv('{path}', all_varchar => true)""") == [(nulls + values, values)]


@pytest.mark.parametrize("text, row", [
    ("x;y\n1,5;35\n", ("1,5", 35)), ("7;Tee;2,50\n", (7, "Tee", "2,50")), ("1,5\t35\n", ("1,5", 35)),
    ('\ufeff"Fruit"\r\nApple\r\n', ("Apple",)), ('\ufeff"Sales Rep","Deals Won"\r\nAnn,5\r\n', ("Ann", 5)), ('\ufeff"Name"\r\n"Ann"\r\n', ("Ann",)),
    ("Depots in Germany\nid;docks;cranes\n1;2;3\n", (1, 2, 3)), ("Depots in Germany\nbays;docks;cranes\n" + "1;2;3\n" * 3, (1, 2, 3)),
])
def test_the_ordinary_kin_of_files_with_two_readings_need_no_option(lake, tmp_path, text, row):  # noqa: F811
    assert set(lake.query(f"SELECT * FROM '{write(tmp_path / 'a.csv', text)}'")) == {row}


@pytest.mark.parametrize("text", ["id,name\n1, Ann\n2, Bob\n", "id, name\n1, Ann\n2,Bob\n"])
def test_a_delimiter_that_is_given_with_its_space_is_obeyed_though_a_line_lacks_it(lake, tmp_path, text):  # noqa: F811
    assert lake.query(f"SELECT name FROM read_csv('{write(tmp_path / 'a.csv', text)}', delimiter => ', ')") == [("Ann",), ("Bob",)]
