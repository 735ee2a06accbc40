"""What `INSERT`, `COPY`, a parameter or an ingestion writes is stored as it was given, or refused."""
import datetime
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from adbc_driver_manager import Error as FlightError
from harness.clients import flight
from lake.files import table  # noqa: F401
from psycopg.errors import NumericValueOutOfRange


def ingest(cluster, table, **columns):
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.adbc_ingest(table, pa.table(columns), mode="append")


def copy(cluster, statement, data):
    with cluster.connect() as connection, connection.cursor().copy(statement) as rows:
        rows.write(data)


def test_a_plain_numeric_column_refuses_a_value_that_it_would_round(cluster, table):
    cluster.query(f"CREATE TABLE {table} (amount numeric, amounts numeric[]); INSERT INTO {table} VALUES (1.5, '{{2.50}}')")
    wei = "1.000000000000000001"
    for statement in [f"INSERT INTO {table} VALUES ({wei})", f"INSERT INTO {table} VALUES ('1.23e-18')", f"UPDATE {table} SET amount = {wei}",
                      f"INSERT INTO {table} (amount) SELECT 1e-20::float8", f"UPDATE {table} SET amounts = ARRAY[{wei}]",
                      f"MERGE INTO {table} USING (SELECT {wei} AS n) AS s ON false WHEN NOT MATCHED THEN INSERT VALUES (n)"]:
        with pytest.raises(NumericValueOutOfRange):
            cluster.query(statement)
    with pytest.raises(NumericValueOutOfRange):
        cluster.query(f"INSERT INTO {table} VALUES (%s)", [Decimal(wei)])
    with pytest.raises(NumericValueOutOfRange):
        copy(cluster, f"COPY {table} (amount) FROM STDIN", wei)
    with pytest.raises(FlightError, match="cannot hold all"):
        ingest(cluster, table, amount=[Decimal(wei)])
    assert cluster.query(f"SELECT * FROM {table}") == [(Decimal("1.5"), [Decimal("2.5")])]


def test_a_column_that_a_query_made_rounds_only_to_a_scale_that_was_declared(cluster, table):
    cluster.query(f"""CREATE TABLE {table} AS SELECT * FROM (
                      SELECT 0::numeric AS plain, 0::numeric(9, 1) AS declared, 10.0 AS literal, sum(1::bigint) AS total) AS t""")
    for _ in "the table", "a copy of it":
        cluster.query(f"UPDATE {table} SET plain = 19.99, declared = 19.99, literal = 1.50, total = 2.0")
        for column in "literal", "total":
            with pytest.raises(NumericValueOutOfRange):
                cluster.query(f"UPDATE {table} SET {column} = 2.25")
        assert cluster.query(f"SELECT * FROM {table}") == [(Decimal("19.99"), 20, Decimal("1.5"), 2)]
        cluster.query(f"CREATE OR REPLACE TABLE {table} AS SELECT * FROM {table}")


def test_the_members_of_a_struct_are_matched_by_name(cluster, table):
    cluster.query(f"CREATE TABLE {table} (place STRUCT(lat float8, lon float8))")
    ingest(cluster, table, place=pa.StructArray.from_arrays([[10.1], [54.3]], ["lon", "lat"]))
    with pytest.raises(FlightError):
        ingest(cluster, table, place=[{"x": 1.0, "y": 2.0}])
    assert cluster.query(f"SELECT place.lat, place.lon FROM {table}") == [(54.3, 10.1)]
    assert cluster.value("SELECT ({'lon': 10, 'lat': 54}::STRUCT(lat int, lon int)).lat") == 54


def test_an_ingested_struct_of_one_string_becomes_a_json_object(cluster, table):
    cluster.query(f"CREATE TABLE {table} (document jsonb)")
    ingest(cluster, table, document=[{"name": "ada"}])
    assert cluster.value(f"SELECT document FROM {table}") == {"name": "ada"}


@pytest.mark.parametrize("declared, value", [("timestamp[]", [1_700_000_000]), ("int", 1.5), ("int[]", [Decimal("1.5")]), ("float8", 2**53 + 1),
                                             ("date", datetime.datetime(2024, 1, 2, 13, 30)), ("time", datetime.datetime(2024, 1, 2, 13, 30))])
def test_an_ingestion_refuses_what_its_column_would_change(cluster, table, declared, value):
    cluster.query(f"CREATE TABLE {table} (v {declared})")
    with pytest.raises(FlightError, match='column "v"'):
        ingest(cluster, table, v=[value])


def test_a_column_whose_type_is_changed_no_longer_acts_as_the_old_type(cluster, table):
    cluster.query(f"CREATE TABLE {table} (at timestamp(3), body jsonb, key uuid)")
    cluster.query(f"ALTER TABLE {table} ALTER COLUMN at TYPE timestamp(6), ALTER COLUMN body TYPE text")
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        cluster.query(f"ALTER TABLE {table} ALTER COLUMN key TYPE bytea")
    cluster.query(f"""INSERT INTO {table} VALUES ('2024-01-01 10:00:00.654321', '{{"a":1,"a":2}}')""")
    assert cluster.query(f"SELECT at::text, body FROM {table}") == [("2024-01-01 10:00:00.654321", '{"a":1,"a":2}')]


def test_a_map_reads_a_timestamp_in_the_sessions_zone_as_an_array_does(cluster, table):
    with cluster.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        connection.execute(f"CREATE TABLE {table} (list timestamptz[], named MAP(text, timestamptz))")
        connection.execute(f"INSERT INTO {table} VALUES (ARRAY[timestamp '2024-01-01'], map(ARRAY['a'], ARRAY[timestamp '2024-01-01']))")
        assert connection.execute(f"SELECT list[1]::text, named['a']::text FROM {table}").fetchall() == [("2024-01-01 00:00:00+09",) * 2]


@pytest.mark.parametrize("form", ["WITH unused AS (SELECT 1) INSERT INTO {} VALUES {}", "INSERT INTO {} (VALUES {})"])
def test_each_inserted_value_takes_its_columns_type_by_itself(cluster, table, form):
    cluster.query(f"CREATE TABLE {table} (n bigint, note text)")
    cluster.query(form.format(table, "(9007199254740993, 1), (2::float8, 2.5)"))
    assert cluster.query(f"SELECT * FROM {table} ORDER BY n") == [(2, "2.5"), (9007199254740993, "1")]
