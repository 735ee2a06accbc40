"""What tools read in pg_catalog is true: keys, defaults, comments, functions and sessions."""
import struct
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
import sqlalchemy
from harness import wait_until
from harness.clients import new_user, psql, silent_query, wait_for_state


@pytest.fixture
def keyed(start_cluster):
    """A cluster of its own, since a key anywhere changes what every catalog query has to do."""
    cluster = start_cluster(workers=1)
    cluster.query("""
        CREATE TABLE depots (region text, code int, name text UNIQUE DEFAULT 'new', PRIMARY KEY (code, region));
        CREATE TABLE "Scans" (code int, region text, FOREIGN KEY (code, region) REFERENCES depots);
        CREATE INDEX by_region ON "Scans" (region);
        COMMENT ON TABLE depots IS 'where parcels rest'; COMMENT ON COLUMN depots.code IS 'its number'""")
    return cluster


def test_keys_defaults_and_comments_reach_psql_and_sqlalchemy(keyed):
    shown = psql(keyed, "-c", r"\d+ depots")
    assert all(part in shown for part in ["'new'", "its number", '"depots_pkey" PRIMARY KEY', "(code, region)"])
    inspector = sqlalchemy.inspect(sqlalchemy.create_engine(keyed.url().replace("postgresql:", "postgresql+psycopg:")))
    assert inspector.get_pk_constraint("depots")["constrained_columns"] == ["code", "region"]
    assert [key["column_names"] for key in inspector.get_unique_constraints("depots")] == [["name"]]
    assert [(key["referred_table"], key["referred_columns"]) for key in inspector.get_foreign_keys("Scans")] == [("depots", ["code", "region"])]
    assert [index["column_names"] for index in inspector.get_indexes("Scans")] == [["region"]]
    assert inspector.get_table_comment("depots") == {"text": "where parcels rest"}
    assert [(column["default"], column["comment"]) for column in inspector.get_columns("depots")] == [
        (None, None), (None, "its number"), ("'new'", None)]
    assert keyed.query("SELECT DISTINCT enforced FROM information_schema.table_constraints") == [("NO",)]


def test_functions_take_a_table_by_name_or_number_and_are_listed(cluster):
    (by_name, by_number, by_text), = cluster.query("""SELECT pg_relation_size('orders'), pg_relation_size(oid),
        pg_total_relation_size('public.' || relname) FROM pg_class WHERE oid = 'orders'::regclass""")
    assert by_name == by_number == by_text > 0
    assert cluster.query("SELECT proname, prokind FROM pg_proc WHERE proname IN ('sum', 'lower', 'rank') ORDER BY 1") == [
        ("lower", "f"), ("rank", "w"), ("sum", "a")]
    # This is how Npgsql tells arrays from other types.
    assert cluster.query("""SELECT typname, proname FROM pg_type t JOIN pg_proc p ON p.oid = t.typreceive
        WHERE typname IN ('int4', '_int4', 'date') AND typsend != 0 ORDER BY 1""") == [
        ("_int4", "array_recv"), ("date", "date_recv"), ("int4", "int4recv")]
    with pytest.raises(psycopg.errors.UndefinedColumn):
        cluster.query("SELECT nothing FROM pg_index")


def test_the_options_of_an_index_are_an_int2vector(cluster):
    """By that type pg8000 and asyncpg know to make a list of them, which SQLAlchemy needs."""
    with cluster.connect() as connection:
        connection.execute("BEGIN; CREATE TABLE with_index_options (a int, b int); CREATE INDEX ON with_index_options (a, b)")
        for binary, sent in (False, b"0 0"), (True, struct.pack("!5iihih", 1, 0, 21, 2, 1, 2, 0, 2, 0)):
            result = connection.execute("SELECT indoption FROM pg_index WHERE indrelid = 'with_index_options'::regclass", binary=binary).pgresult
            assert (result.ftype(0), result.get_value(0, 0)) == (22, sent)
        connection.execute("ROLLBACK")


@pytest.mark.parametrize("call", ["pg_get_indexdef(1, 1, $1::boolean)", "pg_get_constraintdef(1, $1::boolean)", "pg_get_expr('1', 1, $1::boolean)"])
def test_a_parameter_that_a_catalog_function_ignores_has_the_type_of_its_cast(cluster, call):
    with cluster.connect() as connection:
        connection.pgconn.prepare(b"", f"SELECT {call}".encode())
        assert connection.pgconn.describe_prepared(b"").param_type(0) == connection.adapters.types["bool"].oid


def test_a_name_that_is_cast_to_regclass_twice_is_compared_as_its_number(cluster):
    """SQLAlchemy writes this for asyncpg."""
    with cluster.connect() as connection:
        found = connection.execute("SELECT relname FROM pg_class WHERE oid = CAST(%s::regclass AS regclass)", ["orders"])
        assert found.fetchall() == [("orders",)]


def test_a_name_that_is_cast_to_regclass_is_read_as_sql_reads_it_and_must_exist(cluster):
    with cluster.connect() as connection:
        connection.execute('BEGIN; CREATE TABLE "Capital" (n int); CREATE INDEX of_capital ON "Capital" (n)')
        names = ["ORDERS", "Public.Orders", "Capital", '"Capital"', "of_capital", "system.queries", 'PUBLIC."Capital"', '"public".ORDERS']
        found = [connection.execute("SELECT to_regclass(%s) IS NOT NULL", [name]).fetchone()[0] for name in names]
        assert found == [True, True, False, True, True, True, True, True]
        for name in '"public" . "Capital"', " public .orders ":
            assert connection.execute("SELECT to_regclass(%s) IS NOT NULL", [name]).fetchall() == [(True,)]
        connection.execute("SELECT 'orders'::regclass, 'pg_catalog.pg_depend'::regclass, '0'::regclass, %s::regclass", ["orders"])
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("SELECT 'nothing'::regclass")


def test_owners_memberships_logins_and_privileges_are_those_of_the_cluster(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE ROLE analysts")
    (ana, _), reader = new_user(cluster, "none"), new_user(cluster, "read")
    cluster.query(f"GRANT analysts TO {ana}")
    cluster.query(f"""CREATE SCHEMA s; ALTER SCHEMA s OWNER TO analysts; CREATE TABLE t (n int PRIMARY KEY); ALTER TABLE t OWNER TO {ana};
                      CREATE VIEW v AS TABLE t; GRANT TEMPORARY ON CATALOG crossdock TO analysts""")
    owners = "SELECT relname, pg_get_userbyid(relowner) FROM pg_class WHERE relname IN ('t', 't_pkey', 'v') ORDER BY 1"
    with cluster.connect(*reader) as connection:
        assert connection.execute(owners).fetchall() == [("t", ana), ("t_pkey", ana), ("v", "admin")]
        assert connection.execute("SELECT rolname FROM pg_roles").fetchall() == [(reader[0],)]
        assert connection.execute("TABLE pg_auth_members").fetchall() == []
        assert connection.execute("SELECT has_database_privilege('crossdock', p) FROM unnest(ARRAY['CONNECT', 'CREATE']) AS p ORDER BY p").fetchall() == [
            (True,), (False,)]
    assert cluster.query("SELECT tableowner FROM pg_tables WHERE tablename = 't'") == [(ana,)]
    assert cluster.query("SELECT schema_owner FROM information_schema.schemata WHERE schema_name = 's'") == [("analysts",)]
    assert cluster.query("SELECT pg_get_userbyid(roleid), pg_get_userbyid(member) FROM pg_auth_members") == [("analysts", ana)]
    assert cluster.query("SELECT rolname FROM pg_roles WHERE NOT rolcanlogin") == [("analysts",)]
    assert cluster.query("""SELECT usename, has_database_privilege(usename, 'crossdock', 'CREATE'), has_database_privilege(usesysid, 'crossdock', 'temp')
                            FROM pg_user ORDER BY 2, 3""") == [(reader[0], False, False), (ana, False, True), ("admin", True, True)]
    assert ana in psql(cluster, "-c", r"\dt") and "{analysts}" in psql(cluster, "-c", r"\du")


def test_a_type_is_found_by_any_spelling_and_a_column_reports_its_digits_of_a_second(cluster):
    oids = {"int": 23, "INT[]": 1007, "_int4": 1007, "pg_catalog.int4": 23, "decimal(10, 2)": 1700, "float": 701, "float(24)": 700, "float(25)": 701,
            "char(3)": 1042, "varchar(3)[]": 1015, "timestamp(0) with time zone": 1184, "nothing": None}
    assert {name: cluster.query("SELECT to_regtype(%s)::bigint", [name])[0][0] for name in oids} == oids
    with cluster.connect() as connection:
        connection.execute("CREATE TEMPORARY TABLE moments (a timestamp(0), b timestamp)")
        digits = "SELECT datetime_precision FROM information_schema.columns WHERE table_name = 'moments' ORDER BY column_name"
        assert connection.execute(digits).fetchall() == [(0,), (6,)]


def test_a_cast_of_an_unknown_name_to_a_type_or_a_schema_fails(cluster):
    for cast in "'nothing'::regtype", "'nothing'::text::regtype", "CAST('nothing' AS regtype)::text", "'nothing'::regnamespace":
        with pytest.raises(psycopg.Error, match='(type|schema) "nothing" does not exist'):
            cluster.query(f"SELECT {cast}")
    with pytest.raises(psycopg.errors.UndefinedObject):
        cluster.query("SELECT typname FROM pg_type WHERE oid = %s::regtype", ["nothing"])
    assert cluster.query("SELECT to_regtype('nothing'), to_regnamespace('nothing'), NULL::regtype") == [(None, None, None)]
    assert cluster.query("""SELECT 'int'::regtype::text, '23'::regtype::text, 'pg_catalog.trigger'::regtype::text,
        'PUBLIC'::regnamespace::text, '"public"'::regnamespace::text""") == [("integer", "integer", "trigger", "public", "public")]


def test_sessions_are_listed_and_can_be_cancelled_and_ended_by_those_who_may(cluster):
    stranger = new_user(cluster, "read")
    with cluster.connect(application_name="busy") as busy, cluster.connect(*stranger) as other, ThreadPoolExecutor(1) as pool:
        pid = busy.execute("BEGIN; SELECT 1").connection.info.backend_pid
        assert busy.execute("SELECT pg_backend_pid()").fetchone() == (pid,)
        activity = f"SELECT application_name, state, query FROM pg_stat_activity WHERE pid = {pid}"
        assert cluster.query(activity) == [("busy", "idle in transaction", "SELECT pg_backend_pid()")]
        running = pool.submit(busy.execute, sql := silent_query())
        wait_for_state(cluster, sql, "running")
        assert (cluster.query(activity), other.execute(activity).fetchall()) == ([("busy", "active", sql)], [])
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            other.execute("SELECT pg_cancel_backend(%s)", [pid])
        assert cluster.query("SELECT pid, pg_cancel_backend(pid) FROM pg_stat_activity WHERE query = %s", [sql]) == [(pid, True)]
        assert isinstance(running.exception(), psycopg.errors.QueryCanceled)
        assert cluster.query(f"SELECT pg_terminate_backend({pid}), pg_terminate_backend(0)") == [(True, False)]
        wait_until(lambda: not cluster.query(activity), "the session to end")
        busy.close()


def test_a_view_cannot_pretend_to_end_sessions(cluster):
    with pytest.raises(psycopg.errors.FeatureNotSupported):
        cluster.query("CREATE TEMPORARY VIEW reaper AS SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE state = 'idle'")


def test_rewriting_for_the_catalog_changes_no_answer(cluster):
    assert cluster.query("SELECT indkey, indkey[1], pg_catalog.abs(1) FROM (SELECT ARRAY[10, 20] AS indkey) t") == [([10, 20], 10, 1)]
    assert cluster.value("""SELECT parse_ident('"a.b".C')""") == ["a.b", "c"]
    assert cluster.query("SELECT pg_size_pretty(20000::numeric), pg_size_pretty(-20000), pg_size_pretty(1::bigint << 45)") == [
        ("20 kB", "-20 kB", "32 TB")]
    cluster.query("CREATE TABLE has_a_key (id int PRIMARY KEY)")
    try:
        assert cluster.query("""
            SELECT place, indkey[place], array_upper(indkey, 1)
            FROM (SELECT indkey, generate_subscripts(indkey, 1) AS place FROM pg_index WHERE indrelid = 'has_a_key'::regclass) i
            """) == [(0, 1, 0)]
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            cluster.query("SELECT conname FROM pg_constraint WHERE length(to_tsvector('simple', conname::text)) > 0")
    finally:
        cluster.query("DROP TABLE has_a_key")


def test_a_question_about_functions_that_cannot_be_planned_is_refused_unless_it_is_about_none(cluster):
    question = "SELECT to_tsvector('simple', proname::text) FROM pg_proc p LEFT JOIN pg_namespace n ON n.oid = p.pronamespace WHERE "
    for condition in ["true", "n.nspname = 'pg_catalog'", "n.nspname <> 'public'", "n.nspname = 'public' OR proname = 'sum'"]:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            cluster.query(question + condition)
    # The last is pgcli's.
    for condition in ["n.nspname <> 'pg_catalog' AND true", "n.nspname IN ('public')", "p.prorettype::regtype != 'trigger'::regtype"]:
        assert cluster.query(question + condition) == []
    assert cluster.query("SELECT typname FROM pg_type WHERE oid::regtype = 'integer'::regtype") == [("int4",)]


def test_only_a_declared_scale_is_reported(cluster):
    """Tools copy a column's type from here, and a column that is declared with a scale rounds."""
    cluster.query("""CREATE SCHEMA scaled; CREATE TABLE scaled.source (declared numeric(12, 2), plain numeric);
        CREATE TABLE scaled.copied AS SELECT *, 0.0 AS computed FROM scaled.source;
        CREATE VIEW scaled.seen AS SELECT *, round(declared, 1) AS computed FROM scaled.source""")
    try:
        for name in "copied", "seen":
            assert cluster.query(f"""SELECT numeric_precision, numeric_scale FROM information_schema.columns
                WHERE table_schema = 'scaled' AND table_name = '{name}' ORDER BY ordinal_position""") == [(12, 2), (None, None), (None, None)]
            assert cluster.query(f"""SELECT format_type(atttypid, atttypmod) FROM pg_attribute
                WHERE attrelid = 'scaled.{name}'::regclass AND attnum > 0 ORDER BY attnum""") == [("numeric(12,2)",), ("numeric",), ("numeric",)]
    finally:
        cluster.query("DROP SCHEMA scaled CASCADE")


def test_a_tool_can_ask_what_its_user_may_do(cluster):
    login = new_user(cluster, "none")
    cluster.query(f"""CREATE SCHEMA asked; CREATE TABLE asked."Open" (n int); CREATE TABLE asked.closed (n int); COMMENT ON COLUMN asked."Open".n IS 'x';
                      GRANT SELECT ON asked."Open" TO {login[0]}; GRANT UPDATE ON asked."Open" TO admin; GRANT CREATE ON SCHEMA asked TO {login[0]}""")
    grants = "SELECT grantee, privilege_type FROM information_schema.role_table_grants WHERE table_schema = 'asked' ORDER BY 2"
    with cluster.connect(*login) as connection:
        connection.execute("CREATE TABLE asked.own (n int)")
        assert connection.execute("""
            SELECT tablename, pg_catalog.has_any_column_privilege(current_user, '"' || schemaname || '"."' || tablename || '"', 'select'),
                   has_table_privilege(format('%I.%I', schemaname, tablename), 'INSERT, UPDATE'), pg_has_role(tableowner, 'USAGE'),
                   col_description(CAST(CAST(format('%I.%I', schemaname, tablename) AS regclass) AS oid), 1)
            FROM pg_tables WHERE schemaname = 'asked' AND has_schema_privilege(current_user, schemaname, 'usage') ORDER BY 1
        """).fetchall() == [("Open", True, False, False, "x"), ("own", True, True, True, None)]
        assert connection.execute("""
            SELECT has_column_privilege(c.oid, 1::smallint, 'UPDATE'), has_table_privilege(c.oid, 'SELECT WITH GRANT OPTION'),
                   has_schema_privilege(relnamespace, 'CREATE'), pg_has_role(current_user, relowner, 'MEMBER')
            FROM pg_class c WHERE relnamespace = 'asked'::regnamespace ORDER BY relname
        """).fetchall() == [(False, False, True, False), (True, True, True, True)]
        assert connection.execute("SELECT has_table_privilege('asked.closed', 'select'), has_schema_privilege('public', 'create'), "
                                  "('asked.' || 'own')::regclass::text").fetchall() == [(None, False, "asked.own")]
        assert connection.execute(grants).fetchall() == [(login[0], "SELECT")]
        with pytest.raises(psycopg.Error, match="not supported"):
            connection.execute("SELECT has_table_privilege('admin', 'asked.own', 'select')")
    assert cluster.query(grants) == [(login[0], "SELECT"), ("admin", "UPDATE")]
    cluster.query("DROP SCHEMA asked CASCADE")
