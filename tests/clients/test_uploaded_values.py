"""Values that a client uploads are stored as it meant them, or refused."""
import uuid

import adbc_driver_manager
import pandas as pd
import psycopg
import pyarrow as pa
import pytest
from harness.clients import flight


@pytest.fixture
def table():
    return f"t{uuid.uuid4().hex}"


def ingest(cluster, table, rows):
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest(table, rows)


def test_a_period_of_pandas_is_refused(cluster, table):
    rows = pa.Table.from_pandas(pd.DataFrame({"month": pd.period_range("2024-01", periods=1, freq="M")}))
    with pytest.raises(adbc_driver_manager.Error, match="periods of pandas"):
        ingest(cluster, table, rows)


def test_bool8_is_a_boolean(cluster, table):
    flags = pa.ExtensionArray.from_storage(pa.bool8(), pa.array([5, 0, None], pa.int8()))
    ingest(cluster, table, pa.table({"n": [1, 2, 3], "flag": flags, "flags": pa.ListArray.from_arrays([0, 1, 2, 3], flags)}))
    assert cluster.query(f"SELECT flag::text, flags::text FROM {table} ORDER BY n") == [("true", "{t}"), ("false", "{f}"), (None, "{NULL}")]


@pytest.mark.parametrize("column", ["text", "uuid"])
def test_a_uuid_parameter_stays_a_uuid(cluster, table, column):
    value = uuid.uuid4()
    row = pa.table({"id": pa.array([value.bytes], pa.uuid())})
    cluster.query(f"CREATE TABLE {table} (id {column})")
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.executemany(f"INSERT INTO {table} VALUES ($1)", row)
        cursor.execute(f"SELECT id::text FROM {table} WHERE id::uuid = $1", row)
        assert cursor.fetchall() == [(str(value),)]


def test_a_uuid_inside_a_parameter_stays_a_uuid(cluster, table):
    value = uuid.uuid4()
    ids = pa.array([value.bytes], pa.uuid())
    listed = pa.ListArray.from_arrays([0, 1], ids)
    cluster.query(f"CREATE TABLE {table} (ids uuid[])")
    with flight(cluster) as connection, connection.cursor() as cursor:
        for nested in listed, pa.LargeListArray.from_arrays([0, 1], ids), pa.StructArray.from_arrays([ids], ["u"]), pa.StructArray.from_arrays([listed], ["u"]):
            cursor.execute("SELECT $1::text", pa.table({"x": nested}))
            assert str(value) in cursor.fetchall()[0][0]
        cursor.executemany(f"INSERT INTO {table} VALUES ($1)", pa.table({"x": listed}))
        cursor.execute(f"SELECT ids[1]::text FROM {table} WHERE ids[1] = ANY($1)", pa.table({"x": listed}))
        assert cursor.fetchall() == [(str(value),)]


def test_an_ingestion_that_refuses_a_uuid_names_its_type(cluster, table):
    cluster.query(f"CREATE TABLE {table} (id text)")
    with flight(cluster) as connection, connection.cursor() as cursor, pytest.raises(adbc_driver_manager.Error, match="data is of type uuid"):
        cursor.adbc_ingest(table, pa.table({"id": pa.array([uuid.uuid4().bytes], pa.uuid())}), mode="append")


def copied(cluster, table, format, data):
    cluster.query(f"CREATE TABLE {table} (a text)")
    with cluster.connect() as connection, connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT {format})") as copy:
        copy.write(data)
    return [text for text, in cluster.query(f"SELECT a FROM {table} ORDER BY a")]


@pytest.mark.parametrize("format, data, rows", [
    ("csv", "a\n\\.", ["\\.", "a"]), ("csv", "a\n\\.\n", ["a"]), ("text", "a\n\\.", ["a"]), ("text", "a\\\\.b\n", ["a\\.b"])])
def test_copy_tells_its_end_marker_from_a_value(cluster, table, format, data, rows):
    assert copied(cluster, table, format, data) == rows


@pytest.mark.parametrize("data", ["\\.a\n", "a\\.\n"])
def test_copy_refuses_an_end_marker_inside_a_line(cluster, table, data):
    with pytest.raises(psycopg.DataError, match="end-of-copy marker"):
        copied(cluster, table, "text", data)
