"""Flight SQL results that are compressed, or spread over several connections."""
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import adbc_driver_manager as adbc
import pyarrow
import pyarrow.flight
import pytest
from harness import Relay, harrowgate_query
from harness.clients import flight, new_user, wait_for_state
from harness.clock import ShiftedClock

CUT_SHORT = (adbc.Error, pyarrow.ArrowException, OSError)
ROWS = 4_000_000
SORTED = f"SELECT n, n % 1000 AS m, 'parcel ' || n % 77 AS note FROM generate_series(1, {ROWS}) t(n) ORDER BY n DESC"


def headers(**options):
    return {f"adbc.flight.sql.rpc.call_header.crossdock-{name}": str(value) for name, value in options.items()}


class Relayed:
    """Stands for a cluster whose Flight port is reached through a relay, which counts bytes and connections."""

    def __init__(self, cluster):
        self.relay = Relay(cluster.host, cluster.flight_port)
        self.host, self.flight_port, self.password = cluster.host, self.relay.address.split(":")[1], cluster.password


def fetch(cluster, sql, **options):
    with flight(cluster, **headers(**options)) as connection, connection.cursor() as cursor:
        return cursor.execute(sql).fetch_arrow_table()


def test_compression_sends_the_same_rows_in_fewer_bytes(cluster):
    sql = harrowgate_query("reconciliation")
    plain = Relayed(cluster)
    expected = fetch(plain, sql)
    for compression in ("zstd", "lz4"):
        packed = Relayed(cluster)
        assert fetch(packed, sql, compression=compression) == expected
        assert packed.relay.downloaded_bytes < plain.relay.downloaded_bytes / 2


def test_rows_come_in_order_over_several_connections(cluster):
    relayed = Relayed(cluster)
    table = fetch(relayed, SORTED, compression="zstd", connections=4)
    assert table["n"].combine_chunks() == pyarrow.array(range(ROWS, 0, -1), pyarrow.int32())
    assert relayed.relay.connections == 1 + 4


def test_a_small_result_needs_no_further_connection(cluster):
    relayed = Relayed(cluster)
    assert fetch(relayed, "SELECT 1 AS n", connections=4).to_pylist() == [{"n": 1}]
    assert fetch(relayed, "SELECT 1 AS n WHERE false", connections=4).column_names == ["n"]
    assert relayed.relay.connections == 2


def test_a_wrong_option_is_refused(cluster):
    for options in ({"compression": "gzip"}, {"connections": 100}):
        with pytest.raises(adbc.Error, match="crossdock-co"):
            fetch(cluster, "SELECT 1", **options)


def test_a_query_that_fails_after_its_first_parts_is_an_error(cluster):
    with pytest.raises(CUT_SHORT):
        fetch(cluster, "SELECT n, n, n, 1 / (n - 9000000) FROM generate_series(1, 9000000) t(n)", connections=4)


def test_results_can_be_read_side_by_side_on_one_connection(start_cluster):
    cluster = start_cluster(memory_mib=1024, coordinator_options=["--client-memory", "8GiB"])
    rows, readers = 1_500_000, 6
    together = threading.Barrier(readers)

    def count(connection):
        with connection.cursor() as cursor:
            together.wait()
            cursor.execute(f"SELECT n, repeat(md5(n::text), 4) FROM generate_series(1, {rows}) s(n)")
            return sum(batch.num_rows for batch in cursor.fetch_record_batch())

    with flight(cluster, **headers(connections=2)) as connection, ThreadPoolExecutor(readers) as pool:
        for _ in range(6):
            assert list(pool.map(count, [connection] * readers)) == [rows] * readers


def test_closing_the_cursor_cancels_the_query(cluster):
    sql = "SELECT n AS closed_early, md5(n::text) FROM generate_series(1, 200000000) t(n)"
    with flight(cluster, **headers(connections=2)) as connection:
        cursor = connection.cursor()
        assert cursor.execute(sql).fetchone()
        with suppress(adbc.Error):
            cursor.close()
    wait_for_state(cluster, sql, "cancelled")


def test_the_last_part_fails_if_an_earlier_one_was_not_taken_whole(cluster):
    with flight(cluster, **headers(connections=2)) as connection, connection.cursor() as cursor:
        partitions, _ = cursor.adbc_execute_partitions(SORTED)
    tickets = [pyarrow.flight.FlightInfo.deserialize(partition).endpoints[0].ticket for partition in partitions]

    def open_part(number, login=("admin", cluster.password)):
        client = pyarrow.flight.connect(f"grpc://{cluster.host}:{cluster.flight_port}")
        return client, client.do_get(tickets[number], pyarrow.flight.FlightCallOptions(headers=[client.authenticate_basic_token(*login)]))

    with pytest.raises(CUT_SHORT, match="unknown"):
        open_part(0, new_user(cluster, "read"))
    _last_client, last = open_part(-1)
    _first_client, first = open_part(0)
    with pytest.raises(CUT_SHORT, match="has been used"):
        open_part(0)
    first.cancel()
    with pytest.raises(CUT_SHORT, match="abandoned"):
        last.read_all()


def test_a_result_in_parts_outlasts_the_login_that_asked_for_it_and_nothing_else_does(start_cluster, tmp_path):
    clock = ShiftedClock(tmp_path)
    cluster = start_cluster(workers=1, environment=clock.environment)
    connection = flight(cluster, **headers(connections=3))
    client = pyarrow.flight.connect(f"grpc://{cluster.host}:{cluster.flight_port}")
    login = pyarrow.flight.FlightCallOptions(headers=[client.authenticate_basic_token("admin", cluster.password)])
    cursor = connection.cursor()
    try:
        [partition], _ = flight(cluster).cursor().adbc_execute_partitions("SELECT 1")
        [endpoint] = pyarrow.flight.FlightInfo.deserialize(partition).endpoints
        assert client.do_get(endpoint.ticket, login).read_all().num_rows == 1
        cursor.execute(f"SELECT n, md5(n::text) FROM generate_series(1, {ROWS}) t(n)")
        clock.move_to(minutes=25 * 60)
        cluster.query("CREATE SCHEMA tomorrow")  # The store's answer confirms the time.
        with pytest.raises(pyarrow.flight.FlightUnauthenticatedError):
            client.do_get(endpoint.ticket, login).read_all()
        assert cursor.fetch_arrow_table().num_rows == ROWS
    finally:
        clock.move_to(minutes=0)
        with suppress(adbc.Error):
            cursor.close()
            connection.close()
