"""A block changes nothing in an attached catalog before its COMMIT, and then changes its table in one commit."""
import threading
from contextlib import closing

import adbc_driver_manager
import psycopg
import pytest
from harness import wait_until
from harness.clients import flight, new_user
from harness.s3 import ACCESS_KEY, SECRET_KEY
from lake.catalogs import KEYS, Warehouse
from lake.parties import admits_doubt, conflict_after_a_commit, error_of, kill_coordinator
from lake.proxy import is_commit, lose_the_answer
from psycopg import errors
from test_attached_drops import is_drop, is_rename, names

T = "lake.sales.t"
REFILL = f"DELETE FROM {T} WHERE n = 1; INSERT INTO {T} VALUES (7); ALTER TABLE {T} ADD COLUMN note text; INSERT INTO {T} VALUES (8, 'x')"


@pytest.fixture
def session(lake):
    """The table holds 1 and 2."""
    lake.make([1, 2])
    with closing(lake.cluster.connect()) as connection:
        yield connection


def numbers(session, name=T):
    return [n for n, in session.execute(f"SELECT n FROM {name} ORDER BY n")]


def state_of(lake):
    return names(lake), lake.theirs.load_table("sales.t").metadata, lake.their_numbers("sales.u")


def files_of(lake):
    """The catalog writes and deletes its metadata files itself."""
    return {key for key in lake.warehouse.keys() if key.endswith((".parquet", ".puffin", ".avro"))}


def cancel_a_query(lake, session):
    lake.files.once(lambda request: request.method == "PUT", lambda _: session.cancel())
    with pytest.raises(errors.QueryCanceled):
        session.execute(f"INSERT INTO {T} (n) SELECT * FROM generate_series(1, 100000000)")
    assert session.execute("COMMIT").statusmessage == "ROLLBACK"


def fail_a_statement(_, session):
    with pytest.raises(errors.DivisionByZero):
        session.execute(f"INSERT INTO {T} (n) VALUES (1 / 0)")
    assert session.execute("COMMIT").statusmessage == "ROLLBACK"


def crash(lake, _):
    lake.cluster.coordinator.kill()
    lake.cluster.restore()


ENDINGS = {"rollback": lambda _, session: session.execute("ROLLBACK"), "error": fail_a_statement, "cancel": cancel_a_query,
           "disconnection": lambda _, session: session.close(), "crash": crash}
BLOCKS = {
    "refill": REFILL,
    "drop and create": f"DROP TABLE {T}; CREATE TABLE {T} (n bigint); INSERT INTO {T} VALUES (2), (7), (8)",
    "drop and rename": f"INSERT INTO lake.sales.u VALUES (8); DROP TABLE {T}; ALTER TABLE lake.sales.u RENAME TO t",
}


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("block", BLOCKS)
def test_a_block_that_does_not_commit_leaves_the_table_as_it_was(lake, session, block, ending):
    lake.make([2, 7], "sales.u")
    before, files = state_of(lake), files_of(lake)
    session.execute(f"BEGIN; {BLOCKS[block]}")
    assert numbers(session) == [2, 7, 8] and files_of(lake) > files
    assert lake.their_numbers() == lake.our_numbers() == [1, 2]
    ENDINGS[ending](lake, session)
    assert lake.their_numbers() == lake.our_numbers() == [1, 2]
    wait_until(lambda: files_of(lake) == files and state_of(lake) == before, "the block's files and tables to be deleted")


def test_statements_that_are_sent_together_are_undone_together(lake, session):
    assert isinstance(error_of(lake.cluster, f"TRUNCATE {T}; INSERT INTO {T} VALUES (1 / 0)"), errors.DivisionByZero)
    assert lake.their_numbers() == [1, 2]


@pytest.mark.parametrize("meanwhile", [[], [4]])
def test_a_refill_that_is_refused_leaves_the_rows(lake, session, meanwhile):
    session.execute("BEGIN")
    lake.append([3])
    session.execute(f"TRUNCATE {T}")
    for number in meanwhile:
        lake.append([number])
    with pytest.raises((errors.SerializationFailure, errors.FeatureNotSupported)):
        session.execute(f"INSERT INTO {T} SELECT * FROM {T} FOR TIMESTAMP AS OF now(); COMMIT")
    assert lake.their_numbers() == [1, 2, 3, *meanwhile]


def test_a_flight_statements_rows_of_parameters_commit_together(lake, session):
    with flight(lake.cluster) as connection, connection.cursor() as cursor:
        with pytest.raises(adbc_driver_manager.Error, match="division by zero"):
            cursor.executemany(f"INSERT INTO {T} VALUES (12 / $1)", [(4,), (0,)])
        cursor.executemany(f"INSERT INTO {T} VALUES (12 / $1)", [(3,), (2,)])
    assert lake.their_numbers() == [1, 2, 4, 6]


def test_rows_and_columns_are_sent_as_one_commit(lake, session):
    commits, notices = [], []
    lake.catalog.always(is_commit, commits.append)
    session.add_notice_handler(notices.append)
    session.execute(f"BEGIN; {REFILL}; UPDATE {T} SET note = 'y' WHERE n = 7; COMMENT ON TABLE {T} IS 'new'")
    assert "note" in str(session.execute(f"SHOW CREATE TABLE {T}").fetchall()) and not commits
    session.execute("COMMIT")
    table = lake.theirs.load_table("sales.t")
    assert (len(commits), len(table.snapshots()), notices) == (1, 2, [])
    assert sorted(tuple(row.values()) for row in table.scan().to_arrow().to_pylist()) == [(2, None), (7, "y"), (8, "x")]


def test_files_of_each_partitioning_that_the_block_had_are_committed(lake, session):
    layouts = [f"ALTER TABLE {T} SET (partitioning = '{key}'); INSERT INTO {T} VALUES ({n})" for n, key in [(3, "bucket(4, n)"), (4, "n")]]
    session.execute(f"BEGIN; {'; '.join(layouts)}; COMMIT")
    assert lake.their_numbers() == lake.our_numbers() == [1, 2, 3, 4]


def test_a_savepoint_copies_the_draft(lake, session):
    lake.make([5], "sales.u")
    files = files_of(lake)
    session.execute("BEGIN; SAVEPOINT a; TRUNCATE lake.sales.u; ROLLBACK TO a")
    session.execute(f"INSERT INTO {T} VALUES (3); SAVEPOINT b")
    for _ in range(2):
        session.execute(REFILL)
        assert numbers(session) == [2, 3, 7, 8]
        session.execute("ROLLBACK TO b")
        assert session.execute(f"SELECT * FROM {T} ORDER BY n").fetchall() == [(1,), (2,), (3,)]
    session.execute("COMMIT")
    assert (lake.their_numbers(), lake.their_numbers("sales.u")) == ([1, 2, 3], [5])
    wait_until(lambda: len([key for key in files_of(lake) - files if key.endswith(".parquet")]) == 1, "the undone files to be deleted")


@pytest.mark.parametrize("use", [f"TABLE {T}", f"UPDATE {T} SET n = n + 1", f"CREATE TEMP TABLE copied AS TABLE {T}"])
def test_a_statement_that_would_miss_another_engines_row_fails(lake, session, use):
    session.execute(f"BEGIN; DELETE FROM {T} WHERE n = 1")
    lake.append([3])
    with pytest.raises(errors.SerializationFailure):
        session.execute(use)
    session.execute("ROLLBACK")
    assert lake.their_numbers() == [1, 2, 3]


def test_a_repeatable_block_reads_its_draft_without_later_rows(lake, session):
    session.execute(f"BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {T}; DELETE FROM {T} WHERE n = 1")
    lake.append([3])
    assert numbers(session) == [2]
    session.execute("COMMIT")
    assert lake.their_numbers() == [2, 3]


def test_inserts_go_on_top_of_other_writers(lake, session):
    session.execute(f"BEGIN; INSERT INTO {T} VALUES (3)")
    lake.append([4])
    session.execute(f"INSERT INTO {T} VALUES (5); COMMIT")
    assert lake.their_numbers() == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("change", [f"ALTER TABLE {T} RENAME note TO old; ALTER TABLE {T} ADD note text", f"ALTER TABLE {T} ALTER note SET DEFAULT 'new'",
                                    f"DROP TABLE {T}; CREATE TABLE {T} (n bigint, note text)"], ids=["name", "default", "table"])
def test_an_insert_that_would_miss_a_change_of_columns_fails(lake, session, change):
    session.execute(f"ALTER TABLE {T} ADD note text")
    session.execute(f"BEGIN; INSERT INTO {T} VALUES (3, 'x')")
    lake.cluster.query(change)
    with pytest.raises(errors.SerializationFailure):
        session.execute(f"INSERT INTO {T} (n, note) VALUES (4, 'y'), (5, DEFAULT)")


def test_a_conflict_at_the_commit_changes_nothing(lake, session):
    name, password = new_user(lake.cluster, "none")
    session.execute(f"BEGIN; TRUNCATE {T}; INSERT INTO {T} VALUES (7); GRANT SELECT ON {T} TO {name}; CREATE USER unborn")
    lake.catalog.once(is_commit, lambda _: lake.append([3]))
    with pytest.raises(errors.SerializationFailure):
        session.execute("COMMIT")
    assert lake.their_numbers() == [1, 2, 3] and error_of(lake.cluster, "DROP USER unborn")
    with lake.cluster.connect(name, password) as reader, pytest.raises(errors.InsufficientPrivilege):
        numbers(reader)


def test_a_commit_whose_answer_is_lost_lands_once(lake, session):
    lake.catalog.once(is_commit, lose_the_answer)
    session.execute(f"BEGIN; {REFILL}; COMMIT")
    assert not lake.catalog.rules and lake.their_numbers() == [2, 7, 8]


def test_a_commit_that_is_cancelled_on_its_way_keeps_its_files(lake, session):
    held, is_over = [], threading.Event()

    def cancel_and_hold(request):
        held.append(request)
        session.cancel()
        is_over.wait(60)
        return 504, {}, b"{}"

    lake.catalog.once(is_commit, cancel_and_hold)
    with pytest.raises(errors.QueryCanceled) as failure:
        session.execute(f"BEGIN; {REFILL}; COMMIT")
    is_over.set()
    assert admits_doubt(failure.value) and held[0].forward()[0] < 300
    assert lake.their_numbers() == [2, 7, 8]


def test_a_block_does_not_commit_after_its_right_was_revoked(lake, session):
    name, password = new_user(lake.cluster, "none")
    session.execute(f"GRANT INSERT ON {T} TO {name}")
    with closing(lake.cluster.connect(name, password)) as writer:
        writer.execute(f"BEGIN; INSERT INTO {T} VALUES (3)")
        session.execute(f"REVOKE INSERT ON {T} FROM {name}")
        with pytest.raises(errors.InsufficientPrivilege):
            writer.execute("COMMIT")
    assert lake.their_numbers() == [1, 2]


def test_a_block_does_not_commit_to_a_catalog_that_was_detached(lake, session):
    session.execute(f"BEGIN; TRUNCATE {T}")
    lake.cluster.query("DROP CATALOG lake")
    with pytest.raises(psycopg.Error, match="lake"):
        session.execute("COMMIT")
    assert lake.their_numbers() == [1, 2]


def attach_another_warehouse(lake, name):
    """It has the same URL as the first."""
    lake.cluster.query(f"""CREATE OR REPLACE CATALOG {name} '{lake.catalog.url}' WITH (warehouse = 's3://{Warehouse(lake.server).name}', {KEYS},
                           client_id = '{ACCESS_KEY}', client_secret = '{SECRET_KEY}', endpoint = '{lake.files.url}')""")


@pytest.mark.parametrize("block, left", [(f"DROP TABLE {T}; CREATE TABLE {T} AS SELECT 7::bigint AS n", [7]), (f"INSERT INTO {T} VALUES (7)", [1, 2, 7])],
                         ids=["replacement", "draft"])
def test_a_table_of_the_same_name_in_another_warehouse_is_another_table(lake, session, block, left):
    attach_another_warehouse(lake, "other")
    session.execute("CREATE SCHEMA other.sales; CREATE TABLE other.sales.t AS SELECT 5 AS n")
    session.execute(f"BEGIN; {block}")
    assert numbers(session, "other.sales.t") == [5]
    session.execute("DROP TABLE other.sales.t; COMMIT")
    assert lake.their_numbers() == left and isinstance(error_of(lake.cluster, "TABLE other.sales.t"), errors.UndefinedTable)


def test_a_block_does_not_commit_once_its_catalogs_name_means_another_warehouse(lake, session):
    session.execute(f"BEGIN; TRUNCATE {T}")
    attach_another_warehouse(lake, "lake")
    with pytest.raises(errors.SerializationFailure):
        session.execute("COMMIT")
    assert lake.their_numbers() == [1, 2]


def test_a_second_table_is_refused_in_either_order(lake, session):
    lake.make([5], "sales.u")
    lake.cluster.query("CREATE TABLE own AS SELECT 6 AS n")
    others = ["DELETE FROM lake.sales.u", "INSERT INTO own VALUES (1)", "DELETE FROM own", "DROP TABLE own", "CREATE TABLE new (n int)",
              "DROP TABLE lake.sales.u; CREATE TABLE lake.sales.u (n int)"]
    for other in others:
        for first, second in (f"TRUNCATE {T}", other), (other, f"INSERT INTO {T} VALUES (3)"):
            session.execute(f"BEGIN; {first}")
            with pytest.raises(errors.ActiveSqlTransaction, match="cannot change both"):
                session.execute(second)
            session.execute("ROLLBACK")
    with pytest.raises(errors.ActiveSqlTransaction), session.transaction():
        session.execute(f"TRUNCATE {T}")
        with session.cursor().copy("COPY own FROM STDIN") as copy:
            copy.write_row([1])
    assert isinstance(error_of(lake.cluster, f"TRUNCATE {T}; ALTER TABLE {T} RENAME TO v"), errors.ActiveSqlTransaction)
    assert (lake.their_numbers(), lake.their_numbers("sales.u"), lake.our_numbers("own")) == ([1, 2], [5], [6])


def test_temporary_tables_grants_and_the_blocks_own_new_tables_go_with_a_draft(lake, session):
    name, password = new_user(lake.cluster, "none")
    session.execute(f"""BEGIN; CREATE TEMP TABLE fresh (n int); INSERT INTO fresh VALUES (7); TRUNCATE {T}; INSERT INTO {T} TABLE fresh;
                        CREATE TABLE lake.sales.made (n int); INSERT INTO lake.sales.made VALUES (8), (9); DELETE FROM lake.sales.made WHERE n = 8;
                        ALTER TABLE lake.sales.made RENAME TO u; COMMENT ON TABLE lake.sales.u IS 'new'; GRANT SELECT ON {T} TO {name}; COMMIT""")
    with lake.cluster.connect(name, password) as reader:
        assert (numbers(reader), lake.their_numbers("sales.u"), numbers(session, "fresh")) == ([7], [9], [7])


def test_a_block_that_fails_has_dropped_no_table(lake, session):
    with pytest.raises(errors.DivisionByZero):
        session.execute(f"BEGIN; DROP TABLE {T}; CREATE TABLE {T} AS SELECT 1 / 0 AS n")
    assert lake.our_numbers() == [1, 2]
    session.execute("ROLLBACK")
    wait_until(lambda: names(lake) == ["t"], "the new table to be dropped")


def test_only_its_own_block_misses_a_dropped_table(lake, session):
    listed = "SELECT count(*) FROM information_schema.tables WHERE table_schema = 'sales'"
    with closing(lake.cluster.connect(dbname="lake")) as inside:
        inside.execute("BEGIN; SAVEPOINT a; DROP TABLE sales.t; DROP TABLE IF EXISTS sales.t; SAVEPOINT b")
        assert inside.execute(listed).fetchall() == [(0,)] and numbers(session) == [1, 2]
        for use in "TABLE {}", "INSERT INTO {} VALUES (3)", "DELETE FROM {}", "DROP TABLE {}", "ALTER TABLE {} RENAME TO u", "GRANT SELECT ON {} TO public":
            with pytest.raises(errors.UndefinedTable):
                inside.execute(use.format("sales.t"))
            inside.execute("ROLLBACK TO b")
        inside.execute("ROLLBACK TO a")
        assert inside.execute(listed).fetchall() == [(1,)] and numbers(inside) == [1, 2]
        inside.execute("COMMIT")
        assert names(lake) == ["t"]
        inside.execute("BEGIN; DELETE FROM sales.t; DROP TABLE sales.t; COMMIT")
    assert names(lake) == []


def test_no_table_is_dropped_if_one_has_a_row_that_was_not_copied(lake, session):
    lake.make([5], "sales.a")
    session.execute(f"BEGIN; CREATE TABLE copied AS TABLE {T} UNION ALL TABLE lake.sales.a; DROP TABLE {T}; DROP TABLE lake.sales.a")
    lake.append([3])
    with pytest.raises(errors.SerializationFailure):
        session.execute("COMMIT")
    assert (names(lake), lake.their_numbers()) == (["a", "t"], [1, 2, 3]) and error_of(lake.cluster, "TABLE copied")


def test_a_table_is_not_dropped_unless_its_copy_commits(lake, session):
    session.execute(f"BEGIN; CREATE TABLE copied AS TABLE {T}; DROP TABLE {T}")
    lake.catalog.once(is_rename, lambda _: lake.cluster.query("CREATE TABLE copied (n int)") and None)
    with pytest.raises(errors.SerializationFailure):
        session.execute("COMMIT")
    assert (names(lake), lake.their_numbers()) == (["t"], [1, 2])


def test_the_commit_spares_a_table_that_has_taken_the_dropped_ones_name(lake, session):
    session.execute(f"BEGIN; DROP TABLE {T}")
    lake.theirs.drop_table("sales.t")
    lake.make([3])
    with pytest.raises(errors.SerializationFailure):
        session.execute("COMMIT")
    assert (names(lake), lake.their_numbers()) == (["t"], [3])


@pytest.mark.parametrize("block", ["drop and create", "drop and rename"])
def test_a_crash_during_the_commit_gives_the_names_back(lake, session, block):
    lake.make([2, 7], "sales.u")
    before, is_dead = state_of(lake), threading.Event()
    lake.catalog.once(is_commit, lambda _: kill_coordinator(lake.cluster, is_dead) or (503, {}, b"{}"))
    with pytest.raises(psycopg.OperationalError):
        session.execute(f"BEGIN; {BLOCKS[block]}; COMMIT")
    assert is_dead.wait(60) and "t" not in names(lake)
    lake.cluster.restore()
    wait_until(lambda: names(lake) == ["t", "u"], "the tables to get their names back")
    assert state_of(lake) == before and lake.their_numbers() == [1, 2]


def test_a_drop_that_fails_last_says_what_has_committed(lake, session):
    lake.make([5], "sales.u")
    lake.catalog.once(is_drop, lambda _: (403, {}, b"{}"))
    with pytest.raises(errors.IoError, match=r"(?s)only a part.*change of lake\.sales\.u"):
        session.execute(f"BEGIN; INSERT INTO lake.sales.u TABLE {T}; DROP TABLE {T}; COMMIT")
    assert (lake.their_numbers(), lake.their_numbers("sales.u")) == ([1, 2], [1, 2, 5])


@pytest.mark.parametrize("making", [f"DROP TABLE {T}; CREATE TABLE {T} AS SELECT 7::bigint AS n",
                                    f"CREATE TABLE lake.sales.u AS SELECT 7::bigint AS n; DROP TABLE {T}; ALTER TABLE lake.sales.u RENAME TO t"],
                         ids=["create", "rename"])
def test_a_replacement_has_its_own_rights_and_all_the_blocks_changes(lake, session, making):
    owner, old_reader, new_reader = (new_user(lake.cluster, "none") for _ in range(3))
    session.execute(f"GRANT CREATE ON SCHEMA lake.sales TO {owner[0]}; GRANT ALTER ON {T} TO {owner[0]}; GRANT SELECT ON {T} TO {old_reader[0]}")
    changes = f"ALTER TABLE {T} ADD note varchar(3); INSERT INTO {T} VALUES (8, 'x'); UPDATE {T} SET n = n + 1; GRANT SELECT ON {T} TO {new_reader[0]}"
    with lake.cluster.connect(*owner) as maker, lake.cluster.connect(*old_reader) as old, lake.cluster.connect(*new_reader) as new:
        maker.execute(f"BEGIN; {making}; {changes}")
        assert (numbers(maker), numbers(old)) == ([8, 9], [1, 2])
        maker.execute("COMMIT")
        assert numbers(maker) == numbers(new) == lake.their_numbers() == [8, 9] and names(lake) == ["t"]
        with pytest.raises(errors.InsufficientPrivilege):
            numbers(old)
        with pytest.raises(errors.StringDataRightTruncation):
            maker.execute(f"INSERT INTO {T} VALUES (1, 'long')")


def test_a_revoke_on_all_tables_reaches_one_that_is_to_take_a_views_name(lake, session):
    name, password = new_user(lake.cluster, "none")
    session.execute(f"CREATE VIEW lake.sales.v AS SELECT 7 AS n; GRANT SELECT ON {T} TO {name}")
    session.execute(f"BEGIN; DROP VIEW lake.sales.v; ALTER TABLE {T} RENAME TO v; REVOKE SELECT ON ALL TABLES IN SCHEMA lake.sales FROM {name}; COMMIT")
    assert numbers(session, "lake.sales.v") == [1, 2]
    with lake.cluster.connect(name, password) as reader, pytest.raises(errors.InsufficientPrivilege):
        numbers(reader, "lake.sales.v")


@pytest.mark.parametrize("change", ["DROP VIEW {v}", "CREATE OR REPLACE VIEW {v} AS SELECT 7 AS n", "DROP VIEW {v}; CREATE TABLE {v} AS SELECT 7 AS n",
                                    f"DROP TABLE {T}; CREATE VIEW {T} AS SELECT 7 AS n"])
def test_views_are_dropped_and_replaced_only_by_the_commit(lake, session, change):
    view = "lake.sales.v"
    session.execute(f"CREATE VIEW {view} AS TABLE {T}")
    session.execute(f"BEGIN; {change.format(v=view)}")
    assert lake.our_numbers(view) == [1, 2]
    session.execute("ROLLBACK")
    assert lake.our_numbers(view) == [1, 2]
    session.execute(f"BEGIN; {change.format(v=view)}; COMMIT")
    assert error_of(lake.cluster, f"TABLE {view}") if change == "DROP VIEW {v}" else lake.our_numbers(view) == [7]


MADE = "lake.sales.made"
DESTRUCTIONS = [f"DELETE FROM {MADE}", f"TRUNCATE {MADE}", f"UPDATE {MADE} SET n = 0", f"ALTER TABLE {MADE} DROP COLUMN n", f"DROP TABLE {MADE}"]


def make_in_a_block(session):
    session.execute(f"BEGIN; CREATE TABLE {MADE} AS SELECT 1::bigint AS n, 'a' AS note")


@pytest.mark.parametrize("sql", DESTRUCTIONS)
def test_others_rows_in_a_table_that_the_block_has_created_last_until_its_commit(lake, session, sql):
    make_in_a_block(session)
    lake.append([2], "sales.made")
    session.execute(f"INSERT INTO {MADE} VALUES (3)")
    session.execute(sql)
    assert lake.their_numbers("sales.made") == [1, 2, 3]
    session.execute("COMMIT")
    assert error_of(lake.cluster, f"SELECT n FROM {MADE}") or set(lake.our_numbers(MADE)) <= {0}


@pytest.mark.parametrize("sql", DESTRUCTIONS)
def test_a_row_that_comes_as_a_block_changes_its_new_table_is_kept(lake, session, sql):
    def append_first(request):
        lake.append([2], "sales.made")
        return request.forward()

    make_in_a_block(session)
    lake.catalog.once(lambda request: is_commit(request) or is_rename(request), append_first)
    with conflict_after_a_commit():
        session.execute(sql)
    assert lake.their_numbers("sales.made") == [1, 2]


def test_a_block_neither_drops_nor_replaces_a_connection(lake, session, tmp_path):
    credential = "CREATE OR REPLACE CREDENTIAL keys WITH (access_key_id = 'a', secret_access_key = 'b')"
    session.execute(f"BEGIN; DROP CREDENTIAL IF EXISTS keys; {credential}; CREATE LOCATION files '{tmp_path}'; COMMIT")
    before = lake.cluster.query("TABLE system.connections")
    for sql in "DROP CATALOG lake", "DROP CREDENTIAL IF EXISTS keys", "DROP LOCATION files", credential, "CREATE OR REPLACE LOCATION files '/elsewhere'":
        with pytest.raises(errors.ActiveSqlTransaction) as refusal:
            session.execute(f"BEGIN; {sql}")
        assert "after COMMIT" in refusal.value.diag.message_hint
        session.execute("ROLLBACK")
    assert lake.cluster.query("TABLE system.connections") == before
    session.execute("DROP CREDENTIAL keys; DROP LOCATION files")


@pytest.mark.parametrize("rival", ["drops", "replaces", "narrows"])
def test_a_block_that_only_inserts_conflicts_if_its_table_is_replaced_or_narrowed(lake, session, rival):
    session.execute(f"BEGIN; INSERT INTO {T} VALUES (7), (NULL)")
    if rival == "narrows":
        lake.theirs.load_table("sales.t").update_schema(allow_incompatible_changes=True).update_column("n", required=True).commit()
    else:
        lake.theirs.drop_table("sales.t")
    if rival == "replaces":
        lake.make([3])
    with pytest.raises(errors.SerializationFailure):
        session.execute("COMMIT")


@pytest.mark.parametrize("change", [f"DELETE FROM {T}", f"INSERT INTO {T} VALUES (3)", f"DROP TABLE {T}; CREATE TABLE {T} (n int)"])
def test_a_change_keeps_a_block_from_its_tables_versions_only_until_it_is_undone(lake, session, change):
    version = f"{T} FOR VERSION AS OF {lake.theirs.load_table('sales.t').current_snapshot().snapshot_id}"
    session.execute(f"BEGIN; SAVEPOINT a; {change}; SELECT 1")
    with pytest.raises((errors.FeatureNotSupported, errors.UndefinedTable)):
        numbers(session, version)
    session.execute("ROLLBACK TO a")
    assert numbers(session, version) == [1, 2]
