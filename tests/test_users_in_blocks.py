"""A block's changes to users take effect at its COMMIT, and not before."""
import psycopg
import pytest
from harness.clients import new_user
from psycopg import errors


def test_a_user_is_dropped_only_by_the_commit(cluster):
    name, password = new_user(cluster, "read")
    with cluster.connect() as admin, cluster.connect(name, password) as user:
        admin.execute(f"BEGIN; ALTER USER {name} PASSWORD 'other'; DROP USER {name}")
        user.execute("SELECT 1")
        admin.execute("ROLLBACK")
        cluster.connect(name, password).close()
        admin.execute(f"BEGIN; DROP USER {name}; COMMIT")
        with pytest.raises(psycopg.OperationalError):
            user.execute("SELECT 1")


def test_a_session_outlasts_its_own_new_password(cluster):
    name, password = new_user(cluster, "read")
    with cluster.connect(name, password) as user:
        user.execute(f"BEGIN; ALTER USER {name} PASSWORD 'undone'; ROLLBACK; SELECT 1")
        user.execute(f"BEGIN; ALTER USER {name} PASSWORD 'second'; SELECT 1; ALTER USER {name} PASSWORD 'third'; COMMIT; SELECT 1")
    cluster.connect(name, "third").close()


def test_a_change_does_not_commit_once_its_author_no_longer_administers(cluster):
    name, password = new_user(cluster, "administer")
    with cluster.connect(name, password) as user:
        user.execute(f"BEGIN; ALTER USER {name} ROLE administer; CREATE USER {name}_friend")
        cluster.query(f"ALTER USER {name} ROLE read")
        with pytest.raises(errors.InsufficientPrivilege):
            user.execute("COMMIT")
    assert cluster.query(f"SELECT user_name, role FROM system.users WHERE user_name LIKE '{name}%'") == [(name, "read")]


@pytest.mark.parametrize("change", ["ALTER USER {} ROLE administer", "ALTER USER {} PASSWORD 'known to the first'", "GRANT admin TO {}", "DROP USER IF EXISTS {}"])
def test_a_change_spares_a_user_who_has_taken_the_name_meanwhile(cluster, change):
    name, _ = new_user(cluster, "read")
    with cluster.connect() as admin:
        admin.execute(f"BEGIN; {change.format(name)}")
        cluster.query(f"DROP USER {name}; CREATE USER {name} PASSWORD 'second' ROLE none")
        with pytest.raises(errors.SerializationFailure):
            admin.execute("COMMIT")
    with cluster.connect(name, "second") as user, pytest.raises(errors.InsufficientPrivilege):
        user.execute(f"CREATE SCHEMA {name}")
