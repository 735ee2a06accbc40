"""What a client of the Iceberg catalog can do with the properties that complete a column's type."""
import base64
import json
import urllib.error
import urllib.request

import pytest
from harness.clients import new_user


def commit(cluster, login, *updates):
    headers = {"Content-Type": "application/json", "Authorization": "Basic " + base64.b64encode(":".join(login).encode()).decode()}
    body = json.dumps({"requirements": [], "updates": updates}).encode()
    request = urllib.request.Request(f"{cluster.http_url}/iceberg/v1/namespaces/public/tables/t", body, headers)
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()


@pytest.mark.parametrize("properties", [{"crossdock.char-length.2": "8"}, {"crossdock.type.2": "jsonb"}])
def test_a_column_gets_the_type_that_it_is_added_with(start_cluster, properties):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (a text)")
    update = {"action": "set-properties", "updates": properties}
    with pytest.raises(urllib.error.HTTPError, match="403"):
        commit(cluster, new_user(cluster, "write"), update)
    commit(cluster, ("admin", cluster.password), update)
    cluster.query("ALTER TABLE t ADD b text")
    cluster.query("INSERT INTO t VALUES ('x', 'y')")
    assert cluster.query("TABLE t") == [("x", "y")]


@pytest.mark.parametrize("length", ["0", "99999999999"])
def test_an_impossible_length_is_ignored(start_cluster, length):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 'x' AS a")
    commit(cluster, ("admin", cluster.password), {"action": "set-properties", "updates": {"crossdock.char-length.1": length}})
    assert cluster.query("SELECT a, pg_typeof(a)::text FROM t") == [("x", "text")]
