"""Stored queries of earlier builds read CSV as they did, though the rules for a new query have changed."""
import json

import psycopg
import pytest
from harness import wait_until
from lake.files import write
from test_old_views import store_old_views

WORDS = "fruit\napple\n"
PADDED = "id, label\n1, x\n2, y\n"


@pytest.fixture
def cluster(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    return cluster


@pytest.mark.parametrize("format", [1, 2])
def test_the_first_two_formats_had_a_header_and_kept_spaces(cluster, tmp_path, format):
    words, padded = write(tmp_path / "words.csv", WORDS), write(tmp_path / "padded.csv", PADDED)
    cases = {"words": (f"'{words}'", [("apple",)]), "renamed": (f"'{words}', columns => 'other text'", [("apple",)]),
             "padded": (f"'{padded}'", [(1, " x"), (2, " y")]), "denied": (f"'{words}', header => false", [("fruit",), ("apple",)])}
    views = {}
    for name, (arguments, _) in cases.items():
        query = f"SELECT * FROM read_files({arguments})"
        views[f"{name}_view"] = {"query": query, "environment": {"time_zone": "UTC"} if format == 2 else {}}
        views[f"{name}_table"] = {"query": query, "environment": {}, "is_external_table": True}
    store_old_views(cluster, views, format)
    cluster.restore()
    for name, (_, rows) in cases.items():
        assert cluster.query(f"TABLE {name}_view") == cluster.query(f"TABLE {name}_table") == rows, name


def store_as_a3f88f76_did(cluster):
    cluster.coordinator.kill()
    path = cluster.stores[0].dir / "objects/catalog/root.json"
    root = json.loads(path.read_text())
    del root["crossdock-crc32"]
    root["values"].pop("earlier-csv-queries", None)
    path.write_text(json.dumps(root))


def test_a3f88f76_took_words_for_a_header_and_passed_over_padding(cluster, tmp_path):
    words, padded = write(tmp_path / "words.csv", "fruit\nAPPLE\n"), write(tmp_path / "padded.csv", PADDED)
    cases = {"words": (f"'{words}'", [("apple",)]), "padded": (f"'{padded}', sep => ','", [(1, "x"), (2, "y")])}
    for name, (arguments, _) in cases.items():
        cluster.query(f"CREATE VIEW {name}_view AS SELECT * FROM read_csv({arguments})")
        cluster.query(f"CREATE MATERIALIZED VIEW {name}_kept AS SELECT * FROM read_csv({arguments})")
    cluster.query(f"CREATE EXTERNAL TABLE outside LOCATION '{words}'; CREATE VIEW above AS TABLE outside")
    store_as_a3f88f76_did(cluster)
    write(tmp_path / "words.csv", "fruit,tree\napple,oak\n")
    cluster.restore()
    for name, (_, rows) in cases.items():
        cluster.query(f"REFRESH MATERIALIZED VIEW {name}_kept")
        assert cluster.query(f"TABLE {name}_view") == rows
    assert cluster.query("TABLE above") == cluster.query("TABLE words_kept") == [("apple",)]
    with pytest.raises(psycopg.errors.BadCopyFileFormat, match="could be a header or a row"):
        cluster.query(f"SELECT * FROM '{words}'")


def test_files_that_are_away_are_awaited_through_a_restart_and_new_views_are_left_alone(cluster, tmp_path):
    words, padded = write(tmp_path / "words.csv", "fruit\nAPPLE\n"), write(tmp_path / "padded.csv", PADDED)
    cluster.query(f"CREATE VIEW earlier AS SELECT * FROM '{words}'")
    store_as_a3f88f76_did(cluster)
    (tmp_path / "words.csv").unlink()
    cluster.restore().query(f"CREATE VIEW later AS SELECT * FROM read_csv('{padded}', delimiter => ',')")
    cluster.coordinator.kill()
    write(tmp_path / "words.csv", WORDS)
    cluster.restore()
    wait_until(lambda: "upgraded the catalog" in cluster.coordinator.log(), "the upgrade")
    assert cluster.query("TABLE earlier") == [("apple",)]
    assert cluster.query("TABLE later") == [(1, " x"), (2, " y")]


@pytest.mark.parametrize("format", [1, 2, 3])
def test_stored_queries_keep_the_delimiter_that_their_build_chose(cluster, tmp_path, format):
    cases = {"tie": ("name,tags|more\nAnn,x|y\n", [("Ann", "x|y")]), "most": ("Artikel;Menge;Preis,netto\nTee;1;2,50\n", [("Tee", 1, "2,50")]),
             "padded": ("name, tags|more\nAnn, x|y\n", [("Ann", "x|y" if format == 3 else " x|y")]),
             "words": ("fruit,tree|bush\napple,oak|fir\n", [("apple", "oak|fir")])}
    views = {}
    for name in cases:
        path = write(tmp_path / f"{name}.csv", PADDED)
        views[name] = {"query": f"SELECT * FROM read_files('{path}')", "environment": {}, "is_external_table": True}
        views[f"{name}_count"] = {"query": f"SELECT count(*) FROM '{path}'", "environment": {"time_zone": "UTC"} if format == 2 else {}}
        if format == 3:
            cluster.query(f"CREATE EXTERNAL TABLE {name} LOCATION '{path}'; CREATE VIEW {name}_count AS SELECT count(*) FROM '{path}'")
    if format == 3:
        store_as_a3f88f76_did(cluster)
    else:
        store_old_views(cluster, views, format)
    for name, (text, _) in cases.items():
        write(tmp_path / f"{name}.csv", text)
    cluster.restore()
    for name, (_, rows) in cases.items():
        assert cluster.query(f"TABLE {name}") == rows
        assert cluster.value(f"TABLE {name}_count") == 1


GUESSED = [
    (["fruit,2024\nApple,5\n"], "", [("Apple", 5)]), ([",2024\nApple,5\n"], "", [("Apple", 5)]), (["iPhone,1999\nGalaxy,5\n"], "", [("Galaxy", 5)]),
    (["1,  Ann\n2, Bob\n"], "", [(1, "Ann"), (2, "Bob")]), (['"1","Ann"\n2,Bob\n'], "", [(1, "Ann"), (2, "Bob")]),
    (["sizes\na|b|c\n1|2|3\n"], "", [(1, 2, 3)]), (["name;tags,more;z\nAnn;a,b;1\n", "\n"], "", [("Ann", "a,b", 1)]),
    (["Ann,1,a;b\n", "Bob|2|c\n"], ", header => false", [("Ann", 1, "a;b"), ("Bob", 2, "c")]),
    (["shop,2023,2024\nKiel,5,6\n"], ", columns => 'a text, b int, c int'", [("Kiel", 5, 6)]),
    (['n,m\n1,"0"\n2,3\n'], ", nullstr => '0'", [(1, None), (2, 3)]),
]


def test_a3f88f76s_queries_read_each_file_as_it_did(cluster, tmp_path):
    for number, (texts, options, rows) in enumerate(GUESSED):
        for place, text in enumerate(texts):
            write(tmp_path / f"case{number}/{place}.csv", text)
        query = f"SELECT * FROM read_csv('{tmp_path}/case{number}'{options}, guess_layout => true) ORDER BY 1"
        assert cluster.query(query) == rows, texts


def test_a3f88f76s_queries_guess_also_for_files_that_the_upgrade_did_not_see(cluster, tmp_path):
    rows, pivot = write(tmp_path / "rows/a.csv", "Ann,1,ab\n"), write(tmp_path / "pivot.csv", "shop,2024\nKiel,5\n")
    cluster.query(f"CREATE VIEW v AS SELECT * FROM read_csv('{rows.parent}', header => false); CREATE EXTERNAL TABLE x LOCATION '{pivot}'")
    store_as_a3f88f76_did(cluster)
    write(rows, "Ann,1,a;b\n")
    cluster.restore()
    wait_until(lambda: "upgraded the catalog" in cluster.coordinator.log(), "the upgrade")
    write(tmp_path / "rows/b.csv", "Bob|2|c\n")
    write(pivot, "fruit,2024\nApple,5\n")
    assert cluster.query("TABLE v ORDER BY 1") == [("Ann", 1, "a;b"), ("Bob", 2, "c")]
    assert cluster.query("TABLE x") == [("Apple", 5)]


def test_a3f88f76s_external_tables_go_on_ignoring_their_lengths(cluster, tmp_path):
    path = write(tmp_path / "a.json", '{"v":"abc","s":{"a":"abc"},"c":"a"}')
    cluster.query(f"CREATE EXTERNAL TABLE x (v varchar(2), s struct(a varchar(2)), c char(2)) LOCATION '{path}'; CREATE VIEW above AS TABLE x")
    store_as_a3f88f76_did(cluster)
    assert cluster.restore().query("SELECT v, (s).a, c FROM above") == [("abc", "abc", "a ")]
