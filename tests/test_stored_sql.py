"""Views, materialized views and defaults go on meaning what their author wrote, or fail."""
import json
import secrets
from contextlib import suppress

import psycopg
import pytest
from harness.forgery import forge
from lake.files import catalog_of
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
        forge(path, json.dumps(metadata).encode())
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


@pytest.mark.parametrize("change, error", [
    ("ALTER TABLE t DROP COLUMN net, ADD COLUMN stock int", psycopg.errors.UndefinedColumn),
    ("ALTER TABLE t DROP COLUMN net, ADD COLUMN net int", psycopg.errors.UndefinedColumn),
    ("CREATE OR REPLACE TABLE t AS SELECT 1.6 AS net, 2 AS gross", psycopg.errors.DatatypeMismatch),
])
def test_a_refresh_neither_shifts_nor_rounds_a_value(run, change, error):
    run("CREATE TABLE t AS SELECT 1 AS net, 2 AS gross", "CREATE MATERIALIZED VIEW m AS SELECT * FROM t", change)
    with pytest.raises(error):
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


def test_a_view_follows_a_column_that_is_renamed_and_a_table_that_is_replaced(run):
    run("CREATE TABLE t AS SELECT 1 AS net, 2 AS gross", "CREATE VIEW v AS SELECT net FROM t", "CREATE MATERIALIZED VIEW m AS SELECT net FROM t")
    run("ALTER TABLE t RENAME net TO old_net", "REFRESH MATERIALIZED VIEW m")
    assert run("SELECT net FROM v") == run("SELECT net FROM m") == [(1,)]
    run("ALTER TABLE t RENAME gross TO net")
    for sql in "TABLE v", "REFRESH MATERIALIZED VIEW m":
        with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
            run(sql)
    with pytest.raises(psycopg.errors.DependentObjectsStillExist):
        run("ALTER TABLE t DROP COLUMN old_net RESTRICT")
    run("ALTER TABLE t DROP COLUMN net RESTRICT")
    run("CREATE OR REPLACE TABLE t AS SELECT 0 AS other, 3 AS net", "ALTER TABLE m RENAME net TO total", "REFRESH MATERIALIZED VIEW m")
    assert run("SELECT * FROM v") == run("SELECT total FROM m") == [(3,)]
    with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
        run("ALTER TABLE t RENAME net TO old_net", "ALTER TABLE t RENAME other TO net", "TABLE v")


COPY = "CREATE OR REPLACE TABLE t AS TABLE t"
SWAP = "ALTER TABLE t RENAME a TO c, RENAME b TO a"
COPY_AS_DBT_DOES = "CREATE TABLE t__tmp AS TABLE t; ALTER TABLE t RENAME TO t__old; ALTER TABLE t__tmp RENAME TO t; DROP TABLE t__old CASCADE"


@pytest.mark.parametrize("changes", [
    [SWAP, COPY], [f"{SWAP}; {COPY}"], [SWAP, COPY, COPY], [COPY, SWAP, COPY], [SWAP, COPY_AS_DBT_DOES],
    [COPY, "ALTER TABLE t DROP a, RENAME b TO a"], [COPY, "ALTER TABLE t DROP a, ADD a int"], ["ALTER TABLE t DROP a, ADD a int", COPY],
    ["ALTER TABLE t RENAME a TO c", COPY, "ALTER TABLE t RENAME b TO a"], ["ALTER TABLE t DROP a", COPY, "ALTER TABLE t RENAME b TO a", COPY],
    [SWAP, "ALTER TABLE t RENAME TO u", "CREATE VIEW t AS TABLE u"]], ids="; ".join)
def test_a_view_of_a_replaced_table_reads_no_column_that_took_the_name_of_another(run, changes):
    run("CREATE TABLE t AS SELECT 0 AS id, 1 AS a, 2 AS b", "CREATE VIEW v AS SELECT id, a FROM t", "CREATE MATERIALIZED VIEW m AS SELECT a FROM t")
    assert run(*changes, "SELECT id FROM v") == [(0,)]
    for sql in "TABLE v", "REFRESH MATERIALIZED VIEW m":
        with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
            run(sql)
    assert run("CREATE OR REPLACE VIEW v AS SELECT id, a FROM t", "TABLE v") == run("SELECT id, a FROM t")


def test_a_view_that_is_written_after_a_name_was_reused_follows_every_replacement(run):
    run("CREATE TABLE t AS SELECT 1 AS a, 2.5::numeric(5,1) AS b", SWAP, "CREATE VIEW v AS SELECT a FROM t", COPY, "CREATE VIEW w AS SELECT a FROM t")
    for change in COPY_AS_DBT_DOES, "ALTER TABLE t ALTER a TYPE numeric", "ALTER TABLE t RENAME a TO x, RENAME x TO a", COPY:
        assert run(change, "SELECT * FROM v, w") == [(2.5, 2.5)]


def test_a_reused_name_is_remembered_however_many_other_tables_come_and_go(run):
    run("CREATE TABLE t AS SELECT 1 AS a, 2 AS b", "CREATE VIEW v AS SELECT a FROM t", SWAP, COPY)
    columns = ", ".join(f"c{number} int" for number in range(70))
    renames = ", ".join(f"RENAME c{number} TO d{number}" for number in range(70))
    for table in "xyz":
        run(f"CREATE TABLE {table} ({columns})", f"ALTER TABLE {table} {renames}", f"DROP TABLE {table}")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
        run("TABLE v")


def test_a_view_follows_a_column_to_a_like_type_and_not_to_one_that_compares_otherwise(run):
    run("CREATE TABLE t AS SELECT 9 AS n, 'a'::varchar(3) AS word", "CREATE VIEW v AS SELECT word FROM t WHERE n < '10'")
    for number in "9::bigint", "9.5", "19 / 2.0", "9.5::numeric", "9.5::float8":
        assert run(f"CREATE OR REPLACE TABLE t AS SELECT {number} AS n, 'a' AS word", "TABLE v") == [("a",)]
    with pytest.raises(psycopg.errors.UndefinedColumn, match='integer column "n"'):
        run("CREATE OR REPLACE TABLE t AS SELECT '9' AS n, 'a' AS word", "TABLE v")


def test_a_view_keeps_apart_the_columns_of_a_tables_versions_and_of_two_readings_of_a_file(run, tmp_path):
    file, location = tmp_path / "a.csv", f"l{secrets.token_hex(4)}"
    file.write_text("x;y\n1;2\n")
    run(f"CREATE LOCATION {location} '{tmp_path}'", "CREATE TABLE t AS SELECT 1 AS a", "ALTER TABLE t ADD COLUMN b int", "UPDATE t SET b = 2")
    run("CREATE VIEW v AS SELECT to_jsonb(old) AS old, to_jsonb(t) AS new FROM t FOR VERSION AS OF 1 AS old, t",
        f"CREATE VIEW w AS SELECT * FROM '{file}' AS split, read_csv('{file}', delimiter => ',') AS whole")
    assert run("ALTER TABLE t ADD COLUMN c int", "SELECT * FROM v, w") == [({"a": 1}, {"a": 1, "b": 2}, 1, 2, "1;2")]
    file.write_text("z;y;x\n0;2;1\n")
    assert run("SELECT x, y FROM w") == [(1, 2)]
    with pytest.raises(psycopg.errors.UndefinedColumn, match="x;y"):
        run("TABLE w")
    run(f"DROP LOCATION {location}")


@pytest.mark.parametrize("query", ["SELECT * FROM t UNION ALL SELECT 1, 2", "SELECT a FROM t AS x(a, b)", "SELECT * FROM t ORDER BY 2 LIMIT 1"])
def test_a_view_that_takes_columns_by_position_fails_once_one_is_gone(run, query):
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


@pytest.mark.parametrize("change", ["ALTER TABLE t ADD COLUMN stock int", "CREATE OR REPLACE TABLE t AS SELECT NULL AS stock, id FROM t"])
def test_a_star_and_a_whole_row_in_a_view_keep_their_columns(run, change):
    query = "SELECT *, to_jsonb(x) AS whole, ROW(x.*)::text AS listed, x IS NOT NULL AS is_full FROM t AS x"
    run("CREATE TABLE t AS SELECT 1 AS id", f"CREATE VIEW v AS {query}", f"CREATE MATERIALIZED VIEW m AS {query}")
    run(change, "REFRESH MATERIALIZED VIEW m")
    assert run("TABLE v") == run("TABLE m") == [(1, {"id": 1}, "(1)", True)]


@pytest.mark.parametrize("query, change", [
    *((query, f"ALTER TABLE {table} ADD COLUMN {column} int; CREATE OR REPLACE TABLE {table} AS TABLE {table}") for query, table, column in ADDITIONS),
    ("SELECT cost::text FROM t AS cost", "ALTER TABLE t RENAME price TO cost"),
    ("SELECT price::text FROM t AS price", "ALTER TABLE t RENAME price TO cost"),
    ("SELECT id FROM t WHERE (id, price) IN (SELECT * FROM u)", "CREATE OR REPLACE TABLE u AS SELECT size, id FROM u"),
    ("SELECT * FROM t EXCEPT SELECT * FROM u", "CREATE OR REPLACE TABLE u AS SELECT size, id FROM u"),
])
def test_a_view_takes_no_name_or_position_for_another_column(run, query, change):
    run("CREATE TABLE t AS SELECT * FROM (VALUES (1, 10), (2, 20)) AS x(id, price)", "CREATE TABLE u AS SELECT 1 AS id, 10 AS size")
    run("CREATE VIEW all_of_u AS SELECT * FROM u", f"CREATE VIEW v AS {query}", f"CREATE MATERIALIZED VIEW m AS {query}")
    expected = sorted(run(query))
    run(change, "REFRESH MATERIALIZED VIEW m")
    assert sorted(run("SELECT * FROM v")) == sorted(run("SELECT * FROM m")) == expected


@pytest.mark.parametrize("source", ["u", "all_of_u", "(WITH w AS MATERIALIZED (TABLE u) TABLE w) AS x"])
@pytest.mark.parametrize("change", ["ALTER TABLE u DROP COLUMN id", "CREATE OR REPLACE TABLE u AS SELECT 1 AS other"])
def test_a_view_does_not_take_an_outer_column_for_one_that_is_gone(run, source, change):
    query = f"SELECT id FROM t WHERE id IN (SELECT id FROM {source})"
    run("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2)) AS x(id)", "CREATE TABLE u AS SELECT 1 AS id, 10 AS size")
    run("CREATE VIEW all_of_u AS SELECT * FROM u", f"CREATE VIEW v AS {query}", f"CREATE MATERIALIZED VIEW m AS {query}", change)
    for sql in "SELECT * FROM v", "SELECT count(*) FROM v", "REFRESH MATERIALIZED VIEW m":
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
    assert run(change, "SELECT DISTINCT a FROM all_of_t") == [(1,)]
    for sql in "TABLE v", "REFRESH MATERIALIZED VIEW m":
        with pytest.raises(psycopg.errors.UndefinedColumn, match="has been dropped"):
            run(sql)


def test_a_view_compares_the_same_columns_after_a_rename_and_in_a_wider_table(run):
    run("CREATE TABLE t AS SELECT 1 AS a, 2 AS b", "CREATE VIEW v AS SELECT DISTINCT * FROM t")
    assert run("ALTER TABLE t RENAME b TO c", "TABLE v") == [(1, 2)]
    assert run("CREATE OR REPLACE TABLE t AS SELECT a, c AS b, 3 AS d FROM t", "TABLE v") == [(1, 2)]


def test_a_view_does_not_see_a_column_that_is_appended_to_a_view_that_it_reads(run):
    query = "SELECT DISTINCT * FROM below"
    run("CREATE TABLE t AS SELECT * FROM (VALUES (1, 1), (1, 2)) AS x(a, b)", "CREATE VIEW below AS SELECT a FROM t",
        f"CREATE VIEW v AS {query}", f"CREATE MATERIALIZED VIEW m AS {query}", "CREATE VIEW whole AS SELECT to_jsonb(below) FROM below")
    run("CREATE OR REPLACE VIEW below AS SELECT a, b FROM t", f"CREATE VIEW later AS {query}", "REFRESH MATERIALIZED VIEW m")
    assert run("TABLE v") == run("TABLE m") == [(1,)]
    assert run("TABLE whole ORDER BY 1 LIMIT 1") == [({"a": 1},)]
    run("CREATE OR REPLACE VIEW below AS SELECT a FROM t", "CREATE OR REPLACE VIEW below AS SELECT a, b, 3 AS c FROM t")
    assert run("TABLE later ORDER BY b") == [(1, 1), (1, 2)]


def test_a_view_outlives_its_table_and_so_is_no_dependency_of_it(run):
    """dbt believes that CASCADE drops whatever pg_depend lists, so the two must agree."""
    run("CREATE TABLE t (n int)", "CREATE VIEW v AS TABLE t")
    assert run("SELECT ev_class FROM pg_depend JOIN pg_rewrite r ON r.oid = objid WHERE refobjid = 't'::regclass") == []
    with pytest.raises(psycopg.errors.DependentObjectsStillExist, match=r"view \w+\.v"):
        run("DROP TABLE t RESTRICT")
    assert run("DROP TABLE t CASCADE", "CREATE TABLE t AS SELECT 1 AS n", "TABLE v") == [(1,)]
    assert run("CREATE MATERIALIZED VIEW kept AS TABLE t", "DROP TABLE t CASCADE", "TABLE kept") == [(1,)]


def test_a_view_has_no_earlier_versions(run):
    run("CREATE TABLE t AS SELECT 1 AS n", "CREATE VIEW v AS TABLE t", "INSERT INTO t VALUES (2)")
    with pytest.raises(psycopg.errors.WrongObjectType):
        run("SELECT * FROM v FOR VERSION AS OF 1")


@pytest.mark.parametrize("table", ["system.users", "system.grants", "system.audit", "system.history", "pg_catalog.pg_roles"])
def test_a_system_table_has_no_earlier_versions(run, table):
    with pytest.raises(psycopg.errors.WrongObjectType):
        run(f"SELECT * FROM {table} FOR TIMESTAMP AS OF timestamptz '2020-01-01'")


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


@pytest.mark.parametrize("value", ["w / 3", "ARRAY[w / 3]"])
def test_a_refresh_makes_room_for_the_quotients_of_a_column_that_was_widened(run, value):
    run("CREATE TABLE t AS SELECT 3::numeric(12,2) AS w", f"CREATE MATERIALIZED VIEW m AS SELECT {value} AS v FROM t")
    run("ALTER TABLE t ALTER w TYPE numeric(20,2)", "INSERT INTO t VALUES (9e17)", "REFRESH MATERIALIZED VIEW m")
    assert run("TABLE m ORDER BY 1") == run(f"SELECT {value} FROM t ORDER BY 1")


def test_a_view_whose_source_gains_quotients_rounds_them_as_a_new_view_would(run):
    run("CREATE TABLE t (given text, n numeric)", "CREATE VIEW source AS SELECT n FROM t", "CREATE MATERIALIZED VIEW m AS TABLE source")
    run("CREATE OR REPLACE VIEW source AS SELECT coalesce(given::numeric, n / 3) AS n FROM t", "INSERT INTO t VALUES (NULL, 1)")
    assert run("REFRESH MATERIALIZED VIEW m", "SELECT n::text FROM m") == [("0." + "3" * 16,)]
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        run("INSERT INTO t VALUES ('1.000000000000000001')", "REFRESH MATERIALIZED VIEW m")
    run("DROP MATERIALIZED VIEW m", "CREATE OR REPLACE TABLE t (n numeric)", "CREATE MATERIALIZED VIEW m AS TABLE t")
    run("CREATE OR REPLACE TABLE t AS SELECT 1 / 3.0 AS n", "REFRESH MATERIALIZED VIEW m")
    assert run("TABLE m") == run("TABLE t")


def test_a_refresh_keeps_a_product_that_has_more_places_than_its_column(run):
    """The replacement stands in for the upgrade, after which the same product has more places."""
    run("CREATE TABLE t AS SELECT 2::numeric(5,2) AS w", "CREATE MATERIALIZED VIEW m AS SELECT w * w AS square, 7 AS n, w FROM t")
    for value in "1.00001::numeric(12,9)", "1.0000000001::numeric(38,18)":
        run(f"CREATE OR REPLACE TABLE t AS SELECT {value} AS w", "REFRESH MATERIALIZED VIEW m")
        for _ in range(3):
            assert run("TABLE m ORDER BY w") == run("SELECT w * w, 7, w FROM t ORDER BY w")
            run("INSERT INTO t VALUES (3)", "REFRESH MATERIALIZED VIEW m")
