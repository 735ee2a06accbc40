"""What other programs wrote is checked before an answer relies on it: statistics, manifests and the folders of table formats."""
# ruff: noqa: F811
import json
from unittest.mock import patch

import duckdb
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness import paths_under
from lake.files import catalog_of, lake, table, write  # noqa: F401
from lake.footers import FALSE_FOOTERS, parquet
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat, ManifestWriterV2
from pyiceberg.typedef import Record
from test_exports import place  # noqa: F401
from test_iceberg_metadata import local_catalog, partitioned_by
from test_old_clusters import unpack  # noqa: F401


def stored_files(cluster, name, pattern):
    folder = catalog_of(cluster).load_table(f"public.{name}").metadata_location.split("/")[-3]
    found = [file for store in cluster.stores for file in paths_under(store.dir) if folder in file.parts and file.match(pattern)]
    return list({file.name: file for file in found}.values())


def counts_in(cluster, source, condition):
    return [cluster.value(f"SELECT count(*) FROM {source} WHERE {test}") for test in (condition, f"NOT ({condition})")]


@pytest.mark.parametrize("kind", FALSE_FOOTERS)
@pytest.mark.parametrize("folder", ["plain", "year=2026"])
def test_a_load_does_not_keep_false_statistics(lake, table, tmp_path, kind, folder):
    values, change, condition = FALSE_FOOTERS[kind]
    write(tmp_path / folder / "a.parquet", parquet(values, change))
    lake.load(table, tmp_path)
    assert counts_in(lake, table, condition) == [2, 1]
    lake.query(f"DELETE FROM {table} WHERE {condition}")
    assert lake.query(f"SELECT v FROM {table}") == [(pa.array(values)[0].as_py(),)]


def test_the_false_statistics_that_an_earlier_build_loaded_are_not_used(unpack):
    cluster, _ = unpack("a7173281-false-statistics-1")
    cluster.restore()
    for kind, (values, _, condition) in FALSE_FOOTERS.items():
        # The eighth insert merges manifests, which must not make the old entries look checked.
        for _ in range(8):
            assert counts_in(cluster, f"false_{kind}", condition)[1] == 1
            cluster.query(f"INSERT INTO false_{kind} SELECT * FROM false_{kind} WHERE {condition} LIMIT 1")
        cluster.query(f"DELETE FROM false_{kind} WHERE {condition}")
        assert cluster.query(f"SELECT v FROM false_{kind}") == [(pa.array(values)[0].as_py(),)]

    def rows_read(sql):
        assert cluster.query(sql) == []
        return cluster.value("SELECT input_rows FROM system.queries WHERE sql = %s", [sql])

    assert rows_read("SELECT * FROM honest WHERE v > 8") == 3
    cluster.query("OPTIMIZE honest")
    assert rows_read("SELECT * FROM honest WHERE v > 9") == 0


@pytest.mark.parametrize("writer", ["DuckDB", "pyarrow"])
def test_a_load_copies_a_file_whose_statistics_are_true(lake, table, tmp_path, writer):
    rows = duckdb.sql("""SELECT n, nullif(n % 7, 3)::int AS i, (n - 900)::decimal(30, 2) AS wide, (n % 50 - 9)::decimal(9, 2) AS narrow,
                                CASE n % 9 WHEN 0 THEN 'nan' WHEN 1 THEN '-0' ELSE n::double END AS f, n % 2 = 0 AS b, NULL::int AS nothing,
                                repeat('é', n % 300) AS s, n::text::blob AS bytes, DATE '2020-01-01' + (n % 40)::int AS day,
                                make_timestamp(n % 30) AS seen, [n, NULL] AS list, CASE WHEN n % 3 > 0 THEN {'a': n, 'b': 'x'} END AS pair,
                                MAP {n: 'y'} AS map
                         FROM range(20000) AS r(n)""")
    path = tmp_path / "a.parquet"
    if writer == "DuckDB":
        rows.write_parquet(str(path), row_group_size=6000)
    else:
        pq.write_table(pa.table(rows), path, row_group_size=6000, data_page_size=2000, write_page_index=True)
    lake.load(table, path)
    assert stored_files(lake, table, "*.parquet")[0].read_bytes().startswith(path.read_bytes()[:-8])


@pytest.mark.parametrize("kind, writer", [
    ("decimal", "Polars"),
    ("decimal", "github.com/parquet-go/parquet-go version 0.32.0(build )"),
    ("decimal", "parquet-cpp version 1.5.1-SNAPSHOT"),
    ("text", "parquet-cpp-arrow version 10.0.1"),
    ("text", "parquet-mr version 1.7.0"),
    ("text", "parquet-rs version 5.0.0"),
    ("nulls", "parquet-cpp-arrow version 4.0.0"),
    ("integer", "Arrow2 - Native Rust implementation of Arrow"),
])
def test_the_statistics_of_a_writer_with_known_faults_are_not_used_in_place(lake, tmp_path, kind, writer):
    values, change, condition = FALSE_FOOTERS[kind]
    path = write(tmp_path / "a.parquet", parquet(values, change, writer))
    assert counts_in(lake, f"'{path}'", condition) == [2, 1]


def registered(cluster, name, theirs):
    cluster.query(f"CALL register_table({name}, '{theirs.metadata_location}')")
    return name


def imported(cluster, name, folder, content):
    """A table whose manifest has the bounds of the file's footer."""
    path = write(folder / "a.parquet", content)
    theirs = local_catalog(folder).create_table("n.t", pq.read_schema(path))
    theirs.add_files([str(path)])
    return registered(cluster, name, theirs)


@pytest.mark.parametrize("kind", ["decimal", "text", "nulls"])
def test_false_statistics_that_were_copied_into_a_manifest_hide_no_row(lake, table, tmp_path, kind):
    values, change, condition = FALSE_FOOTERS[kind]
    assert counts_in(lake, imported(lake, table, tmp_path, parquet(values, change, "Polars")), condition) == [2, 1]


def test_no_row_is_returned_or_deleted_by_bounds_that_were_not_checked(lake, table, tmp_path):
    values, change, condition = FALSE_FOOTERS["integer"]
    imported(lake, table, tmp_path, parquet(values, change))
    assert lake.value(f"SELECT count(*) FROM {table} WHERE {condition}") == 2
    lake.query(f"DELETE FROM {table} WHERE {condition}")
    assert lake.query(f"SELECT v FROM {table}") == [(-7777,)]


def append_file(theirs, path, rows, partition=(), **fields):
    write(path, rows)
    fields = {"record_count": len(pa.table(rows)), "file_size_in_bytes": path.stat().st_size} | fields
    file = DataFile.from_args(content=DataFileContent.DATA, file_path=str(path), file_format=FileFormat.PARQUET, partition=Record(*partition), **fields)
    file.spec_id = theirs.spec().spec_id
    with theirs.transaction() as transaction:
        transaction.set_properties({"schema.name-mapping.default": theirs.schema().name_mapping.model_dump_json()})
        with transaction.update_snapshot().fast_append() as append:
            append.append_data_file(file)


@pytest.mark.parametrize("writer", ["Spark 1.7", "DuckDB 1.4"])
def test_a_manifest_is_read_and_rewritten_by_its_tables_schema_whatever_its_header_says(lake, table, tmp_path, writer):
    schema = pa.schema([(name, pa.int64()) for name in ("id", "year", "month")])
    theirs = partitioned_by(local_catalog(tmp_path), "n.t", schema, ["year", "month"])
    fields, spec = (json.loads(part.model_dump_json())["fields"] for part in (theirs.schema(), theirs.spec()))
    fields = [field | ({"id": field["id"] - 1} if "Spark" in writer else {"type": {"type": "record"}}) for field in fields]
    header = {"schema": json.dumps({"type": "struct", "fields": fields}),
              "partition-spec": json.dumps([field | {"source-id": field["source-id"] - 1} for field in spec])}
    usual = ManifestWriterV2._meta.fget
    with patch.object(ManifestWriterV2, "_meta", property(lambda manifest: usual(manifest) | header)):
        for number in range(8):
            append_file(theirs, tmp_path / f"{number}.parquet", {"id": [number]}, (2020 + number, number + 1))
    expected = [(number, 2020 + number, number + 1) for number in range(9)]
    read = f"SELECT * FROM {registered(lake, table, theirs)} WHERE id < 100 ORDER BY id"
    assert lake.query(read) == expected[:8]
    lake.query(f"INSERT INTO {table} VALUES {expected[8]}")
    assert len(stored_files(lake, table, "manifest-*.avro")) == 2, "the eight have been merged"
    assert lake.query(read) == expected
    assert lake.query(f"SELECT id FROM {table} WHERE year = 2023 AND month = 4") == [(3,)]


@pytest.mark.parametrize("stated", [0, 1, 3])
def test_a_manifest_that_miscounts_a_files_rows_is_an_error(lake, table, tmp_path, stated):
    theirs = local_catalog(tmp_path).create_table("n.t", pa.schema([("id", pa.int64())]))
    append_file(theirs, tmp_path / "a.parquet", {"id": [1, 2]}, record_count=stated)
    with pytest.raises(psycopg.errors.DataCorrupted, match=f"has 2 rows, and its manifest says {stated}"):
        lake.query(f"SELECT id FROM {registered(lake, table, theirs)} ORDER BY id LIMIT 3")


def test_an_upper_bound_that_was_cut_short_hides_no_partition(lake, table, tmp_path):
    """DuckDB has kept 16 bytes of it in the manifest list, without rounding up."""
    rows = pa.table({"key": ["a key of more than sixteen bytes"]})
    theirs = partitioned_by(local_catalog(tmp_path), "n.t", rows.schema, ["key"])
    with patch("pyiceberg.manifest.to_bytes", lambda _, text: text.encode()[:16]):
        theirs.append(rows)
    assert theirs.current_snapshot().manifests(theirs.io)[0].partitions[0].upper_bound == b"a key of more th"
    assert lake.value(f"SELECT count(*) FROM {registered(lake, table, theirs)} WHERE key = '{rows['key'][0]}'") == 1


@pytest.mark.parametrize("name, log, data", [
    ("Delta", "_delta_log/00000000000000000000.json", "day=1/a.parquet"),
    ("Spark", "_spark_metadata/9.compact", "day=1/a.parquet"),
    ("Hudi", ".hoodie/hoodie.properties", "2026/01/a.parquet"),
    ("Iceberg", "metadata/v3.metadata.json", "data/day=1/a.parquet"),
    ("Paimon", "snapshot/snapshot-1", "bucket-0/a.parquet"),
    ("Hive", "_orc_acid_version", "day=1/delta_0000002_0000002_0000/a.parquet"),
    ("DuckLake", ".keep", "day=1/ducklake-01971bc9-3a52-7b6e-8d30-5c1f2a9e7b44.parquet"),
])
def test_the_files_of_a_table_format_are_refused_by_its_name(lake, table, tmp_path, name, log, data):
    write(tmp_path / "sales" / log, "{}")
    file = write(tmp_path / "sales" / data, {"n": [1]})
    folders = [tmp_path, tmp_path / "sales", file.parent]
    for url in *folders, f"{tmp_path}/**/*.parquet", f"{tmp_path}/*/{data}", f"{file.parent}/*.parquet":
        with pytest.raises(psycopg.errors.FeatureNotSupported, match=f"belongs to .*{name}"):
            lake.query(f"SELECT * FROM '{url}'")
    for path in *folders, file:
        load = lake.command("load", "--server", lake.http_url, table, path)
        assert load.returncode and name in load.stderr.partition("belongs to")[2]


def test_a_log_and_the_neighbours_of_a_table_format_can_be_read(lake, table, tmp_path):
    write(tmp_path / "sales/_delta_log/0.json", '{"n": 1}')
    write(tmp_path / "sales/a.parquet", {"n": [2]})
    for folder in "metadata", "snapshot", "delta_20260101_20260131", "base_20260101":
        write(tmp_path / "sales_raw" / folder / "a.parquet", {"n": [3]})
    lake.load(table, tmp_path / "sales_raw")
    sources = [f"'{tmp_path}/{path}'" for path in ("sales/_delta_log/*.json", "sales/a.parquet", "sales_raw", "*/*/a.parquet")]
    assert [lake.value(f"SELECT sum(n) FROM {source}") for source in (*sources, table)] == [1, 2, 12, 12, 12]


def test_a_partition_of_a_table_format_in_a_bucket_is_refused(place):
    place.put("sales/_delta_log/00000000000000000000.json", b"{}")
    place.put("sales/year=2026/day=1/a.parquet", parquet([1]))
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="Delta"):
        place.cluster.query(f"SELECT * FROM '{place.url}/sales/year=2026/day=1'")
