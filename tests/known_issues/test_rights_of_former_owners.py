"""Rights that outlast what they came from."""
import pytest
from harness.clients import new_user
from psycopg import errors


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a view trusts whoever owned its list when it was created")
def test_a_list_that_was_taken_from_its_owner_is_no_longer_theirs_to_replace(start_cluster):
    cluster = start_cluster(workers=1)
    login = new_user(cluster, "none")
    cluster.query(f"""CREATE TABLE t AS SELECT * FROM (VALUES (1), (2)) AS v(n); CREATE TABLE allowed AS SELECT 1 AS n;
                      ALTER TABLE allowed OWNER TO {login[0]}; CREATE VIEW v AS SELECT n FROM t JOIN allowed USING (n);
                      GRANT SELECT ON v TO {login[0]}; GRANT CREATE, ALTER ON SCHEMA public TO {login[0]};
                      ALTER TABLE allowed OWNER TO admin""")
    with cluster.connect(*login) as connection:
        connection.execute("CREATE OR REPLACE TABLE allowed AS SELECT 2 AS n")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute("TABLE v")
