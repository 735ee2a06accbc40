"""Open bugs of rebuilds and of grants on attached tables. Each test asserts what should hold."""
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import psycopg
import pytest
from harness.clients import new_user


def rebuild_beside_a_write(cluster, table, rebuild):
    cluster.query(f"CREATE TABLE {table} AS SELECT 1 AS n")
    time.sleep(0.05)
    with closing(cluster.connect()) as connection, suppress(psycopg.Error):
        connection.execute("BEGIN")
        time.sleep(0.05)
        cluster.query(f"INSERT INTO {table} VALUES (2)")
        connection.execute(f"{rebuild.format(table)} SELECT * FROM {table} FOR TIMESTAMP AS OF now(); COMMIT")
    return cluster.query(f"SELECT n FROM {table} ORDER BY n")


@pytest.mark.xfail(strict=True, reason="k8a in journal/open-bugs.md")
@pytest.mark.parametrize("condition", ["WHERE true"])
def test_k8a_a_rebuild_that_deletes_every_row_first_loses_none(start_cluster, condition):
    assert rebuild_beside_a_write(start_cluster(workers=1), "t", f"DELETE FROM t {condition}; INSERT INTO t") == [(1,), (2,)]


@pytest.mark.xfail(strict=True, reason="k8b in journal/open-bugs.md")
@pytest.mark.parametrize("rebuild", ["TRUNCATE {0}; INSERT INTO {0}"])
def test_k8b_a_rebuild_leaves_no_attached_table_empty(lake, rebuild):
    assert (1,) in rebuild_beside_a_write(lake.cluster, "lake.sales.t", rebuild)


@pytest.mark.xfail(strict=False, reason="k8c in journal/open-bugs.md")
@pytest.mark.parametrize("renamers", [3])
def test_k8c_a_revoke_on_all_tables_ends_while_tables_are_renamed(lake, renamers):
    user, is_over = new_user(lake.cluster, "none")[0], threading.Event()

    def rename(number):
        with closing(lake.cluster.connect()) as connection:
            while not is_over.is_set():
                for old, new in "ab", "ba":
                    connection.execute(f"ALTER TABLE lake.sales.{old}{number} RENAME TO {new}{number}")

    for number in range(3):
        lake.cluster.query(f"CREATE TABLE lake.sales.a{number} (n int)")
    with ThreadPoolExecutor(3) as threads, closing(lake.cluster.connect()) as connection:
        threads.map(rename, range(renamers))
        try:
            time.sleep(1)
            connection.execute("SET statement_timeout = '8s'")
            for _ in range(8):
                connection.execute(f"REVOKE SELECT ON ALL TABLES IN SCHEMA lake.sales FROM {user}")
        finally:
            is_over.set()


@pytest.mark.xfail(strict=True, reason="k8d in journal/open-bugs.md")
@pytest.mark.parametrize("target", ["ALL TABLES IN SCHEMA lake.sales"])
def test_k8d_a_transaction_may_grant_and_then_drop(lake, target):
    user = new_user(lake.cluster, "none")[0]
    for table in "t", "old":
        lake.cluster.query(f"CREATE TABLE lake.sales.{table} (n int)")
    with closing(lake.cluster.connect()) as connection:
        for statement in "BEGIN", f"GRANT SELECT ON {target} TO {user}", "DROP TABLE lake.sales.old", "COMMIT":
            connection.execute(statement)
