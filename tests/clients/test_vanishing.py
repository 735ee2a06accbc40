"""A client whose machine vanishes in the middle of a result is given up. One that only stops reading is not."""
import copy
import ctypes
import fcntl
import socket
import struct
import termios
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from harness import require, wait_until
from harness.clients import flight, flooding_query, http, wait_for_state

SO_ATTACH_FILTER, BPF_RETURN, ESTABLISHED = 26, 6, "01"


def deafen(connection):
    """The kernel drops whatever comes, and answers nothing."""
    program = ctypes.create_string_buffer(struct.pack("HBBI", BPF_RETURN, 0, 0, 0))
    connection.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(program)))


def has_unacknowledged_bytes(connection):
    return any(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))


def may_deafen():
    with socket.socket() as probe, suppress(PermissionError):
        deafen(probe)
        return True
    return False


class Route:
    """Stands for the machine of one client. It stops reading after the first part of a result."""

    def __init__(self, host, port):
        self.listener, self.upstream = socket.create_server((host, 0)), socket.socket()
        self.upstream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        self.has_stalled, self.may_go_on = threading.Event(), threading.Event()
        self.sending, self.has_vanished = threading.Lock(), False
        self.port = self.listener.getsockname()[1]
        threading.Thread(target=self._serve, args=[(host, port)], daemon=True).start()

    def _serve(self, address):
        with self.listener, self.listener.accept()[0] as client, suppress(OSError):
            self.upstream.connect(address)
            threading.Thread(target=self._pass_requests, args=[client], daemon=True).start()
            passed = 0
            while data := self.upstream.recv(1 << 16):
                client.sendall(data)
                if (passed := passed + len(data)) > 20_000 and not self.has_stalled.is_set():
                    self.on_stalling()
                    self.has_stalled.set()
                    self.may_go_on.wait()
            client.shutdown(socket.SHUT_RDWR)

    def _pass_requests(self, client):
        with suppress(OSError):
            while data := client.recv(1 << 16):
                if self.has_stalled.is_set():
                    self.may_go_on.wait()
                with self.sending:
                    if not self.has_vanished:
                        self.upstream.sendall(data)

    def on_stalling(self):
        pass

    def vanish(self):
        """A deaf socket would repeat unacknowledged bytes for minutes, and so show that its machine is still there."""
        with self.sending:
            self.has_vanished = True
        wait_until(lambda: not has_unacknowledged_bytes(self.upstream), "the last request to be acknowledged")
        deafen(self.upstream)

    def is_served(self):
        spell = lambda host, port: f"{socket.inet_aton(host)[::-1].hex()}:{port:04x}".upper()
        servers_end = f"{spell(*self.upstream.getpeername())} {spell(*self.upstream.getsockname())} {ESTABLISHED}"
        return servers_end in Path("/proc/net/tcp").read_text()

    def close(self):
        with suppress(OSError):
            self.upstream.shutdown(socket.SHUT_RDWR)
        self.may_go_on.set()


def over_postgres(cluster, port, sql):
    cluster.postgres_port = port
    with cluster.connect() as connection:
        return connection.execute(sql).rowcount == 5_000_000


def over_flight(cluster, port, sql):
    cluster.flight_port = port
    with flight(cluster) as connection, connection.cursor() as cursor:
        cursor.execute(sql)
        return cursor.fetch_arrow_table().num_rows == 5_000_000


def over_http(cluster, port, _):
    sql = "SELECT repeat('x', 5000) FROM generate_series(1, 1000)"
    return len(http(f"http://{cluster.host}:{port}/api/sql", ("admin", cluster.password), sql)[1]["rows"]) == 1000


def test_only_clients_that_vanish_are_given_up(start_cluster):
    require(may_deafen(), "root, to put a filter on a TCP socket")
    cluster = start_cluster(workers=2, cores=4, memory_mib=1024)
    doors = {over_postgres: cluster.postgres_port, over_flight: cluster.flight_port, over_http: cluster.http_port}
    fates = ["vanishes while reading", "vanishes after it has stopped reading", "only stops reading"]
    clients, routes = {}, {(door, fate): Route(cluster.host, port) for door, port in doors.items() for fate in fates}
    with ThreadPoolExecutor(len(routes)) as pool:
        try:
            for (door, fate), route in routes.items():
                if fate == fates[0]:
                    route.on_stalling = route.vanish
                sql = flooding_query()
                clients[door, fate] = sql, pool.submit(door, copy.copy(cluster), route.port, sql)
            wait_until(lambda: all(route.has_stalled.is_set() for route in routes.values()), "results to begin")
            time.sleep(2)
            for door in doors:
                routes[door, fates[1]].vanish()
            gone = [(door, fate) for door, fate in routes if fate != fates[2]]
            wait_until(lambda: not any(routes[key].is_served() for key in gone), "them to be given up", 75, 0.5)
            for door, fate in gone:
                if door is not over_http:  # which answers only once its query has ended
                    wait_for_state(cluster, clients[door, fate][0], "cancelled")
            time.sleep(4)
            for door in doors:
                routes[door, fates[2]].may_go_on.set()
            assert all(clients[door, fates[2]][1].result(120) for door in doors)
            wait_until(lambda: not cluster.spool_files(), "the spool to be emptied")
        finally:
            for route in routes.values():
                route.close()
