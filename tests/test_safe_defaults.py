"""By default nothing that is secret crosses a network in the clear, and signing out ends a token."""
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event

import pytest
from harness.clients import http

EVERY_PROTOCOL = socket.htons(3)
FLIGHT_LOGIN = """import os, sys, adbc_driver_flightsql.dbapi as flight
flight.connect(sys.argv[1], db_kwargs={"username": "admin", "password": os.environ["CROSSDOCK_PASSWORD"]}, autocommit=True).close()"""


def overhear(interface, action):
    """Returns the bytes that pass `interface` during `action`."""
    def listen():
        packets = []
        while True:
            is_last = done.is_set()
            with suppress(TimeoutError):
                while True:
                    packets.append(wire.recv(1 << 17))
            if is_last:
                return b"".join(packets)

    done = Event()
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW, EVERY_PROTOCOL) as wire, ThreadPoolExecutor(1) as pool:
        wire.bind((interface, 0))
        wire.settimeout(0.02)
        heard = pool.submit(listen)
        try:
            action()
        finally:
            done.set()
        return heard.result()


@pytest.mark.parametrize("options", [[], ["--plain-rows"]])
def test_rows_between_hosts_are_encrypted_unless_the_operator_opts_out(network, start_cluster, options):
    cluster = start_cluster(workers=2, network=network, coordinator_options=options)

    def write_and_read():
        cluster.query("CREATE TABLE t AS SELECT 'Overheard9' AS a")
        assert cluster.query("TABLE t") == [("Overheard9",)]

    assert (b"Overheard9" in overhear("store0", write_and_read)) == bool(options)


@pytest.mark.parametrize("is_allowed", [False, True])
def test_other_hosts_send_no_plain_password_unless_the_operator_allows_it(network, start_cluster, is_allowed):
    cluster = start_cluster(workers=1, network=network)
    cluster.coordinator.kill()
    cluster.coordinator.environment = cluster.environment | {"CROSSDOCK_PLAIN_PASSWORDS": "true"}
    if not is_allowed:
        del cluster.coordinator.environment["CROSSDOCK_PLAIN_PASSWORDS"]
    cluster.restore()
    form = {"Content-Type": "application/x-www-form-urlencoded"}
    oauth = f"grant_type=client_credentials&client_id=admin&client_secret={cluster.password}"
    for status, answer in (http(f"{cluster.http_url}/api/login", ("admin", cluster.password), ""),
                           http(f"{cluster.http_url}/iceberg/v1/oauth/tokens", body=oauth, headers=form)):
        assert (status == 200) == is_allowed
        assert is_allowed or all(remedy in str(answer) for remedy in ("--tls-certificate", "--plain-passwords"))
    # The threads of a driver that this process has loaded may be outside the cluster's network.
    client = subprocess.run([sys.executable, "-c", FLIGHT_LOGIN, f"grpc://{cluster.host}:{cluster.flight_port}"],
                            env=cluster.environment, capture_output=True, text=True, check=False)
    assert client.returncode == 0 if is_allowed else "--plain-passwords" in client.stderr


def test_signing_out_ends_a_token_and_those_bought_with_it_for_good(start_cluster):
    cluster = start_cluster(workers=1, coordinator_options=["--standby"])

    def call(path, token=None, body=None):
        login, headers = (None, {"Authorization": f"Bearer {token}"}) if token else (("admin", cluster.password), {})
        return http(f"{cluster.http_url}/api/{path}", login, body, headers)

    ended = []
    for _ in range(20):  # More than are listed one by one.
        token, other = (call("login", body="")[1]["token"] for _ in range(2))
        ended += [token, call("login", token, "")[1]["token"]]
        assert call("logout", token, "")[0] == 200
        assert call("workers", other)[0] == 200
    cluster.coordinator.kill()
    cluster.restore()
    assert call("workers", call("login", body="")[1]["token"])[0] == 200
    assert {call("workers", token)[0] for token in ended} == {401}
