"""What one connection may hold open, and what all of a user's may make the coordinator hold together."""
import base64
import resource
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import psycopg
import pyarrow.flight
import pytest
from harness import require, wait_until
from harness.clients import Wire, http, message, new_user
from psycopg import errors

SYNC = message(b"S")
prepare = lambda name, sql: message(b"P", name, sql, b"\0\0")
bind = lambda portal, *values: message(b"B", portal, "", struct.pack("!HH", 0, len(values)),
                                       *(struct.pack("!I", len(value)) + value for value in values), b"\0\0")


def test_prepared_statements_and_portals(cluster):
    with Wire(cluster) as wire:
        wire.send(*(prepare(f"s{number}", "SELECT 1") for number in range(4097)), SYNC)
        assert wire.tags() == "1" * 4096 + "[54001]"
        wire.send(message(b"C", b"S", "s0"), prepare("", "SELECT 1"), *(bind(f"p{number}") for number in range(65)), SYNC)
        assert wire.tags() == "31" + "2" * 64 + "[54001]"


def test_cursors(cluster):
    with cluster.connect() as connection:
        declare = lambda number: connection.execute(f"DECLARE c{number} CURSOR WITH HOLD FOR SELECT 1")
        for number in range(64):
            declare(number)
        with pytest.raises(errors.StatementTooComplex):
            declare(64)
        connection.execute("CLOSE c0")
        declare(64)


def test_connections(start_cluster):
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
    require(most_files > 5000, "5,000 open files")
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cluster = start_cluster(workers=0)
    with ExitStack() as stack, ThreadPoolExecutor(4) as pool:
        def connect(_):
            return stack.enter_context(cluster.connect())

        connections = list(pool.map(connect, range(4096)))
        with pytest.raises(psycopg.OperationalError, match="too many clients"):
            cluster.connect()
        assert connections[0].execute("SELECT 1").fetchone() == (1,)
        connections[0].close()
        wait_until(lambda: is_answered(cluster), "a place to be free")


def is_answered(cluster, sql="SELECT 1", login=()):
    with suppress(psycopg.OperationalError), cluster.connect(*login) as connection:
        return connection.execute(sql).fetchall()


def over_postgres(*messages):
    def send(cluster, login, stack):
        wire = stack.enter_context(Wire(cluster, *login))
        with suppress(ConnectionError):
            wire.send(*messages)
    return send


def unread_over_http(cluster, login, stack):
    link, sql = stack.enter_context(socket.socket()), "SELECT repeat(chr(1), 4000000)"
    link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    link.connect((cluster.host, cluster.http_port))
    link.sendall(f"POST /api/sql HTTP/1.1\r\nAuthorization: Basic {base64.b64encode(':'.join(login).encode()).decode()}\r\n"
                 f"Content-Length: {len(sql)}\r\n\r\n{sql}".encode())
    link.recv(1)


def copies_of_the_history(cluster, login, stack):
    connection = stack.enter_context(cluster.connect(*login))
    with suppress(errors.TooManyConnections):
        for number in range(8):
            connection.execute(f"SELECT 1 -- {'a' * 60_000}\n+ {number}")
            connection.execute(f"DECLARE c{number} CURSOR WITH HOLD FOR SELECT sql FROM system.queries")


WIDE_ROWS = "SELECT repeat(n::text, 10000000) FROM generate_series(1, 4) s(n)"
UNION = " UNION ALL ".join(f"SELECT n::text AS s FROM generate_series(1, {last}) g(n)" for last in range(1, 600))
ATTACKS = {
    "half a message": over_postgres(b"Q" + struct.pack("!I", 16 << 20) + bytes(15 << 20)),
    "a long list": over_postgres(prepare("list", f"SELECT 1 IN ({'1,' * 100_000}1)"), SYNC),
    "many statements": over_postgres(message(b"Q", "SELECT repeat('x', 1000000);" + "SELECT 1;" * 3000)),
    "parameters": over_postgres(prepare("", "SELECT $1::text"), *(bind(f"p{n}", b"a" * (4 << 20)) for n in range(5))),
    "a parameter used often": over_postgres(prepare("", f"SELECT ARRAY[{'$1::text,' * 200}'']"), bind("", b"a" * (1 << 20)),
                                            message(b"E", "", bytes(4)), SYNC),
    "folded constants": over_postgres(message(b"Q", "SELECT ARRAY[" + ",".join(f"repeat('a', {60000 + n})" for n in range(2000)) + "]")),
    "a condition on many inputs": over_postgres(prepare("", f"SELECT * FROM ({UNION}) u WHERE s = $1"), bind("", b"a" * (2 << 20)),
                                                message(b"E", "", bytes(4)), SYNC),
    "unread rows": over_postgres(message(b"Q", WIDE_ROWS)),
    "unread answers": unread_over_http,
    "system tables": copies_of_the_history,
}


@pytest.mark.parametrize("attack", ATTACKS)
def test_one_user_cannot_fill_the_coordinator(start_cluster, attack):
    """Without a bound on the sum, each of these makes it hold a gigabyte or more."""
    cluster = start_cluster(workers=1, memory_mib=1024, coordinator_options=["--client-memory", "256MiB"])
    coordinator, login = cluster.coordinator, new_user(cluster, "read")
    before = coordinator.peak_memory()

    def is_idle():
        used = lambda: sum(node.cpu_seconds() for node in cluster.nodes)
        earlier = used()
        time.sleep(0.2)
        return used() - earlier < 0.03

    with ExitStack() as stack:
        for _ in range(60):
            ATTACKS[attack](cluster, login, stack)
        wait_until(is_idle, "the attack to have its effect")
        assert cluster.value("SELECT sum(n) FROM generate_series(1, 1000) s(n)") == 500500
        assert is_answered(cluster, login=login) or attack == "unread answers"
        print((coordinator.peak_memory() - before) >> 20, "MiB")
        assert coordinator.peak_memory() - before < 640 << 20
    # This needs nearly all that one user may have.
    wait_until(lambda: is_answered(cluster, f"SELECT length('{'a' * 700_000}')", login), "everything to be given back")


LARGE_RESULT = "SELECT n, n * 2, md5(n::text) FROM generate_series(1, 100000) s(n)"


def test_a_crowd_of_large_results_takes_turns(start_cluster):
    """There is room for about five at once."""
    cluster, clients = start_cluster(coordinator_options=["--client-memory", "256MiB"]), 30
    with ExitStack() as stack, ThreadPoolExecutor(clients) as pool:
        wires = [stack.enter_context(Wire(cluster)) for _ in range(clients)]
        for wire in wires:
            wire.send(message(b"Q", LARGE_RESULT))
        committed = "SELECT count(DISTINCT query_id) FROM system.tasks WHERE state = 'committed'"
        wait_until(lambda: cluster.value(committed) == clients, "every result to be ready")
        assert cluster.value("SELECT count(*) FROM system.queries WHERE sql = %s AND result_rows > 0", [LARGE_RESULT]) < 15

        def ending(wire):
            tail = b""
            while not tail.endswith(b"Z\0\0\0\5I") and (more := wire.socket.recv(1 << 20)):
                tail = (tail + more)[-300:]
            return tail

        assert all(b"SELECT 100000\0" in tail for tail in pool.map(ending, wires))


def test_a_result_that_was_read_to_its_end_holds_nothing(start_cluster):
    """Drivers begin a block unasked, and its portals stay until it ends."""
    cluster = start_cluster(coordinator_options=["--client-memory", "128MiB"])
    with ExitStack() as stack:
        for _ in range(8):
            connection = stack.enter_context(cluster.connect(autocommit=False))
            assert connection.execute(f"{LARGE_RESULT} WHERE n > %s", [0]).rowcount == 100_000


def test_a_query_that_runs_on_the_coordinator_cannot_fill_it(start_cluster):
    cluster = start_cluster(workers=0)
    values = ", ".join(f"substr(text, {start})" for start in range(1, 200))
    with pytest.raises(errors.OutOfMemory):
        cluster.query(f"SELECT length(greatest({values})) FROM (SELECT repeat(n, 9000000) AS text FROM (VALUES ('a'), ('b')) v(n)) t")
    with pytest.raises(errors.StatementTooComplex):
        cluster.query("SELECT num_nonnulls(1{})".format(", repeat('x', 9000000)" * 200))
    assert cluster.coordinator.peak_memory() < 640 << 20


def test_what_does_not_fit_is_refused_over_each_protocol(start_cluster):
    cluster = start_cluster(workers=0, coordinator_options=["--client-memory", "16MiB"])
    sql = f"SELECT 1 IN ({'1,' * 20_000}1)"
    with cluster.connect() as connection:
        with pytest.raises(errors.TooManyConnections, match="no room"):
            connection.execute(sql)
        assert connection.execute("SELECT 1").fetchone() == (1,)
    assert http(f"{cluster.http_url}/api/sql", ("admin", cluster.password), sql)[1]["error"]["sqlstate"] == "53300"
    client = pyarrow.flight.connect(f"grpc://{cluster.host}:{cluster.flight_port}")
    options = pyarrow.flight.FlightCallOptions(headers=[client.authenticate_basic_token("admin", cluster.password)])
    with pytest.raises(pyarrow.ArrowException, match="no room"):
        client.do_get(pyarrow.flight.Ticket(bytes(8 << 20)), options).read_all()
