"""A block changes nothing in an attached catalog before its COMMIT, and then changes its table in one commit."""
import threading
from contextlib import closing

import psycopg
import pytest
from harness import wait_until
from harness.clients import new_user
from lake.parties import admits_doubt, error_of, kill_coordinator
from lake.proxy import is_commit, lose_the_answer
from psycopg import errors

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


def names(lake):
    return sorted(name for _, name in lake.theirs.list_tables("sales"))


def state_of(lake):
    return names(lake), lake.theirs.load_table("sales.t").metadata, lake.their_numbers()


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
BLOCKS = {"refill": REFILL}


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("block", BLOCKS)
def test_a_block_that_does_not_commit_leaves_the_table_as_it_was(lake, session, block, ending):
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


def test_a_second_table_is_refused_in_either_order(lake, session):
    lake.make([5], "sales.u")
    lake.cluster.query("CREATE TABLE own AS SELECT 6 AS n")
    others = ["DELETE FROM lake.sales.u", "INSERT INTO own VALUES (1)", "DELETE FROM own", "DROP TABLE own", "CREATE TABLE new (n int)"]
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
