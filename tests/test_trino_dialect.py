"""Trino's dialect across sessions, restarts and jobs, and the views that Trino has made in an attached catalog."""
import json

import psycopg
import pytest
from lake.parties import error_of

TELLING = "SELECT least(n, NULL) FROM numbers"


def test_one_text_keeps_a_meaning_in_each_dialect(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE numbers AS SELECT 1 AS n; CREATE USER ana PASSWORD 'a-long-phrase'; ALTER ROLE ana SET dialect = 'trino'")
    cluster.query(f"SET dialect = 'trino'; CREATE VIEW theirs(n) AS {TELLING}")
    cluster.query(f"SET dialect = 'trino'; SUBMIT JOB 'copy' AS CREATE TABLE copied AS SELECT * FROM ({TELLING}) t(n)")
    cluster.query("WAIT FOR JOB 'copy'")
    with cluster.connect() as connection:
        for dialect, answer in [("postgresql", 1), ("trino", None)] * 3:
            connection.execute(f"SET dialect = '{dialect}'")
            assert connection.execute(TELLING, prepare=False).fetchall() == [(answer,)]
        assert connection.execute(TELLING, prepare=True).fetchall() == [(None,)]
        connection.execute("RESET dialect")
        assert connection.execute(TELLING, prepare=True).fetchall() == [(None,)], "a prepared statement keeps its dialect"

    cluster.coordinator.restart()
    cluster.wait_for_workers(1)
    assert cluster.query("TABLE theirs UNION ALL TABLE copied") == [(None,), (None,)]
    with cluster.connect("ana", "a-long-phrase") as connection:
        assert connection.execute(TELLING).fetchall() == [(None,)]
        assert connection.execute("SELECT count(*) FROM pg_catalog.pg_class WHERE relname ~ '^numbers'").fetchall() == [(1,)]
        assert connection.execute("SELECT least(n, %s) + %s FROM numbers", (5, 2)).fetchall() == [(3,)]


def test_a_driver_cannot_keep_an_execute_past_its_prepare(cluster):
    with cluster.connect() as connection:
        connection.execute("SET dialect = 'trino'; PREPARE p FROM SELECT ?; EXECUTE p USING 0")
        assert connection.execute("EXECUTE p USING 1", prepare=True).fetchall() == [(1,)]
        connection.execute("PREPARE p FROM SELECT -?")
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute("EXECUTE p USING 1", prepare=True)


def give_them_a_view(lake, name, sql, dialect="trino"):
    def version(number, text):
        representation = {"type": "sql", "sql": text, "dialect": dialect}
        return {"version-id": number, "representations": [representation], "default-catalog": "iceberg", "default-namespace": ["sales"]}

    view = {"metadata": {"current-version-id": 2, "versions": [version(1, "SELECT 0"), version(2, sql)]}}
    lake.catalog.always(lambda request: request.path.endswith(f"/views/{name}"), lambda _: (200, {}, json.dumps(view).encode()))


def test_a_view_that_trino_made_is_read_in_its_dialect_with_the_readers_rights(lake):
    lake.make([1, 2])
    give_them_a_view(lake, "w", "WITH t AS (SELECT n FROM t WHERE n > 1) SELECT greatest(a.n, nullif(b.n, 1)) n FROM t a, iceberg.sales.t b")
    give_them_a_view(lake, "above", "SELECT * FROM sales.w")
    assert lake.cluster.query("SELECT n FROM lake.sales.above ORDER BY n") == [(2,), (None,)]
    lake.cluster.query("CREATE VIEW ours AS TABLE lake.sales.w")
    lake.append([3])
    assert lake.cluster.value("SELECT count(n) FROM ours") == 4

    lake.cluster.query("CREATE TABLE secrets (n int); CREATE USER ana PASSWORD 'a-long-phrase' ROLE none")
    with lake.cluster.connect("ana", "a-long-phrase") as ana:
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            ana.execute("TABLE lake.sales.w")
        lake.cluster.query("GRANT SELECT ON SCHEMA lake.sales TO ana; CREATE POLICY few ON lake.sales.t USING (n = 2)")
        assert ana.execute("TABLE lake.sales.w").fetchall() == [(2,)]

    give_them_a_view(lake, "outside", "SELECT * FROM crossdock.public.secrets")
    give_them_a_view(lake, "files", "SELECT * FROM read_parquet('/no/such/file.parquet')")
    give_them_a_view(lake, "sparks", "SELECT 1", dialect="spark")
    give_them_a_view(lake, "endless", "SELECT * FROM endless")
    for name in "outside", "files", "sparks":
        assert isinstance(error_of(lake.cluster, f"TABLE lake.sales.{name}"), psycopg.errors.FeatureNotSupported), name
    assert isinstance(error_of(lake.cluster, "TABLE lake.sales.endless"), psycopg.errors.StatementTooComplex)
