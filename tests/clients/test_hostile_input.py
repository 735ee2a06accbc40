"""Garbage, huge messages, deep SQL and damaged files get an error. They crash nothing, and nothing panics.

The inputs come from fixed seeds. FUZZ_ROUNDS multiplies their number.
"""
import io
import json
import os
import random
import socket
import struct
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import psycopg
import pyarrow.flight
import pyarrow.parquet
import pytest
from harness.clients import Wire, http, message, open_http

ROUNDS = int(os.environ.get("FUZZ_ROUNDS", 1))
TYPE_OIDS = [0, 16, 17, 20, 21, 23, 25, 26, 700, 701, 1082, 1083, 1114, 1184, 1186, 1700, 2950, 1007, 1009, 1231, 1187, 99]
EDGES = [b"\0\0\0\0", b"\xff\xff\xff\xff", b"\x7f\xff\xff\xff", b"\x80\0\0\0", b"\0\0\0\1", b"\0\1", b"\0\0\6\xa4"]
WORDS = [b"{", b"}", b'"', b",", b"-", b"e", b".", b"9" * 20, b"1", b"0", b":", b" ", b"NULL", b"\\x", b"2024-01-01", b"days", b"\xc3\xa9"]


@pytest.fixture
def target(start_cluster):
    cluster = start_cluster(workers=1)
    yield cluster
    assert cluster.value("SELECT count(*) FROM generate_series(1, 1000000)") == 1_000_000
    assert "panicked" not in cluster.coordinator.log()


def mutated(generator, data):
    data = bytearray(data)
    for _ in range(generator.randint(1, 3)):
        at = generator.randrange(len(data) + 1)
        data[at:at + generator.choice([0, 1, 1, 4, 9])] = generator.choice([b"", generator.randbytes(1), *EDGES])
    return bytes(data)


def send_and_drain(link, data):
    """The server must close its end once we have closed ours."""
    with suppress(ConnectionError):
        link.sendall(data)
        with suppress(OSError):
            link.shutdown(socket.SHUT_WR)
        while link.recv(1 << 16):
            pass


def with_parameter(sql, oid, binary, value):
    return [message(b"P", "", sql, struct.pack("!HI", 1, oid)), message(b"D", b"S", ""),
            message(b"B", "", "", struct.pack("!HHHI", 1, binary, 1, len(value)), value, struct.pack("!HH", 1, binary)),
            message(b"D", b"P", ""), message(b"E", "", bytes(4)), message(b"C", b"S", ""), message(b"S")]


def test_garbage_before_login(target):
    generator = random.Random(1)
    startup = message(b"", struct.pack("!I", 3 << 16), "user", "admin", "options", "-c a=b", "")
    first = b"n,,n=,r=nonce"
    scram = startup + message(b"p", "SCRAM-SHA-256", struct.pack("!I", len(first)), first) + message(b"p", b"c=biws,r=nonce,p=AAAA")
    openings = [
        (target.postgres_port, scram),
        (target.postgres_port, struct.pack("!IIIIII", 8, 80877103, 16, 80877102, 1, 2)),
        (target.http_port, b"POST /api/sql HTTP/1.1\r\nAuthorization: Bearer MTph.YQ\r\nContent-Length: 8\r\n\r\nSELECT 1"),
        (target.flight_port, b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + bytes.fromhex("000000040000000000000003010500000001838684")),
    ]
    for _ in range(400 * ROUNDS):
        for port, opening in openings:
            with socket.create_connection((target.host, port), timeout=60) as link:
                send_and_drain(link, generator.choice([mutated(generator, opening)] * 4 + [generator.randbytes(200)]))


def test_a_query_before_login_is_not_run(target):
    with socket.create_connection((target.host, target.postgres_port), timeout=60) as link:
        link.sendall(message(b"", struct.pack("!I", 3 << 16), "user", "admin", "") + message(b"Q", "CREATE USER intruder"))
        assert b"08P01" in link.makefile("rb").read()
    assert target.query("SELECT user_name FROM system.users") == [("admin",)]


def test_damaged_messages(target):
    generator = random.Random(2)
    valid = [*with_parameter("SELECT $1 + 1", 23, 1, bytes(4)), message(b"Q", "BEGIN; SHOW ALL; COMMIT"), message(b"H"), message(b"d", b"x")]
    for _ in range(200 * ROUNDS):
        reframed = lambda whole: message(whole[:1], mutated(generator, whole[5:]))
        damage = generator.choice([reframed, reframed, lambda whole: mutated(generator, whole)])
        with Wire(target) as wire:
            send_and_drain(wire.socket, b"".join(damage(whole) if generator.random() < 0.2 else whole for whole in valid))


def test_any_bytes_as_a_parameter_of_any_type(target):
    generator, outcomes = random.Random(3), set()
    with Wire(target) as wire:
        for _ in range(3000 * ROUNDS):
            binary = generator.randrange(2)
            parts = [*EDGES, generator.randbytes(4)] if binary else WORDS
            value = b"".join(generator.choices(parts, k=generator.randrange(7)))
            wire.send(*with_parameter("SELECT $1", generator.choice(TYPE_OIDS), binary, value))
            answer = wire.tags()
            assert answer == "1tT2TDC3" or answer.startswith("1tT") and "[22" in answer, (answer, value)
            outcomes.add((binary, answer.endswith("3")))
    assert len(outcomes) == 4


def test_a_huge_message_is_refused_before_it_is_read(target):
    with Wire(target) as wire:
        wire.send(b"Q" + struct.pack("!I", 1 << 29))
        assert wire.tags() == "[08P01]"
    with Wire(target) as wire:
        wire.send(message(b"Q", "SELECT 1 -- " + "x" * (8 << 20)))
        assert wire.tags() == "[54001]"
    with suppress(OSError):  # the server may close the connection while we are still sending
        assert http(f"{target.http_url}/api/sql", ("admin", target.password), "x" * (8 << 20))[0] == 413


SHAPES = [
    lambda depth: "SELECT " + "(" * depth + "1" + ")" * depth,
    lambda depth: "SELECT " + "NOT " * depth + "true",
    lambda depth: "SELECT random()" + " + 1" * depth,
    lambda depth: "SELECT 1" + "::oid" * depth + " FROM pg_class",
    lambda depth: "SELECT " + "ARRAY[" * depth + "1" + "]" * depth,
    lambda depth: "SELECT CAST(NULL AS integer" + "[]" * depth + ")",
    lambda depth: "SELECT CAST(NULL AS integer" + "[3]" * depth + ")",
    lambda depth: "SELECT CAST(NULL AS integer" + " ARRAY" * depth + ")",
    lambda depth: "SELECT CAST(NULL AS " + "ARRAY<" * depth + "integer" + " >" * depth + ")",
    lambda depth: "SELECT " + "format_type(" * depth + "1" + ", 1)" * depth,
    lambda depth: "SELECT * FROM (" * depth + "SELECT 1" + ") AS t" * depth,
    lambda depth: "SELECT version()" + " UNION ALL SELECT 'a'" * depth,
    lambda depth: "SELECT 1 FROM pg_index" + " JOIN pg_am ON true" * depth,
    lambda depth: "SELECT version() FROM a" + " JOIN a" * depth,
    lambda depth: "OPTIMIZE nothing WHERE 1" + "+1" * 4 * depth,
    lambda depth: "SELECT (ARRAY[n])" + "[1:2]" * (depth // 3) + " FROM generate_series(1, 9) AS s(n)",
    lambda depth: "EXPLAIN " * depth + "SELECT 1",
    lambda depth: "SET application_name = 1" + " + 1" * depth,
    lambda depth: "SELECT 1" + ", 1" * depth,
    lambda depth: f"SELECT ${depth}, $0",
]


OPENINGS = ["", "SELECT 1", "SELECT", "SELECT 1 FROM pg_class", "SELECT version() FROM", "SELECT CAST(1 AS", "SET a = 1", "WITH"]
PHRASES = """( , . - ~ 1 a 'a' [1] ::text NOT ARRAY INTERVAL CASE WHEN AS SELECT FROM JOIN LATERAL UNION EXPLAIN BEGIN IF THEN
    WITH IS NULL IN ROW STRUCT< Nullable( PIVOT(max(a)FOR/**/a/**/IN(1)) COLLATE AT/**/TIME/**/ZONE PREPARE VALUES(1)""".split()


def answer_or_refuse(connection, shape):
    for depth in 30, 190, 900, 1900, 100_000:
        try:
            connection.execute(shape(depth))
        except psycopg.Error as error:
            assert error.sqlstate not in (None, "XX000"), (shape(2), depth, error)
            assert "timeout" not in str(error), (shape(2), depth)


def test_deep_sql(target):
    with target.connect(options="-c statement_timeout=120s") as connection:
        for shape in SHAPES:
            answer_or_refuse(connection, shape)


def test_the_text_of_a_nested_row_is_bounded(target):
    nested = lambda value, depth: "ROW(" * depth + value + ")" * depth
    assert target.value(f"SELECT length({nested('1', 16)}::text)") == 65_567
    for sql in [f"SELECT {nested('1', 34)}", f"SELECT {nested('1', 34)}::text", f"COPY (SELECT {nested('1', 34)}) TO STDOUT",
                f"SELECT {', '.join([nested('1', 20)] * 100)}", f"SELECT length({nested('n', 34)}::text) FROM generate_series(1, 3) AS s(n)",
                f"SELECT length({'ROW(' * 34}n{')::text' * 34}) FROM generate_series(1, 3) AS s(n)",
                f"SELECT length({'ARRAY[' * 34}1{']::text' * 34})"]:
        with Wire(target) as wire:
            wire.send(message(b"Q", sql))
            assert wire.tags().endswith(("[54001]", "[53200]")), sql
    assert "restarting" not in target.workers[0].log()


def test_any_phrase_repeated(target):
    generator = random.Random(5)
    with target.connect(options="-c statement_timeout=120s") as connection:
        for _ in range(100 * ROUNDS):
            opening, phrase = generator.choice(OPENINGS), " ".join(generator.choices(PHRASES, k=generator.randint(1, 3)))
            answer_or_refuse(connection, lambda depth: f"{opening} {f'{phrase} ' * depth}")


def test_garbage_in_flight_calls(target):
    generator = random.Random(4)
    client = pyarrow.flight.connect(f"grpc://{target.host}:{target.flight_port}")
    options = pyarrow.flight.FlightCallOptions(headers=[client.authenticate_basic_token("admin", target.password)])
    name = b"type.googleapis.com/arrow.flight.protocol.sql.CommandStatementQuery"
    command = b"\x0a" + bytes([len(name)]) + name + b"\x12\x0a\x0a\x08SELECT 1"
    describe = lambda command: client.get_flight_info(pyarrow.flight.FlightDescriptor.for_command(command), options)
    ticket = describe(command).endpoints[0].ticket.ticket
    assert client.do_get(pyarrow.flight.Ticket(ticket), options).read_all().num_rows == 1
    for _ in range(500 * ROUNDS):
        with suppress(pyarrow.ArrowException):
            describe(mutated(generator, command))
        with suppress(pyarrow.ArrowException):
            client.do_get(pyarrow.flight.Ticket(mutated(generator, ticket)), options).read_all()


def damaged_files(generator, count):
    """A small table as Parquet, with and without compression. Half of the damage is to the footer."""
    table = pyarrow.table({"id": range(200), "name": [None, "a", "é" * 20, ""] * 50, "tags": [[1.5, None], []] * 100})
    for _ in range(count):
        file = io.BytesIO()
        pyarrow.parquet.write_table(table, file, compression=generator.choice(["none", "zstd", "snappy"]), store_schema=False)
        whole = file.getvalue()
        footer = len(whole) - 8 - struct.unpack("<I", whole[-8:-4])[0]
        pages, metadata = whole[:footer], whole[footer:-8]
        if generator.randrange(2):
            pages = mutated(generator, pages)[:footer].ljust(footer, b"\0")
        else:
            metadata = mutated(generator, metadata)
        yield pages + metadata + struct.pack("<I", len(metadata)) + b"PAR1"


def test_damaged_files_given_to_the_loader(target, tmp_path):
    generator, outcomes = random.Random(6), set()
    lines = b'id,name,seen\n1,"a, ""b""",2024-01-01 10:00:00\n2,,2024-02-29\n'
    files = [("part=1/a.parquet", content) for content in damaged_files(generator, 40 * ROUNDS)]
    files += [("a.csv", mutated(generator, lines)) for _ in range(20 * ROUNDS)]
    (tmp_path / "part=1").mkdir()
    for number, (name, content) in enumerate(files):
        (tmp_path / name).write_bytes(content)
        done = target.command("load", "--server", target.http_url, f"t{number}", tmp_path / name)
        assert done.returncode == 0 or done.returncode == 1 and name in done.stderr, (number, done.stderr)
        outcomes.add((name, done.returncode))
    assert len(outcomes) == 4


def test_damaged_files_from_a_loader_that_checks_nothing(target):
    """The coordinator reads only their footers, so some get as far as a worker."""
    login, count = ("admin", target.password), 150 * ROUNDS
    for number, content in enumerate(damaged_files(random.Random(7), count)):
        with open_http(f"{target.http_url}/api/loads?table=t{number}", login, b"") as lease:
            load = f"{target.http_url}/api/loads/{json.loads(lease.readline())['id']}"
            with open_http(f"{load}/files/0", login, content, method="PUT") as upload:
                status = upload.status if upload.status >= 400 else http(f"{load}/commit?files=1", login, "")[0]
        assert status < 500, number

    def outcome(number):
        try:
            target.query(f"SELECT * FROM t{number}")
            return "read"
        except psycopg.Error as error:
            assert error.sqlstate not in (None, "XX000"), (number, error)
            return error.sqlstate

    # A query of a damaged file spends three seconds waiting between its attempts.
    with ThreadPoolExecutor(16) as pool:
        assert {"read", "42P01", "XX001"} <= set(pool.map(outcome, range(count)))
