"""No kept plan, result or list of files outlasts a location, or lacks its grant."""
import psycopg
import pyarrow as pa
import pytest
from pyiceberg.catalog.sql import SqlCatalog

PASSWORD = "a-long-phrase"


def analyst(cluster, name="ann"):
    cluster.query(f"CREATE USER {name} PASSWORD '{PASSWORD}' ROLE read")
    return cluster.connect(name, PASSWORD)


def register(cluster, folder):
    """Makes `t` a table whose five files lie in the location `warehouse`. Its `n` are 0 to 4 and 10 to 14."""
    catalog = SqlCatalog("other", uri="sqlite:///:memory:", warehouse=f"file://{folder}")
    catalog.create_namespace("sales")
    table = catalog.create_table("sales.t", pa.schema([("n", pa.int64())]))
    for n in range(5):
        table.append(pa.table({"n": [n, n + 10]}))
    cluster.query(f"CREATE LOCATION warehouse '{folder}'")
    cluster.query(f"CALL register_table(t, '{table.metadata_location}')")


@pytest.mark.parametrize("result_cache", ["on", "off"])
def test_a_dropped_location_is_closed_to_a_repeated_query(start_cluster, tmp_path, result_cache):
    cluster = start_cluster(workers=1, reuse=result_cache == "on")
    register(cluster, tmp_path)
    with analyst(cluster) as ann:
        assert len(ann.execute("SELECT n FROM t").fetchall()) == 10
        cluster.query("DROP LOCATION warehouse")
        # With an empty cache, the worker can have rows only by opening the files.
        cluster.workers[0].restart(wipe_disk=True)
        cluster.wait_for_workers(1)
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            ann.execute("SELECT n + 1 FROM t")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            ann.execute("SELECT n FROM t")


def test_a_repeated_query_of_a_registered_table_outlasts_a_write(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, reuse=True)
    register(cluster, tmp_path)
    with analyst(cluster) as ann, analyst(cluster, "bob") as bob:
        for user in ann, bob:
            assert len(user.execute("SELECT n FROM t").fetchall()) == 10
        cluster.query("INSERT INTO t VALUES (20)")
        assert len(bob.execute("SELECT n + 1 FROM t").fetchall()) == 11
        assert len(bob.execute("SELECT n FROM t").fetchall()) == 11


def test_a_second_user_can_ask_the_same_of_a_registered_table_without_the_result_cache(start_cluster, tmp_path):
    cluster = start_cluster(workers=1, reuse=False)
    register(cluster, tmp_path)
    with analyst(cluster) as ann, analyst(cluster, "bob") as bob:
        for user in ann, bob:
            assert user.execute("SELECT sum(n) FROM t").fetchall() == [(70,)]
