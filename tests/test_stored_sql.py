"""Views, materialized views and defaults go on meaning what their author wrote, or fail."""
import json
import secrets
from contextlib import suppress

import psycopg
import pytest
from lake.files import catalog_of
from harness.clients import new_user
from pyiceberg.types import IntegerType


@pytest.fixture
def run(cluster):
    """Runs statements in a schema of the test's own, and gives the rows of the last."""
    schema = f"s{secrets.token_hex(4)}"
    with cluster.connect(prepare_threshold=None) as connection:
        def run(*statements):
            cursor = [connection.execute(sql) for sql in statements][-1]
            return cursor.fetchall() if cursor.description else None

        run(f"CREATE SCHEMA {schema}", f"SET search_path = {schema}")
        yield run
        run(f"DROP SCHEMA {schema} CASCADE")


WRITES_OF_A_DEFAULT = [
    "INSERT INTO t (id) VALUES (1)", "UPDATE t SET x = DEFAULT", "INSERT INTO t VALUES (2, DEFAULT)", "INSERT INTO t DEFAULT VALUES",
    "INSERT INTO t (id) SELECT id FROM t", "MERGE INTO t USING (SELECT 9 AS k) s ON k = id WHEN NOT MATCHED THEN INSERT (id) VALUES (k)"]


@pytest.mark.parametrize("default", [
    "'it''''s'", "$$a''b$$", "1 + 2 OPERATOR(pg_catalog.*) 3", "'é' /* note */ || 'e' -- note\n",
    r"""'x\'' || (SELECT 1); SELECT $$y$$ --'"""])
def test_a_default_is_kept_as_it_was_written(run, default):
    expected = run(f"SELECT ({default})::text")
    for declaration in f"CREATE TABLE t (id int, x text DEFAULT {default})", f"ALTER TABLE t ALTER x SET DEFAULT {default}, ADD COLUMN y int":
        assert run(declaration, *WRITES_OF_A_DEFAULT, "SELECT DISTINCT x FROM t") == expected


def test_names_and_strings_in_a_view_are_never_taken_for_sql(run):
    name = r'a\"", 2 AS b FROM (SELECT 1 AS x) renamed; SELECT 1 AS x FROM ( --'
    assert run(f'CREATE VIEW v ("{name}") AS SELECT 1 AS x', f'SELECT "{name}", * FROM v') == [(1, 1)]
    assert run("CREATE VIEW w AS SELECT $$a''b$$ AS text, pg_catalog.abs(1)", "SELECT text FROM w") == [("a''b",)]
    assert run(r'CREATE TABLE "t\""" AS SELECT 1 AS n', r'DESCRIBE "t\"""') == [("n", "integer", False)]


@pytest.mark.parametrize("member", ['"zipCode"', '"Zip Code"', '"a""b"', '"x int)); CREATE TABLE planted (a struct(y"'])
@pytest.mark.parametrize("shape", ["struct({} integer)", "struct(a struct({} integer))[]", "map(text, struct({} integer))"])
def test_the_name_of_a_member_is_quoted_in_the_name_of_its_type(run, shape, member):
    declared = shape.format(member)
    [(shown,)] = run(f"CREATE TABLE t (a {declared})", "SHOW CREATE TABLE t")
    assert declared in shown
    assert run("DROP TABLE t", shown, "SHOW CREATE TABLE t") == [(shown,)]
    assert run("SELECT pg_typeof((SELECT a FROM t))::text") == [(declared,)]


@pytest.mark.parametrize("kind", ["VIEW", "MATERIALIZED VIEW"])
def test_the_statement_that_makes_a_view_again_ends_after_its_last_comment(run, kind):
    [(shown,)] = run(f"CREATE {kind} v AS SELECT 1 AS n -- note", "SHOW CREATE VIEW v")
    assert run(f"{shown}\nSELECT 2".replace(".v AS", ".w AS"), "TABLE w") == [(1,)]


def test_a_carriage_return_ends_a_comment_after_a_string_as_it_does_for_psql(run):
    # Otherwise a view's text could hold statements that only psql sees.
    assert run("SELECT 'a' -- note\r, 'b' ||\n'c'") == [("a", "bc")]


def test_a_query_that_was_planted_under_an_earlier_version_is_shown_only_if_it_is_one_query(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE MATERIALIZED VIEW m AS SELECT 1 AS n")
    cluster.coordinator.kill()
    for path in cluster.stores[0].dir.glob("objects/**/*.metadata.json"):
        metadata = json.loads(path.read_text())
        metadata.pop("crossdock-crc32", None)
        metadata["properties"] |= {"crossdock.query": "SELECT 1; DROP TABLE planted", "comment": "rewritten"}
        path.write_text(json.dumps(metadata))
    cluster.restore()
    assert cluster.value("SELECT obj_description('m'::regclass, 'pg_class')") == "rewritten"
    for sql in "SHOW CREATE TABLE m", "SELECT definition FROM pg_matviews", "SELECT pg_get_viewdef('m'::regclass)":
        assert "planted" not in str(cluster.query(sql))


def test_a_literal_keeps_its_authors_zone_and_a_function_follows_the_readers(run):
    run("SET timezone = 'America/New_York'", "CREATE TABLE t (id int, x timestamptz DEFAULT '2024-07-01 00:00')")
    query = "SELECT count(*) FILTER (WHERE x = '2024-07-01' AND x = TRY_CAST('2024-07-01' AS timestamptz)) = count(*) AS all_match, max(extract(hour FROM x))::int AS hour FROM t"
    run(f"CREATE VIEW v AS {query}", f"CREATE MATERIALIZED VIEW m AS {query}")
    run("SET timezone = 'Europe/Berlin'", *WRITES_OF_A_DEFAULT, "REFRESH MATERIALIZED VIEW m")
    assert run("SELECT * FROM v") == run("SELECT * FROM m") == [(True, 6)]


@pytest.mark.parametrize("change", [
    "ALTER TABLE t DROP COLUMN net, ADD COLUMN stock int",
    "ALTER TABLE t DROP COLUMN net, ADD COLUMN net int",
    "ALTER TABLE t RENAME net TO x; ALTER TABLE t RENAME gross TO net; ALTER TABLE t RENAME x TO gross",
    "CREATE OR REPLACE TABLE t AS SELECT 1.6 AS net, 2 AS gross",
])
def test_a_refresh_neither_shifts_nor_rounds_a_value(run, change):
    run("CREATE TABLE t AS SELECT 1 AS net, 2 AS gross", "CREATE MATERIALIZED VIEW m AS SELECT * FROM t", change)
    with pytest.raises(psycopg.errors.DatatypeMismatch):
        run("REFRESH MATERIALIZED VIEW m")


def test_a_refresh_shifts_no_value_after_another_tool_has_changed_the_views_columns(cluster, run):
    [(schema,)] = run("CREATE MATERIALIZED VIEW m AS SELECT 1 AS net, 2 AS gross", "SELECT current_schema()")
    table = catalog_of(cluster).load_table(f"{schema}.m")
    table.update_schema().delete_column("net").commit()
    table.update_schema().add_column("net", IntegerType()).commit()
    with pytest.raises(psycopg.errors.DatatypeMismatch):
        run("REFRESH MATERIALIZED VIEW m")


@pytest.mark.parametrize("sql, kinds", [
    ("ALTER TABLE {} RENAME TO other", "tevm"), ("ALTER VIEW IF EXISTS {} RENAME TO other", "v"), ("ALTER MATERIALIZED VIEW {} RENAME TO other", "m"),
    ("ALTER TABLE {} OWNER TO admin", "tevm"), ("ALTER VIEW {} OWNER TO admin", "v"), ("ALTER MATERIALIZED VIEW {} OWNER TO admin", "m"),
    ("COMMENT ON TABLE {} IS 'a'", "te"), ("COMMENT ON VIEW {} IS 'a'", "v"), ("COMMENT ON MATERIALIZED VIEW {} IS 'a'", "m"),
    ("DROP TABLE {}", "te"), ("DROP VIEW {}", "v"), ("DROP MATERIALIZED VIEW {}", "m"),
    ("ALTER TABLE {} ADD COLUMN c int", "t"), ("ALTER TABLE {} RENAME a TO c, DROP b", "t"), ("ALTER TABLE {} ALTER a TYPE bigint", "t"),
    ("ALTER TABLE {} RENAME a TO c", "tm"), ("ALTER TABLE {} SET (keep_versions = 3)", "tm"),
    ("CREATE OR REPLACE VIEW {} AS SELECT 1 AS a, 2 AS b", "v"), ("CREATE OR REPLACE EXTERNAL TABLE {} LOCATION '{files}'", "e")])
def test_a_statement_works_only_on_its_own_kinds_of_relation(run, tmp_path, sql, kinds):
    (tmp_path / "e.csv").write_text("a,b\n1,2\n")
    location, accepted = f"l{secrets.token_hex(4)}", ""
    run(f"CREATE LOCATION {location} '{tmp_path}'", f"CREATE EXTERNAL TABLE e LOCATION '{tmp_path}'",
        "CREATE TABLE t (a int, b int); CREATE VIEW v AS TABLE t; CREATE MATERIALIZED VIEW m AS TABLE t")
    for name in "tevm":
        with suppress(psycopg.errors.WrongObjectType, psycopg.errors.DuplicateTable):
            run("BEGIN", sql.format(name, files=tmp_path))
            accepted += name
        run("ROLLBACK")
    run(f"DROP LOCATION {location}")
    assert accepted == kinds


def test_an_external_table_is_listed_and_shown_as_a_table(run, tmp_path):
    (tmp_path / "it's.csv").write_text("007;NA\n")
    location = f"l{secrets.token_hex(4)}"
    run(f"CREATE LOCATION {location} '{tmp_path}'",
        f"""CREATE EXTERNAL TABLE e ("A b" varchar(3), n int) LOCATION '{tmp_path}/it''s.csv' WITH (header = false, delimiter = ';', null = 'NA')""",
        "COMMENT ON TABLE e IS 'outside'")
    assert run("SELECT relkind::text FROM pg_class WHERE oid = 'e'::regclass") == [("r",)]
    assert run("SELECT table_name, table_type FROM information_schema.tables WHERE table_schema = current_schema()") == [("e", "BASE TABLE")]
    assert run("SELECT matviewname FROM pg_matviews WHERE schemaname = current_schema()") == []
    [(shown,)] = run("SHOW CREATE TABLE e")
    assert run("DROP TABLE e", shown, 'SELECT "A b", n FROM e') == [("007", None)]
    assert run("SHOW CREATE TABLE e") == [(shown,)] and "'outside'" in shown
    run("DROP TABLE e", f"DROP LOCATION {location}")


def test_a_view_fails_rather_than_read_another_column_and_follows_a_table_that_is_replaced(run):
    run("CREATE TABLE t AS SELECT 1 AS net, 2 AS gross", "CREATE VIEW v AS SELECT net FROM t", "CREATE MATERIALIZED VIEW m AS SELECT net FROM t")
    run("ALTER TABLE t RENAME net TO old_net", "ALTER TABLE t RENAME gross TO net")
    for sql in "SELECT * FROM v", "REFRESH MATERIALIZED VIEW m":
        with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
            run(sql)
    run("CREATE OR REPLACE TABLE t AS SELECT 0 AS other, 3 AS net", "ALTER TABLE m RENAME net TO total", "REFRESH MATERIALIZED VIEW m")
    assert run("SELECT * FROM v") == run("SELECT total FROM m") == [(3,)]


@pytest.mark.parametrize("query", ["SELECT * FROM t UNION ALL SELECT 1, 2", "SELECT b FROM t AS x(a, b)", "SELECT * FROM t ORDER BY 2 LIMIT 1"])
def test_a_view_that_takes_columns_by_position_fails_once_they_have_moved(run, query):
    run("CREATE TABLE t AS SELECT 1 AS cost, 2 AS price", f"CREATE VIEW v AS {query}", "CREATE VIEW by_name AS SELECT * FROM t")
    run("ALTER TABLE t DROP COLUMN cost, ADD COLUMN stock int")
    assert run("SELECT price FROM by_name") == [(2,)]
    with pytest.raises(psycopg.ProgrammingError):
        run("SELECT * FROM v")
    run("CREATE OR REPLACE TABLE t AS TABLE t")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
        run("SELECT * FROM v")


# Queries whose text would mean something else if the table had the column.
ADDITIONS = [
    ("SELECT id FROM t WHERE EXISTS (SELECT FROM u WHERE size = price)", "u", "price"),
    ("SELECT id FROM t WHERE EXISTS (SELECT FROM all_of_u WHERE size = price)", "u", "price"),
    ("SELECT price + 1 AS gross, gross * 2 AS twice FROM t", "t", "gross"),
    ("SELECT id FROM t NATURAL JOIN u", "u", "price"),
    ("SELECT c FROM (SELECT *, 5 FROM t) AS x(a, b, c)", "t", "stock"),
    ("SELECT id FROM (SELECT *, -id FROM t ORDER BY 3 LIMIT 1) AS x", "t", "stock"),
]


@pytest.mark.parametrize("query, table, column", [
    *ADDITIONS, ("SELECT * FROM t JOIN u USING (id)", "t", "stock"), ("SELECT count(*) FROM (SELECT DISTINCT * FROM t) AS x", "t", "stock")])
def test_a_view_does_not_see_a_column_that_is_added_later(run, query, table, column):
    run("CREATE TABLE t AS SELECT * FROM (VALUES (1, 10), (1, 10), (2, 20)) AS x(id, price)", "CREATE TABLE u AS SELECT 1 AS id, 10 AS size")
    run("CREATE VIEW all_of_u AS SELECT * FROM u", f"CREATE VIEW v AS {query}", f"CREATE MATERIALIZED VIEW m AS {query}")
    expected = sorted(run(query))
    run(f"ALTER TABLE {table} ADD COLUMN {column} int", f"UPDATE {table} SET {column} = -1e9 * random()", "REFRESH MATERIALIZED VIEW m")
    assert sorted(run("SELECT * FROM v")) == sorted(run("SELECT * FROM m")) == expected
    assert run(f"SELECT count({table}.{column}) > 0 FROM v, {table}") == [(True,)]


def test_the_whole_row_of_a_table_keeps_its_names_and_that_of_a_subquery_takes_the_aliases(run):
    run("CREATE TABLE t AS SELECT 1 AS id")
    assert run("SELECT to_jsonb(x), to_jsonb(y) FROM t AS x(p), (TABLE t) AS y(q)") == [({"id": 1}, {"q": 1})]


def test_a_whole_row_in_a_view_has_the_columns_that_are_added_later(run):
    query = "SELECT *, to_jsonb(x) AS whole, ROW(x.*)::text AS listed, x IS NOT NULL AS is_full FROM t AS x"
    run("CREATE TABLE t AS SELECT 1 AS id", f"CREATE VIEW v AS {query}", f"CREATE MATERIALIZED VIEW m AS {query}")
    run("ALTER TABLE t ADD COLUMN stock int", "REFRESH MATERIALIZED VIEW m")
    assert run("TABLE v") == run("TABLE m") == [(1, {"id": 1, "stock": None}, "(1)", False)]


@pytest.mark.parametrize("query, change", [
    ("SELECT id FROM t WHERE id IN (SELECT id FROM u)", "ALTER TABLE u DROP COLUMN id"),
    ("SELECT id FROM t WHERE id IN (SELECT id FROM u)", "CREATE OR REPLACE TABLE u AS SELECT 1 AS other"),
    *((query, f"ALTER TABLE {table} ADD COLUMN {column} int; CREATE OR REPLACE TABLE {table} AS TABLE {table}") for query, table, column in ADDITIONS),
    ("SELECT cost::text FROM t AS cost", "ALTER TABLE t RENAME price TO cost"),
    ("SELECT price::text FROM t AS price", "ALTER TABLE t RENAME price TO cost"),
    ("SELECT id FROM t WHERE (id, price) IN (SELECT * FROM u)", "CREATE OR REPLACE TABLE u AS SELECT size, id FROM u"),
    ("SELECT * FROM t EXCEPT SELECT * FROM u", "CREATE OR REPLACE TABLE u AS SELECT size, id FROM u"),
])
def test_a_view_fails_rather_than_take_a_name_or_a_position_for_another_column(run, query, change):
    run("CREATE TABLE t AS SELECT * FROM (VALUES (1, 10), (2, 20)) AS x(id, price)", "CREATE TABLE u AS SELECT 1 AS id, 10 AS size")
    run("CREATE VIEW all_of_u AS SELECT * FROM u", f"CREATE VIEW v AS {query}", f"CREATE MATERIALIZED VIEW m AS {query}")
    assert sorted(run("SELECT * FROM v")) == sorted(run(query))
    run(change)
    for sql in "SELECT * FROM v", "REFRESH MATERIALIZED VIEW m":
        with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
            run(sql)


def test_a_view_outlasts_changes_to_columns_that_it_does_not_depend_on(run):
    run("CREATE TABLE t AS SELECT 1 AS unused, 2 AS id", """CREATE VIEW v AS WITH source AS (SELECT * FROM t)
        SELECT id FROM source s WHERE EXISTS (SELECT FROM (VALUES (2)) AS x(k) WHERE k = id) UNION SELECT 3 ORDER BY 1""")
    assert run("ALTER TABLE t DROP COLUMN unused, ADD COLUMN k int", "SELECT * FROM v") == [(2,), (3,)]


@pytest.mark.parametrize("query", [
    "SELECT DISTINCT * FROM t", "TABLE t UNION TABLE t", "TABLE t INTERSECT (TABLE t)", "SELECT * FROM t EXCEPT ALL SELECT * FROM t WHERE false",
    "SELECT DISTINCT * FROM all_of_t", "SELECT *, count(*) FROM t GROUP BY ALL", "SELECT * FROM t PIVOT (count(*) FOR a IN (1))",
    "SELECT DISTINCT ROW(t.*) FROM t", "SELECT FROM t JOIN t AS u ON ROW(t.*) = ROW(u.*)", "WITH RECURSIVE r AS (TABLE t UNION TABLE r) TABLE r"])
@pytest.mark.parametrize("change", ["ALTER TABLE t DROP COLUMN b, ADD COLUMN c int", "CREATE OR REPLACE TABLE t AS SELECT a FROM t"])
def test_a_view_fails_once_a_column_that_it_compares_through_a_star_is_dropped(run, query, change):
    counted = f"SELECT count(*) FROM ({query}) AS x"
    run("CREATE TABLE t AS SELECT * FROM (VALUES (1, 1), (1, 2)) AS x(a, b)", "CREATE VIEW all_of_t AS TABLE t UNION ALL TABLE t",
        f"CREATE VIEW v AS {counted}", f"CREATE MATERIALIZED VIEW m AS {counted}")
    assert run("TABLE v") == [(2,)]
    assert run(change, "SELECT DISTINCT * FROM all_of_t") == [(1,)]
    for sql in "TABLE v", "REFRESH MATERIALIZED VIEW m":
        with pytest.raises(psycopg.errors.UndefinedColumn, match="has been dropped"):
            run(sql)


def test_a_view_compares_the_columns_of_a_star_after_a_rename_and_those_of_a_wider_table(run):
    run("CREATE TABLE t AS SELECT 1 AS a, 2 AS b", "CREATE VIEW v AS SELECT DISTINCT * FROM t")
    assert run("ALTER TABLE t RENAME b TO c", "TABLE v") == [(1, 2)]
    assert run("CREATE OR REPLACE TABLE t AS SELECT *, 3 AS d FROM t", "TABLE v") == [(1, 2, 3)]


def test_a_view_does_not_see_a_column_that_is_appended_to_a_view_that_it_reads(run):
    query = "SELECT DISTINCT * FROM below"
    run("CREATE TABLE t AS SELECT * FROM (VALUES (1, 1), (1, 2)) AS x(a, b)", "CREATE VIEW below AS SELECT a FROM t",
        f"CREATE VIEW v AS {query}", f"CREATE MATERIALIZED VIEW m AS {query}", "CREATE VIEW whole AS SELECT to_jsonb(below) FROM below")
    run("CREATE OR REPLACE VIEW below AS SELECT a, b FROM t", f"CREATE VIEW later AS {query}", "REFRESH MATERIALIZED VIEW m")
    assert run("TABLE v") == run("TABLE m") == [(1,)]
    assert run("TABLE whole ORDER BY 1 LIMIT 1") == [({"a": 1, "b": 1},)]
    run("CREATE OR REPLACE VIEW below AS SELECT a FROM t", "CREATE OR REPLACE VIEW below AS SELECT a, b, 3 AS c FROM t")
    assert run("TABLE later ORDER BY b") == [(1, 1), (1, 2)]


def store_as_an_earlier_version_did(cluster, view, query):
    """It kept only a view's text, and its lists of rights did not mark materialized views."""
    cluster.query(f"CREATE VIEW {view} AS SELECT 'placeholder' AS text")
    cluster.coordinator.kill()
    path = cluster.stores[0].dir / "objects/catalog/root.json"
    root = json.loads(path.read_text())
    del root["crossdock-crc32"]
    root["schemas"]["public"][view] = {"view": {"query": query}}
    for _, acl in root["acls"]:
        acl.pop("is_materialized_view", None)
    path.write_text(json.dumps(root))
    cluster.restore()


def test_for_update_is_obeyed_in_a_view_that_an_earlier_version_stored(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE other AS SELECT 1 AS n")
    store_as_an_earlier_version_did(cluster, "locked", "SELECT * FROM t FOR UPDATE")
    cluster.query("CREATE VIEW above AS SELECT * FROM locked")
    for read in "SELECT * FROM locked", "SELECT * FROM above", "UPDATE other SET n = locked.n FROM locked":
        with cluster.connect() as connection:
            connection.execute(f"BEGIN; {read}")
            cluster.query("UPDATE t SET n = n + 1")
            with pytest.raises(psycopg.errors.SerializationFailure):
                connection.execute("UPDATE t SET n = 0; COMMIT")
    assert cluster.query("SELECT * FROM locked") == [(4,)]


def test_changing_a_replaced_table_does_not_make_an_old_view_accept_it(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE staff AS SELECT 2 AS n; CREATE TABLE allowed AS SELECT 1 AS n")
    store_as_an_earlier_version_did(cluster, "old", "SELECT n FROM staff JOIN allowed USING (n)")
    login = new_user(cluster, "none")
    cluster.query(f"GRANT CREATE, ALTER ON SCHEMA public TO {login[0]}; GRANT SELECT ON old TO {login[0]}")
    with cluster.connect(*login) as connection:
        connection.execute("CREATE OR REPLACE TABLE allowed AS SELECT 2 AS n; ALTER TABLE allowed ADD COLUMN other int")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="has been replaced"):
            connection.execute("TABLE old")


def test_a_view_has_no_earlier_versions(run):
    run("CREATE TABLE t AS SELECT 1 AS n", "CREATE VIEW v AS TABLE t", "INSERT INTO t VALUES (2)")
    with pytest.raises(psycopg.errors.WrongObjectType):
        run("SELECT * FROM v FOR VERSION AS OF 1")


@pytest.mark.parametrize("table", ["system.users", "system.grants", "system.audit", "system.history", "pg_catalog.pg_roles"])
def test_a_system_table_has_no_earlier_versions(run, table):
    with pytest.raises(psycopg.errors.WrongObjectType):
        run(f"SELECT * FROM {table} FOR TIMESTAMP AS OF timestamptz '2020-01-01'")


def test_a_view_that_an_earlier_version_stored_reads_no_column_that_takes_the_name_of_another(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS net, 2 AS gross")
    store_as_an_earlier_version_did(cluster, "old", "SELECT net FROM t")
    cluster.query("ALTER TABLE t ADD COLUMN note text")
    assert cluster.query("SELECT * FROM old") == [(1,)]
    cluster.query("ALTER TABLE t RENAME net TO old_net; ALTER TABLE t RENAME gross TO net")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
        cluster.query("SELECT * FROM old")


def test_a_view_that_an_earlier_version_stored_compares_neither_more_nor_fewer_columns(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT * FROM (VALUES (1, 1), (1, 2)) AS x(a, b); CREATE VIEW below AS SELECT a FROM t")
    store_as_an_earlier_version_did(cluster, "old", "SELECT (SELECT count(*) FROM (SELECT DISTINCT * FROM below) x), count(*) AS n FROM (SELECT DISTINCT * FROM t) y")
    cluster.query("CREATE OR REPLACE VIEW below AS SELECT a, random() FROM t")
    assert cluster.query("TABLE old") == [(1, 2)]
    cluster.query("ALTER TABLE t DROP COLUMN b")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="has been dropped"):
        cluster.query("TABLE old")


def test_a_view_of_an_earlier_version_reads_no_column_that_another_tool_has_renamed_into_place(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS net, 2 AS gross")
    store_as_an_earlier_version_did(cluster, "old", "SELECT net FROM t")
    for old, new in ("net", "old_net"), ("gross", "net"):
        catalog_of(cluster).load_table("public.t").update_schema().rename_column(old, new).commit()
    with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
        cluster.query("SELECT * FROM old")


def test_a_materialized_view_of_an_earlier_version_reads_no_column_that_takes_the_name_of_another(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS net, 2 AS gross; CREATE MATERIALIZED VIEW old AS SELECT net FROM t")
    cluster.coordinator.kill()
    for path in (cluster.stores[0].dir / "objects/tables").rglob("*.json"):
        metadata = json.loads(path.read_text())
        if metadata.get("properties", {}).pop("crossdock.query-environment", None):
            del metadata["crossdock-crc32"]
            path.write_text(json.dumps(metadata))
    cluster.restore().query("BEGIN; ALTER TABLE t ADD COLUMN undone text; ROLLBACK")
    cluster.query("ALTER TABLE t ADD COLUMN note text; UPDATE t SET net = 3; REFRESH MATERIALIZED VIEW old")
    cluster.query("ALTER TABLE t RENAME net TO old_net; ALTER TABLE t RENAME gross TO net")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
        cluster.query("REFRESH MATERIALIZED VIEW old")
    assert cluster.query("SELECT * FROM old") == [(3,)]


def test_altering_a_table_does_not_make_a_view_of_an_earlier_version_trust_whoever_replaced_it(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE pay AS SELECT * FROM (VALUES (1, 'open'), (2, 'hidden')) v(n, note); CREATE TABLE allowed AS SELECT 1 AS n")
    store_as_an_earlier_version_did(cluster, "old", "SELECT note FROM pay WHERE n IN (SELECT n FROM allowed)")
    cluster.query("CREATE USER mallory PASSWORD 'mallory' ROLE none")
    cluster.query("GRANT CREATE, ALTER ON SCHEMA public TO mallory; GRANT SELECT ON old TO mallory")
    with cluster.connect(user="mallory", password="mallory") as mallory:
        assert mallory.execute("SELECT * FROM old").fetchall() == [("open",)]
        mallory.execute("CREATE OR REPLACE TABLE allowed AS SELECT 2 AS n")
        mallory.execute("ALTER TABLE allowed ADD COLUMN anything int")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="has been replaced"):
            mallory.execute("SELECT * FROM old")


def test_a_view_of_an_earlier_version_notices_however_what_it_reads_is_replaced(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = start_cluster(workers=1)
    removals = {"replaced": "CREATE OR REPLACE TABLE replaced.u (other int)", "dropped": "DROP TABLE dropped.u",
                "renamed": "ALTER TABLE renamed.u RENAME TO away", "emptied": "DROP SCHEMA emptied CASCADE; CREATE SCHEMA emptied",
                "dropped_by_a_tool": lambda: catalog_of(cluster).drop_table("dropped_by_a_tool.u"),
                "renamed_by_a_tool": lambda: catalog_of(cluster).rename_table("renamed_by_a_tool.u", "renamed_by_a_tool.away")}
    cluster.query("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2)) AS x(id)")
    for schema, removal in removals.items():
        cluster.query(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.u AS SELECT 1 AS id")
        store_as_an_earlier_version_did(cluster, schema, f"SELECT id FROM t WHERE id IN (SELECT id FROM {schema}.u)")
        removal() if callable(removal) else cluster.query(removal)
        cluster.query(f"CREATE OR REPLACE TABLE {schema}.u AS SELECT 1 AS other")
        with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
            cluster.query(f"TABLE {schema}")


@pytest.mark.parametrize("is_external", [False, True])
def test_a_view_of_an_earlier_version_notices_a_change_below_another_view(start_cluster, tmp_path, is_external):
    cluster = start_cluster(workers=1)
    for column in "id", "other":
        (tmp_path / f"{column}.csv").write_text(f"{column}\n1\n")
    create = "CREATE OR REPLACE " + (f"EXTERNAL TABLE u LOCATION '{tmp_path}/#.csv'" if is_external else "TABLE u AS SELECT 1 AS #")
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    cluster.query("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2)) AS x(id); " + create.replace("#", "id"))
    store_as_an_earlier_version_did(cluster, "w", "SELECT * FROM u")
    store_as_an_earlier_version_did(cluster, "old", "SELECT id FROM t WHERE id IN (SELECT id FROM w)")
    cluster.query(create.replace("#", "other"))
    with pytest.raises(psycopg.errors.UndefinedColumn):
        cluster.query("TABLE old")


def test_a_view_of_an_earlier_version_whose_catalog_is_away_holds_up_no_drop_of_what_it_does_not_read(start_cluster):
    cluster, far = start_cluster(workers=0), start_cluster(workers=0)
    cluster.query(f"CREATE CATALOG lake '{far.http_url}/iceberg' WITH (user = 'admin', password = '{far.password}')")
    cluster.query("CREATE SCHEMA staging; CREATE TABLE staging.orders (n int); CREATE TABLE t (n int)")
    store_as_an_earlier_version_did(cluster, "orders", "SELECT * FROM lake.public.orders")
    far.coordinator.kill()
    cluster.query("ALTER TABLE staging.orders RENAME TO old; DROP TABLE t; DROP SCHEMA staging CASCADE; DROP VIEW orders")


def test_two_tables_below_a_view_of_an_earlier_version_are_replaced_at_once(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE a AS SELECT 1 AS n; CREATE TABLE b AS SELECT 1 AS n")
    store_as_an_earlier_version_did(cluster, "old", "SELECT a.n + b.n AS total FROM a, b")
    with cluster.connect() as connection:
        connection.execute("BEGIN; DROP TABLE a")
        cluster.query("CREATE OR REPLACE TABLE b AS SELECT 20 AS n")
        connection.execute("CREATE TABLE a AS SELECT 10 AS n; COMMIT")
    assert cluster.value("TABLE old") == 30


def test_a_table_in_the_place_of_an_earlier_versions_materialized_list_opens_no_hidden_row(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE SCHEMA hr; CREATE TABLE hr.pay AS SELECT * FROM (VALUES (1, 'open'), (2, 'hidden')) v(n, note)")
    cluster.query("CREATE MATERIALIZED VIEW allowed AS SELECT 1 AS n; CREATE USER mallory PASSWORD 'mallory' ROLE none")
    cluster.query("GRANT SELECT, INSERT, DELETE, CREATE, ALTER ON SCHEMA public TO mallory")
    store_as_an_earlier_version_did(cluster, "old", "SELECT note FROM hr.pay WHERE n IN (SELECT n FROM allowed)")
    with cluster.connect(user="mallory", password="mallory") as mallory:
        assert mallory.execute("TABLE old").fetchall() == [("open",)]
        mallory.execute("DROP MATERIALIZED VIEW allowed; CREATE TABLE allowed AS SELECT 2 AS n")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="has been replaced"):
            mallory.execute("TABLE old")


def test_views_cannot_grow_the_catalog_without_bound(start_cluster):
    cluster = start_cluster(workers=0)
    with cluster.connect() as connection:
        def create(prefix, count):
            connection.execute("BEGIN")
            for number in range(count):
                connection.execute(f"CREATE VIEW {prefix}{number} AS SELECT '{'x' * 250_000}' AS a")

        with pytest.raises(psycopg.Error, match="all views together"):
            create("a", 140)
        connection.execute("ROLLBACK")
        create("a", 10)
        connection.execute("COMMIT")
        create("b", 130)
        with pytest.raises(psycopg.Error, match="all views together"):
            connection.execute("COMMIT")
        connection.execute("DROP VIEW a0; CREATE VIEW small AS SELECT 1")


def test_comments_on_schemas_cannot_grow_the_catalog_without_bound(start_cluster):
    cluster = start_cluster(workers=0)
    schema = lambda number: f"CREATE SCHEMA s{number}; COMMENT ON SCHEMA s{number} IS '{'x' * 4096}';"
    with cluster.connect() as connection:
        connection.execute("BEGIN")
        for first in range(0, 2100, 100):
            connection.execute("".join(map(schema, range(first, first + 100))))
        with pytest.raises(psycopg.Error, match="together may have at most"):
            connection.execute("COMMIT")


def test_a_view_means_its_authors_tables_in_regclass_literals_and_in_arguments_of_catalog_functions(run):
    [(schema,)] = run("CREATE TABLE t AS SELECT 23 AS type", "SELECT current_schema()")
    run("CREATE VIEW v AS SELECT 'é', 't'::regclass::oid AS oid, format_type((TABLE t), NULL)", "SET search_path = public")
    assert run(f"SELECT oid = '{schema}.t'::regclass::oid, format_type FROM {schema}.v") == [(True, "integer")]
    run(f"SET search_path = {schema}", "CREATE VIEW w AS SELECT ($$t$$)::regclass::oid AS oid", "SET search_path = public")
    assert run(f"SELECT oid FROM {schema}.w") == run(f"SELECT oid FROM {schema}.v")


@pytest.mark.parametrize("value", [
    "'now'::timestamptz", "CAST((E' NOW') AS timestamp)", "time 'now'", "'now'::date", "date 'today'", "$$tomorrow$$::timestamptz",
    "(ARRAY['yesterday', 'now']::timestamp[])[1]"])
def test_a_word_for_the_present_in_stored_sql_means_when_it_was_written(run, value):
    """The two zones are 25 hours apart, so they never have the same date."""
    [(type_name,)] = run("SET timezone = 'Pacific/Kiritimati'", f"SELECT pg_typeof({value})::text")
    run(f"""CREATE TABLE t (n int, x {type_name} DEFAULT {value}); INSERT INTO t VALUES (1, {value});
        CREATE VIEW v AS SELECT 'é', {value} AS x; CREATE MATERIALIZED VIEW m AS SELECT {value} AS x""")
    run("SET timezone = 'Pacific/Pago_Pago'", "INSERT INTO t (n) VALUES (2)", "REFRESH MATERIALIZED VIEW m")
    assert len(run("SELECT x FROM t UNION SELECT x FROM v UNION TABLE m")) == 1


def test_a_bare_word_for_the_present_in_a_default_is_settled_and_one_that_is_cast_from_text_is_not(run):
    run("SET timezone = 'Pacific/Kiritimati'")
    run("""CREATE TABLE t (n int, at timestamptz DEFAULT 'now', day date DEFAULT ('today'), moving timestamptz DEFAULT ('now'::text)::timestamptz,
                           word text DEFAULT 'now'); INSERT INTO t (n) VALUES (1)""")
    run("SET timezone = 'Pacific/Pago_Pago'", "INSERT INTO t (n) VALUES (2)")
    assert run("SELECT count(DISTINCT at), count(DISTINCT day), count(DISTINCT moving), max(word) FROM t") == [(1, 1, 2, "now")]


def test_a_default_that_casts_now_by_a_function_follows_the_clock(run):
    run("CREATE TABLE t (n int, day date DEFAULT date('now'::text))", "SET timezone = 'Pacific/Kiritimati'", "INSERT INTO t (n) VALUES (1)")
    run("SET timezone = 'Pacific/Pago_Pago'", "INSERT INTO t (n, day) VALUES (2, DEFAULT), (2, current_date)")
    assert run("SELECT count(day), count(DISTINCT day) FROM t WHERE n = 2") == [(2, 1)]
    assert run("SELECT count(DISTINCT day) FROM t") == [(2,)]


def test_a_temporary_table_hides_another_unless_the_search_path_puts_it_later(run):
    [(schema,)] = run("CREATE TABLE t AS SELECT 1 AS n", "CREATE TEMP TABLE t AS SELECT 2 AS n", "SELECT current_schema()")
    assert run("TABLE t") == [(2,)]
    run(f"SET search_path = {schema}, pg_temp", "UPDATE t SET n = n + 10")
    assert run("TABLE t") == run(f"TABLE {schema}.t") == [(11,)]
    assert run(f"SELECT 't'::regclass::oid = '{schema}.t'::regclass::oid") == [(True,)]
