"""The first line of CSV names the columns or is a row, and a title is quoted in a notice. None is thrown away unseen."""
# ruff: noqa: F811
import psycopg
import pytest
from lake.files import REFUSED, answer, is_loaded, lake, table, write  # noqa: F401

HEADERS = ["year,inf\n2024,2.5", "fruit,weight\nApple,5", "day\n2024-01-31", "Lee,Ann\n1,x", '"shop","2023"\n"Kiel",5', 'shop,"2023","2024"\nKiel,5,6']
ASSUMED_HEADERS = [
    "name,city\nAnn,Kiel", "Artist,Album,Song\nThe Owls,Night,Flight", "Исполнитель,Альбом\nСовы,Ночь", "Fruit\nApple", "customerId\nC001",
    "Ann,Kiel\nBob,Ulm", "Ann,Valid\nBob,Expired", "Kiel,DE\nBonn,DE", "adidas\nNike\nPuma", "apple\npear", "USA\nGermany", "eBay\nAmazon",
    "Ann,Kiel", '"Ann","Kiel"', '\ufeff"Ann","Kiel"', '"#12"\n13\n14', '"#red"\nblue', "fruit,2024-01\nApple,5",
    "fruit,2022,2023,2024\nApple,5,6,", ",2023,2024\nKiel,5,6", ",0,1\n0,1.5,2", "land,inf\nDE,2.5",
]
ROWS = ["1,inf\n2,0.5", "1,Ann\n2,Bob", "2024-01-01,5\n2024-01-02,6", "Ann,7,3,5\nBob,2,9,4", "Ann,0\nBob,2", "adidas,0\nNike,899", "no name,0\nAnn,5",
        "north_east,0\nKiel,5", "0\n15\n25", "1,2\n3,4", '"1","Ann"\n"2","Bob"', "1,Ann", '"Ann","42"', "shop,0.25,0.5\na,5.25,5.5"]
DOUBTFUL = [
    "id,2023\n1,5", "fruit,weight,2024\nApple,5,6", "iPhone,1999\nGalaxy,899", "adidas,1999\nNike,899", "Nokia,2000\nLG,899\nHTC,5",
    ",1999\nGalaxy,899", ",0\nGalaxy,899", "total,2000\nKiel,1500", "adidas,1999,2000\nNike,899,950", "shop,1,2\na,1,1", "0,1\n0.5,1.5",
    '\ufeff"007"\n12', "fruit,2023,2024\nApple,5,6", "shop,0,1\nKiel,2,5",
]


def read(cluster, source, user="admin"):
    """The columns' names, the rows and the notices."""
    notices = []
    with cluster.connect(user) as connection:
        connection.add_notice_handler(lambda notice: notices.append(notice.message_primary))
        cursor = connection.execute(f"SELECT * FROM {source}")
        return [column.name for column in cursor.description], cursor.fetchall(), notices


def read_both_ways(cluster, name, path):
    names, rows, notices = read(cluster, f"'{path}'")
    load = cluster.command("load", "--server", cluster.http_url, name, path)
    assert load.returncode == 0, load.stderr
    loaded = read(cluster, name)
    assert (loaded[0], sorted(loaded[1], key=repr)) == (names, sorted(rows, key=repr))
    assert {notice.replace("file://", "") for notice in notices} == {line[9:] for line in load.stderr.splitlines() if line.startswith("warning: ")}
    return names, rows, notices


@pytest.mark.parametrize("text", HEADERS + ASSUMED_HEADERS)
def test_a_header_names_the_columns_with_a_notice_if_it_could_be_a_row(lake, table, tmp_path, text):
    names, rows, notices = read_both_ways(lake, table, write(tmp_path / "a.csv", text + "\n"))
    assert names == [name.strip('"\ufeff') or "column1" for name in text.split("\n")[0].split(",")]
    assert len(rows) == text.count("\n")
    assert ["header => false" in notice for notice in notices] == [True] * (text in ASSUMED_HEADERS)
    _, rows, notices = read(lake, f"read_csv('{tmp_path}', header => false)")
    assert (len(rows), notices) == (text.count("\n") + 1, [])


@pytest.mark.parametrize("text", ROWS)
def test_numbers_or_dates_above_the_like_are_a_row(lake, table, tmp_path, text):
    names, rows, notices = read_both_ways(lake, table, write(tmp_path / "a.csv", text + "\n"))
    assert (names[0], len(rows), notices) == ("column1", text.count("\n") + 1, [])


@pytest.mark.parametrize("text", DOUBTFUL)
def test_a_line_with_signs_of_both_is_refused(lake, table, tmp_path, text):
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match="header =>"):
        lake.query(f"SELECT * FROM '{write(tmp_path / 'a.csv', text)}'")
    assert not is_loaded(lake, table, tmp_path)


@pytest.mark.parametrize("title, gap, delimiter", [
    ("# exported\n# 2024-03-01", "", ","), ("# 12", "", ";"), ("2024-03-01", "", ","), ("Report", "", ";"), ("2024", "\n", "\t"), ("Shirt labels", "", "|"),
])
@pytest.mark.parametrize("row", ["1,Tea,2.5", "Ann,Tea,hot"])
def test_a_title_is_passed_over_and_quoted(lake, table, tmp_path, title, gap, delimiter, row):
    path = write(tmp_path / "a.csv", f"{title}\n{gap}" + f"who,what,how\n{row}\n".replace(",", delimiter))
    names, rows, notices = read_both_ways(lake, table, path)
    if (title, row) == ("Report", "Ann,Tea,hot"):
        assert (names, len(rows)) == (["Report"], 2)
        return
    assert (names, len(rows)) == (["who", "what", "how"], 1)
    assert any(all(f'"{line}"' in notice for line in title.split("\n")) and "skip =>" in notice for notice in notices)


def test_a_title_of_one_word_above_two_names_is_known_by_the_numbers_below_them(lake, table, tmp_path):
    assert read_both_ways(lake, table, write(tmp_path / "a.csv", "Report\nid,v\n1,2\n"))[:2] == (["id", "v"], [(1, 2)])


def test_a_short_file_with_a_title_does_not_fail_its_folder(lake, table, tmp_path):
    for name, count in ("a", 5), ("b", 1), ("c", 0):
        write(tmp_path / f"{name}.csv", "Depots in Germany\nbays;docks;cranes\n" + "1;2;3\n" * count)
    _, rows, notices = read_both_ways(lake, table, tmp_path)
    assert (rows, len(notices)) == ([(1, 2, 3)] * 6, 3)


@pytest.mark.parametrize("columns", ["", ", columns => 'id int, name text, v int'"], ids=["inferred", "declared"])
def test_no_title_outside_the_sample_is_passed_over_in_silence(lake, tmp_path, columns):
    write(tmp_path / "001x.csv", "Late\nid,name,v\n1,Ann,2\n")
    for number in range(200):
        write(tmp_path / f"{number:03}.csv", "id,name,v\n1,Ann,2\n")
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match='(?s)"Late".*union_by_name'):
        read(lake, f"read_csv('{tmp_path}'{columns})")
    _, rows, [notice] = read(lake, f"read_csv('{tmp_path}'{columns}, union_by_name => true)")
    assert len(rows) == 201 and '"Late"' in notice
    write(tmp_path / "200.csv", "Newest\nid,name,v\n1,Ann,2\n")
    _, rows, notices = read(lake, f"read_csv('{tmp_path}'{columns})")
    assert (len(rows), len(notices)) == (202, 2) and any("files outside the sample" in notice for notice in notices)


def test_a_view_that_hides_a_file_does_not_quote_its_title(lake, table, tmp_path):
    path = write(tmp_path / "a.csv", "# Secret\nid,name\n1,Ann\n")
    lake.query(f"CREATE USER {table}_reader PASSWORD '{lake.password}' ROLE none; CREATE VIEW {table}_view AS SELECT id FROM '{path}'")
    lake.query(f"GRANT SELECT ON {table}_view TO {table}_reader")
    try:
        assert "Secret" in read(lake, f"{table}_view")[2][0]
        assert read(lake, f"{table}_view", f"{table}_reader") == (["id"], [(1,)], [])
    finally:
        lake.query(f"DROP VIEW {table}_view; DROP USER {table}_reader")


@pytest.mark.parametrize("text, count", [("ID,Name\n1,Ann\n", 1), ("name,id\nAnn,1\n", 1), ("1,Ann\n", 1), ("1999,iPhone\n899,Galaxy\n", 2),
                                         ("number,who\n1,Ann\n", None), ("id,who\n1,Ann\n", None), (",Ann\n2,Bob\n", None)])
def test_with_declared_columns_a_header_has_their_names_and_a_row_their_types(lake, table, tmp_path, text, count):
    path = write(tmp_path / "a.csv", text)
    assert answer(lake, f"SELECT count(*) FROM read_csv('{path}', columns => 'id int, name text')") == ([(count,)] if count else REFUSED)
    lake.query(f"CREATE TABLE {table} (id int, name text)")
    assert is_loaded(lake, table, path) == bool(count)


@pytest.mark.parametrize("odd, count", [("Ann,city\nBob,Ulm\n", None), ("Ann,Kiel\nBob,Ulm\n", None), ("city,name,land\nUlm,Bob,DE\n", 1)])
@pytest.mark.parametrize("others", [1, 200], ids=["sampled", "beyond the sample"])
def test_a_first_line_that_could_be_a_row_must_be_the_header_of_the_other_files(lake, table, tmp_path, odd, count, others):
    write(tmp_path / "001x.csv", odd)
    for number in range(others):
        write(tmp_path / f"{number:03}.csv", "name,city\nCy,Bonn\n")
    assert answer(lake, f"SELECT count(city) FROM '{tmp_path}'") == ([(others + count,)] if count else REFUSED)
    assert ("of the other files" in lake.command("load", "--server", lake.http_url, table, tmp_path).stderr) == (count is None)


def test_a_quoted_line_that_names_a_delimiter_is_a_value(lake, tmp_path):
    path = write(tmp_path / "a.csv", '"sep=;"\nred\n')
    assert lake.query(f"SELECT * FROM read_csv('{path}', header => false)") == [("sep=;",), ("red",)]


@pytest.mark.parametrize("header, row", [("Day;Article;Total, EUR", "01.02.2024;Tea;120,50"), ("Day;Article;Total,EUR", "01.02.2024;Tea;120,50"),
                                         ("Artikel;Preis, netto", "Tee;2,50"), ("Item;Net, EUR;Gross, EUR", "Tea;1,50;1,80")])
def test_a_comma_in_a_name_above_decimal_commas_is_no_delimiter(lake, table, tmp_path, header, row):
    found = read_both_ways(lake, table, write(tmp_path / "a.csv", f"{header}\n{row}\n{row}\n"))
    assert found[:2] == (header.split(";"), [tuple(row.split(";"))] * 2)
