"""An attached catalog as the current database, and what tools see of it."""
import base64
import json
import re
import urllib.request

import psycopg
import pytest
import sqlalchemy
from harness.clients import new_user


def connect(lake, user="admin", password=None, database="lake"):
    with lake.cluster.connect() as own:
        return psycopg.connect(own.info.dsn, dbname=database, user=user, password=password or lake.cluster.password, autocommit=True)


def watch_loads(lake):
    """Returns a set that gets the name of each table that the cluster loads."""
    loaded = set()
    lake.catalog.always(lambda request: request.method == "GET" and "/tables/" in request.path,
                        lambda request: loaded.add(re.search(r"/tables/(\w+)", request.path)[1]) or request.forward())
    return loaded


def test_names_are_in_the_database_that_was_connected_to(lake):
    lake.make([1, 2])
    lake.cluster.query("CREATE SCHEMA sales; CREATE TABLE sales.t AS SELECT 7 AS n")
    with pytest.raises(psycopg.OperationalError, match='database "absent" does not exist'):
        connect(lake, database="absent")
    with connect(lake) as connection:
        for statement in [
            "CREATE SCHEMA reports", "SET search_path = reports", "CREATE TEMP TABLE more AS SELECT 3::bigint AS n",
            "CREATE TABLE made AS TABLE sales.t UNION ALL TABLE more UNION ALL TABLE crossdock.sales.t",
            "CREATE VIEW v AS WITH t AS (TABLE made) SELECT n FROM t WHERE n NOT IN (SELECT sales.t.n FROM sales.t)",
            "DROP TABLE more", "SUBMIT JOB 'job' AS DELETE FROM sales.t WHERE n = 1", "WAIT FOR JOB 'job'",
            "GRANT SELECT ON sales.t TO public", "GRANT INSERT ON SCHEMA sales TO public",
        ]:
            connection.execute(statement)
        for statement in "DROP SCHEMA sales CASCADE", "CALL expire_versions(sales.t, 1)", "DROP TABLE sales.t, made", "COMMENT ON SCHEMA sales IS 'x'":
            with pytest.raises(psycopg.errors.FeatureNotSupported):
                connection.execute(statement)
        connection.execute("DISCARD ALL")
        assert connection.execute("SELECT current_database(), datname FROM pg_stat_activity WHERE pid = pg_backend_pid()").fetchall() == [("lake", "lake")]
        assert connection.execute("SELECT table_catalog, table_name, table_type FROM information_schema.tables WHERE table_schema <> 'system' ORDER BY 2").fetchall() == [
            ("lake", "made", "BASE TABLE"), ("lake", "t", "BASE TABLE"), ("lake", "v", "VIEW")]
    assert lake.their_numbers("reports.made") == [1, 2, 3, 7] and lake.their_numbers() == [2]
    assert lake.our_numbers("lake.reports.v") == [1, 3, 7] and lake.our_numbers("sales.t") == [7]
    assert lake.cluster.query("SELECT object_name FROM system.grants WHERE role_name = 'public' ORDER BY 1") == [("lake.sales",), ("lake.sales.t",)]
    assert lake.cluster.query("SELECT datname FROM pg_database ORDER BY 1") == [("crossdock",), ("lake",)]
    assert lake.cluster.query("SHOW TABLES FROM lake.reports") == [("reports", "made", "BASE TABLE"), ("reports", "v", "VIEW")]
    assert lake.cluster.query("DESCRIBE lake.sales.t") == lake.cluster.query("DESCRIBE lake.reports.v") == [("n", "bigint", False)]


def test_a_tool_loads_only_the_table_that_it_asks_about(lake):
    lake.make([1], "sales.other")
    lake.cluster.query("CREATE TABLE lake.sales.t (id int PRIMARY KEY, note varchar(5) DEFAULT 'x'); COMMENT ON TABLE lake.sales.t IS 'ours'")
    loaded = watch_loads(lake)
    engine = sqlalchemy.create_engine("postgresql+psycopg://", creator=lambda: connect(lake))
    inspector = sqlalchemy.inspect(engine)
    assert "sales" in inspector.get_schema_names() and sorted(inspector.get_table_names("sales")) == ["other", "t"]
    assert inspector.get_view_names("sales") == [] and inspector.has_table("t", "sales") and not loaded
    assert [(column["name"], str(column["type"])) for column in inspector.get_columns("t", "sales")] == [("id", "INTEGER"), ("note", "VARCHAR(5)")]
    assert inspector.get_pk_constraint("t", "sales")["constrained_columns"] == ["id"] and inspector.get_table_comment("t", "sales") == {"text": "ours"}
    assert inspector.get_foreign_keys("t", "sales") == inspector.get_indexes("t", "sales") == inspector.get_unique_constraints("t", "sales") == []
    assert loaded == {"t"}
    engine.dispose()


def test_loading_fewer_tables_changes_no_answer(lake):
    for name in "a", "b", "c":
        lake.make([1], f"sales.{name}")
    loaded = watch_loads(lake)
    columns, joined = "information_schema.columns", "pg_class c {} pg_attribute a ON a.attrelid = c.oid"
    with connect(lake) as connection:
        for query, expected in [
            (f"SELECT table_name FROM {columns} WHERE table_name = 'a' OR upper(table_name) LIKE 'B%'", "ab"),
            (f"SELECT table_name FROM {columns} WHERE table_name = 'a' OR column_name = 'n'", "abc"),
            (f"SELECT table_name FROM {columns} WHERE NOT table_name = 'a'", "abc"),
            (f"SELECT table_name FROM {columns} WHERE table_schema IN ('system')", ""),
            (f"SELECT y.table_name FROM {columns} x JOIN {columns} y ON x.column_name = y.column_name WHERE x.table_name = 'a'", "abc"),
            (f"SELECT y.table_name FROM {columns} x JOIN {columns} y ON x.table_schema = y.table_schema WHERE x.table_name = 'a'", "abc"),
            (f"SELECT table_name FROM {columns} WHERE table_name = 'a' UNION ALL SELECT table_name FROM {columns}", "abc"),
            (f"SELECT attname FROM {joined.format('JOIN')} WHERE relname OPERATOR(pg_catalog.~) '^(a)$'", "a"),
            (f"SELECT attname FROM {joined.format('RIGHT JOIN')} AND relname = 'a'", "abc"),
            (f"SELECT reltuples::text FROM {joined.format('LEFT JOIN')} AND relname = 'a'", "abc"),
            ("SELECT (SELECT min(attname) FROM pg_attribute WHERE attrelid = c.oid) || reltuples FROM pg_class c WHERE relname = 'b'", "b"),
            ("SELECT attname FROM pg_attribute, (SELECT oid AS id FROM pg_class WHERE relname = 'c') s WHERE attrelid = s.id", "c"),
            ("SELECT attname FROM pg_attribute WHERE attrelid = 'sales.c'::regclass", "c"),
        ]:
            loaded.clear()
            rows = connection.execute(query).fetchall()
            assert rows and loaded == set(expected), query
            of_all = connection.execute(f"{query} UNION ALL SELECT attname FROM pg_attribute WHERE attnum < 0").fetchall()
            assert sorted(rows) == sorted(of_all) and loaded == set("abc"), query
        lake.catalog.rules.clear()
        lake.catalog.always(lambda request: "/tables/b" in request.path, lambda _: (503, {}, b"{}"))
        with pytest.raises(psycopg.errors.IoError, match='catalog "lake"'):
            connection.execute(f"TABLE {columns}")
    assert lake.cluster.query(f"TABLE {columns}")


def test_listings_and_the_console_show_only_what_the_user_has_a_right_on(lake):
    def console(path):
        headers = {"Authorization": "Basic " + base64.b64encode(":".join(login).encode()).decode()}
        return json.load(urllib.request.urlopen(urllib.request.Request(f"{lake.cluster.http_url}/api/{path}", headers=headers)))

    lake.make([1, 2])
    lake.make([3], "sales.closed")
    login = new_user(lake.cluster, "none")
    assert console("databases") == ["crossdock"]
    lake.cluster.query(f"GRANT SELECT ON lake.sales.t TO {login[0]}")
    assert console("databases") == ["crossdock", "lake"]
    assert [each["name"] for each in console("tables?catalog=lake") if each["kind"] != "system"] == ["t"]
    [table] = console("tables?catalog=lake&schema=sales&name=t")
    assert (table["rows"], table["columns"][0]["name"]) == (2, "n") and console("tables?catalog=lake&schema=sales&name=closed") == []
    with connect(lake, *login) as connection:
        assert connection.execute("SELECT table_name FROM information_schema.columns WHERE table_schema = 'sales'").fetchall() == [("t",)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("DESCRIBE sales.closed")


def test_the_size_of_a_table_that_was_only_listed_is_null(lake):
    lake.make([1], "sales.a")
    with connect(lake) as connection:
        cursor = connection.execute("SELECT * FROM pg_class WHERE relname = 'a'")
        row = dict(zip([column.name for column in cursor.description], cursor.fetchone()))
        assert [row["reltuples"], row["relnatts"], row["relhasindex"]] == [None] * 3
        assert connection.execute("SELECT reltuples, relnatts FROM pg_class WHERE relname = 'a'").fetchone() == (1, 1)
