"""A change of rights holds for the object that it was meant for, whatever happens to that object's name meanwhile."""
from contextlib import closing

import psycopg
import pytest
from harness.clients import new_user
from test_attached_names import RENAME, may_read


@pytest.mark.parametrize("target", ["lake.sales.t", "ALL TABLES IN SCHEMA lake.sales"])
def test_a_revocation_does_not_commit_once_its_table_has_been_renamed(lake, target):
    lake.make([1])
    user = new_user(lake.cluster, "none")
    lake.cluster.query(f"GRANT SELECT ON lake.sales.t TO {user[0]}")
    with closing(lake.cluster.connect()) as connection:
        connection.execute(f"BEGIN; REVOKE SELECT ON {target} FROM {user[0]}")
        lake.cluster.query(RENAME)
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
        connection.execute(f"REVOKE SELECT ON lake.sales.u FROM {user[0]}")
    assert not may_read(lake, user, "u")
