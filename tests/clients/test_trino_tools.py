"""Trino's JDBC driver, its command line and its SQLAlchemy dialect, which Superset uses. None is modified."""
import os
import re
import secrets
import subprocess
from pathlib import Path

import pytest
import sqlalchemy
from harness import wait_until
from harness.clients import new_user, silent_query, wait_for_state
from harness.java import maven_jar
from harness.trino_client import Pages, connect, rows, with_tls
from trino.exceptions import TrinoQueryError

VERSION = "476"


@pytest.mark.parametrize("explicit_prepare", ["true", "false"])
def test_the_jdbc_driver(start_cluster, tmp_path, explicit_prepare):
    driver = maven_jar("io.trino", "trino-jdbc", VERSION)
    cluster, certificate = with_tls(start_cluster, tmp_path)
    url = (f"jdbc:trino://{cluster.host}:{cluster.http_port}/crossdock/public?SSL=true&SSLTrustStorePath={certificate}"
           f"&explicitPrepare={explicit_prepare}&validateConnection=true")
    output = subprocess.check_output(["java", "-Duser.timezone=Europe/Berlin", "-Dfile.encoding=UTF-8", "-Dstdout.encoding=UTF-8", "-cp", driver,
                                      Path(__file__).with_name("TrinoJdbcTour.java"), url], input=cluster.password, text=True, timeout=300)
    assert dict(line.split(": ", 1) for line in output.splitlines()) == {
        "valid": "true", "create": "0", "batch": "[1, 1]", "described": "decimal(9,2) 1", "update": "2", "version": VERSION,
        "rows": "[[1, it's é?, 1.50, 2024-07-01 10:00:00.123, 2024-07-01 10:00:00.0, [a, null]]]",
        "nested": "[[{1=0.5}, {a=1, b=false}, -1 00:00:00.000, 1-2, NaN, 2024-01-02, 01:02:03, [1], null]]",
        "catalogs": "[[crossdock]]", "schemas": "[[public, crossdock]]", "tables": "[[crossdock, parcels, On their way]]",
        "columns": "[[id, -5, 19, null, 0, null], [note, 12, 2147483647, null, 1, Any text], [price, 3, 9, 2, 1, null], "
                   "[seen, 93, 28, 6, 1, null], [sent, 2014, 62, 6, 1, null], [tags, 2003, null, null, 1, null]]",
        "types": "[[TABLE], [VIEW]] true", "many": "499999500000", "use": "information_schema", "error": "46 42P01", "flood": "true"}
    assert cluster.value("SELECT sum(price) FROM parcels") == 6
    wait_until(lambda: cluster.query("SELECT state FROM system.queries WHERE sql LIKE 'SELECT a AS given_up%'") == [("cancelled",)], "the cancel")


def test_the_command_line(start_cluster, tmp_path):
    program = maven_jar("io.trino", "trino-cli", VERSION, "executable")
    cluster, certificate = with_tls(start_cluster, tmp_path)

    def run(script):
        return subprocess.run(["java", f"-Duser.home={tmp_path}", "-jar", program, f"https://{cluster.host}:{cluster.http_port}", "--user", "admin",
                               "--password", "--truststore-path", certificate, "--timezone", "+02:00", "--execute", script],
                              env=os.environ | {"TRINO_PASSWORD": cluster.password}, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=300)

    done = run("""CREATE SCHEMA crossdock.depot; USE crossdock.depot; CREATE TABLE t AS SELECT ARRAY[1, 2] AS a;
                  START TRANSACTION; DELETE FROM t; ROLLBACK; PREPARE p FROM SELECT transform(a, x -> x * ?), from_unixtime(0) FROM t;
                  EXECUTE p USING 10; SHOW TABLES; DESCRIBE t""")
    assert (done.returncode, done.stdout) == (0, '"[10, 20]","1970-01-01 02:00:00.000 +02:00"\n"t"\n"a","array(integer)","",""\n'), done.stderr
    assert "CREATE TABLE: 1 row" in done.stderr
    failed = run("SELECT nothing")
    assert failed.returncode == 1 and "failed: line 1:8: " in failed.stderr


def test_sqlalchemy(cluster):
    schema = f"browsed_{secrets.token_hex(4)}"
    cluster.query(f"""CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (id int NOT NULL, price numeric(9, 2), seen timestamptz, tags text[]);
                      COMMENT ON TABLE {schema}.t IS 'ours'; COMMENT ON COLUMN {schema}.t.id IS 'its number';
                      CREATE VIEW {schema}.v AS SELECT id FROM {schema}.t""")
    engine = sqlalchemy.create_engine("trino://", creator=lambda: connect(cluster, catalog="crossdock", schema=schema))
    inspector = sqlalchemy.inspect(engine)
    assert schema in inspector.get_schema_names() and (inspector.get_table_names(schema), inspector.get_view_names(schema)) == (["t"], ["v"])
    assert [(column["name"], repr(column["type"]), column["nullable"], column["comment"]) for column in inspector.get_columns("t", schema)] == [
        ("id", "INTEGER()", False, "its number"), ("price", "DECIMAL(precision=9, scale=2)", True, None),
        ("seen", "TIMESTAMP(precision=6, timezone=True)", True, None), ("tags", "ARRAY(VARCHAR())", True, None)]
    assert inspector.get_table_comment("t", schema) == {"text": "ours"} and inspector.get_indexes("t", schema) == []
    assert "FROM" in inspector.get_view_definition("v", schema) and not inspector.has_table("absent", schema)
    table = sqlalchemy.Table("t", sqlalchemy.MetaData(), schema=schema, autoload_with=engine)
    with engine.begin() as connection:
        assert "crossdock" in engine.dialect.get_catalog_names(connection)
        connection.execute(table.insert(), [{"id": 1, "price": 2}, {"id": 2, "price": 3}])
        assert connection.execute(sqlalchemy.select(table.c.price).order_by(table.c.id).offset(1).limit(1)).all() == [(3,)]
    engine.dispose()
    cluster.query(f"DROP SCHEMA {schema} CASCADE")


def test_superset_stops_a_query_by_its_procedure(cluster):
    pages = Pages(cluster, sql := silent_query(), Session="dialect=postgresql")
    wait_for_state(cluster, sql, "running")
    kill = f"CALL system.runtime.kill_query(query_id => '{pages.page['id']}', message => 'Query cancelled by Superset')"
    with pytest.raises(TrinoQueryError, match="is not running"):
        rows(connect(cluster, *new_user(cluster, "read")), kill)
    rows(connect(cluster), kill)
    assert pages.finish() == "USER_CANCELED"


def test_tools_see_every_catalog_and_ask_only_those_that_they_name(lake):
    lake.make([1], "sales.t")
    lake.make([1], "sales.other_t")
    lake.cluster.query("CREATE SCHEMA sales; CREATE TABLE sales.own (s text); CREATE MATERIALIZED VIEW sales.kept AS SELECT 1 AS n")
    asked, connection = [], connect(lake.cluster, catalog="crossdock")
    lake.catalog.always(lambda request: request.method == "GET", lambda request: asked.append(request.path) or request.forward())

    def loaded():
        return {found[1] for path in asked if (found := re.search(r"/tables/(\w+)", path))}

    assert rows(connection, "SELECT name FROM system.metadata.materialized_views WHERE catalog_name = 'crossdock'") == [["kept"]]
    assert rows(connection, "SELECT column_name FROM system.jdbc.columns WHERE table_cat = 'crossdock' AND table_name = 'own'") == [["s"]]
    assert not asked
    assert rows(connection, "SELECT * FROM lake.information_schema.tables WHERE table_schema = 'sales' ORDER BY 3") == [
        ["lake", "sales", "other_t", "BASE TABLE"], ["lake", "sales", "t", "BASE TABLE"]]
    assert not loaded()
    assert rows(connection, r"SELECT table_cat, type_name FROM system.jdbc.columns WHERE table_name LIKE 'other\_t' ESCAPE '\'") == [["lake", "bigint"]]
    assert loaded() == {"other_t"}
    tables = "SELECT table_cat, tables.table_name FROM system.jdbc.tables WHERE table_schem = 'sales' ORDER BY 1, 2"
    assert rows(connection, tables) == [["crossdock", "kept"], ["crossdock", "own"], ["lake", "other_t"], ["lake", "t"]]
    name, password = new_user(lake.cluster, "none")
    assert rows(connect(lake.cluster, name, password), tables) == []
    lake.cluster.query(f"GRANT SELECT ON lake.sales.t TO {name}")
    assert rows(connect(lake.cluster, name, password), tables) == [["lake", "t"]]
    with pytest.raises(TrinoQueryError, match="CATALOG_NOT_FOUND"):
        rows(connection, "SELECT * FROM absent.information_schema.tables")
