"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
from contextlib import closing

import psycopg
import pytest


@pytest.mark.xfail(strict=False, reason="t4e and t8c in journal/open-bugs.md")
@pytest.mark.parametrize("version, branch", [("TIMESTAMP AS OF now()", "main"), ("VERSION AS OF 'staging'", "staging")])
def test_a_write_after_the_version_that_was_copied_keeps_the_table(lake, version, branch):
    table = lake.make([1])
    table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "staging").commit()
    with closing(lake.cluster.connect()) as connection:
        connection.execute(f"BEGIN; CREATE TABLE copied AS SELECT * FROM lake.sales.t FOR {version}")
        lake.append([2], branch=branch)
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("DROP TABLE lake.sales.t; COMMIT")
