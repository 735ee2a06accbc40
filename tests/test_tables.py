"""Making and changing tables from SQL: each write lands exactly once, or leaves no file."""
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import duckdb
import psycopg
import pytest
from harness import wait_until


def sqlstate(cluster, sql):
    with pytest.raises(psycopg.Error) as caught:
        cluster.query(sql)
    return caught.value.sqlstate


def history(cluster, table):
    return cluster.query("SELECT version, added_rows, total_rows FROM system.table_versions"
                         " WHERE table_name = %s ORDER BY version", [table])


def data_files(cluster):
    return {path for path in cluster.table_files() if path.suffix == ".parquet"}


def test_create_insert_and_read_earlier_versions(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE SCHEMA shop")
        connection.execute("CREATE TABLE shop.sales (id bigint NOT NULL, item text, price numeric(8, 2), size smallint)")
        assert connection.execute("INSERT INTO shop.sales VALUES (1, 'a', 1.5, 1), (2, NULL, '2.25', 2)").rowcount == 2
        connection.execute("INSERT INTO shop.sales (price, id) VALUES (%s, %s)", [Decimal("3.999"), 3])
        connection.execute("INSERT INTO shop.sales SELECT id + 10, item, price, size FROM shop.sales")
    assert cluster.query("SELECT * FROM shop.sales WHERE id < 10 ORDER BY id") == [
        (1, "a", Decimal("1.50"), 1), (2, None, Decimal("2.25"), 2), (3, None, Decimal("4.00"), None)]
    assert history(cluster, "sales") == [(1, 0, 0), (2, 2, 2), (3, 1, 3), (4, 3, 6)]
    assert cluster.query("SELECT (SELECT count(*) FROM shop.sales FOR VERSION AS OF 2), count(*) FROM shop.sales") == [(2, 6)]
    assert sqlstate(cluster, "INSERT INTO shop.sales (item) VALUES ('no id')") == "23502"
    assert sqlstate(cluster, "DROP SCHEMA shop") == "2BP01"
    cluster.query("DROP SCHEMA shop CASCADE")
    assert sqlstate(cluster, "SELECT * FROM shop.sales") == "42P01"


@pytest.mark.parametrize("sql, expected", [
    ("CREATE TABLE orders (a int)", "42P07"),
    ("CREATE TABLE nowhere.t (a int)", "42704"),
    ("CREATE TABLE refused (a int, a text)", "42701"),
    ("CREATE TABLE refused (a int CHECK (a > 0))", "0A000"),
    ("CREATE TEMPORARY TABLE refused (a int) ON COMMIT DELETE ROWS", "0A000"),
    ("CREATE TABLE refused (a interval)", "0A000"),
    ("CREATE TABLE refused (a text) PARTITION BY (day(a))", "22023"),
    ("CREATE TABLE refused AS SELECT 1 / (depot_id - 7) AS a FROM depots", "22012"),
    ("CREATE VIEW refused AS SELECT nothing FROM depots", "42703"),
    ("CREATE SCHEMA system", "22023"),
    ("INSERT INTO refused VALUES (1)", "42P01"),
    ("INSERT INTO depots (nothing) VALUES (1)", "42703"),
    ("INSERT INTO depots VALUES (1, 'a', 'b') ON CONFLICT DO NOTHING", "0A000"),
    ("DROP VIEW depots", "42809"),
    ("DROP TABLE depots, refused", "42P01"),
    ("SELECT * FROM depots FOR VERSION AS OF 9", "42704"),
])
def test_a_refused_statement_changes_nothing(cluster, sql, expected):
    assert sqlstate(cluster, sql) == expected
    assert history(cluster, "refused") == [] and history(cluster, "depots") == [(1, 400, 400)]


@pytest.mark.parametrize("table, options, expiring", [("by_count", "keep_versions = 4", True),
                                                      ("by_time", "keep_versions = 1, keep_seconds = 3600", False)])
def test_a_version_does_not_expire_by_itself_while_it_is_to_be_kept(cluster, table, options, expiring):
    cluster.query(f"CREATE TABLE {table} (n int) WITH ({options})")
    for count in range(1, 13):
        cluster.query(f"INSERT INTO {table} VALUES ({count})")
        kept = {total_rows: version for version, _, total_rows in history(cluster, table)}
        oldest = max(1, count - 3) if expiring else 1
        assert kept.keys() >= set(range(oldest, count + 1))
        assert cluster.value(f"SELECT count(*) FROM {table} FOR VERSION AS OF {kept[oldest]}") == oldest
    assert (1 not in kept) == expiring
    cluster.query(f"DROP TABLE {table}")


def test_the_least_integers_are_found_in_a_truncated_partition(cluster):
    cluster.query("CREATE TABLE truncated (big bigint, small integer) PARTITION BY (truncate(10, big), truncate(10, small))")
    cluster.query(f"INSERT INTO truncated VALUES ({-2**63}, 1), (5, {-2**31}), (7, 7)")
    for condition, count in [("big < 0", 1), ("small <= -1", 1), (f"big >= {-2**63}", 3), (f"small = {-2**31}", 1)]:
        assert cluster.value(f"SELECT count(*) FROM truncated WHERE {condition}") == count, condition


def test_a_partitioned_copy_is_exact_and_is_pruned(cluster, reference):
    cluster.query("CREATE TABLE by_month PARTITION BY (month(ordered_at), bucket(4, customer_id)) AS SELECT * FROM orders")
    reference.check("SELECT * FROM orders ORDER BY order_id", cluster.query("SELECT * FROM by_month ORDER BY order_id"))
    for condition, share in [("ordered_at::date = '2026-03-05'", 0.1), ("customer_id = 77", 0.6)]:
        sql = f"SELECT count(*) FROM by_month WHERE {condition}"
        reference.check(sql.replace("by_month", "orders"), cluster.query(sql))
        assert cluster.value("SELECT input_rows FROM system.queries WHERE sql = %s", [sql]) < 60000 * share


def test_the_first_rows_in_an_order_are_found_without_reading_the_rest(cluster, tmp_path):
    db = duckdb.connect()
    db.execute("CREATE TABLE ranked AS SELECT range AS id, range // 3000 AS tied, nullif(range, 30000) AS holed,"
               " CASE WHEN range = 9000 THEN 'NaN'::double ELSE range END AS odd,"
               " CASE WHEN range // 5000 <> 4 THEN -range END AS gapped,"  # null in whole row groups
               " repeat('é', range // 15000 * 60) || lpad(range::text, 5, '0') AS long"  # its bounds are cut short
               " FROM range(60000)")
    for number in range(3):
        db.execute(f"COPY (FROM ranked WHERE id // 20000 = {number}) TO '{tmp_path}/{number}.parquet' (ROW_GROUP_SIZE 2048)")
        cluster.load("ranked", tmp_path / f"{number}.parquet")
    cluster.query("CREATE TABLE ranked_by_us AS SELECT * FROM ranked WHERE id < 0")
    for number in range(6):
        cluster.query(f"INSERT INTO ranked_by_us SELECT * FROM ranked WHERE id / 10000 = {number}")
    with cluster.connect() as connection:
        for key, direction, nulls, where, limit in itertools.product(
                ["id", "tied", "holed", "odd", "gapped", "long"], ["ASC", "DESC"], ["FIRST", "LAST"],
                ["true", "id BETWEEN 7000 AND 45000", "id % 1000 = 0"], ["3", "2049 OFFSET 21000"]):
            sql = f"SELECT id FROM ranked WHERE {where} ORDER BY {key} {direction} NULLS {nulls}, id % 7, id LIMIT {limit}"
            expected = db.execute(sql).fetchall()
            for table in ["ranked", "ranked_by_us"]:
                assert connection.execute(sql.replace("ranked", table)).fetchall() == expected, (table, sql)
    sql = "SELECT tied FROM ranked ORDER BY id DESC LIMIT 5"
    assert cluster.query(sql) == [(19,)] * 5
    assert cluster.value("SELECT input_rows FROM system.queries WHERE sql = %s", [sql]) < 2100


def test_views_follow_their_tables(cluster):
    cluster.query("CREATE TABLE viewed AS SELECT 1 AS n")
    cluster.query("CREATE VIEW doubled (twice) AS SELECT n * 2 FROM viewed -- as written")
    cluster.query("CREATE VIEW summed AS (SELECT sum(twice) AS total FROM doubled)")
    cluster.query("INSERT INTO viewed VALUES (10)")
    assert cluster.value("SELECT total FROM summed") == 22
    assert sqlstate(cluster, "CREATE OR REPLACE VIEW doubled AS SELECT total AS twice FROM summed") == "22023"
    assert sqlstate(cluster, "INSERT INTO doubled VALUES (1)") == "42809"
    cluster.query("DROP VIEW doubled")
    assert sqlstate(cluster, "SELECT * FROM summed") == "42P01"


def test_columns_are_renamed_added_and_dropped_over_loaded_and_written_files(cluster, harrowgate):
    cluster.load("altered", harrowgate / "depots")
    cluster.query("INSERT INTO altered VALUES (1000, 'written', 'north')")
    cluster.query("ALTER TABLE altered RENAME COLUMN name TO title")
    cluster.query("ALTER TABLE altered ADD COLUMN staff int, DROP COLUMN region")
    cluster.query("INSERT INTO altered VALUES (1001, 'later', 5)")
    cluster.query("ALTER TABLE altered RENAME TO renamed")
    assert cluster.query("SELECT * FROM renamed WHERE depot_id >= 400 ORDER BY 1") == [
        (400, "Depot 400", None), (1000, "written", None), (1001, "later", 5)]
    assert cluster.query("SELECT name FROM renamed FOR VERSION AS OF 1 WHERE depot_id = 400") == [("Depot 400",)]
    assert sqlstate(cluster, "ALTER TABLE renamed ADD COLUMN region text") == "42701"


def test_concurrent_appends_all_land_once(cluster, harrowgate):
    with ThreadPoolExecutor(12) as pool:
        list(pool.map(lambda _: cluster.load("raced", harrowgate / "depots"), range(6)))
        list(pool.map(lambda n: cluster.query("INSERT INTO raced (depot_id) VALUES (%s)", [1000 + n]), range(30)))
    assert cluster.query("SELECT count(*), count(DISTINCT depot_id) FROM raced") == [(6 * 400 + 30, 430)]
    versions, added = zip(*cluster.query("SELECT version, added_rows FROM system.table_versions WHERE table_name = 'raced' ORDER BY 1"))
    assert (list(versions), sum(added)) == (list(range(1, len(versions) + 1)), 6 * 400 + 30) and all(added)


def test_a_reader_may_not_write(cluster):
    cluster.query("CREATE USER table_reader PASSWORD 'secret' ROLE read")
    with cluster.connect("table_reader", "secret") as connection:
        for sql in ["INSERT INTO depots SELECT * FROM depots", "DROP TABLE depots", "CALL expire_versions(depots, 1)"]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(sql)


def test_a_running_query_outlasts_the_drop_of_its_table(start_cluster):
    cluster = start_cluster()
    cluster.query("CREATE TABLE doomed AS SELECT n FROM generate_series(1, 100000) t(n)")
    files = data_files(cluster)
    for worker in cluster.workers:
        worker.pause()
    with ThreadPoolExecutor() as pool:
        total = pool.submit(cluster.value, "SELECT sum(n) FROM doomed")
        wait_until(lambda: cluster.value("SELECT max(tasks) FROM system.queries WHERE sql LIKE 'SELECT sum%%'"), "it to be planned")
        cluster.give_up_workers()
        cluster.query("DROP TABLE doomed")
        # Once a later table's files have gone, the sweeper has been past the first.
        cluster.query("CREATE TABLE marker (a int)")
        cluster.query("DROP TABLE marker")
        wait_until(lambda: len({path.parent.parent for path in cluster.table_files()}) == 1, "a sweep")
        assert data_files(cluster) == files and not total.done()
        for worker in cluster.workers:
            worker.resume()
        assert total.result() == 5000050000
    wait_until(lambda: not cluster.table_files(), "the dropped table's files to go")


LONG_WRITE = "SELECT n, md5(n::text) AS digest FROM generate_series(1, 6000000) t(n)"


def start_long_write(cluster, pool, connection):
    """Returns once some of its files are in the store and others are not."""
    connection.execute("SET crossdock.task_bytes = 1000000")
    done = pool.submit(connection.execute, f"CREATE TABLE copied AS {LONG_WRITE}")
    wait_until(lambda: data_files(cluster) or done.done(), "a first file")
    for worker in cluster.workers:
        worker.pause()
    assert not done.done()
    return done


def test_a_write_that_loses_workers_commits_once_and_keeps_only_its_winners_files(start_cluster):
    cluster = start_cluster(workers=3)
    killed, stalled, survivor = cluster.workers
    with ThreadPoolExecutor() as pool, cluster.connect() as connection:
        done = start_long_write(cluster, pool, connection)
        killed.kill(wipe_disk=True)
        survivor.resume()
        assert done.result().rowcount == 6000000
    stalled.resume()
    [(tasks, attempts)] = cluster.query("SELECT tasks, attempts FROM system.queries WHERE sql LIKE 'CREATE TABLE%%'")
    assert attempts > tasks
    assert cluster.query("SELECT count(*), count(DISTINCT n) FROM copied") == [(6000000, 6000000)]
    [(committed,)] = cluster.query("SELECT total_files FROM system.table_versions")
    wait_until(lambda: len(data_files(cluster)) == committed, "the losers' files to go")


@pytest.mark.parametrize("fault", ["cancel", "coordinator crash"])
def test_a_stopped_write_leaves_no_table_and_no_file(start_cluster, fault):
    cluster = start_cluster()
    with ThreadPoolExecutor() as pool, cluster.connect() as connection:
        done = start_long_write(cluster, pool, connection)
        if fault == "cancel":
            threading.Thread(target=connection.cancel_safe).start()
        else:
            cluster.coordinator.restart(wipe_disk=True)
        with pytest.raises(psycopg.OperationalError):
            done.result()
    for worker in cluster.workers:
        worker.resume()
    cluster.restore()
    assert history(cluster, "copied") == []
    wait_until(lambda: not cluster.table_files(), "its files to go")
