"""`crossdock load` reads text as people have it: compressed, piped, as JSON, and as spreadsheets save it."""
import datetime
import gzip
import json
import zipfile

import pyarrow as pa


def load(cluster, *arguments, **options):
    return cluster.command("load", "--server", cluster.http_url, *arguments, **options)


def columns(cluster, table):
    return cluster.query("SELECT column_name, data_type FROM information_schema.columns"
                         " WHERE table_name = %s ORDER BY ordinal_position", [table])


def test_compressed_and_piped_text_is_loaded_whole_or_not_at_all(cluster, tmp_path):
    text = "id,name\n" + "".join(f"{n},name {n}\n" for n in range(50_000))
    half = len(text) // 2
    (tmp_path / "a.csv.gz").write_bytes(gzip.compress(text[:half].encode()) + gzip.compress(text[half:].encode()))
    (tmp_path / "b.CSV.zst").write_bytes(pa.compress(text.encode(), "zstd", asbytes=True))
    cluster.load("packed", tmp_path)
    assert load(cluster, "packed", "-", input=text).returncode == 0
    assert load(cluster, "packed", "-", input='{"id": 0, "name": "name 0"}').returncode == 0
    for path in list(tmp_path.iterdir()):
        path.write_bytes(path.read_bytes()[:-100])
        assert f"cannot load {path}" in load(cluster, "packed", path).stderr
    assert cluster.query("SELECT count(*), count(DISTINCT name) FROM packed") == [(150_001, 50_000)]


def test_the_format_of_a_pipe_goes_by_its_first_character_after_any_blanks(cluster):
    texts = ['    {"a":1}\n    {"a":2}\n', '\ufeff\n\n\n\n[{"a":1},{"a":2}]', "é[,a\n0,1\n0,2\n"]
    for number, text in enumerate(texts):
        assert load(cluster, f"after_blanks_{number}", "-", input=text).returncode == 0
        assert cluster.query(f"SELECT a FROM after_blanks_{number} ORDER BY a") == [(1,), (2,)]


def test_json_keeps_its_types_and_its_nulls(cluster, tmp_path):
    objects = [{"id": 1, "zip": "10115", "day": "2024-05-01", "note": "", "tags": ["a", 1]},
               {"note": 'two\n"lines"', "id": 2, "zip": None, "weight": 1.5}]
    (tmp_path / "a.jsonl").write_text("\n".join(map(json.dumps, objects)))
    (tmp_path / "b.json").write_text(json.dumps([{"id": 3, "late": True}, {}], indent=2))
    cluster.load("objects", tmp_path)
    assert columns(cluster, "objects") == [
        ("id", "bigint"), ("zip", "text"), ("day", "date"), ("note", "text"), ("tags", "ARRAY"),
        ("weight", "double precision"), ("late", "boolean")]
    assert cluster.query("SELECT * FROM objects ORDER BY id") == [
        (1, "10115", datetime.date(2024, 5, 1), "", ["a", "1"], None, None),
        (2, None, None, 'two\n"lines"', None, 1.5, None), (3, *[None] * 5, True), (None,) * 7]
    for text, reason in [('{"note": "\\n"}\n{"id": 1.5}', 'line 2, column "id"'), ('{"id": 1}\n{"id":', "line 2"),
                         ('{"colour": 1}', '"colour" that the table does not have'), ("[1]", "an object for each row")]:
        assert reason in load(cluster, "objects", "-", input=text).stderr
    assert cluster.value("SELECT count(*) FROM objects") == 4


def test_options_say_what_a_file_does_not_show(cluster, tmp_path):
    path = tmp_path / "export.dat"
    path.write_bytes('Prices, "in brief\n\n1:Café €:NA\n2:NA:7\n'.encode("cp1252"))
    options = ["--format", "csv", "--skip", "2", "--delimiter", ":", "--null", "NA", "--no-header"]
    refusal = load(cluster, "export", path, *options).stderr
    assert "line 3 is not UTF-8" in refusal and "--encoding" in refusal
    assert load(cluster, "export", path, *options, "--encoding", "latin-1").returncode == 0
    assert columns(cluster, "export") == [("column1", "bigint"), ("column2", "text"), ("column3", "bigint")]
    cluster.query("ALTER TABLE export RENAME column1 TO id")
    assert load(cluster, "export", "-", "--no-header", input="3,tea,4").returncode == 0
    assert cluster.query("SELECT * FROM export ORDER BY id") == [(1, "Café €", None), (2, None, 7), (3, "tea", 4)]


def test_headers_and_encodings_of_other_programs_need_no_options(cluster, tmp_path):
    for encoding in ["utf-16-le", "utf-16-be", "utf-8"]:
        (tmp_path / f"{encoding}.txt").write_bytes("\ufeff\ta\ta\r\n0\té\t🚚\r\n".encode(encoding))
    cluster.load("saved", tmp_path)
    assert cluster.query("SELECT column1, a, a_3 FROM saved") == [(0, "é", "🚚")] * 3
    assert load(cluster, "headless", "-", input="1,tea\n2,milk\n").returncode == 0
    assert cluster.query("SELECT column1, column2 FROM headless ORDER BY 1") == [(1, "tea"), (2, "milk")]
    with zipfile.ZipFile(tmp_path / "saved.zip", "w") as archive:
        archive.writestr("a.csv", "a\n1\n")
    assert "it is a ZIP archive" in load(cluster, "saved", tmp_path / "saved.zip").stderr


def test_a_tsv_file_is_cut_at_tabs_though_its_header_has_more_commas(cluster, tmp_path):
    (tmp_path / "a.tsv").write_text("last, first, title\tage\nDoe, Jane, Dr\t40\n")
    cluster.load("tabbed_names", tmp_path)
    assert cluster.query("SELECT * FROM tabbed_names") == [("Doe, Jane, Dr", 40)]


def test_a_tab_in_a_value_does_not_make_it_the_delimiter(cluster, tmp_path):
    (tmp_path / "a.tsv").write_text("a,b\n1,x\ty\n")
    cluster.load("tabbed_values", tmp_path)
    assert cluster.query("SELECT * FROM tabbed_values") == [(1, "x\ty")]


def test_a_name_that_is_made_up_for_one_field_is_not_that_of_another(cluster, tmp_path):
    (tmp_path / "a.csv").write_text(",a,a,a_3,column1\n1,2,3,4,5\n")
    cluster.load("made_up_names", tmp_path)
    assert cluster.query("SELECT a, a_3, column1 FROM made_up_names") == [(2, 4, 5)]


def test_an_object_that_lacks_a_key_takes_it_from_its_folder(cluster, tmp_path):
    (tmp_path / "k=1").mkdir()
    (tmp_path / "k=1/a.json").write_text('{"id": 1}\n{"id": 2, "k": 5}\n{"id": 3}\n{"id": 4, "k": null}\n')
    cluster.load("keys_from_folders", tmp_path)
    assert cluster.query("SELECT k FROM keys_from_folders ORDER BY id") == [(1,), (5,), (1,), (None,)]
