"""What is left of bugs that were partly fixed. Each test asserts what should hold."""
from contextlib import suppress

import psycopg
import pytest
from lake.proxy import is_commit
from test_exports import place  # noqa: F401
from test_old_clusters import unpack  # noqa: F401
from test_rebuilds_from_versions import let_time_pass, refill, table, transaction_before  # noqa: F401


def is_open(bug, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"{bug} in journal/open-bugs.md")


@is_open("n1c")
@pytest.mark.parametrize("repair", [
    "UPDATE {0} a SET n = o.n FROM {0} FOR TIMESTAMP AS OF now() o",
    "MERGE INTO {0} a USING {0} FOR TIMESTAMP AS OF now() o ON true WHEN MATCHED THEN UPDATE SET n = o.n"], ids=["update", "merge"])
def test_a_repair_keeps_a_concurrent_update(table, repair):  # noqa: F811
    with transaction_before(table, "UPDATE {} SET n = 5") as run, suppress(psycopg.errors.SerializationFailure):
        run(repair + "; COMMIT")
    assert table.numbers() == [5]


@is_open("n1c")
def test_a_refill_brings_back_no_row_if_all_were_deleted_meanwhile(table):  # noqa: F811
    with transaction_before(table, "DELETE FROM {}") as run, suppress(psycopg.Error):
        run("DELETE FROM {0}; " + refill() + "; COMMIT")
    assert table.numbers() == []


@is_open("m1c")
def test_a_rebuild_keeps_an_attached_commit_that_was_under_way_as_it_began(lake):
    def begin(_):
        let_time_pass(lake.cluster)
        connection.execute("BEGIN")

    lake.make([1])
    with lake.cluster.connect() as connection, suppress(psycopg.errors.SerializationFailure):
        lake.catalog.once(is_commit, begin)
        lake.cluster.query("INSERT INTO lake.sales.t VALUES (2)")
        connection.execute("INSERT OVERWRITE lake.sales.t SELECT * FROM lake.sales.t FOR VERSION AS OF 1")
    assert lake.our_numbers() == [1, 2]


@is_open("j1g", psycopg.errors.FeatureNotSupported)
def test_an_attached_tables_partition_column_frees_its_name(lake):
    lake.cluster.query("CREATE TABLE lake.sales.t (n int, region text) PARTITION BY (region)")
    lake.cluster.query("ALTER TABLE lake.sales.t RENAME region TO old_region")
    lake.cluster.query("ALTER TABLE lake.sales.t ADD region text")
