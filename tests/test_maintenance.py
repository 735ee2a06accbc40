"""Tables that change all day: maintenance runs by itself and fails nobody, and a table keeps its layout and its history."""
import base64
import json
import random
import secrets
import threading
import urllib.request
from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest
from harness import wait_until
from harness.clients import new_user
from test_changes import latest, sqlstate
from test_iceberg import catalog_of, no_proxy, rows_of  # noqa: F401


@pytest.fixture
def t(cluster):
    name = f"t{secrets.token_hex(4)}"
    yield name
    cluster.query(f"DROP TABLE IF EXISTS {name}, {name}_other")


def trickle(cluster, table, ids):
    """Inserts each row by a write of its own, eight at a time."""
    def insert(some):
        with cluster.connect() as connection:
            for id in some:
                connection.execute(f"INSERT INTO {table} VALUES ({id})")

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(insert, [ids[first::8] for first in range(8)]))


def status(cluster, table):
    """What the console shows of the table's maintenance."""
    login = base64.b64encode(f"admin:{cluster.password}".encode()).decode()
    request = urllib.request.Request(f"{cluster.http_url}/api/tables", headers={"Authorization": f"Basic {login}"})
    with urllib.request.urlopen(request) as answer:
        return next(found["maintenance"] for found in json.load(answer) if found["name"] == table)


def test_small_files_are_merged_in_order_beside_readers_unless_that_is_turned_off(cluster, t):
    cluster.query(f"CREATE TABLE {t}_other (id int) WITH (maintenance = 'off'); CREATE TABLE {t} (id int) WITH (maintenance = 'off', sorted_by = 'id DESC')")
    for table in f"{t}_other", t:
        trickle(cluster, table, range(70))
    with cluster.connect() as locker, cluster.connect() as reader:
        reader.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT count(*) FROM {t}_other")
        cluster.query(f"ALTER TABLE {t} SET (maintenance = 'on')")
        locker.execute(f"BEGIN; SELECT * FROM {t} FOR UPDATE")
        wait_until(lambda: status(cluster, t)["rewritten_files"] == 70, "a compaction")
        locker.execute(f"INSERT INTO {t}_other VALUES (70); COMMIT")
        assert latest(cluster, t) == ("replace", 70, 1)
        cluster.query(f"CALL expire_versions({t}, 1)")
        assert reader.execute(f"SELECT sum(id) FROM {t}").fetchall() == [(sum(range(70)),)]
    assert latest(cluster, t) == ("replace", 0, 1)
    assert cluster.query(f"SELECT * FROM {t}") == [(id,) for id in reversed(range(70))]
    assert (status(cluster, f"{t}_other")["state"], latest(cluster, f"{t}_other")[2]) == ("off", 71)


@pytest.mark.parametrize("first, last", [("BEGIN; DELETE FROM t WHERE id = 0", "COMMIT"),
                                         ("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1", "DELETE FROM t WHERE id = 0; COMMIT")])
def test_maintenance_waits_for_a_transaction_that_it_would_fail(start_cluster, first, last):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 0 AS id")
    with cluster.connect() as connection:
        connection.execute(first)
        trickle(cluster, "t", range(1, 90))
        wait_until(lambda: status(cluster, "t")["state"] == "waiting", "maintenance to give way")
        connection.execute(last)
    wait_until(lambda: latest(cluster, "t") == ("replace", 89, 1), "a compaction")
    assert cluster.query("SELECT * FROM t ORDER BY id") == [(id,) for id in range(1, 90)]


def test_maintenance_is_no_write_to_a_transaction_that_puts_a_version_back(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 0 AS id")
    with cluster.connect() as obstacle, cluster.connect() as connection:
        obstacle.execute("BEGIN; DELETE FROM t WHERE id = 0")
        trickle(cluster, "t", range(1, 90))
        wait_until(lambda: status(cluster, "t")["state"] == "waiting", "maintenance to give way")
        connection.execute("BEGIN")
        obstacle.execute("ROLLBACK")
        wait_until(lambda: latest(cluster, "t") == ("replace", 90, 1), "a compaction")
        connection.execute("INSERT OVERWRITE t SELECT * FROM t FOR VERSION AS OF 1; COMMIT")
    assert cluster.query("TABLE t") == [(0,)]


def test_transactions_that_always_overlap_neither_starve_maintenance_nor_fail(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (id int) WITH (maintenance = 'off')")
    trickle(cluster, "t", range(70))
    begin, is_over = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM t", threading.Event()

    def relay(older, newer):
        """Each transaction ends only once the next has its snapshot, or is seen to be held back."""
        while not is_over.is_set():
            beginning = pool.submit(newer.execute, begin)
            while not wait([beginning], 0.05).done and not older.execute(is_held_back).fetchone()[0]:
                pass
            older.execute("COMMIT")
            beginning.result()
            older, newer = newer, older
        older.execute("DELETE FROM t WHERE id = 0; COMMIT")

    is_held_back = """SELECT count(*) FROM system.queries WHERE sql = 'SELECT count(*) FROM t' AND state = 'planning'
                      AND submitted_at < statement_timestamp() - interval '200 milliseconds'"""
    with cluster.connect() as first, cluster.connect() as second, ThreadPoolExecutor() as pool:
        first.execute(begin)
        relaying = pool.submit(relay, first, second)
        try:
            cluster.query("ALTER TABLE t SET (maintenance = 'on')")
            wait_until(lambda: status(cluster, "t")["rewritten_files"] == 70, "a compaction", timeout_s=120)
        finally:
            is_over.set()
        relaying.result()
    assert "a step of maintenance will be tried again" in cluster.coordinator.log()
    assert cluster.query("SELECT * FROM t ORDER BY id") == [(id,) for id in range(1, 70)]


def test_a_version_that_maintenance_makes_pushes_out_none_of_the_users(cluster, t):
    cluster.query(f"CREATE TABLE {t} (id int) WITH (maintenance = 'off', keep_versions = 2)")
    trickle(cluster, t, range(70))
    cluster.query(f"DELETE FROM {t} WHERE id = 0")
    before = cluster.value("SELECT max(version) - 1 FROM system.table_versions WHERE table_name = %s", [t])
    cluster.query(f"ALTER TABLE {t} SET (maintenance = 'on')")
    wait_until(lambda: latest(cluster, t) == ("replace", 69, 1), "a compaction")
    cluster.query(f"CALL expire_versions({t}, 2)")
    assert cluster.value(f"SELECT count(*) FROM {t} FOR VERSION AS OF {before}") == 70
    cluster.query(f"INSERT INTO {t} VALUES (70)")
    assert sqlstate(cluster, f"SELECT * FROM {t} FOR VERSION AS OF {before}") == "42704"


def test_another_tool_sees_and_tags_a_version_that_has_left_the_metadata_file(cluster, t):
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {t} AS SELECT 0 AS id")
        for id in range(1, 135):
            connection.execute(f"INSERT INTO {t} VALUES ({id})")
    table = catalog_of(cluster).load_table(f"public.{t}")
    stored = json.loads(table.io.new_input(table.metadata_location).open().read())
    assert len(stored["snapshots"]) < 40 and len(table.snapshots()) >= 135
    table.transaction().set_properties({"owner": "ana"}).commit_transaction()
    first = table.snapshots()[0].snapshot_id
    assert rows_of(table, snapshot_id=first) == [(0,)]
    table.manage_snapshots().create_tag(first, "first").commit()
    cluster.query(f"ALTER TABLE {t} SET (keep_versions = 2); INSERT INTO {t} VALUES (135)")
    assert cluster.query(f"SELECT * FROM {t} FOR VERSION AS OF 'first'") == [(0,)]
    assert cluster.value(f"SELECT count(DISTINCT id) FROM {t}") == 136


def test_every_write_keeps_the_order_that_optimize_gave(cluster, t):
    ids = random.Random(1).sample(range(300), 300)
    cluster.query(f"CREATE TABLE {t} (id int, seen date) PARTITION BY (month(seen)); OPTIMIZE {t} ORDER BY id DESC")
    assert "sorted_by = 'id DESC'" in cluster.value(f"SHOW CREATE TABLE {t}")
    assert [field.source_id for field in catalog_of(cluster).load_table(f"public.{t}").sort_order().fields] == [1]
    for change in (f"INSERT INTO {t} VALUES " + ", ".join(f"({id}, '2026-0{1 + id % 2}-{1 + id % 28}')" for id in ids),
                   f"UPDATE {t} SET id = 299 - id", f"INSERT OVERWRITE {t} SELECT id * 7 % 300, seen FROM {t}"):
        cluster.query(change)
        found = cluster.query(f"SELECT id FROM {t} WHERE seen < '2026-02-01'")
        assert (found, len(found), latest(cluster, t)[2]) == (sorted(found, reverse=True), 150, 2)
    assert sqlstate(cluster, f"ALTER TABLE {t} SET (sorted_by = 'id LIMIT 1')") == "22023"
    assert sqlstate(cluster, f"ALTER TABLE {t} SET (sorted_by = 'nothing')") == "42703"
    cluster.query(f"ALTER TABLE {t} DROP COLUMN id")
    assert catalog_of(cluster).load_table(f"public.{t}").sort_order().is_unsorted


def test_the_partitioning_can_change_between_the_writes_of_one_transaction(cluster, t):
    def insert(first):
        return f"INSERT INTO {t} SELECT id, id % 2, id % 3 FROM generate_series({first}, {first + 59}) s (id)"
    cluster.query(f"CREATE TABLE {t} (id int, a int, b int) PARTITION BY (a)")
    cluster.query(f"BEGIN; {insert(0)}; ALTER TABLE {t} SET (partitioning = 'b, bucket(1, id)'); {insert(60)}; COMMIT")
    cluster.query(f"DELETE FROM {t} WHERE id IN (1, 61)")
    expected = [(id,) for id in range(120) if id % 6 == 1 and id % 60 != 1]
    for change, files in [("SELECT 1", 5), (f"OPTIMIZE {t}", None), (f"ALTER TABLE {t} SET (partitioning = 'a'); OPTIMIZE {t}", 2),
                          (f"ALTER TABLE {t} SET (partitioning = ''); OPTIMIZE {t}", 1)]:
        cluster.query(change)
        assert files in (None, latest(cluster, t)[2])
        assert cluster.query(f"SELECT id FROM {t} WHERE a = 1 AND b = 1 ORDER BY id") == expected
        assert rows_of(catalog_of(cluster).load_table(f"public.{t}"), row_filter="a = 1 and b = 1", selected_fields=("id",)) == expected
    assert sqlstate(cluster, f"ALTER TABLE {t} SET (partitioning = 'day(a)')") == "22023"


def test_a_rollback_can_be_undone_and_fails_the_changes_that_it_overtakes(cluster, t):
    count = f"SELECT count(*) FROM {t}"
    cluster.query(f"CREATE TABLE {t} AS SELECT id, 'text' AS note FROM generate_series(1, 100) s (id)")
    cluster.query(f"DELETE FROM {t} WHERE id <= 5")
    before = cluster.value("SELECT now()")
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; DELETE FROM {t} WHERE id = 50")
        cluster.query(f"CALL rollback_to_version({t}, 1)")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
    assert [cluster.value(f"{count} {when}") for when in ("", "FOR TIMESTAMP AS OF now()", f"FOR TIMESTAMP AS OF '{before}'")] == [100, 100, 95]
    cluster.query(f"DELETE FROM {t} WHERE id = 50")
    assert cluster.value(count) == 99
    cluster.query(f"CALL rollback_to_version({t}, 2)")
    assert (cluster.value(count), sqlstate(cluster, f"CALL rollback_to_version({t}, 9)")) == (95, "42704")
    cluster.query(f"ALTER TABLE {t} ALTER note TYPE varchar(4)")
    assert sqlstate(cluster, f"CALL rollback_to_version({t}, 1)") == "0A000"


@pytest.mark.parametrize("limit", ["max_queries", "max_scanned_mib"])
def test_maintenance_has_none_of_an_administrators_limits(start_cluster, limit):
    cluster = start_cluster(workers=1, cores=4)
    cluster.query("CREATE TABLE t (s text)")
    cluster.query(f"ALTER ROLE admin SET {limit} = 1")
    with cluster.connect(*new_user(cluster, "write")) as other, cluster.connect() as report:
        # A report that is being read holds the administrator's one place.
        report.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM generate_series(1, 100000000) AS s(g); FETCH 1 FROM c")
        for _ in range(70):
            other.execute("INSERT INTO t SELECT md5(random()::text) FROM generate_series(1, 3000)")
        compactions = "SELECT 1 FROM system.table_versions WHERE table_name = 't' AND operation = 'replace'"
        wait_until(lambda: other.execute(compactions).fetchall(), "a compaction", timeout_s=90, interval_s=0.5)
