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
