"""An id stands for one job."""
from contextlib import suppress

import psycopg
import pytest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a repeated submission is known only by its user and text")
def test_the_same_text_for_another_schemas_table_does_not_succeed_without_running(start_cluster):
    with start_cluster(workers=1).connect() as connection:
        for schema in "a", "b":
            connection.execute(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.t (n int); SET search_path = {schema}")
            with suppress(psycopg.errors.DuplicateTable):
                connection.execute("SUBMIT JOB 'j' AS INSERT INTO t SELECT 1")
                connection.execute("WAIT FOR JOB 'j'")
                assert connection.execute("TABLE t").fetchall() == [(1,)], schema
