"""Ways to reach a cluster other than psycopg: psql, HTTP, Flight SQL, and the bare wire."""
import base64
import json
import os
import secrets
import shutil
import socket
import struct
import subprocess
import urllib.error
import urllib.request

import adbc_driver_flightsql.dbapi

from .cluster import base_environment
from .waiting import require, wait_until


def silent_query():
    """Runs for hours and yields nothing. Its text is unique, so `state_of` can find it."""
    return f"SELECT count(*) AS q{secrets.token_hex(8)} FROM generate_series(1, 10000000000000) AS s(n) WHERE n % 7 = 9"


def flooding_query():
    """Yields far more than the buffers between it and a client can hold."""
    return f"SELECT n AS q{secrets.token_hex(8)}, n * 2 FROM generate_series(1, 5000000) AS s(n)"


def state_of(cluster, sql):
    rows = cluster.query("SELECT state FROM system.queries WHERE sql = %s", [sql])
    return rows[0][0] if rows else None


def wait_for_state(cluster, sql, state):
    """Returns the query's id."""
    wait_until(lambda: state_of(cluster, sql) == state, f"a {state} query")
    return cluster.value("SELECT query_id FROM system.queries WHERE sql = %s", [sql])


def new_user(cluster, role):
    """Returns a name and its password."""
    name, password = f"{role}_{secrets.token_hex(4)}", secrets.token_hex(12)
    cluster.query(f"CREATE USER {name} PASSWORD '{password}' ROLE {role}")
    return name, password


def start_psql(cluster, *arguments):
    require(shutil.which("psql"), "psql")
    return subprocess.Popen(["psql", "--no-psqlrc", "-v", "ON_ERROR_STOP=1", *arguments, cluster.url()], text=True,
                            env=base_environment() | {"LC_ALL": "C.UTF-8"}, stdin=subprocess.DEVNULL,
                            stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def psql(cluster, *arguments):
    """What it prints, unaligned. Any error fails the test."""
    process = start_psql(cluster, "--no-align", *arguments)
    output, errors = process.communicate()
    assert (process.returncode, errors) == (0, "")
    return output


def flight(cluster, user="admin", password=None, scheme="grpc", **options):
    credentials = {"username": user, "password": password or cluster.password}
    os.environ["no_proxy"] = os.environ["NO_PROXY"] = "*"
    return adbc_driver_flightsql.dbapi.connect(f"{scheme}://{cluster.host}:{cluster.flight_port}",
                                               db_kwargs=credentials | options, autocommit=True)


def open_http(url, login=None, body=None, headers=(), tls=None, method=None):
    """Returns the response, unread, whatever its status."""
    request = urllib.request.Request(url, body, dict(headers), method=method)
    if login:
        request.add_header("Authorization", "Basic " + base64.b64encode(":".join(login).encode()).decode())
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
    try:
        return opener.open(request, timeout=120)
    except urllib.error.HTTPError as error:
        return error


def http(url, login=None, body=None, headers=(), tls=None):
    """Returns the status and the body, parsed if it is JSON. A `body` makes it a POST."""
    with open_http(url, login, body if body is None else body.encode(), headers, tls) as response:
        text = response.read().decode()
        return response.status, json.loads(text) if response.headers["Content-Type"] == "application/json" else text


def refuses_a_wrong_proof(address):
    """Over the bulk protocol of stores and of workers' copies. The connection must then be closed."""
    with socket.create_connection(address, 60) as link, link.makefile("rb") as answers:
        frame = lambda: answers.read(struct.unpack("<I", answers.read(4))[0])
        link.sendall(b"\xc7bulk/2\n")
        frame()
        link.sendall(bytes(16 + 32))
        return b"the secret is wrong" in frame() and answers.read() == b""


def message(tag, *parts):
    """A PostgreSQL message. A part that is a string gets its closing zero."""
    body = b"".join(part.encode() + b"\0" if isinstance(part, str) else part for part in parts)
    return tag + struct.pack("!I", len(body) + 4) + body


class Wire:
    """A logged-in PostgreSQL connection with no client library in the way."""

    def __init__(self, cluster, *login):
        self.connection = cluster.connect(*login)
        self.socket = socket.socket(fileno=os.dup(self.connection.fileno()))
        self.socket.settimeout(120)
        self.reader = self.socket.makefile("rb")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for part in self.reader, self.socket, self.connection:
            part.close()

    def send(self, *messages):
        self.socket.sendall(b"".join(messages))

    def until_ready(self):
        """Yields each message's tag and body, up to ReadyForQuery or the end of the connection."""
        while len(header := self.reader.read(5)) == 5 and header[:1] != b"Z":
            yield header[:1].decode(), self.reader.read(struct.unpack("!I", header[1:])[0] - 4)
        self.reader.read(1)

    def tags(self):
        """The answer in short: a letter for each message, and an error's SQLSTATE in brackets."""
        sqlstate = lambda body: next(field[1:] for field in body.decode().split("\0") if field.startswith("C"))
        return "".join(f"[{sqlstate(body)}]" if tag == "E" else tag for tag, body in self.until_ready())
