"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
from contextlib import closing
from http.client import HTTPConnection
from urllib.parse import urlsplit

import pytest
from harness.clients import http
from test_replaced_coordinator import PASSWORD, behind_a_relay
from test_store import client_of


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="kn30 in journal/open-bugs.md")
def test_kn30_a_dropped_user_lists_no_queries_at_a_replaced_coordinator_that_is_cut_off(start_cluster):
    cluster, replace_and_run = behind_a_relay(start_cluster)
    cluster.query(f"CREATE USER eve PASSWORD '{PASSWORD}'")
    token = http(f"{cluster.http_url}/api/login", ("eve", PASSWORD), "")[1]["token"]
    replace_and_run("DROP USER eve")
    assert http(f"{cluster.http_url}/api/queries", headers={"Authorization": f"Bearer {token}"})[0] != 200


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="kn32 in journal/open-bugs.md")
def test_kn32_a_store_does_not_answer_an_s3_clients_signed_request_twice(start_cluster):
    client, sent = client_of(start_cluster(workers=0)), []
    client.put_object(Bucket="crossdock", Key="note", Body=b"rows")
    client.meta.events.register("before-send", lambda request, **_: sent.append(request))
    client.get_object(Bucket="crossdock", Key="note")["Body"].read()
    [request] = sent
    url = urlsplit(request.url)
    with closing(HTTPConnection(url.netloc)) as connection:
        connection.request("GET", url.path, headers=dict(request.headers))
        assert connection.getresponse().read() != b"rows"
