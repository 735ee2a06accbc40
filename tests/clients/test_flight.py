"""Arrow Flight SQL, through the ADBC driver."""
import datetime as dt
from contextlib import suppress
from decimal import Decimal

import adbc_driver_manager as adbc
import pyarrow
import pyarrow.flight
import pytest
from harness import harrowgate_query
from harness.clients import flight, flooding_query, new_user, wait_for_state

CUT_SHORT = (adbc.Error, pyarrow.ArrowException, OSError)


@pytest.fixture
def cursor(cluster):
    with flight(cluster) as connection, connection.cursor() as cursor:
        yield cursor


def test_results_are_exact_and_in_order(cursor, reference):
    for sql in harrowgate_query("reconciliation"), "SELECT * FROM orders ORDER BY order_id":
        cursor.execute(sql)
        reference.check(sql, zip(*(column.to_pylist() for column in cursor.fetch_arrow_table().columns)))


def test_into_pandas(cursor):
    cursor.execute("SELECT 'a' AS name, ARRAY['b', NULL] AS names, count(*) AS orders FROM orders")
    frame = cursor.fetch_df()
    assert (frame.name[0], frame.names[0][0], frame.orders[0]) == ("a", "b", 60_000)


def test_an_empty_result_has_its_schema(cursor):
    cursor.execute("SELECT order_id, service_level FROM orders WHERE order_id < -5")
    assert cursor.fetch_arrow_table().schema.types == [pyarrow.int64(), pyarrow.string()]


def test_parameters(cursor):
    values = (7, "é", Decimal("1.25"), dt.datetime(2024, 1, 1, 12), None)
    cursor.execute("SELECT $1 AS a, $2 AS b, $3 AS c, $4 AS d, $5 AS e", values)
    assert cursor.fetchall() == [values]


def test_question_marks_cannot_be_mixed_with_numbered_parameters(cursor):
    with pytest.raises(adbc.Error, match="42601"):
        cursor.execute("SELECT $1, ?", (1, 2))


@pytest.mark.parametrize("sql", ["SELECT 1", "SELECT $1", "CREATE TABLE never_flown AS SELECT ? AS n"])
def test_a_parameter_that_the_statement_has_no_place_for_is_refused(cursor, sql):
    for run, values in (cursor.execute, (1, 2)), (cursor.executemany, [(1, 2)]):
        with pytest.raises(adbc.Error, match="2 parameters were given"):
            run(sql, values)


def test_a_null_is_stored_wherever_the_text_beside_it_would_be(cluster, cursor):
    cursor.execute("CREATE TABLE flown_dates (day date)")
    cursor.executemany("INSERT INTO flown_dates VALUES (?)", [("2024-03-01",), (None,)])
    assert cluster.query("SELECT day FROM flown_dates ORDER BY 1") == [(dt.date(2024, 3, 1),), (None,)]
    cursor.execute("DROP TABLE flown_dates")


def test_times_are_asked_for_in_microseconds(cursor):
    assert cursor.adbc_prepare("SELECT $1::time, $2::timestamp").types == [pyarrow.time64("us"), pyarrow.timestamp("us")]


def test_integers_are_asked_for_in_a_width_that_the_jdbc_driver_does_not_cut(cluster, cursor):
    cursor.execute("CREATE TABLE flown_integers (small smallint, n integer, several integer[])")
    insert = "INSERT INTO flown_integers VALUES (?, ?, ?)"
    assert cursor.adbc_prepare(insert).types == [pyarrow.int64(), pyarrow.int64(), pyarrow.list_(pyarrow.int64())]
    for values in (70_000, 1, [1]), (1, 5_000_000_000, [1]), (1, 1, [5_000_000_000]):
        with pytest.raises(adbc.Error, match="22003"):
            cursor.execute(insert, values)
    cursor.execute("DROP TABLE flown_integers")


def test_browsing(cluster):
    with flight(cluster) as connection:
        assert connection.adbc_get_info()["vendor_name"] == "Crossdock"
        assert connection.adbc_get_table_schema("orders", db_schema_filter="public").names[0] == "order_id"
        [catalog] = connection.adbc_get_objects(db_schema_filter="public").read_all().to_pylist()
        assert "events" in [table["table_name"] for table in catalog["catalog_db_schemas"][0]["db_schema_tables"]]


def test_a_write_happens_once_without_its_result_being_read(cluster, cursor):
    cursor.execute("CREATE TABLE by_flight AS SELECT 1 AS n")
    cursor.execute("INSERT INTO by_flight SELECT 2")
    assert cluster.query("SELECT n FROM by_flight ORDER BY n") == [(1,), (2,)]
    with flight(cluster, *new_user(cluster, "read")) as reader, reader.cursor() as readers_cursor:
        with pytest.raises(adbc.Error, match="42501"):
            readers_cursor.execute("DROP TABLE by_flight")
    cursor.execute("DROP TABLE by_flight")


def test_errors_carry_their_sqlstate(cursor):
    for sql, sqlstate in ("SELEC 1", "42601"), ("SELECT * FROM nowhere", "42P01"), ("SET statement_timeout = 1", "0A000"):
        with pytest.raises(adbc.Error, match=sqlstate):
            cursor.execute(sql)


@pytest.mark.parametrize("header", ["crossdock-timezone", "crossdock_compression"])
def test_a_header_that_would_be_ignored_is_refused(cluster, header):
    with flight(cluster, **{f"adbc.flight.sql.rpc.call_header.{header}": "zstd"}) as connection, connection.cursor() as cursor:
        with pytest.raises(adbc.Error, match=f"{header} is not known"):
            cursor.execute("SELECT 1")


def test_strangers_are_refused(cluster):
    with pytest.raises(adbc.Error, match="password authentication failed"):
        flight(cluster, password="wrong")
    client = pyarrow.flight.connect(f"grpc://{cluster.host}:{cluster.flight_port}")
    for headers in [], [(b"authorization", b"Bearer made.up")]:
        with pytest.raises(pyarrow.flight.FlightUnauthenticatedError):
            client.list_actions(pyarrow.flight.FlightCallOptions(headers=headers))


def test_closing_a_cursor_cancels_its_query(cluster):
    with flight(cluster) as connection:
        with connection.cursor() as cursor:
            cursor.execute(sql := flooding_query())
            assert cursor.fetchone()
        wait_for_state(cluster, sql, "cancelled")


@pytest.mark.parametrize("cause", ["cancel", "crash"])
def test_a_stream_that_is_cut_short_is_an_error(start_cluster, cause):
    cluster = start_cluster(workers=1)
    with flight(cluster) as connection:
        cursor = connection.cursor()
        cursor.execute(sql := flooding_query())
        batches = cursor.fetch_record_batch()
        assert batches.read_next_batch().num_rows > 0
        if cause == "cancel":
            cluster.query(f"CANCEL QUERY '{wait_for_state(cluster, sql, 'running')}'")
        else:
            cluster.coordinator.kill()
        with pytest.raises(CUT_SHORT):
            batches.read_all()
        with suppress(adbc.Error):  # it tells the coordinator, which may be gone
            cursor.close()


def test_ingestion_and_executemany_are_one_transaction_each(cluster):
    rows = pyarrow.table({"n": pyarrow.array(range(100_000), pyarrow.int32()), "Note": ["a"] * 100_000})
    with flight(cluster) as connection, connection.cursor() as cursor:
        assert cursor.adbc_ingest("ingested", rows.to_reader(max_chunksize=5000)) == 100_000
        with pytest.raises(Exception, match="already exists"):
            cursor.adbc_ingest("ingested", rows)
        with pytest.raises(Exception, match="but the data is of type"):
            cursor.adbc_ingest("ingested", pyarrow.table({"n": ["x"]}), mode="append")
        cursor.adbc_ingest("ingested", pyarrow.table({"n": [-1]}), mode="append")
        cursor.executemany("INSERT INTO ingested VALUES (?, ?)", [(-2, "b"), (-3, "c")])
        with pytest.raises(Exception, match="division by zero"):
            cursor.executemany("INSERT INTO ingested VALUES (1 / $1)", [(1,), (0,)])
        assert cluster.query("SELECT added_rows FROM system.table_versions WHERE table_name = 'ingested' ORDER BY version") == [
            (100_000,), (1,), (2,)]
        cursor.adbc_ingest("ingested", rows.slice(0, 2).select(["Note"]), mode="replace")
    assert cluster.query("SELECT * FROM ingested") == [("a",), ("a",)]


@pytest.mark.parametrize("first", ["execute", "executemany"])
def test_an_empty_batch_of_parameters_does_not_repeat_the_last_ones(cluster, cursor, first):
    cluster.query(f"CREATE TABLE after_{first} (n bigint)")
    insert, nothing = f"INSERT INTO after_{first} VALUES (?)", pyarrow.table({"n": pyarrow.array([], pyarrow.int64())})
    cursor.execute(insert, (6,)) if first == "execute" else cursor.executemany(insert, [(6,)])
    for empty in nothing, pyarrow.RecordBatch.from_pylist([], nothing.schema), (row for row in []):
        cursor.executemany(insert, empty)
    for empty in pyarrow.RecordBatch.from_pylist([], nothing.schema), nothing:
        with pytest.raises(adbc.Error, match="parameter"):
            cursor.execute(insert, empty)
    assert cluster.query(f"TABLE after_{first}") == [(6,)]
    for _ in range(2):
        cursor.execute(insert, (6,))
    assert cluster.query(f"TABLE after_{first}") == [(6,)] * 3


def test_an_empty_batch_of_parameters_does_not_repeat_the_last_answer(cursor):
    assert cursor.execute("SELECT $1 AS n", (6,)).fetchall() == [(6,)]
    with pytest.raises(adbc.Error, match="no parameters were bound"):
        cursor.execute("SELECT $1 AS n", pyarrow.record_batch({"n": [6]}).slice(0, 0))


@pytest.mark.parametrize("sql", [
    "SELECT set_config('search_path', 'scratch', false)", "CREATE TABLE pg_temp.scratch AS SELECT 1 AS n",
    "CREATE VIEW pg_temp.scratch AS SELECT 1 AS n", "SELECT 1 AS n INTO TEMP scratch"])
def test_a_setting_that_would_be_forgotten_is_refused(cursor, sql):
    with pytest.raises(adbc.Error, match="0A000"):
        cursor.execute(sql)


def test_an_ingestion_does_not_replace_a_materialized_view(cluster, cursor):
    cluster.query("CREATE MATERIALIZED VIEW not_ingested AS SELECT 1 AS n")
    with pytest.raises(adbc.Error, match="42809"):
        cursor.adbc_ingest("not_ingested", pyarrow.table({"n": [2]}), mode="replace")
    cluster.query("REFRESH MATERIALIZED VIEW not_ingested; DROP MATERIALIZED VIEW not_ingested")
