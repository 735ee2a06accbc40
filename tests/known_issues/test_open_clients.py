"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import pytest
from contextlib import suppress

import psycopg


@pytest.mark.xfail(strict=True, reason="cl2 in journal/open-bugs.md")
def test_cl2_a_held_cursor_that_fails_keeps_its_transaction_from_committing(start_cluster):
    cluster = start_cluster(workers=1)

    def rows_after(first):
        with cluster.connect() as connection:
            connection.execute(f"CREATE OR REPLACE TABLE t AS SELECT {first} AS a")
            with suppress(psycopg.errors.DivisionByZero, psycopg.errors.FeatureNotSupported):
                for sql in "BEGIN", "INSERT INTO t VALUES (5)", "DECLARE c CURSOR WITH HOLD FOR SELECT 1 / a FROM t", "COMMIT":
                    connection.execute(sql)
        return cluster.value("SELECT count(*) FROM t")

    assert rows_after(1) == 2
    assert rows_after(0) == 1
