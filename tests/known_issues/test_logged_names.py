"""Quoted names that the log should not keep."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from harness import wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its wait is logged as a finished query before the statement is bound")
def test_the_log_keeps_no_quoted_name_of_a_statement_that_waited_and_failed(start_cluster):
    def wait_for_query(pattern):
        wait_until(lambda: cluster.query(f"SELECT 1 FROM system.queries WHERE sql LIKE '{pattern}'"), "the query to be listed")

    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 'x' AS a")
    with ThreadPoolExecutor() as pool, cluster.connect() as first:
        try:
            pool.submit(first.execute, "UPDATE t SET a = (SELECT max(md5(n::text)) FROM generate_series(1, 100000000000) n)")
            wait_for_query("UPDATE%")
            second = pool.submit(cluster.query, 'DELETE FROM t WHERE a = "Private9"')
            wait_for_query("DELETE%")
        finally:
            first.cancel()
        with pytest.raises(psycopg.errors.UndefinedColumn):
            second.result()
    assert "Private9" not in cluster.coordinator.log()
