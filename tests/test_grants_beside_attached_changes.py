"""Grants on attached tables, while those are renamed and dropped."""
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import psycopg
import pytest
from harness import wait_until
from harness.clients import new_user
from test_attached_names import may_read


def test_a_revoke_on_all_tables_ends_while_tables_are_renamed(lake):
    user, is_over, renamed, listings = new_user(lake.cluster, "none")[0], threading.Event(), threading.Condition(), []
    renamers = set()

    def rename(number):
        with closing(lake.cluster.connect()) as connection:
            while not is_over.is_set():
                for old, new in "ab", "ba":
                    connection.execute(f"ALTER TABLE lake.sales.{old}{number} RENAME TO {new}{number}")
                    with renamed:
                        renamers.add(number)
                        renamed.notify_all()

    def outdate(request):
        """Lets a rename end during each listing, unless they are held back."""
        listings.append(request)
        if len(listings) > 3:
            is_over.set()
        with renamed:
            for _ in range(4):
                renamed.wait(0.5)

    for number in range(3):
        lake.cluster.query(f"CREATE TABLE lake.sales.a{number} (n int)")
    lake.catalog.always(lambda request: request.path.split("?")[0].endswith("/tables"), outdate)
    with ThreadPoolExecutor(3) as threads:
        results = threads.map(rename, range(3))
        try:
            wait_until(lambda: len(renamers) == 3, "each table to be renamed")
            lake.cluster.query(f"REVOKE SELECT ON ALL TABLES IN SCHEMA lake.sales FROM {user}; ROLLBACK")
        finally:
            is_over.set()
        list(results)
    assert 2 <= len(listings) <= 3


@pytest.mark.parametrize("kind", ["TABLE", "VIEW"])
def test_a_grant_goes_with_what_its_transaction_drops(lake, kind):
    owner, reader = new_user(lake.cluster, "none"), new_user(lake.cluster, "none")
    lake.cluster.query(f"GRANT CREATE ON SCHEMA lake.sales TO {owner[0]}")
    create = f"CREATE {kind} lake.sales.old AS SELECT 1 AS n"
    with closing(lake.cluster.connect(*owner)) as connection:
        for statement in ("CREATE TABLE lake.sales.t AS SELECT 1 AS n", create, "BEGIN",
                          f"GRANT SELECT ON ALL TABLES IN SCHEMA lake.sales TO {reader[0]}",
                          f"DROP {kind} lake.sales.old", create, "COMMIT"):
            connection.execute(statement)
    assert may_read(lake, reader, "t") and may_read(lake, owner, "old") and not may_read(lake, reader, "old")


@pytest.mark.parametrize("grant", ["GRANT SELECT ON lake.sales.t TO", "GRANT SELECT ON ALL TABLES IN SCHEMA lake.sales TO",
                                   "ALTER TABLE lake.sales.t OWNER TO"])
@pytest.mark.parametrize("free", [
    lambda lake: lake.cluster.query("DROP TABLE lake.sales.t"), lambda lake: lake.theirs.drop_table("sales.t"),
    lambda lake: lake.cluster.query("ALTER TABLE lake.sales.t RENAME TO u")], ids=["our drop", "their drop", "our rename"])
def test_a_pending_grant_does_not_reach_the_next_table_of_that_name(lake, grant, free):
    lake.make([1])
    user = new_user(lake.cluster, "none")
    with closing(lake.cluster.connect()) as connection:
        connection.execute(f"BEGIN; {grant} {user[0]}")
        free(lake)
        lake.make([7])
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
        assert not may_read(lake, user, "t")
        connection.execute(f"BEGIN; {grant} {user[0]}; COMMIT")
    assert may_read(lake, user, "t")


def test_a_grant_fails_if_its_table_is_dropped_after_the_commit_has_found_it(lake):
    lake.make([1])
    user = new_user(lake.cluster, "none")

    def answer_and_replace(request):
        answer = request.forward()
        lake.cluster.query("DROP TABLE lake.sales.t")
        lake.make([7])
        return answer

    with closing(lake.cluster.connect()) as connection:
        connection.execute(f"BEGIN; GRANT SELECT ON lake.sales.t TO {user[0]}")
        lake.catalog.once(lambda request: request.path.endswith("/tables/t"), answer_and_replace)
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("COMMIT")
    assert lake.our_numbers() == [7] and not may_read(lake, user, "t")
