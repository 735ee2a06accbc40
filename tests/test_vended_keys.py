"""What an attached catalog says about how to reach its files."""
import threading
from contextlib import closing

import pytest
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
