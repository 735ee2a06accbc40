"""Users who may not replace a list of permitted rows try to change it in other ways, or to borrow what a refresh sees."""
import json

import botocore.exceptions
import pytest
from harness.clients import http, new_user, open_http
from psycopg import errors
from pyiceberg.catalog.rest import RestCatalog
from test_intruders import s3
from test_rights import SECRET, scene  # noqa: F401

# What an administrator may read, and no grant can give to a writer.
FOR_ADMINISTRATORS = {
    "queries": "SELECT sql AS note FROM system.queries WHERE sql LIKE '%for employees%only%'",
    "files": "TABLE {s}.pay",
    "rows by user": "TABLE {s}.mine",
}


@pytest.fixture
def office(scene):
    """The user is a writer, and each of FOR_ADMINISTRATORS has the secret."""
    (scene.folder / "pay.csv").write_text(f"note\n{SECRET}\n")
    scene.admin("ALTER USER {user} ROLE write", f"CREATE LOCATION {{s}} '{scene.folder}' WITH (administrators_only)",
                f"CREATE EXTERNAL TABLE {{s}}.pay LOCATION '{scene.folder}/pay.csv'", f"SELECT 1 /* {SECRET} */ AS n",
                "CREATE VIEW {s}.mine AS SELECT sql AS note FROM system.audit WHERE user_name = current_user AND sql LIKE '%employees%'")
    yield scene
    scene.admin("DROP LOCATION {s}")


@pytest.mark.parametrize("source", FOR_ADMINISTRATORS)
def test_a_writer_does_not_steer_a_refresh_to_what_only_administrators_see(office, source):
    create = f"CREATE MATERIALIZED VIEW {{s}}.m AS SELECT note FROM ({FOR_ADMINISTRATORS[source]}) AS closed WHERE (TABLE {{s}}.is_shown)"
    office.admin("CREATE VIEW {s}.is_shown AS SELECT false AS answer", create)
    office.sql("REFRESH MATERIALIZED VIEW {s}.m; CREATE OR REPLACE VIEW {s}.is_shown AS SELECT true AS answer")
    for run in office.sql, office.admin:
        with pytest.raises(errors.InsufficientPrivilege):
            run("REFRESH MATERIALIZED VIEW {s}.m")
    assert office.sql("TABLE {s}.m") == []
    office.admin("DROP MATERIALIZED VIEW {s}.m", create)
    office.sql("REFRESH MATERIALIZED VIEW {s}.m")
    assert SECRET in str(office.sql("TABLE {s}.m"))


@pytest.mark.parametrize("reader", ["current_user", "current_setting('session_authorization')"])
def test_a_writer_does_not_rename_a_view_that_goes_by_its_reader_into_a_jobs_way(scene, reader):
    scene.admin("ALTER USER {user} ROLE write", "CREATE VIEW {s}.logins AS SELECT user_name FROM system.audit WHERE action = 'login'",
                f"CREATE VIEW {{s}}.mine AS SELECT sql FROM {{t}}, system.audit WHERE user_name = {reader}")
    with pytest.raises(errors.InsufficientPrivilege):
        scene.sql("ALTER TABLE {s}.mine RENAME TO source")
    with pytest.raises((errors.InsufficientPrivilege, errors.UndefinedTable)):
        scene.sql("ALTER TABLE {t} RENAME TO away; ALTER TABLE {s}.mine RENAME TO source")
    scene.sql("ALTER TABLE {s}.logins RENAME TO source")


@pytest.mark.parametrize("source", ["queries", "files"])
def test_a_refresh_that_fails_quotes_nothing_to_a_writer_that_only_administrators_see(office, source):
    office.admin("CREATE TABLE {s}.wanted (n int)", f"""CREATE MATERIALIZED VIEW {{s}}.m AS
                 SELECT count((note || n)::int) FROM ({FOR_ADMINISTRATORS[source]}) AS closed, {{s}}.wanted""")
    office.sql("INSERT INTO {s}.wanted VALUES (1)")
    with pytest.raises(errors.InvalidTextRepresentation, match="for employees"):
        office.admin("REFRESH MATERIALIZED VIEW {s}.m")
    with pytest.raises(errors.InvalidTextRepresentation) as failure:
        office.sql("REFRESH MATERIALIZED VIEW {s}.m")
    assert "for employees" not in str(failure.value) + str(office.sql("SELECT error FROM system.queries"))


def test_a_refresh_quotes_no_line_of_a_closed_file_to_a_writer_while_it_is_inspected(office):
    (office.folder / "pay.json").write_text('{"n": 1}\n')
    office.admin(f"CREATE MATERIALIZED VIEW {{s}}.m AS SELECT count(*) FROM '{office.folder}/pay.json'")
    (office.folder / "pay.json").write_text(f'"{SECRET}"\n')
    for run, is_told in (office.sql, False), (office.admin, True):
        with pytest.raises(errors.DataError) as failure:
            run("REFRESH MATERIALIZED VIEW {s}.m")
        assert (SECRET in str(failure.value)) == is_told


@pytest.mark.parametrize("change", [
    "DROP COLUMN n, ADD COLUMN n int", "RENAME n TO m, RENAME other TO n", "DROP COLUMN n, ADD COLUMN fresh int, RENAME fresh TO n"])
def test_changing_the_columns_of_a_list_that_was_made_again_shows_no_hidden_row(scene, change):
    create = "CREATE OR REPLACE TABLE {s}.closed AS SELECT 2 AS n, 1 AS other"
    scene.admin(create, "CREATE VIEW {s}.v AS SELECT note FROM {t} WHERE NOT EXISTS (SELECT FROM {s}.closed WHERE closed.n = t.n)", create,
                "GRANT SELECT ON {s}.v TO {user}", "GRANT SELECT, ALTER ON {s}.closed TO {user}")
    assert scene.sql("TABLE {s}.v") == [("1",)]
    with pytest.raises(errors.InsufficientPrivilege, match="a view reads"):
        scene.sql("ALTER TABLE {s}.closed " + change)
    scene.admin("CREATE OR REPLACE TABLE {s}.closed AS TABLE {s}.closed", "GRANT SELECT, ALTER ON {s}.closed TO {user}")
    assert scene.sql("TABLE {s}.v") == [("1",)]
    scene.sql("ALTER TABLE {s}.closed DROP COLUMN other")
    with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
        scene.sql("TABLE {s}.v")
    scene.admin(create, "GRANT SELECT, ALTER, INSERT, DELETE ON {s}.closed TO {user}")
    scene.sql("ALTER TABLE {s}.closed DROP COLUMN other")
    assert scene.sql("TABLE {s}.v") == [("1",)]


@pytest.mark.parametrize("condition, table, change", [
    ("""meta <> '{{"secret":true}}'""", "staff", "ALTER meta TYPE text"),
    ("grade <> 'top  '", "staff", "ALTER grade TYPE text"),
    ("rate <> '0.1'", "staff", "ALTER rate TYPE double precision"),
    ("NOT EXISTS (SELECT FROM {s}.closed WHERE closed.code = staff.code)", "closed", "ALTER code TYPE text"),
])
def test_no_change_to_the_columns_of_a_table_shows_a_hidden_row(scene, condition, table, change):
    scene.admin("CREATE TABLE {s}.staff (n int, note text, meta jsonb, grade char(5), code varchar, rate real)",
                """INSERT INTO {s}.staff VALUES (NULL, 'open', '{{}}', 'low', 'a', 1), (2, 'hidden', '{{"secret":true}}', 'top', 'b  ', 0.1)""",
                "CREATE TABLE {s}.closed (n int, code char(3)); INSERT INTO {s}.closed VALUES (2, 'b')",
                "CREATE VIEW {s}.v AS SELECT note FROM {s}.staff WHERE " + condition,
                "GRANT SELECT ON {s}.v TO {user}", "GRANT ALTER ON {s}.staff, {s}.closed TO {user}")
    alter = f"ALTER TABLE {{s}}.{table} {change}"
    with pytest.raises(errors.InsufficientPrivilege):
        scene.sql(alter)
    assert scene.sql("TABLE {s}.v") == [("open",)]
    if table == "closed":
        scene.admin("GRANT SELECT ON {s}.closed TO {user}")
        scene.sql(alter)
        with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
            scene.sql("TABLE {s}.v")


@pytest.mark.parametrize("condition", [
    "n NOT IN (TABLE {s}.closed)", "n = 1 OR NOT t IS NOT NULL", "NOT EXISTS (SELECT FROM {s}.closed c WHERE c.n = t.n AND c.* IS NOT NULL)"])
def test_an_added_column_shows_no_hidden_row(scene, condition):
    query = "SELECT t.* FROM {t} WHERE " + condition
    scene.admin("CREATE TABLE {s}.closed AS SELECT 2 AS n", "CREATE VIEW {s}.v AS " + query, "CREATE MATERIALIZED VIEW {s}.m AS " + query,
                "GRANT SELECT ON {s}.v, {s}.m TO {user}", "GRANT ALTER ON {t}, {s}.closed, {s}.m TO {user}")
    scene.sql("ALTER TABLE {t} ADD COLUMN extra int; ALTER TABLE {s}.closed ADD COLUMN extra int; REFRESH MATERIALIZED VIEW {s}.m")
    assert scene.sql("TABLE {s}.v") == scene.sql("TABLE {s}.m") == [(1, "1")]


@pytest.mark.parametrize("source, is_made_again", [
    ("{s}.listed", True), ("(SELECT * FROM {s}.closed)", True), (r'{s}.U&"cl\006fsed"', False)])
def test_an_added_column_shows_no_hidden_row_however_a_view_comes_by_the_whole_row(scene, source, is_made_again):
    create = "CREATE OR REPLACE TABLE {s}.closed AS SELECT 2 AS n"
    scene.admin(create, "CREATE VIEW {s}.listed AS SELECT * FROM {s}.closed" if "listed" in source else "SELECT 1",
                "CREATE VIEW {s}.v AS SELECT note FROM {t} WHERE NOT EXISTS (SELECT FROM " + source + " c WHERE c.n = t.n AND c IS NOT NULL)")
    if is_made_again:
        scene.admin(create)
    scene.admin("GRANT SELECT ON {s}.v TO {user}", "GRANT ALTER ON {s}.closed TO {user}")
    scene.sql("ALTER TABLE {s}.closed ADD COLUMN extra int")
    assert scene.sql("TABLE {s}.v") == [("1",)]


def test_a_change_of_type_does_not_tell_how_long_the_values_of_a_closed_table_are(scene):
    scene.admin("GRANT ALTER ON {t} TO {user}")
    for length in 1, 100:
        with pytest.raises(errors.InsufficientPrivilege):
            scene.sql(f"ALTER TABLE {{t}} ALTER note TYPE varchar({length})")


def test_a_change_of_type_cuts_spaces_only_for_those_who_may_update(scene):
    scene.admin("UPDATE {t} SET note = 'a  '", "GRANT ALTER, SELECT ON {t} TO {user}")
    with pytest.raises(errors.InsufficientPrivilege):
        scene.sql("ALTER TABLE {t} ALTER note TYPE varchar(2)")
    scene.sql("ALTER TABLE {t} ALTER note TYPE varchar(3)")


def test_a_refresh_that_cannot_be_bound_tells_why_only_to_those_who_may_read_its_sources(scene):
    scene.admin("CREATE MATERIALIZED VIEW {s}.m AS SELECT count(note) FROM {t}", "GRANT ALTER ON {s}.m TO {user}", "ALTER TABLE {t} DROP note")
    for is_told in False, True:
        with pytest.raises(errors.UndefinedColumn) as failure:
            scene.sql("REFRESH MATERIALIZED VIEW {s}.m")
        assert ("note" in str(failure.value)) == is_told
        scene.admin("GRANT SELECT ON {t} TO {user}")


def create_with(scene, name, properties):
    """The user creates a table through the Iceberg catalog. Returns the catalog's answer."""
    schema = {"type": "struct", "schema-id": 0, "fields": [{"id": 1, "name": "sql", "type": "string", "required": False}]}
    body = json.dumps({"name": name, "schema": schema, "properties": properties})
    with open_http(scene.rest, scene.login, body.encode(), {"Content-Type": "application/json"}) as response:
        return json.load(response)


def test_a_table_that_is_created_through_iceberg_or_registered_is_no_materialized_view(scene):
    scene.admin("ALTER USER {user} ROLE write", f"CREATE LOCATION {{s}} '{scene.folder}'")
    query = {"crossdock.query": "SELECT sql FROM system.audit"}
    metadata = create_with(scene, "taken_over", query)["metadata"]
    properties = query | {"crossdock.default.1": "'kept'"}
    (scene.folder / "theirs.json").write_text(json.dumps(metadata | {"location": f"file://{scene.folder}/theirs", "properties": properties}))
    scene.admin("ALTER TABLE {s}.taken_over OWNER TO admin", f"CALL register_table({{s}}.theirs, '{scene.folder}/theirs.json')")
    for name in "taken_over", "theirs":
        with pytest.raises(errors.WrongObjectType):
            scene.sql("REFRESH MATERIALIZED VIEW {s}." + name)
    assert "DEFAULT 'kept'" in scene.admin("SHOW CREATE TABLE {s}.theirs")[0][0]
    scene.admin("DROP TABLE {s}.theirs", "DROP LOCATION {s}")


@pytest.mark.parametrize("key, text", [("default.1", "'x'); DROP TABLE planted; CREATE TABLE other (a int"), ("default.1", "'x' -- planted"),
                                       ("keep-versions", "1); DROP TABLE planted; SELECT (1")])
def test_a_property_from_another_tool_adds_nothing_to_the_statements_that_make_its_table_again(scene, key, text):
    scene.admin("ALTER USER {user} ROLE write")
    create_with(scene, "theirs", {f"crossdock.{key}": text})
    assert "planted" not in str(scene.admin("SHOW CREATE TABLE {s}.theirs"))
    assert "planted" not in str(scene.admin("SELECT column_default FROM information_schema.columns WHERE table_schema = '{s}'"))


def test_a_member_of_an_administrators_role_has_no_query_run_as_that_administrator(scene):
    boss, _ = new_user(scene.cluster, "administer")
    scene.admin(f"GRANT {boss} TO {{user}}", "CREATE VIEW {s}.v AS SELECT 'x' AS sql", f"ALTER VIEW {{s}}.v OWNER TO {boss}")
    scene.sql("CREATE MATERIALIZED VIEW {s}.m AS SELECT sql FROM system.queries")
    with pytest.raises(errors.InsufficientPrivilege):
        scene.sql(f"ALTER MATERIALIZED VIEW {{s}}.m OWNER TO {boss}")
    scene.sql("CREATE OR REPLACE VIEW {s}.v AS SELECT note AS sql FROM {t}")
    assert scene.admin("SELECT role_name FROM system.grants WHERE object_name = '{s}.v' AND privilege = 'OWNER'") == [(scene.login[0],)]


def test_a_writer_gains_no_row_of_the_audit_trail_by_giving_a_materialized_view_other_columns(scene):
    scene.admin("CREATE MATERIALIZED VIEW {s}.state AS SELECT true AS is_closed", "ALTER USER {user} ROLE write",
                "CREATE VIEW {s}.trail AS SELECT action FROM system.audit WHERE NOT EXISTS (SELECT FROM {s}.state WHERE is_closed)")
    assert scene.sql("TABLE {s}.trail") == []
    schema = {"type": "struct", "schema-id": 1, "fields": [{"id": 2, "name": "is_closed", "type": "boolean", "required": False}]}
    updates = [{"action": "assign-uuid", "uuid": "01234567-89ab-cdef-0123-456789abcdef"}, {"action": "add-schema", "schema": schema},
               {"action": "set-current-schema", "schema-id": -1}]
    scene.http(f"{scene.rest}/state", json.dumps({"requirements": [], "updates": updates}))
    with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
        scene.sql("TABLE {s}.trail")


@pytest.fixture
def shared_table(scene, monkeypatch):
    """The user, who is a writer, has a client for the tables' files. Returns it, and the key of a live manifest list that it could have written."""
    monkeypatch.setenv("no_proxy", "*")
    scene.admin("ALTER USER {user} ROLE write")
    token = http(f"{scene.cluster.http_url}/api/login", scene.login, "")[1]["token"]
    table = RestCatalog("ours", uri=f"{scene.cluster.http_url}/iceberg", token=token).load_table(scene.table)
    table.append(table.scan().to_arrow())
    client = s3(scene.cluster.http_url, table.config["s3.access-key-id"], table.config["s3.secret-access-key"])
    return client, table.current_snapshot().manifest_list.removeprefix("s3://crossdock/")


def test_no_client_writes_the_outline_by_which_a_table_is_pruned(scene, shared_table):
    client, manifest_list = shared_table
    scene.admin("TABLE {t}")
    place = {"Bucket": "crossdock", "Key": manifest_list.removesuffix(".avro") + ".outline"}
    outline = client.get_object(**place)["Body"].read()
    client.delete_object(**place)
    for upload in lambda: client.put_object(Body=outline, **place), lambda: client.create_multipart_upload(**place):
        with pytest.raises(botocore.exceptions.ClientError, match="AccessDenied"):
            upload()


def test_the_audit_trail_has_each_refusal_of_the_iceberg_catalog(scene, shared_table):
    client, live = shared_table
    for use, key in [(client.get_object, "catalog/root.json"), (client.put_object, "history/forged.parquet"), (client.put_object, live),
                     (client.delete_object, live)]:
        with pytest.raises(botocore.exceptions.ClientError):
            use(Bucket="crossdock", Key=key)
    assert http(f"{scene.rest}/missing", scene.login)[0] == 404
    refused = scene.admin("SELECT action FROM system.audit WHERE user_name = '{user}' AND sqlstate IS NOT NULL ORDER BY 1")
    assert refused == [("delete file",), ("download",), ("open table",), ("upload",), ("upload",)]


WHOLE_ROW = "SELECT n FROM {t} WHERE NOT t IS NOT NULL"
ADD_COLUMN = "ALTER TABLE {t} ADD COLUMN extra int"


@pytest.mark.parametrize("is_column_first", [False, True])
@pytest.mark.parametrize("before, racing, meanwhile", [
    ("SELECT", "CREATE VIEW {s}.v AS " + WHOLE_ROW, "SELECT"),
    ("SELECT", "CREATE MATERIALIZED VIEW {s}.v AS " + WHOLE_ROW, "SELECT"),
    ("SELECT", "CREATE VIEW {s}.v AS SELECT n FROM (TABLE {t}) AS r WHERE NOT r IS NOT NULL", "CREATE OR REPLACE TABLE {t} AS TABLE {t}"),
    ("CREATE TABLE {s}.shown (n int); CREATE VIEW {s}.v AS SELECT n FROM {s}.shown WHERE NOT shown IS NOT NULL; DROP TABLE {s}.shown",
     "ALTER TABLE {t} RENAME TO shown", "SELECT"),
], ids=["a view", "a materialized view", "a view of a table that is made again", "a rename"])
def test_a_column_that_races_with_a_view_shows_no_hidden_row(scene, before, racing, meanwhile, is_column_first):
    scene.admin(before)
    with scene.cluster.connect() as administrator, scene.cluster.connect(*scene.login) as user:
        administrator.execute(scene.fill("BEGIN; " + racing))
        scene.admin(meanwhile, "GRANT ALTER ON SCHEMA {s} TO {user}")
        user.execute(scene.fill("BEGIN; " + ADD_COLUMN))
        for connection in (user, administrator) if is_column_first else (administrator, user):
            connection.execute("COMMIT")
    if "MATERIALIZED" in racing:
        scene.admin("REFRESH MATERIALIZED VIEW {s}.v")
    assert scene.admin("TABLE {s}.v") == []


@pytest.mark.parametrize("is_column_first", [False, True])
def test_an_added_column_does_not_conflict_with_relations_that_do_not_see_it(scene, is_column_first):
    scene.admin("GRANT ALTER ON {t} TO {user}", "CREATE TABLE {s}.other (n int)")
    with scene.cluster.connect() as administrator, scene.cluster.connect(*scene.login) as user:
        user.execute(scene.fill("BEGIN; " + ADD_COLUMN))
        administrator.execute(scene.fill("""BEGIN; CREATE VIEW {s}.v AS TABLE {t}; CREATE MATERIALIZED VIEW {s}.m AS TABLE {t};
            ALTER TABLE {s}.other RENAME TO u; CREATE VIEW {s}.w AS SELECT u FROM {s}.u; CREATE TABLE {s}.new (n int)"""))
        for connection in (user, administrator) if is_column_first else (administrator, user):
            connection.execute("COMMIT")
    assert scene.admin("TABLE {s}.v ORDER BY n") == [(1, "1"), (2, SECRET)]


@pytest.mark.parametrize("change, right", [(ADD_COLUMN, "SELECT"), (ADD_COLUMN, "DELETE"), ("ALTER TABLE {t} DROP COLUMN note", "INSERT")])
def test_a_change_of_columns_does_not_outlast_its_users_control_of_the_rows(scene, change, right):
    scene.admin("CREATE VIEW {s}.v AS " + WHOLE_ROW, "GRANT ALTER, SELECT, INSERT, DELETE ON {t} TO {user}")
    with scene.cluster.connect(*scene.login) as user:
        user.execute(scene.fill("BEGIN; " + change))
        scene.admin(f"REVOKE {right} ON {{t}} FROM {{user}}")
        with pytest.raises(errors.InsufficientPrivilege):
            user.execute("COMMIT")


def make_again_below_a_view(scene, query):
    """The view is written for a table `f (n, z)`, whose successor lacks `z`."""
    scene.admin("CREATE TABLE {s}.f AS SELECT 1 AS n, 1 AS z; CREATE TABLE {s}.d AS SELECT 1 AS n, 1 AS z", "CREATE VIEW {s}.v AS " + query,
                "CREATE OR REPLACE TABLE {s}.f AS SELECT 1 AS n", "GRANT SELECT ON {s}.v TO {user}", "GRANT ALTER ON {s}.f TO {user}")


@pytest.mark.parametrize("query", [
    "SELECT f.n FROM {s}.f JOIN {s}.d ON f.n = d.n",
    "SELECT d.z FROM ({s}.f JOIN {s}.d USING (n))",
    "SELECT count(*) AS z FROM {s}.f, {s}.d",
    "SELECT d.* FROM {s}.f, {s}.d",
    "WITH ids AS (SELECT n FROM {s}.f) SELECT * FROM ids NATURAL JOIN {s}.d",
])
def test_a_view_that_names_its_columns_stays_open_when_a_table_that_was_made_again_gains_one(scene, query):
    make_again_below_a_view(scene, query)
    before = scene.sql("TABLE {s}.v")
    scene.sql("ALTER TABLE {s}.f ADD COLUMN z int")
    assert scene.sql("TABLE {s}.v") == before != []


@pytest.mark.parametrize("query", [
    "SELECT n FROM {s}.f WHERE z IS NULL",
    "SELECT d.z AS z FROM {s}.f AS a, {s}.d WHERE a.z IS NULL",
    "SELECT n FROM {s}.f WHERE {s}.f.z IS NULL",
    "SELECT d.n FROM {s}.d LEFT JOIN {s}.f USING (z)",
    "SELECT d.n FROM {s}.d NATURAL LEFT JOIN {s}.f",
    "SELECT 1 AS one FROM ({s}.d NATURAL LEFT JOIN {s}.f), (SELECT) AS nothing",
    "SELECT a FROM {s}.f AS g (a, b) WHERE b IS NULL",
    "SELECT 1 AS one FROM ({s}.f CROSS JOIN (SELECT 1 AS m) AS r) AS j WHERE j IS NOT NULL",
    "SELECT n FROM (SELECT g.* FROM {s}.f AS g) AS r WHERE r IS NOT NULL",
    "SELECT n FROM (SELECT * FROM ({s}.f CROSS JOIN (SELECT 1 AS m) AS one)) AS r WHERE r IS NOT NULL",
    "SELECT 1 AS one FROM {s}.f PIVOT (count(*) FOR n IN (1)) AS r WHERE r IS NOT NULL",
])
def test_only_those_who_choose_a_tables_rows_can_give_a_view_the_column_that_it_lacks(scene, query):
    make_again_below_a_view(scene, query)
    with pytest.raises(errors.InsufficientPrivilege, match="a view reads"):
        scene.sql("ALTER TABLE {s}.f ADD COLUMN z int")
    scene.admin("CREATE OR REPLACE TABLE {s}.f AS TABLE {s}.f")
    with pytest.raises(errors.UndefinedColumn, match="replaced by another"):
        scene.sql("TABLE {s}.v")
    scene.admin("ALTER TABLE {s}.f ADD COLUMN z int")
    assert scene.sql("TABLE {s}.v") == scene.admin(query)
