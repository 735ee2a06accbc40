"""What is left of bugs that were partly fixed. Each test asserts what should hold."""
from contextlib import suppress

import psycopg
import pytest
from lake.proxy import is_commit
from test_attached_names import DROP, error_of, is_drop
from test_exports import place  # noqa: F401
from test_old_clusters import unpack  # noqa: F401
from test_rebuilds_from_versions import let_time_pass, refill, table, transaction_before  # noqa: F401


def is_open(bug, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"{bug} in journal/open-bugs.md")


@is_open("n1b", raises=psycopg.errors.UndefinedTable)
def test_a_late_drop_of_a_table_that_could_not_be_loaded_spares_one_that_was_renamed_to_its_name(lake):
    held = []
    lake.cluster.query("CREATE TABLE lake.sales.t AS SELECT 1 AS n")
    lake.cluster.query("CREATE TABLE lake.sales.u AS SELECT 2 AS n")
    lake.catalog.always(lambda request: request.method == "GET" and "/tables/t" in request.path, lambda _: (503, {}, b"{}"))
    lake.catalog.once(is_drop, lambda request: held.append(request) or (504, {}, b"{}"))
    assert error_of(lake.cluster, DROP) and held
    lake.catalog.rules.clear()
    assert not error_of(lake.cluster, DROP)
    name = "lake.sales.u" if error_of(lake.cluster, "ALTER TABLE lake.sales.u RENAME TO t") else "lake.sales.t"
    assert not error_of(lake.cluster, f"INSERT INTO {name} VALUES (3)")
    held[0].forward()
    assert lake.our_numbers(name) == [2, 3]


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
