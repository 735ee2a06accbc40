"""`crossdock load` stores each value whole or fails, and what it stores is right for other engines too."""
import datetime
import uuid
from decimal import Decimal

import duckdb
import psycopg
import pyarrow as pa
import pytest
from lake.files import REFUSED, UUID, answer, append_unchecked, catalog_of, is_loaded, lake, table, write  # noqa: F401
from pyiceberg.schema import Schema
from pyiceberg.types import FixedType, IntegerType, ListType, NestedField, StructType, UUIDType


def with_id(name, data_type, field_id):
    return pa.field(name, data_type, metadata={"PARQUET:field_id": str(field_id)})


def test_uuids_that_are_loaded_from_csv_are_kept(lake, table, tmp_path):
    lake.query(f"CREATE TABLE {table} (id int, key uuid)")
    lake.load(table, write(tmp_path / "a.csv", f"id,key\n1,{UUID}\n"))
    assert lake.query(f"SELECT id, key::text FROM {table}") == [(1, UUID)]
    assert lake.value(f"SELECT count(*) FROM {table} WHERE key = '{UUID}'") == 1


def test_a_table_of_uuids_can_be_loaded_from_its_own_export(lake, table, tmp_path):
    lake.query(f"CREATE TABLE {table} (key uuid); INSERT INTO {table} VALUES ('{UUID}'), (NULL)")
    lake.query(f"COPY {table} TO '{tmp_path}/out/'")
    lake.load(table, tmp_path / "out")
    assert not is_loaded(lake, table, write(tmp_path / "other.parquet", {"key": ["sixteen letters!"]}))
    assert lake.query(f"SELECT count(*), count(*) FILTER (WHERE key = '{UUID}') FROM {table}") == [(4, 2)]


def test_a_uuid_that_an_earlier_load_stored_as_text_is_read_as_that_uuid(lake, table, tmp_path):
    lake.query(f"CREATE TABLE {table} (id bigint, key uuid)")
    lake.load(table, write(tmp_path / "a.csv", "id,key\n0,\n"))
    append_unchecked(lake, table, {"id": [1, 2, 3], "key": [UUID.encode(), uuid.UUID(UUID).hex.upper().encode(), None]}, write_page_index=True)
    append_unchecked(lake, table, {"id": [4], "key": [b"not a UUID"]})
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match="not a UUID"):
        lake.query(f"SELECT count(key) FROM {table}")
    lake.query(f"UPDATE {table} SET key = NULL WHERE id = 4")
    for _ in "before", "after":
        assert lake.query(f"SELECT id, key::text FROM {table} ORDER BY id") == [(0, None), (1, UUID), (2, UUID), (3, None), (4, None)]
        assert lake.value(f"SELECT count(*) FROM {table} WHERE key = '{UUID}'") == 2
        lake.query(f"OPTIMIZE {table} ORDER BY id")
    assert catalog_of(lake).load_table(f"public.{table}").scan().to_arrow()["key"].to_pylist()[1] == uuid.UUID(UUID)


def test_json_that_an_earlier_load_did_not_check_is_checked_when_it_is_read(lake, table, tmp_path):
    lake.query(f"CREATE TABLE {table} (id bigint, body jsonb)")
    lake.load(table, write(tmp_path / "a.json", '{"id": 0, "body": {"a": 2, "b": 1}}'))
    loose = '{"b":1,"a":0,  "a":2}'
    append_unchecked(lake, table, {"id": [1], "body": [loose]}, bounds={2: loose.encode()})
    assert lake.value(f"SELECT count(*) FROM {table} WHERE body::text = %s", ['{"a": 2, "b": 1}']) == 2
    append_unchecked(lake, table, {"id": [2], "body": ["ada"]})
    with pytest.raises(psycopg.errors.InvalidTextRepresentation, match="ada"):
        lake.query(f"SELECT body ->> 'a' FROM {table}")
    lake.query(f"ALTER TABLE {table} ALTER COLUMN body TYPE text")
    assert lake.value(f"SELECT body FROM {table} WHERE id = 2") == "ada"


def test_a_loaded_map_may_not_have_a_key_twice(lake, table, tmp_path):
    lake.query(f"CREATE TABLE {table} (v MAP(int, int))")
    assert not is_loaded(lake, table, write(tmp_path / "a.json", '{"v": {"1": 1, "01": 2}}'))
    assert is_loaded(lake, table, write(tmp_path / "a.json", '{"v": {"1": 1}}\n{"v": {"1": 2}}'))


@pytest.mark.parametrize("declared, text", [("jsonb", '{"b":1,   "a":2}'), ("timestamp(0)", "2024-01-01 10:00:00.7")])
def test_a_load_stores_what_an_insert_stores(lake, table, tmp_path, declared, text):
    lake.query(f"CREATE TABLE {table} (v {declared})")
    lake.query(f"INSERT INTO {table} VALUES ('{text}')")
    lake.load(table, write(tmp_path / "a.csv", 'v\n"%s"\n' % text.replace('"', '""')))
    assert len(lake.query(f"SELECT DISTINCT v::text FROM {table}")) == 1


@pytest.mark.parametrize("declared", ["jsonb", "uuid"])
def test_a_load_refuses_what_is_not_of_the_columns_type(lake, table, tmp_path, declared):
    lake.query(f"CREATE TABLE {table} (id int, v {declared})")
    assert not is_loaded(lake, table, write(tmp_path / "a.csv", "id,v\n1,neither of them\n"))


@pytest.mark.parametrize("ids", [(3, 4), (3, 5), (4, 3)], ids=["control", "a later member", "members moved"])
def test_a_loaded_struct_keeps_its_members_whatever_their_field_ids(lake, table, tmp_path, ids):
    """Such files are those of any Iceberg table in whose struct a member was replaced or moved."""
    members = pa.struct([with_id("a", pa.int64(), ids[0]), with_id("b", pa.int64(), ids[1])])
    schema = pa.schema([with_id("id", pa.int64(), 1), with_id("s", members, 2)])
    file = write(tmp_path / "a.parquet", pa.table({"id": [1], "s": [{"a": 10, "b": 20}]}, schema))
    assert lake.query(f"SELECT s.a, s.b FROM '{file}'") == [(10, 20)]
    lake.load(table, file)
    assert lake.query(f"SELECT s.a, s.b FROM {table}") == [(10, 20)]


@pytest.mark.parametrize("way", ["load", "in place"])
def test_a_null_in_a_csv_file_of_one_column_is_a_row(lake, table, tmp_path, way):
    file = tmp_path / "a.csv"
    duckdb.sql(f"COPY (FROM (VALUES (1), (NULL), (2), (NULL), (3)) t(v)) TO '{file}'")
    assert file.read_text() == "v\n1\n\n2\n\n3\n"  # PostgreSQL writes the same.
    assert duckdb.sql(f"SELECT count(*), count(v) FROM '{file}'").fetchall() == [(5, 3)]
    if way == "load":
        lake.load(table, file)
    assert lake.query(f"SELECT count(*), count(v) FROM {table if way == 'load' else repr(str(file))}") == [(5, 3)]


@pytest.mark.parametrize("way", ["load", "in place"])
def test_an_amount_that_is_too_long_for_a_double_keeps_its_cents(lake, table, tmp_path, way):
    amounts = ["99999999999999.99", "1234567890123456.78"]
    file = write(tmp_path / "a.csv", "id,v\n" + "".join(f"{n},{amount}\n" for n, amount in enumerate(amounts)))
    if way == "load":
        lake.load(table, file)
    rows = lake.query(f"SELECT v::text FROM {table if way == 'load' else repr(str(file))} ORDER BY id")
    assert [Decimal(text) for text, in rows] == list(map(Decimal, amounts))


@pytest.mark.parametrize("declared", ["numeric(18, 2)", "numeric", "float8"])
@pytest.mark.parametrize("name, line", [("a.csv", "{}\n"), ("a.json", '{{"v": {}}}\n')], ids=["csv", "json"])
def test_an_insert_from_a_text_file_keeps_the_cents_of_an_amount_that_was_guessed_to_be_a_double(lake, table, tmp_path, name, line, declared):
    amounts = ["-12345678901234.56", "0.05", "1.5", "1234567890123456"]
    file = write(tmp_path / name, "v\n" * (name == "a.csv") + "".join(map(line.format, amounts)))
    lake.query(f"CREATE TABLE {table} (v {declared}); INSERT INTO {table} SELECT * FROM '{file}'")
    assert [Decimal(text) for text, in lake.query(f"SELECT v::text FROM {table} t ORDER BY t.v")] == list(map(Decimal, amounts))


def test_a_load_takes_the_folder_columns_of_every_file(lake, table, tmp_path):
    write(tmp_path / "in/year=2023/a.parquet", {"v": [1]})
    write(tmp_path / "in/year=2024/month=5/a.parquet", {"v": [2]})
    expected = [(1, 2023, None), (2, 2024, 5)]
    assert lake.query(f"SELECT * FROM '{tmp_path}/in' ORDER BY v") == expected
    lake.load(table, tmp_path / "in")
    assert lake.query(f"SELECT * FROM {table} ORDER BY v") == expected


def test_a_load_does_not_pass_over_the_folders_of_a_column_that_begins_with_an_underscore(lake, table, tmp_path):
    write(tmp_path / "in/a.parquet", {"v": [1]})
    write(tmp_path / "in/_day=2024-01-01/a.parquet", {"v": [2]})
    assert lake.value(f"SELECT count(*) FROM '{tmp_path}/in'") == 2
    lake.load(table, tmp_path / "in")
    assert lake.value(f"SELECT count(*) FROM {table}") == 2


def test_a_loaded_key_does_not_fill_the_column_of_another_that_differs_in_case(lake, table, tmp_path):
    write(tmp_path / "in/a.json", '{"id": 1, "p": 10, "P": 11}\n')
    write(tmp_path / "in/b.json", '{"id": 2, "P": 21}\n')
    lake.load(table, tmp_path / "in")
    assert lake.query(f'SELECT id, p, "P" FROM {table} ORDER BY id') == [(1, 10, 11), (2, None, 21)]


@pytest.mark.parametrize("values", [pa.array([7], pa.uint64()), pa.array([datetime.time(1, 2, 3)], pa.time32("ms")),
                                    pa.array([b"abc"], pa.binary(3)), pa.array([None], pa.null())], ids=lambda values: str(values.type))
def test_pyiceberg_reads_what_was_loaded(lake, table, tmp_path, values):
    lake.load(table, write(tmp_path / "a.parquet", {"v": values}))
    assert catalog_of(lake).load_table(f"public.{table}").scan().to_arrow()["v"].to_pylist() == values.to_pylist()


@pytest.mark.parametrize("values", [pa.array([Decimal("12.5")], pa.decimal256(76, 38)), pa.array([2**62], pa.timestamp("ms"))],
                         ids=["a BIGNUMERIC", "far milliseconds"])
def test_a_file_that_was_loaded_can_be_read(lake, table, tmp_path, values):
    if is_loaded(lake, table, write(tmp_path / "a.parquet", {"v": values})):
        assert len(lake.query(f"SELECT v::text FROM {table}")) == 1


def test_a_timestamp_in_sparks_old_calendar_is_refused_by_the_load_and_not_by_every_query(lake, table, tmp_path):
    rows = pa.table({"v": pa.array([datetime.datetime(1800, 1, 1)], pa.timestamp("us", "UTC"))})
    lake.query(f"CREATE TABLE {table} AS SELECT now() AS v")
    is_loaded(lake, table, write(tmp_path / "a.parquet", rows.replace_schema_metadata({"org.apache.spark.version": "2.4.8"})))
    assert answer(lake, f"SELECT v::text FROM {table}") != REFUSED


def test_a_decimal_of_more_than_38_places_is_never_rounded(lake, tmp_path):
    file = write(tmp_path / "a.parquet", {"v": pa.array([Decimal("15e-40")], pa.decimal256(50, 40))})
    assert answer(lake, f"SELECT v > 0 FROM '{file}'") in (REFUSED, [(True,)])


def test_a_null_is_not_written_into_a_required_member(lake, table):
    """Spark reads such a null as 0, or fails."""
    members = StructType(NestedField(3, "a", IntegerType(), required=True), NestedField(4, "b", IntegerType()))
    catalog_of(lake).create_table(f"public.{table}", Schema(NestedField(1, "id", IntegerType()), NestedField(2, "s", members)))
    lake.query(f"INSERT INTO {table} VALUES (1, {{'a': 1, 'b': NULL::int}})")
    assert answer(lake, f"INSERT INTO {table} VALUES (2, {{'a': NULL::int, 'b': 1}})") == REFUSED


@pytest.mark.parametrize("declared, value", [
    (FixedType(3), pa.array([b"abc"] * 2, pa.binary(3))),
    (StructType(NestedField(3, "u", UUIDType())), pa.StructArray.from_arrays([pa.array([bytes(16)] * 2, pa.uuid())], ["u"])),
], ids=["fixed", "nested uuid"])
def test_a_table_that_we_changed_can_still_be_read_by_pyiceberg(lake, table, declared, value):
    theirs = catalog_of(lake).create_table(f"public.{table}", Schema(NestedField(1, "id", IntegerType()), NestedField(2, "v", declared)))
    theirs.append(pa.table({"id": pa.array([1, 2], pa.int32()), "v": value}))
    before = theirs.scan().to_arrow().to_pylist()
    lake.query(f"DELETE FROM {table} WHERE id = 2")
    assert theirs.refresh().scan().to_arrow().to_pylist() == before[:1]


def test_a_null_is_not_written_into_a_required_element(lake, table, tmp_path):
    catalog_of(lake).create_table(f"public.{table}", Schema(NestedField(1, "v", ListType(2, IntegerType(), element_required=True))))
    lake.query(f"INSERT INTO {table} VALUES (ARRAY[1]), (NULL), ('{{}}')")
    assert answer(lake, f"INSERT INTO {table} VALUES (ARRAY[1, NULL])") == REFUSED
    assert not is_loaded(lake, table, write(tmp_path / "a.parquet", {"v": pa.array([[None]], pa.list_(pa.int32()))}))


def test_a_parquet_file_is_checked_against_the_full_type_of_its_column(lake, table, tmp_path):
    lake.query(f"CREATE TABLE {table} (key uuid, body jsonb, at timestamp(0))")
    good = {"key": [uuid.UUID(UUID).bytes], "body": ['{"b":1,  "a":2}'], "at": [datetime.datetime(2024, 1, 1, 10, 0, 0, 700_000)]}
    for change in {"key": [b"short"]}, {"body": ["no JSON"]}:
        assert not is_loaded(lake, table, write(tmp_path / "a.parquet", good | change))
    lake.load(table, write(tmp_path / "a.parquet", good))
    assert lake.query(f"SELECT key::text, body::text, at::text FROM {table}") == [(UUID, '{"a": 2, "b": 1}', "2024-01-01 10:00:01")]


@pytest.mark.parametrize("declared, text", [("date", "2024-01-02 13:30"), ("timestamp", "2024-01-02 13:30+05"), ("time", "13:30+05"),
                                            ("float8", "9007199254740993"), ("numeric", "1e-17"), ("date[]", "{2024-01-02 13:30}")])
def test_a_load_refuses_text_that_its_column_would_cut(lake, table, tmp_path, declared, text):
    lake.query(f"CREATE TABLE {table} (v {declared})")
    assert not is_loaded(lake, table, write(tmp_path / "a.csv", f"v\n{text}\n"))


@pytest.mark.parametrize("layout", [{}, {"use_deprecated_int96_timestamps": True}], ids=["64 bits", "96 bits"])
def test_a_load_drops_nanoseconds_only_when_told_to(lake, table, tmp_path, layout):
    fine, whole = (pa.array([[None], [nanoseconds]], pa.list_(pa.timestamp("ns"))) for nanoseconds in (1001, 1000))
    lake.load(table, write(tmp_path / "whole.parquet", {"at": whole}, **layout))
    file = write(tmp_path / "fine.parquet", {"at": fine}, **layout)
    refusal = lake.command("load", "--server", lake.http_url, table, file)
    assert refusal.returncode != 0 and 'column "at"' in refusal.stderr and "--drop-nanoseconds" in refusal.stderr
    lake.load(table, "--drop-nanoseconds", file)
    assert lake.query(f"SELECT at[1]::text FROM {table} WHERE at[1] IS NOT NULL") == [("1970-01-01 00:00:00.000001",)] * 2


@pytest.mark.parametrize("name, content", [("a.parquet", {"v": ["a\0b"]}), ("a.csv", "v\n" + "ab\n" * 5000 + "a\0b\n"), ("a.json", '{"v": "a\\u0000b"}')],
                         ids=["parquet", "csv", "json"])
def test_a_load_refuses_a_zero_byte_in_text(lake, table, tmp_path, name, content):
    assert not is_loaded(lake, table, write(tmp_path / name, content))


def test_a_copy_of_a_computed_column_takes_its_export_and_does_not_round(lake, table, tmp_path):
    lake.query(f"CREATE TABLE {table} AS SELECT 10.5 AS v")
    lake.query(f"COPY {table} TO '{tmp_path}/out/'")
    lake.query(f"DROP TABLE {table}; " + lake.value(f"SHOW CREATE TABLE {table}"))
    lake.load(table, tmp_path / "out")
    lake.query(f"INSERT INTO {table} VALUES (0.25)")
    assert not is_loaded(lake, table, write(tmp_path / "fine.parquet", {"v": [Decimal("1.000000000000000001")]}))
    assert lake.query(f"SELECT v FROM {table} ORDER BY v") == [(Decimal("0.25"),), (Decimal("10.5"),)]


@pytest.mark.parametrize("source", ["in place", "copied", "encoded again", "from a query"])
def test_a_uuid_in_parquet_is_a_uuid(lake, table, tmp_path, source):
    keys = pa.array([uuid.UUID(UUID).bytes, bytes(16), None], pa.uuid())
    columns = {"key": keys, "member": pa.StructArray.from_arrays([keys], ["key"]), "keys": pa.ListArray.from_arrays(range(4), keys),
               "bytes": keys.storage, "at": pa.nulls(3, pa.timestamp("ms" if source == "encoded again" else "us"))}
    file = write(tmp_path / "a.parquet", columns)
    if source == "from a query":
        lake.query(f"CREATE TABLE {table} AS SELECT * FROM '{file}'")
    elif source != "in place":
        lake.load(table, file)
    rows = f"'{file}'" if source == "in place" else table
    for condition in f"key = '{UUID}'", f"(member).key = '{UUID}'", f"'{UUID}' = ANY(keys)", f"key <> '{uuid.UUID(int=0)}'":
        assert lake.query(f"SELECT key::text, keys[1]::text, bytes FROM {rows} WHERE {condition}") == [(UUID, UUID, uuid.UUID(UUID).bytes)]


def test_a_uuid_in_parquet_can_be_declared_as_one_or_as_bytes(lake, table, tmp_path):
    key = uuid.UUID(UUID)
    file = write(tmp_path / "a.parquet", {"key": pa.array([key.bytes], pa.uuid())})
    short = write(tmp_path / "short.parquet", {"key": pa.array([b"abc"], pa.binary(3))})
    lake.query(f"CREATE TABLE {table} (key bytea)")
    lake.load(table, file)
    assert lake.value(f"TABLE {table}") == lake.value(f"SELECT key FROM read_parquet('{file}', columns => 'key bytea')") == key.bytes
    assert lake.value(f"SELECT key FROM read_parquet('{file}', columns => 'key uuid') WHERE key = '{key}'") == key
    assert answer(lake, f"SELECT key FROM read_parquet('{short}', columns => 'key uuid')") == REFUSED


def test_a_uuid_inside_an_iceberg_column_is_a_uuid(lake, table, tmp_path):
    schema = Schema(NestedField(1, "n", IntegerType()), NestedField(2, "member", StructType(NestedField(4, "key", UUIDType()))),
                    NestedField(3, "keys", ListType(5, UUIDType(), element_required=False)))
    other, key = catalog_of(lake).create_table(f"public.{table}", schema), uuid.UUID(UUID)
    lake.query(f"INSERT INTO {table} VALUES (1, ROW('{key}'::uuid), '{{{key}}}'), (2, NULL, NULL)")
    lake.query(f"UPDATE {table} SET n = 3 WHERE (member).key = '{key}' AND '{key}' = ANY(keys)")
    lake.query(f"DELETE FROM {table} WHERE n = 2 OR (member).key <> '{key}'")
    lake.query(f"COPY {table} TO '{tmp_path}/out/'")
    lake.load(table, tmp_path / "out")
    assert other.refresh().scan().to_arrow().to_pylist() == [{"n": 3, "member": {"key": key}, "keys": [key]}] * 2


@pytest.mark.parametrize("declared", [None, "timestamptz", "timestamp"])
def test_sparks_96_bit_timestamps_are_instants_unless_their_column_says_otherwise(lake, table, tmp_path, declared):
    noon = datetime.datetime(2024, 1, 1, 12)
    rows = pa.table({"at": [noon], "ats": [[noon]]}, metadata={"org.apache.spark.version": "4.1.0"})
    file = write(tmp_path / "a.parquet", rows, use_deprecated_int96_timestamps=True)
    if declared:
        lake.query(f"CREATE TABLE {table} (at {declared}, ats {declared}[])")
    lake.load(table, file)
    instant = "2024-01-01 21:00:00+09"
    with lake.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        for source, text in (f"'{file}'", instant), (table, str(noon) if declared == "timestamp" else instant):
            assert connection.execute(f"SELECT at::text, ats[1]::text FROM {source} WHERE at = '{text}'").fetchall() == [(text, text)]


@pytest.mark.parametrize("name", ["a", "z"], ids=["first", "last"])
def test_a_folder_of_uuids_can_be_read_after_an_export_appends_to_it(lake, tmp_path, name):
    keys = pa.array([uuid.UUID(UUID).bytes, None], pa.uuid())
    columns = {"key": keys, "member": pa.StructArray.from_arrays([keys], ["key"]), "keys": pa.ListArray.from_arrays(range(3), keys)}
    file = write(tmp_path / f"in/{name}.parquet", columns)
    lake.query(f"COPY (SELECT * FROM '{file}') TO '{tmp_path}/in' (APPEND)")
    query = f"SELECT key::text, (member).key::text, keys[1]::text FROM '{tmp_path}/in' WHERE key "
    assert lake.query(query + f"= '{UUID}'") == [(UUID,) * 3] * 2
    assert lake.query(query + "IS NULL") == [(None,) * 3] * 2


@pytest.mark.parametrize("nest", [lambda keys: keys, lambda keys: pa.StructArray.from_arrays([keys], ["id"]),
                                  lambda keys: pa.ListArray.from_arrays([0, 1], keys)], ids=["column", "struct", "list"])
def test_a_text_of_sixteen_letters_beside_a_file_of_uuids_is_not_taken_for_one(lake, tmp_path, nest):
    write(tmp_path / "a.parquet", {"key": nest(pa.array([uuid.UUID(UUID).bytes], pa.uuid()))})
    write(tmp_path / "b.parquet", {"key": nest(pa.array(["unknown-customer"]))})
    assert answer(lake, f"SELECT key FROM '{tmp_path}'") == REFUSED
