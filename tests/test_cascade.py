"""What DROP ... CASCADE does to views."""
import pytest
from harness.clients import new_user
from test_stored_sql import run  # noqa: F401


def relations(run):  # noqa: F811
    return [name for name, in run("SELECT relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace WHERE nspname = current_schema() ORDER BY 1")]


@pytest.mark.parametrize("script, left", [
    (["DROP TABLE t CASCADE"], ""), (["DROP VIEW v CASCADE"], "t"), (["DROP MATERIALIZED VIEW m CASCADE"], "tv"), (["DROP TABLE t"], "mvw"),
    (["BEGIN", "DROP TABLE t CASCADE", "COMMIT"], ""), (["BEGIN", "DROP TABLE t CASCADE", "ROLLBACK"], "mtvw"),
    (["BEGIN", "SAVEPOINT s", "DROP TABLE t CASCADE", "ROLLBACK TO s", "DROP TABLE t", "COMMIT"], "mvw"),
    (["DROP TABLE t CASCADE; CREATE VIEW v AS SELECT 1"], "v"),
    (["DROP TABLE t CASCADE; CREATE TABLE t (n int)"], "mtvw"),
    (["DROP TABLE t CASCADE; CREATE TABLE t (n int); CREATE VIEW v AS TABLE t; CREATE MATERIALIZED VIEW m AS TABLE v"], "mtvw")])
def test_cascade_drops_the_views_that_are_left_without_their_source(run, script, left):  # noqa: F811
    run("CREATE TABLE t (n int)", "CREATE VIEW v AS TABLE t", "CREATE MATERIALIZED VIEW m AS TABLE v", "CREATE VIEW w AS TABLE m", *script)
    assert relations(run) == list(left)


def test_cascade_spares_the_views_that_do_not_read_the_table(run):  # noqa: F811
    run("CREATE TABLE t (n int)", "CREATE VIEW a AS WITH t AS (SELECT 1) TABLE t", "CREATE VIEW b AS TABLE t", "CREATE VIEW c AS TABLE b",
        "CREATE OR REPLACE VIEW b AS SELECT 1 AS n", "DROP TABLE t CASCADE")
    assert relations(run) == ["a", "b", "c"]


def test_cascade_reaches_other_schemas_but_not_views_that_the_user_may_not_drop(start_cluster):
    cluster = start_cluster(workers=1)
    login = new_user(cluster, "none")
    cluster.query(f"CREATE SCHEMA s; ALTER SCHEMA s OWNER TO {login[0]}; GRANT CREATE ON SCHEMA public TO {login[0]}")
    with cluster.connect(*login) as owner:
        owner.execute("CREATE TABLE s.t (n int); CREATE VIEW own AS TABLE s.t")
        cluster.query(f"CREATE VIEW other AS TABLE s.t; GRANT SELECT ON other TO {login[0]}")
        owner.execute("DROP SCHEMA s CASCADE")
    assert cluster.query("SELECT viewname FROM pg_views WHERE schemaname = 'public'") == [("other",)]
