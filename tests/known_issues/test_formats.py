"""Known issues of files that are queried where they lie."""
from datetime import timedelta

import duckdb
import psycopg
import pyarrow as pa
import pytest
from lake.files import REFUSED, answer, is_loaded, lake, table, write  # noqa: F401

USUAL_LINES = '{"id": 1, "items": [{"n": 1}]}\n' * 20_000  # More than is sampled.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with a limit, a key that the sample lacks is ignored")
def test_a_key_of_a_json_line_past_the_sample_is_not_left_out_under_a_limit(lake, tmp_path):
    file = write(tmp_path / "a.json", USUAL_LINES + '{"id": 2, "late": "kept"}\n')
    rows = answer(lake, f"SELECT * FROM '{file}' WHERE id = 2 LIMIT 1")
    assert rows == REFUSED or "kept" in rows[0]


@pytest.mark.xfail(strict=True, raises=psycopg.errors.InvalidTextRepresentation, reason="unnest counts as reading each object whole")
def test_a_json_key_past_the_sample_does_not_fail_a_query_of_another_member_of_unnested_objects(lake, tmp_path):
    file = write(tmp_path / "a.json", USUAL_LINES + '{"id": 2, "items": [{"n": 1, "late": 2}]}\n')
    assert lake.value(f"SELECT sum((item).n) FROM (SELECT unnest(items) AS item FROM '{file}') unnested") == 20_001


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a duration is loaded as a bare integer, whatever its unit")
def test_loaded_durations_are_equal_whatever_their_units(lake, table, tmp_path):
    for unit in "us", "ns":
        write(tmp_path / f"waits/{unit}.parquet", {"wait": pa.array([timedelta(seconds=5)], pa.duration(unit))})
    assert not is_loaded(lake, table, tmp_path / "waits") or lake.value(f"SELECT count(DISTINCT wait) FROM {table}") == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a variant is loaded as the struct that encodes it")
def test_a_load_decodes_or_refuses_a_variant(lake, table, tmp_path):
    with duckdb.connect() as writer:
        writer.execute(f"COPY (SELECT 7::variant AS v) TO '{tmp_path}/a.parquet'")
    assert not is_loaded(lake, table, tmp_path / "a.parquet") or lake.value(f"SELECT v::text FROM {table}") == "7"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a column that goes straight from a text file into a table keeps all its digits")
def test_a_merge_from_a_text_file_keeps_the_cents_of_an_amount(lake, table, tmp_path):
    file = write(tmp_path / "a.csv", "k,v\n1,12345678901234.56\n")
    lake.query(f"CREATE TABLE {table} (k bigint, v numeric(18, 2))")
    lake.query(f"MERGE INTO {table} t USING '{file}' s ON s.k = t.k WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.v)")
    assert lake.value(f"SELECT v::text FROM {table}") == "12345678901234.56"


@pytest.mark.xfail(strict=True, raises=psycopg.errors.FeatureNotSupported, reason="the structs of a list are read whole, and a duration is refused")
def test_a_duration_in_a_list_of_structs_does_not_fail_a_query_of_another_member(lake, tmp_path):
    file = write(tmp_path / "a.parquet", {"trips": [[{"stops": 2, "wait": timedelta(seconds=5)}]]})
    assert lake.value(f"SELECT trips[1].stops FROM '{file}'") == 2
