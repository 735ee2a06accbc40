"""Users who may not replace a list of permitted rows try to change it in other ways, or to borrow what a refresh sees."""
import json

import botocore.exceptions
import pytest
from harness.clients import http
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
                f"CREATE EXTERNAL TABLE {{s}}.pay LOCATION '{scene.folder}/pay.csv'", f"SELECT '{SECRET}'",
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


@pytest.mark.parametrize("change", ["DROP COLUMN n, ADD COLUMN n int", "RENAME n TO m; ALTER TABLE {s}.closed RENAME other TO n"])
def test_changing_the_columns_of_a_list_that_was_made_again_shows_no_hidden_row(scene, change):
    create = "CREATE OR REPLACE TABLE {s}.closed AS SELECT 2 AS n, 1 AS other"
    scene.admin(create, "CREATE VIEW {s}.v AS SELECT note FROM {t} WHERE NOT EXISTS (SELECT FROM {s}.closed WHERE closed.n = t.n)", create,
                "GRANT SELECT ON {s}.v TO {user}", "GRANT SELECT, ALTER ON {s}.closed TO {user}")
    assert scene.sql("TABLE {s}.v") == [("1",)]
    scene.sql("ALTER TABLE {s}.closed " + change)
    with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
        scene.sql("TABLE {s}.v")
    scene.admin(create, "GRANT SELECT, ALTER, INSERT, DELETE ON {s}.closed TO {user}")
    scene.sql("ALTER TABLE {s}.closed DROP COLUMN other")
    assert scene.sql("TABLE {s}.v") == [("1",)]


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
