"""Rights on another party's tables, which no snapshot or commit of ours holds still."""
import json
import re

import psycopg
import pytest
from harness.clients import new_user
from harness.s3 import ACCESS_KEY, SECRET_KEY
from lake.catalogs import KEYS
from lake.parties import refuse_staging

STAFF = "CREATE TABLE staff AS VALUES (1), (2); CREATE VIEW v AS SELECT column1 FROM staff WHERE column1 IN (TABLE lake.sales.t); GRANT SELECT ON v TO public"


def user_with(lake, rights):
    login = new_user(lake.cluster, "none")
    lake.cluster.query(f"GRANT {rights} ON SCHEMA lake.sales TO {login[0]}")
    return login


def run(lake, login, *statements):
    with lake.cluster.connect(*login) as connection:
        for statement in statements:
            connection.execute(statement)


def test_owning_a_tables_successor_does_not_open_it_in_an_old_snapshot(lake):
    lake.make([1, 2])
    login = user_with(lake, "CREATE")
    lake.cluster.query("CREATE VIEW v AS SELECT n FROM lake.sales.t WHERE n = 1; GRANT SELECT ON v TO public")
    with lake.cluster.connect(*login) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE v")
        lake.theirs.rename_table("sales.t", "sales.earlier")
        run(lake, login, "CREATE TABLE lake.sales.t (n bigint)")
        with pytest.raises(psycopg.errors.SerializationFailure):
            reader.execute("TABLE lake.sales.t")


def test_an_old_snapshot_does_not_keep_a_list_that_an_administrator_has_since_replaced(lake):
    lake.make([1])
    login = user_with(lake, "CREATE, ALTER")
    lake.cluster.query(STAFF)
    run(lake, login, "DROP TABLE lake.sales.t", "CREATE TABLE lake.sales.t AS SELECT 2::bigint AS n")
    with lake.cluster.connect(*login) as reader:
        reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE lake.sales.t")
        lake.cluster.query("DROP TABLE lake.sales.t")
        lake.cluster.query("CREATE TABLE lake.sales.t AS SELECT 1::bigint AS n")
        with pytest.raises((psycopg.errors.SerializationFailure, psycopg.errors.InsufficientPrivilege)):
            reader.execute("TABLE v")


def test_a_trusted_user_who_loses_the_race_for_a_name_does_not_vouch_for_the_winner(lake):
    lake.make([1])
    trusted, intruder = user_with(lake, "ALL"), user_with(lake, "CREATE")
    lake.cluster.query(STAFF)
    run(lake, trusted, "DROP TABLE lake.sales.t")
    lake.files.once(lambda request: request.method in ("PUT", "POST") and ".parquet" in request.path,
                    lambda _: run(lake, intruder, "CREATE TABLE lake.sales.t AS SELECT 2::bigint AS n"))
    with pytest.raises(psycopg.errors.DuplicateTable):
        run(lake, trusted, "CREATE TABLE lake.sales.t AS SELECT 1::bigint AS n")
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="has been replaced"):
        run(lake, intruder, "TABLE v")


def after_creation(lake, act):
    """Runs `act` when the catalog has made a table, and the cluster has yet to hear of it."""
    def create(request):
        answer = request.forward()
        act()
        return answer

    refuse_staging(lake)
    lake.catalog.once(lambda request: re.search(rb'"stage-create": ?false', request.body), create)


def test_an_administrator_does_not_vouch_for_a_table_that_has_just_replaced_theirs(lake):
    lake.make([1])
    intruder = user_with(lake, "CREATE, ALTER")
    lake.cluster.query(STAFF)
    lake.cluster.query("DROP TABLE lake.sales.t")
    after_creation(lake, lambda: run(lake, intruder, "DROP TABLE lake.sales.t", "CREATE TABLE lake.sales.t AS SELECT 2::bigint AS n"))
    lake.cluster.query("CREATE TABLE lake.sales.t (n bigint)")
    assert lake.their_numbers() == [2]
    with pytest.raises(psycopg.errors.InsufficientPrivilege, match="has been replaced"):
        run(lake, intruder, "TABLE v")


def test_a_user_does_not_own_a_table_that_has_just_replaced_theirs(lake):
    login = user_with(lake, "CREATE")
    after_creation(lake, lambda: (lake.theirs.drop_table("sales.t"), lake.make([7])))
    run(lake, login, "CREATE TABLE lake.sales.t (n bigint)")
    assert lake.our_numbers() == [7]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run(lake, login, "TABLE lake.sales.t")


def test_an_owners_insert_does_not_land_in_a_table_that_has_just_replaced_theirs(lake):
    def replace(request):
        answer = request.forward()
        lake.theirs.drop_table("sales.t")
        lake.make([7])
        return answer

    login = user_with(lake, "CREATE")
    run(lake, login, "CREATE TABLE lake.sales.t (n bigint)")
    lake.catalog.once(lambda request: request.path.endswith("/tables/t"), replace)
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run(lake, login, "INSERT INTO lake.sales.t VALUES (2)")
    assert lake.their_numbers() == [7]


def test_the_maker_of_a_table_without_a_uuid_has_no_right_on_the_next(lake):
    def as_format_1(request):
        status, headers, body = request.forward()
        if status == 200:
            answer = json.loads(body)
            metadata = answer["metadata"]
            del metadata["table-uuid"]
            metadata |= {"format-version": 1, "schema": metadata["schemas"][0], "partition-spec": []}
            body = json.dumps(answer).encode()
        return status, headers | {"Content-Length": len(body)}, body

    refuse_staging(lake)
    lake.catalog.always(lambda request: request.method != "DELETE" and re.search("/tables(/t)?$", request.path), as_format_1)
    login = user_with(lake, "CREATE")
    run(lake, login, "CREATE TABLE lake.sales.t (n bigint)")
    lake.theirs.drop_table("sales.t")
    lake.make([7], properties={"format-version": "1"})
    assert lake.our_numbers() == [7]
    with pytest.raises(psycopg.errors.InsufficientPrivilege):
        run(lake, login, "TABLE lake.sales.t")


@pytest.mark.parametrize("rights", ["CREATE", "ALL"])
def test_the_maker_of_a_list_goes_on_dropping_and_making_it(lake, rights):
    login = user_with(lake, rights)
    run(lake, login, "CREATE TABLE lake.sales.t (n bigint)")
    lake.cluster.query(STAFF)
    for n in 2, 1:
        run(lake, login, "DROP TABLE lake.sales.t", f"CREATE TABLE lake.sales.t AS SELECT {n}::bigint AS n")
        with lake.cluster.connect(*login) as connection:
            assert connection.execute("TABLE v").fetchall() == [(n,)]


def test_only_a_writable_location_lends_its_keys_to_a_write(lake):
    lake.make([1])
    location = f"CREATE LOCATION theirs 's3://{lake.bucket}' WITH ({KEYS}, endpoint = '{lake.files.url}'"
    lake.cluster.query(f"""{location}); CREATE CATALOG keyless '{lake.catalog.url}' WITH (warehouse = 's3://{lake.bucket}',
                           client_id = '{ACCESS_KEY}', client_secret = '{SECRET_KEY}', endpoint = '{lake.files.url}')""")
    for statement in "INSERT INTO keyless.sales.t VALUES (2)", "UPDATE keyless.sales.t SET n = 2", "CREATE TABLE keyless.sales.u AS SELECT 1 n":
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="writable"):
            lake.cluster.query(statement)
    assert lake.our_numbers("keyless.sales.t") == [1]
    lake.cluster.query(f"DROP LOCATION theirs; {location}, writable)")
    lake.cluster.query("INSERT INTO keyless.sales.t VALUES (2)")
    assert lake.their_numbers() == [1, 2]


def test_rights_are_granted_and_revoked_on_all_tables_in_an_attached_schema(lake):
    lake.make([1])
    login = new_user(lake.cluster, "none")
    lake.cluster.query(f"GRANT SELECT ON ALL TABLES IN SCHEMA lake.sales TO {login[0]}")
    with lake.cluster.connect(*login) as connection:
        assert connection.execute("TABLE lake.sales.t").fetchall() == [(1,)]
        lake.cluster.query(f"REVOKE SELECT ON ALL TABLES IN SCHEMA lake.sales FROM {login[0]}")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("TABLE lake.sales.t")
    with pytest.raises(psycopg.errors.UndefinedObject):
        lake.cluster.query(f"GRANT SELECT ON ALL TABLES IN SCHEMA lake.missing TO {login[0]}")
