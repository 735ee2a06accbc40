"""Rollbacks to a version inside a transaction, and views of a version."""
import psycopg
import pytest


@pytest.fixture
def table(cluster, request):
    """It has two versions: 1, and then 1 and 2."""
    name = f"versioned_{abs(hash(request.node.name))}"
    cluster.query(f"CREATE TABLE {name} AS SELECT 1 AS n")
    cluster.query(f"INSERT INTO {name} VALUES (2)")
    return name


@pytest.mark.parametrize("call", ["rollback_to_version({}, 1)", "expire_versions({}, 1)"])
def test_a_procedure_that_cannot_be_undone_is_refused_after_begin(cluster, table, call):
    with cluster.connect() as session:
        session.execute("BEGIN")
        with pytest.raises(psycopg.errors.ActiveSqlTransaction, match="autocommit"):
            session.execute(f"CALL {call.format(table)}")
        session.execute("ROLLBACK")
    assert cluster.query(f"SELECT (SELECT sum(n) FROM {table}), (SELECT sum(n) FROM {table} FOR VERSION AS OF 1)") == [(3, 1)]


def test_for_update_protects_a_rollback(cluster, table):
    with cluster.connect() as session:
        with pytest.raises(psycopg.errors.SerializationFailure), session.pipeline():
            session.execute(f"SELECT * FROM {table} FOR UPDATE").fetchall()
            cluster.query(f"INSERT INTO {table} VALUES (3)")
            session.execute(f"CALL rollback_to_version({table}, 1)")
        assert cluster.query(f"SELECT n FROM {table} ORDER BY n") == [(1,), (2,), (3,)]
        session.execute(f"SELECT * FROM {table} FOR UPDATE; CALL rollback_to_version({table}, 1)")


@pytest.mark.parametrize("use", ["TABLE {}", "DELETE FROM {} WHERE n = 1", "CREATE TEMP TABLE copied AS TABLE {}"])
def test_a_snapshot_that_lacks_its_own_rollback_is_not_read(cluster, table, use):
    with cluster.connect() as session:
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="older than its rollback"):
            session.execute(f"SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; CALL rollback_to_version({table}, 1); {use.format(table)}")
        assert session.execute(f"TABLE {table}").fetchall() == [(1,)]


def test_a_transaction_does_not_conflict_with_its_own_rollback(cluster, table):
    cluster.query(f"""SELECT * FROM {table} FOR UPDATE; CALL rollback_to_version({table}, 1);
                      CALL rollback_to_version({table}, 2); CALL expire_versions({table}, 1)""")
    assert cluster.query(f"SELECT n FROM {table} ORDER BY n") == [(1,), (2,)]


def test_read_committed_sees_its_own_rollback(cluster, table):
    with cluster.connect() as session:
        results = session.execute(f"CALL rollback_to_version({table}, 1); TABLE {table}")
        assert results.nextset() and results.fetchall() == [(1,)]


@pytest.mark.parametrize("moment", ["timestamp '{}'", "'{}'::timestamp + interval '0 s'", "'{}'", "'now'", "('now')"])
def test_a_view_of_a_written_time_shows_everyone_the_same_version(cluster, table, moment):
    moment = moment.format(cluster.value("SELECT localtimestamp"))
    cluster.query(f"CREATE VIEW {table}_then AS SELECT sum(n) FROM {table} FOR TIMESTAMP AS OF {moment}")
    assert cluster.value(f"TABLE {table}_then") == 3
    cluster.query(f"INSERT INTO {table} VALUES (3)")
    for zone in "UTC", "America/New_York", "Asia/Tokyo":
        with cluster.connect(options=f"-c TimeZone={zone}") as reader:
            assert reader.execute(f"TABLE {table}_then").fetchall() == [(3,)]
