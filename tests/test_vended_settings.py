"""What an attached catalog says about how to reach its files."""
import json
import threading
import time
from contextlib import closing

import psycopg
import pytest
from harness import wait_until
from lake.catalogs import Gate, Warehouse
from lake.proxy import Proxy


@pytest.fixture
def attached(start_cluster):
    """A cluster that has a table, one that has attached it as `lake`, and the proxy between them."""
    home, cluster = start_cluster(workers=1), start_cluster(workers=1)
    proxy = Proxy(home.http_url)
    home.query("CREATE TABLE t AS SELECT n FROM generate_series(1, 100) s(n)")
    cluster.query(f"CREATE CATALOG lake '{proxy.url}/iceberg' WITH (user = 'admin', password = '{home.password}')")
    yield home, cluster, proxy
    proxy.stop()


def test_planning_waits_for_a_throttled_renewal(start_cluster, seaweedfs, request):
    cluster, warehouse = start_cluster(workers=1), Warehouse(seaweedfs)
    gate = Gate(warehouse, key_lifetime_s=3)
    request.addfinalizer(gate.stop)
    proxy = Proxy(gate.url)
    request.addfinalizer(proxy.stop)
    cluster.query(f"CREATE CATALOG lake '{proxy.url}' WITH (warehouse = 's3://{warehouse.name}', token = '{gate.CLIENT_SECRET}')")
    cluster.query("CREATE SCHEMA lake.s; CREATE TABLE lake.s.t AS SELECT 1 AS n")
    with closing(cluster.connect()) as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM lake.s.t LIMIT 0")
        end = float("inf")
        proxy.always(lambda _: time.time() < end, lambda _: (429, {}, b"{}"))
        wait_until(lambda: max(gate.expiries.copy().values()) < time.time(), "the keys to expire")
        gate.key_lifetime_s, end = 600, time.time() + 10
        assert connection.execute("SELECT sum(n) FROM lake.s.t").fetchall() == [(1,)]
    assert gate.seen["expired"]


@pytest.mark.parametrize("throttled_renewals", [0, 3])
@pytest.mark.parametrize("file, statement", [
    (".avro", "SELECT sum(n) FROM lake.public.t"), (".parquet", "SELECT sum(n) FROM lake.public.t"),
    (".parquet", "CREATE TABLE copied AS SELECT sum(n) AS n FROM lake.public.t")])
def test_a_query_gets_new_keys_when_a_restart_has_ended_its_own(attached, file, statement, throttled_renewals):
    home, cluster, proxy = attached
    has_restarted = threading.Event()

    def restart(_):
        home.coordinator.kill()
        home.restore()
        for _ in range(throttled_renewals):
            proxy.once(lambda request: request.path.startswith("/iceberg"), lambda _: (429, {}, b"{}"))
        has_restarted.set()

    proxy.once(lambda request: file in request.path, restart)
    with closing(cluster.connect()) as connection:
        cursor = connection.execute(statement)
        assert (cursor if cursor.description else connection.execute("TABLE copied")).fetchall() == [(5050,)]
    assert has_restarted.is_set()


def vend(lake, config):
    def add_config(request):
        status, _, body = request.forward()
        answer = json.loads(body)
        return status, {}, json.dumps(answer | {"config": (answer.get("config") or {}) | config}).encode()

    lake.catalog.always(lambda request: request.method == "GET" and "/tables/t" in request.path, add_config)


@pytest.mark.parametrize("config, expected", [
    ({"s3.sse.type": "none"}, {}), ({"s3.sse.type": "s3"}, {"": "AES256"}),
    ({"s3.sse.type": "KMS", "s3.sse.key": "ours"}, {"": "aws:kms", "-aws-kms-key-id": "ours"})])
def test_files_are_sent_with_the_encryption_that_the_catalog_asks_for(lake, config, expected):
    lake.make([1])
    vend(lake, config)
    prefix, sent = "x-amz-server-side-encryption", []

    def note_and_refuse(request):
        headers = {name.lower(): value for name, value in request.headers.items()}
        sent.append({name.removeprefix(prefix): value for name, value in headers.items() if name.startswith(prefix)})
        return 403, {}, b"<Error><Code>AccessDenied</Code></Error>"

    # The bucket has no key service.
    lake.files.always(lambda request: request.method == "PUT", note_and_refuse)
    with pytest.raises(psycopg.Error):
        lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    assert sent and all(headers == expected for headers in sent)


def test_an_unknown_encryption_stops_only_writes(lake):
    lake.make([1])
    vend(lake, {"s3.sse.type": "novel"})
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="s3.sse.type"):
        lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
    assert lake.our_numbers() == [1]
