"""Other parties' Iceberg REST catalogs: reading, writing, logging in, and what happens when they fail."""
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pyarrow as pa
import pytest
from harness import paths_under, wait_until
from harness.clients import flight
from lake.catalogs import KEYS, Gate, Warehouse
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.types import LongType


@pytest.fixture
def warehouse(seaweedfs, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    return Warehouse(seaweedfs)


@pytest.fixture
def theirs(warehouse):
    """PyIceberg's view of the same catalog, which has a table `sales.numbers` of 1 to 100."""
    catalog = RestCatalog("theirs", **warehouse.properties)
    catalog.create_namespace("sales")
    rows = pa.table({"n": range(1, 101)})
    catalog.create_table("sales.numbers", rows.schema).append(rows)
    return catalog


@pytest.fixture
def open_gate(warehouse):
    gates = []
    yield lambda **options: gates.append(Gate(warehouse, **options)) or gates[-1]
    for gate in gates:
        gate.stop()


def numbers_in(catalog, name="sales.numbers"):
    return sorted(catalog.load_table(name).scan().to_arrow()["n"].to_pylist())


def test_executemany_over_flight_leaves_no_part_of_its_rows_there(start_cluster, warehouse, theirs):
    cluster = start_cluster(workers=1)
    warehouse.attach(cluster)
    insert = "INSERT INTO lake.sales.numbers VALUES (1000 / $1)"
    with flight(cluster) as connection, connection.cursor() as cursor:
        with pytest.raises(Exception, match="SQLSTATE"):
            cursor.executemany(insert, [(1,), (0,)])
        cursor.executemany(insert, [(2,)])
    assert numbers_in(theirs)[100:] == [500]


def test_a_time_beside_a_change_of_columns_that_has_no_date_is_exact_or_refused(start_cluster, warehouse, theirs):
    cluster = start_cluster()
    warehouse.attach(cluster)
    table = theirs.load_table("sales.numbers")

    def moment():
        time.sleep(0.005)  # Dates count in milliseconds.
        now = table.refresh().metadata.last_updated_ms + 1
        return f"SELECT * FROM lake.sales.numbers FOR TIMESTAMP AS OF to_timestamp({now} / 1000.0) ORDER BY 1 LIMIT 1"

    before = moment()
    table.update_schema().add_column("added", LongType()).commit()
    after = moment()
    assert (cluster.query(before), cluster.query(after)) == ([(1,)], [(1, None)])
    table.append(pa.table({"n": [101], "added": [5]}))
    assert (cluster.query(before), cluster.query(moment())) == ([(1,)], [(1, None)])
    with pytest.raises(psycopg.errors.UndefinedObject, match="has no date") as refusal:
        cluster.query(after)
    assert "FOR VERSION AS OF" in refusal.value.diag.message_hint


def test_a_catalog_is_remembered_and_its_tables_join_ours(start_cluster, warehouse, theirs):
    cluster = start_cluster()
    warehouse.attach(cluster)
    cluster.query("CREATE TABLE odd AS SELECT i AS n FROM generate_series(1, 200, 2) g(i)")
    cluster.coordinator.restart()
    cluster.restore()
    join = "SELECT count(*) FROM lake.sales.numbers JOIN crossdock.public.odd USING (n)"
    assert cluster.value(join) == 50
    table = theirs.load_table("sales.numbers")
    table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "audited").commit()
    [(before,)] = cluster.query("SELECT now()::text")
    time.sleep(0.01)
    table.append(pa.table({"n": [101]}))
    assert cluster.value(join) == 51
    for version in ["VERSION AS OF 'audited'", f"TIMESTAMP AS OF '{before}'"]:
        assert cluster.value(f"SELECT max(n) FROM lake.sales.numbers FOR {version}") == 100
    assert cluster.value("SELECT max(n) FROM lake.sales.numbers FOR TIMESTAMP AS OF now() + interval '1 hour'") == 101
    assert cluster.query("SELECT * FROM system.attached_tables") == [("lake", "sales", "numbers")]
    with pytest.raises(psycopg.errors.UndefinedTable, match="lake.sales.absent"):
        cluster.query("SELECT * FROM lake.sales.absent")
    with pytest.raises(psycopg.errors.UndefinedTable, match="lake.public.odd"):
        cluster.query("ALTER TABLE lake.public.odd RENAME TO even")
    cluster.query("DROP CATALOG lake")
    with pytest.raises(psycopg.errors.InvalidCatalogName):
        cluster.query(join)


def test_a_delete_tells_its_table_from_one_of_the_same_name_in_another_catalog(start_cluster, warehouse, theirs):
    cluster = start_cluster(workers=1)
    warehouse.attach(cluster)
    cluster.query("CREATE SCHEMA sales; CREATE TABLE sales.numbers AS VALUES (1), (200); ALTER TABLE sales.numbers RENAME column1 TO n")
    cluster.query("DELETE FROM sales.numbers WHERE EXISTS (SELECT 1 FROM lake.sales.numbers WHERE lake.sales.numbers.n = crossdock.sales.numbers.n)")
    assert cluster.query("SELECT n FROM sales.numbers") == [(200,)]


def test_what_we_write_there_is_read_by_its_owners(start_cluster, warehouse, theirs):
    cluster = start_cluster()
    warehouse.attach(cluster)
    cluster.query("CREATE SCHEMA lake.reports")
    cluster.query("""CREATE TABLE lake.reports.made PARTITION BY (day(at), bucket(2, n)) AS
                     SELECT n, timestamp '2026-01-01' + n * interval '1 hour' AS at, ARRAY[n] AS list FROM lake.sales.numbers""")
    cluster.query("INSERT INTO lake.reports.made (n) VALUES (%s)", [0])
    assert numbers_in(theirs, "reports.made") == list(range(101))
    assert theirs.load_table("reports.made").scan("at < '2026-01-01T02:00:00'").to_arrow()["list"].to_pylist() == [[1]]
    with pytest.raises(psycopg.errors.DuplicateTable):
        cluster.query("CREATE TABLE lake.reports.made AS SELECT 1 AS n")
    with pytest.raises(psycopg.errors.DivisionByZero):
        cluster.query("CREATE TABLE lake.reports.failed AS SELECT 1 / (100 - n) AS n FROM lake.sales.numbers")
    cluster.query("DROP TABLE lake.reports.made")
    wait_until(lambda: theirs.list_tables("reports") == [], "the table of the failed write to be gone")


def test_its_tables_have_no_padding_in_a_char_and_no_row_in_a_numbered_struct(start_cluster, warehouse, theirs):
    cluster = start_cluster()
    warehouse.attach(cluster)
    cluster.query("CREATE TABLE lake.sales.codes (code char(3))")
    theirs.load_table("sales.codes").append(pa.table({"code": ["DE "]}))
    assert cluster.query("SELECT code || '|' FROM lake.sales.codes WHERE code = 'DE'") == [("DE|",)]
    pairs = pa.table({"pair": [{"c0": 1}]})
    theirs.create_table("sales.pairs", pairs.schema).append(pairs)
    assert cluster.query("SELECT (pair).c0 FROM lake.sales.pairs") == [(1,)]


def test_writers_that_race_all_land_once(start_cluster, open_gate, theirs):
    cluster, gate = start_cluster(), open_gate()
    gate.attach(cluster)
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(lambda n: cluster.query(f"INSERT INTO lake.sales.numbers VALUES ({n})"), range(101, 125)))
    assert gate.seen[409] > 0, "no commit conflicted"
    assert numbers_in(theirs) == list(range(1, 125))


def test_a_commit_whose_fate_is_unknown_lands_once_and_a_refused_one_leaves_nothing(start_cluster, warehouse, open_gate, theirs):
    cluster, gate = start_cluster(), open_gate()
    gate.attach(cluster)
    for n, faults in [(101, ["lose the answer"]), (102, ["lose the request", "lose the request"])]:
        gate.commit_faults = list(faults)
        cluster.query(f"INSERT INTO lake.sales.numbers VALUES ({n})")
        assert gate.commit_faults == []
    before = warehouse.keys()
    gate.commit_faults = ["refuse"]
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="400"):
        cluster.query("INSERT INTO lake.sales.numbers VALUES (103)")
    wait_until(lambda: warehouse.keys() == before, "the refused write's files, and no others, to be deleted")
    assert numbers_in(theirs) == list(range(1, 103))

    # The first request could yet arrive, so its files must stay.
    gate.commit_faults = ["lose the request", "refuse"]
    with pytest.raises(psycopg.Error, match="may have been saved"):
        cluster.query("INSERT INTO lake.sales.numbers VALUES (104)")
    time.sleep(1)
    assert any(key.endswith(".parquet") for key in warehouse.keys() - before)


@pytest.mark.parametrize("login", ["oauth2", "bearer", "sigv4"])
def test_each_login_works_and_its_secret_is_never_shown(start_cluster, open_gate, theirs, login):
    cluster, gate = start_cluster(workers=1), open_gate(login=login)
    with pytest.raises(psycopg.errors.ConfigFileError, match="401") as refusal:
        gate.attach(cluster, secret="a-wrong-secret")
    gate.attach(cluster)
    cluster.query("INSERT INTO lake.sales.numbers VALUES (101)")
    gate.tokens.clear()
    assert cluster.value("SELECT count(*) FROM lake.sales.numbers") == 101
    shown = [str(refusal.value), *(node.log() for node in cluster.nodes),
             *(str(cluster.query(sql)) for sql in ["SELECT * FROM system.connections", "SELECT * FROM system.queries",
                                                   "EXPLAIN ANALYZE SELECT * FROM lake.sales.numbers"]),
             *(path.read_text(errors="replace") for path in paths_under(cluster.stores[0].dir, "root.json"))]
    assert any("connections" in text for text in shown[-1:])
    assert not [secret for secret in [gate.CLIENT_SECRET, "a-wrong-secret", "vended-"] if secret in " ".join(shown)]


@pytest.mark.parametrize("announces_expiry", [True, False])
def test_a_query_outlasts_its_credentials_and_a_worker(start_cluster, warehouse, open_gate, theirs, announces_expiry):
    cluster = start_cluster(cores=1)
    warehouse.attach(cluster, "direct")
    cluster.query("CREATE TABLE direct.sales.many PARTITION BY (k) AS SELECT i AS n, i % 24 AS k FROM generate_series(1, 240000) g(i)")
    gate = open_gate(key_lifetime_s=3, announces_expiry=announces_expiry)
    gate.attach(cluster)
    gate.read_delay_s = 0.4
    with cluster.connect() as connection, ThreadPoolExecutor(1) as threads:
        connection.execute("SET crossdock.task_bytes = 1000")
        answer = threads.submit(lambda: connection.execute("SELECT k, sum(n) FROM lake.sales.many GROUP BY k").fetchall())
        wait_until(lambda: gate.expiries and min(gate.expiries.values()) < time.time(), "the first keys to expire")
        assert not answer.done()
        cluster.workers[0].kill(wipe_disk=True)
        assert sum(total for _, total in answer.result()) == 240000 * 240001 // 2
    assert sum(gate.seen[token] > 0 for token in gate.expiries) > 1, "one set of keys read every file"


def test_a_catalog_that_is_away_fails_its_own_queries_soon_and_no_others(start_cluster, open_gate, theirs):
    cluster, gate = start_cluster(workers=1), open_gate()
    with closing(socket.create_server(("127.0.0.1", 0))) as unused:
        nowhere = "http://%s:%d" % unused.getsockname()
    with pytest.raises(psycopg.errors.IoError, match='catalog "gone": it cannot be reached'):
        cluster.query(f"CREATE CATALOG gone '{nowhere}'")
    gate.attach(cluster)
    gate.stop()
    cluster.coordinator.restart()
    cluster.restore()
    with pytest.raises(psycopg.errors.IoError, match='catalog "lake"'):
        cluster.query("SELECT * FROM lake.sales.numbers")
    cluster.query("CREATE TABLE unharmed AS SELECT 1 AS n")


def test_a_registered_table_is_read_in_place_and_its_files_are_never_deleted(start_cluster, warehouse, theirs):
    cluster = start_cluster()
    register = f"CALL register_table(adopted, '{theirs.load_table('sales.numbers').metadata_location}')"
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.query(register)
    cluster.query(f"CREATE LOCATION theirs 's3://{warehouse.name}' WITH ({KEYS}, endpoint = '{warehouse.server.url}')")
    before = warehouse.keys()
    cluster.query(register)
    assert not [path for path in cluster.table_files() if path.suffix == ".parquet"]
    cluster.query("INSERT INTO adopted VALUES (101)")
    cluster.query("CALL expire_versions(adopted, 1)")
    cluster.coordinator.restart()
    cluster.restore()
    assert cluster.query("SELECT count(*), max(n) FROM adopted") == [(101, 101)]
    cluster.query("DROP LOCATION theirs")
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        cluster.query("SELECT sum(n) FROM adopted")
    cluster.query("DROP TABLE adopted")
    wait_until(lambda: not cluster.table_files(), "our own files of the table to be deleted")
    assert warehouse.keys() == before
