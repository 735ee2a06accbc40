"""Open bugs of rebuilds and of grants on attached tables. Each test asserts what should hold."""
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress

import psycopg
import pytest
from harness.clients import new_user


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
