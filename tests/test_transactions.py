"""Transactions: changes become visible together or not at all, and temporary tables go with their session."""
import secrets
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import wait_until
from harness.clients import http


@pytest.fixture
def s(cluster):
    """A schema of the test's own."""
    name = f"s{secrets.token_hex(4)}"
    cluster.query(f"CREATE SCHEMA {name}")
    yield name
    cluster.query(f"DROP SCHEMA IF EXISTS {name} CASCADE")


def rows(connection, sql):
    return sorted(connection.execute(sql).fetchall())


def sqlstate(connection, sql):
    with pytest.raises(psycopg.Error) as caught:
        connection.execute(sql)
    return caught.value.sqlstate


def versions(cluster, schema, table):
    return cluster.query("SELECT added_rows, total_files FROM system.table_versions"
                         " WHERE table_schema = %s AND table_name = %s ORDER BY version", [schema, table])


def test_a_transaction_reads_its_own_writes_and_others_see_them_only_at_commit(cluster, s):
    with cluster.connect() as writer, cluster.connect() as reader:
        writer.execute(f"CREATE TABLE {s}.a (n int)")
        writer.execute(f"BEGIN; INSERT INTO {s}.a VALUES (1); CREATE TABLE {s}.b AS SELECT n + 1 AS n FROM {s}.a")
        writer.execute(f"CREATE VIEW {s}.v AS SELECT * FROM {s}.a UNION ALL SELECT * FROM {s}.b")
        reader.execute(f"INSERT INTO {s}.a VALUES (7)")
        assert rows(writer, f"SELECT * FROM {s}.v") == [(1,), (2,), (7,)]
        assert (rows(reader, f"SELECT * FROM {s}.a"), sqlstate(reader, f"SELECT * FROM {s}.b")) == ([(7,)], "42P01")
        writer.execute("COMMIT")
        assert rows(reader, f"SELECT * FROM {s}.v") == [(1,), (2,), (7,)]


def test_rollback_savepoints_and_a_lost_connection_undo_everything_and_leave_no_file(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 0 AS n")
    before = set(cluster.table_files())
    with cluster.connect() as connection:
        connection.execute("BEGIN; INSERT INTO t VALUES (1); SAVEPOINT one; ALTER TABLE t ADD COLUMN m int")
        connection.execute("INSERT INTO t VALUES (2, 2); ALTER TABLE t RENAME TO u; CREATE SCHEMA other")
        assert rows(connection, "SELECT n, coalesce(m, -1) FROM u") == [(0, -1), (1, -1), (2, 2)]
        assert sqlstate(connection, "INSERT INTO u VALUES (1 / 0)") == "22012"
        connection.execute("ROLLBACK TO one")
        assert rows(connection, "SELECT * FROM t") == [(0,), (1,)]
        connection.execute("DROP TABLE t; ROLLBACK")
        connection.execute("BEGIN; INSERT INTO t SELECT * FROM t; CREATE TABLE lost AS SELECT * FROM t")
        assert set(cluster.table_files()) > before
        connection.close()
    wait_until(lambda: set(cluster.table_files()) == before, "the files to be deleted")
    assert cluster.query("SHOW TABLES") == [("public", "t", "BASE TABLE")] and cluster.query("SELECT * FROM t") == [(0,)]


def test_statements_that_are_sent_together_are_one_transaction(cluster, s):
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {s}.t (n int NOT NULL)")
        assert sqlstate(connection, f"INSERT INTO {s}.t VALUES (1); INSERT INTO {s}.t VALUES (NULL)") == "23502"
        with pytest.raises(psycopg.errors.NotNullViolation):
            connection.cursor().executemany(f"INSERT INTO {s}.t VALUES (%s)", [(1,), (2,), (None,)])
        connection.cursor().executemany(f"INSERT INTO {s}.t VALUES (%s)", [(n,) for n in range(1000)])
        assert rows(connection, f"SELECT count(*), sum(n) FROM {s}.t") == [(1000, 499500)]
    assert versions(cluster, s, "t") == [(0, 0), (1000, 1)]


def test_readers_never_see_half_of_a_swap_or_of_a_write_to_two_tables(cluster, s):
    cluster.query(f"CREATE TABLE {s}.a AS SELECT 0 AS n; CREATE TABLE {s}.b AS SELECT 0 AS n")
    done = threading.Event()

    def read():
        seen = set()
        with cluster.connect() as connection:
            while not done.is_set():
                seen.add(connection.execute(f"SELECT (SELECT max(n) FROM {s}.a), (SELECT max(n) FROM {s}.b)").fetchone())
        return seen

    with ThreadPoolExecutor(2) as pool, cluster.connect() as connection:
        readers = [pool.submit(read) for _ in range(2)]
        try:
            for n in range(1, 30):
                connection.execute(f"""BEGIN; CREATE TABLE {s}.new AS SELECT {n} AS n; ALTER TABLE {s}.a RENAME TO old;
                    ALTER TABLE {s}.new RENAME TO a; INSERT INTO {s}.b VALUES ({n}); DROP TABLE {s}.old; COMMIT""")
        finally:
            done.set()
    seen = set.union(*(reader.result() for reader in readers))
    assert len(seen) > 1 and all(a == b for a, b in seen)


def test_repeatable_read_keeps_the_versions_of_its_first_query_even_of_a_dropped_table(cluster, s):
    cluster.query(f"CREATE TABLE {s}.a AS SELECT 1 AS n; CREATE TABLE {s}.b AS SELECT 1 AS n")
    with cluster.connect() as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        cluster.query(f"INSERT INTO {s}.a VALUES (2)")
        assert rows(connection, f"SELECT * FROM {s}.a") == [(1,), (2,)]
        cluster.query(f"INSERT INTO {s}.a VALUES (3); DROP TABLE {s}.b")
        assert rows(connection, f"SELECT * FROM {s}.a UNION ALL SELECT -n FROM {s}.b") == [(-1,), (1,), (2,)]
        assert rows(connection, "SHOW transaction_isolation") == [("repeatable read",)]
        connection.execute("COMMIT")
        assert len(rows(connection, f"SELECT * FROM {s}.a")) == 3


@pytest.mark.parametrize("ours, theirs", [
    ("CREATE TABLE {s}.new (n int)", "CREATE TABLE {s}.new (n int)"),
    ("INSERT INTO {s}.t VALUES (2)", "ALTER TABLE {s}.t ADD COLUMN m int"),
    ("INSERT INTO {s}.t VALUES (2)", "CREATE OR REPLACE TABLE {s}.t AS SELECT 5 AS n"),
    ("SELECT * FROM {s}.t FOR UPDATE", "UPDATE {s}.t SET n = 2"),
    ("DROP TABLE {s}.t", "CREATE OR REPLACE TABLE {s}.t AS SELECT 5 AS n"),
    ("DROP SCHEMA {s} CASCADE", "CREATE TABLE {s}.new (n int)"),
    ("CREATE TABLE {s}.new (n int)", "DROP SCHEMA {s} CASCADE"),
])
def test_the_second_of_two_transactions_that_conflict_changes_nothing(cluster, s, ours, theirs):
    witness = f"witness_{s}"
    cluster.query(f"CREATE TABLE {s}.t AS SELECT 1 AS n")
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; {ours.format(s=s)}; CREATE TABLE {witness} AS SELECT 1 AS n")
        cluster.query(theirs.format(s=s))
        assert sqlstate(connection, "COMMIT") == "40001"
        assert sqlstate(connection, f"SELECT * FROM {witness}") == "42P01"


def test_temporary_tables_are_private_hide_others_and_follow_transactions(cluster, s):
    cluster.query(f"CREATE TABLE {s} AS SELECT 0 AS n; CREATE VIEW {s}.lasting AS SELECT * FROM {s}")
    with cluster.connect() as connection:
        connection.execute(f"CREATE TEMP TABLE {s} AS SELECT n + 1 AS n FROM {s}")
        connection.execute(f"CREATE VIEW doubled AS WITH {s} AS (SELECT 2 * n AS n FROM {s}) SELECT * FROM {s}")
        connection.execute(f"BEGIN; INSERT INTO {s} VALUES (5); ROLLBACK; INSERT INTO {s} VALUES (2)")
        assert rows(connection, "SELECT * FROM doubled") == [(2,), (4,)]
        assert rows(connection, f"SELECT * FROM public.{s} UNION ALL SELECT * FROM {s}.lasting") == [(0,), (0,)]
        with cluster.connect() as other:
            assert (rows(other, f"SELECT * FROM {s}"), sqlstate(other, "SELECT * FROM doubled")) == ([(0,)], "42P01")
        connection.execute("BEGIN; CREATE TEMP TABLE brief (n int) ON COMMIT DROP; INSERT INTO brief VALUES (1); COMMIT")
        assert sqlstate(connection, "SELECT * FROM brief") == "42P01"
        connection.execute("DISCARD ALL")
        assert rows(connection, f"SELECT * FROM {s}") == [(0,)]
    cluster.query(f"DROP TABLE {s}")


def test_temporary_tables_go_with_their_connection_and_with_a_coordinator_that_crashes(start_cluster):
    cluster = start_cluster(workers=1)
    for crashes in False, True:
        connection = cluster.connect()
        connection.execute("CREATE TEMP TABLE t AS SELECT n FROM generate_series(1, 1000) AS s(n)")
        assert cluster.table_files()
        if crashes:
            cluster.coordinator.kill()
            cluster.restore()
        connection.close()
        wait_until(lambda: not cluster.table_files(), "the temporary table's files to be deleted")


def test_metadata_stays_small_under_many_commits(start_cluster):
    cluster = start_cluster(workers=1)
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE t (n int) WITH (keep_versions = 10)")
        for n in range(200):
            connection.execute("INSERT INTO t VALUES (%s)", [n])
        assert rows(connection, "SELECT count(*), sum(n) FROM t") == [(200, 19900)]
    assert 10 <= len(versions(cluster, "public", "t")) < 50
    wait_until(lambda: sum(path.suffix != ".parquet" for path in cluster.table_files()) < 250, "old metadata to be deleted")
    cluster.coordinator.kill()
    assert cluster.restore().value("SELECT sum(n) FROM t") == 19900


def test_keys_defaults_comments_and_widening_are_kept_and_shown(cluster, s):
    with cluster.connect() as connection:
        warnings = []
        connection.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        connection.execute(f"""CREATE TABLE {s}.t (id int PRIMARY KEY, "user" text DEFAULT 'it''s', luck float8 DEFAULT random(),
            day date) PARTITION BY (month(day))""")
        assert warnings == ['key "t_pkey" is recorded, but not enforced']
        connection.execute(f"INSERT INTO {s}.t VALUES (1), (1); INSERT INTO {s}.t (id, \"user\") VALUES (2, DEFAULT), (3, NULL)")
        connection.execute(f"ALTER TABLE {s}.t ALTER COLUMN id TYPE bigint; INSERT INTO {s}.t (id) SELECT id + 5000000000 FROM {s}.t")
        assert rows(connection, f'SELECT count(DISTINCT id), count("user"), count(DISTINCT luck), max(id) FROM {s}.t') == [(6, 7, 8, 5000000003)]
        assert sqlstate(connection, f"INSERT INTO {s}.t (id) VALUES (NULL)") == "23502"
        assert sqlstate(connection, f"ALTER TABLE {s}.t ALTER COLUMN id TYPE int") == "0A000"
        connection.execute(f"CREATE INDEX ON {s}.t (day); COMMENT ON TABLE {s}.t IS $$a's$$; COMMENT ON COLUMN {s}.t.id IS 'b'")
        (shown,), = rows(connection, f"SHOW CREATE TABLE {s}.t")
        assert all(part in shown for part in ["id bigint NOT NULL", "PRIMARY KEY (id)", "month(day)", "t_day_idx", "'a''s'", "'b'"])
        connection.execute(f"DROP TABLE {s}.t; {shown}")
        assert rows(connection, f"SHOW CREATE TABLE {s}.t") == [(shown,)]


def test_the_console_refuses_what_it_would_forget_before_the_next_run(cluster, s):
    run = lambda sql: http(f"{cluster.http_url}/api/sql", ("admin", cluster.password), sql)[0] == 200
    cluster.query(f"CREATE TABLE {s}.t (n int)")
    insert = f"INSERT INTO {s}.t VALUES (1)"
    for script in "BEGIN", f"BEGIN; {insert}", f"{insert}; COMMIT; BEGIN; SELECT 1", f"SET search_path = {s}":
        assert not run(script), script
    assert cluster.query(f"SELECT * FROM {s}.t") == []
    assert run(f"BEGIN; {insert}; ROLLBACK") and run(f"SET search_path = {s}; BEGIN; INSERT INTO t VALUES (2); COMMIT")
    assert cluster.query(f"SELECT * FROM {s}.t") == [(2,)]
