"""psql, SQLAlchemy with pandas, and the JDBC driver, as their users would try them."""
import signal
import subprocess
from pathlib import Path

import pandas
import psycopg
import pytest
import sqlalchemy
from harness.clients import psql, silent_query, start_psql, wait_for_state
from harness.java import maven_jar

JDBC_VERSION = "42.7.15"


@pytest.fixture(scope="session")  # as long as the shared cluster, or coming back to this file would make its tables twice
def browsed(cluster):
    """A schema with a table of several types, and a view that reads the catalog that lists it."""
    cluster.query("""
        CREATE SCHEMA browsed;
        CREATE TABLE browsed.parcels AS SELECT CAST(7 AS bigint) AS id, CAST(1.5 AS numeric(12, 2)) AS weight,
            'fragile' AS "Note", DATE '2024-02-29' AS due, TIMESTAMP '2024-01-01 12:00:00' AS sent, true AS paid;
        CREATE VIEW browsed.names AS SELECT table_name FROM information_schema.tables WHERE table_catalog = current_database()""")
    yield cluster
    cluster.query("DROP VIEW browsed.names; DROP TABLE browsed.parcels; DROP SCHEMA browsed")


def test_psql_lists_and_describes(browsed):
    run = lambda command: psql(browsed, "--tuples-only", "-c", command).splitlines()
    assert "public|orders|table|admin" in run(r"\dt")
    assert not any("parcels" in line for line in run(r"\d"))
    assert run(r"\dt browsed.*") == ["browsed|parcels|table|admin"]
    assert run(r"\dv browsed.*") == ["browsed|names|view|admin"]
    assert run(r"\d browsed.parcels") == [
        "id|bigint|||", "weight|numeric(12,2)|||", "Note|text|||", "due|date|||",
        "sent|timestamp without time zone|||", "paid|boolean|||"]
    assert run(r"\d orders")[0] == "order_id|bigint|||"
    assert "state|text|||" in run(r"\d system.workers")
    assert "information_schema.tables" in psql(browsed, "-c", r"\d+ browsed.names")
    assert all(run(command)[0].startswith("crossdock|crossdock|UTF8|") for command in (r"\l", r"\l+"))
    assert "browsed|admin" in run(r"\dn")
    assert any(line.startswith("admin|Superuser") for line in run(r"\du"))
    assert any(line.startswith("public|orders|") and "B|" in line for line in run(r"\dt+"))
    assert run(r"\d+ orders") and run(r"\df") == []


def test_every_way_to_describe_a_table_agrees(cluster, tmp_path):
    cluster.query("CREATE SCHEMA kept; CREATE TABLE kept.t (id bigint NOT NULL, note text, weight numeric(9, 3), n bigint)")
    run = lambda command: psql(cluster, "--tuples-only", "-c", command).splitlines()
    assert run(r"\d kept.t") == ["id|bigint||not null|", "note|text|||", "weight|numeric(9,3)|||", "n|bigint|||"]
    assert run("DESCRIBE kept.t") == ["id|bigint|t", "note|text|f", "weight|numeric(9,3)|f", "n|bigint|f"]
    (tmp_path / "script").write_text(r"SELECT * FROM kept.t \gdesc")
    assert run(rf"\i {tmp_path}/script") == ["id|bigint", "note|text", "weight|numeric(9,3)", "n|bigint"]
    assert run("SELECT column_name FROM information_schema.columns WHERE table_schema = 'kept' AND is_nullable = 'NO'") == ["id"]
    assert run("SHOW TABLES FROM kept") == ["kept|t|BASE TABLE"]
    assert "public|orders|BASE TABLE" in run("SHOW TABLES") and "kept" in run("SHOW SCHEMAS")
    cluster.query("DROP SCHEMA kept CASCADE")
    with pytest.raises(psycopg.errors.UndefinedTable):
        cluster.query("DESCRIBE kept.t")


def test_psql_fetches_in_parts_and_copies_to_a_file(cluster, tmp_path):
    sql = "SELECT order_id FROM orders ORDER BY 1"
    whole = psql(cluster, "-t", "-c", sql)
    assert whole.count("\n") == 60_000
    assert psql(cluster, "-t", "-v", "FETCH_COUNT=7000", "-c", sql) == whole
    assert psql(cluster, "-c", rf"\copy ({sql}) to '{tmp_path}/out.csv' csv header") == "COPY 60000\n"
    assert (tmp_path / "out.csv").read_text() == "order_id\n" + whole


def test_ctrl_c_in_psql(cluster):
    process = start_psql(cluster, "-c", sql := silent_query())
    wait_for_state(cluster, sql, "running")
    process.send_signal(signal.SIGINT)
    assert "canceling statement due to user request" in process.communicate()[1]


def test_information_schema(browsed):
    assert browsed.query("""
        SELECT column_name, data_type, numeric_precision, numeric_scale FROM information_schema.columns
        WHERE table_schema = 'browsed' AND ordinal_position <= 2 ORDER BY table_name, ordinal_position""") == [
        ("table_name", "text", None, None), ("id", "bigint", 64, 0), ("weight", "numeric", 12, 2)]
    assert ("parcels",) in browsed.query("SELECT * FROM browsed.names")


def test_a_table_that_is_always_empty_behaves_like_any_other(cluster):
    tables = cluster.value("SELECT count(*) FROM pg_class")
    assert cluster.query("SELECT count(*), max(indrelid) FROM pg_index") == [(0, None)]
    assert cluster.query("SELECT count(*) FROM pg_index GROUP BY ()") == [(0,)]
    assert cluster.value("SELECT (SELECT count(*) FROM (SELECT indrelid FROM pg_index) AS i)") == 0
    for join in "pg_class LEFT JOIN pg_index", "pg_index RIGHT JOIN pg_class", "pg_index FULL JOIN pg_class":
        assert len(cluster.query(f"SELECT relname, indrelid FROM {join} ON indrelid = oid")) == tables
    assert cluster.query("WITH pg_index AS (SELECT 1 AS n) SELECT n FROM pg_index, pg_database") == [(1,)]


def test_sqlalchemy_reflects_and_pandas_reads(browsed, reference):
    engine = sqlalchemy.create_engine(browsed.url().replace("postgresql:", "postgresql+psycopg:"))
    inspector = sqlalchemy.inspect(engine)
    assert {"public", "browsed"} <= set(inspector.get_schema_names())
    assert "orders" in inspector.get_table_names() and inspector.get_view_names("browsed") == ["names"]
    assert not inspector.has_table("parcels") and inspector.has_table("parcels", "browsed")

    metadata = sqlalchemy.MetaData()
    metadata.reflect(engine, schema="browsed", views=True)
    assert {column.name: str(column.type) for column in metadata.tables["browsed.parcels"].columns} == {
        "id": "BIGINT", "weight": "NUMERIC(12, 2)", "Note": "TEXT", "due": "DATE", "sent": "TIMESTAMP", "paid": "BOOLEAN"}
    assert pandas.read_sql_table("parcels", engine, schema="browsed").loc[0, ["id", "weight", "Note"]].tolist() == [7, 1.5, "fragile"]

    orders = sqlalchemy.Table("orders", metadata, autoload_with=engine)
    query = sqlalchemy.select(orders.c.order_id).where(orders.c.quoted_amount > 50).order_by(orders.c.order_id).limit(9000)
    with engine.connect().execution_options(stream_results=True) as connection:
        frames = list(pandas.read_sql(query, connection, chunksize=4000))
    reference.check("SELECT order_id FROM orders WHERE quoted_amount > 50 ORDER BY 1 LIMIT 9000",
                    pandas.concat(frames).itertuples(index=False, name=None))
    engine.dispose()


@pytest.fixture
def jdbc_driver():
    """PostgreSQL's own."""
    return maven_jar("org.postgresql", "postgresql", JDBC_VERSION)


def test_jdbc(browsed, jdbc_driver):
    url = f"jdbc:postgresql://{browsed.host}:{browsed.postgres_port}/crossdock"
    done = subprocess.run(["java", "-Duser.timezone=Asia/Tokyo", "-cp", jdbc_driver, Path(__file__).with_name("JdbcTour.java"), url],
                          input=browsed.password, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
