"""A table that is rebuilt from one of its versions gives up no write that came after its transaction began."""
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager, nullcontext
from types import SimpleNamespace

import psycopg
import pytest
from harness import wait_until
from harness.tap import cluster_behind_a_tap

REBUILDS = {
    "overwrite": "INSERT OVERWRITE {t} SELECT * FROM {t} FOR {version}",
    "drop": "CREATE TABLE copied AS SELECT * FROM {t} FOR {version}; DROP TABLE {t}",
    "truncate": "SELECT count(*) FROM {t}; CREATE TEMP TABLE copied AS SELECT * FROM {t} FOR {version}; TRUNCATE {t}",
}
DELETIONS = ["TRUNCATE {}", "DELETE FROM {}", "DELETE FROM {} WHERE true", "DELETE FROM {0} WHERE n = 1; DELETE FROM {0} WHERE n % 2 = 0"]


@pytest.fixture(params=["t", "lake.sales.t"])
def table(request, lake):
    """Its first version has one row, and is more than a millisecond old."""
    lake.cluster.query(f"CREATE TABLE {request.param} AS SELECT 1 AS n")
    let_time_pass(lake.cluster)
    return SimpleNamespace(name=request.param, cluster=lake.cluster, numbers=lambda: lake.our_numbers(request.param))


def let_time_pass(cluster):
    then = cluster.value("SELECT now()")
    wait_until(lambda: cluster.value(f"SELECT now() > timestamptz '{then}' + interval '3 ms'"), "the clock to move")


@pytest.mark.parametrize("version", ["TIMESTAMP AS OF now()", "TIMESTAMP AS OF now() - interval '1 ms'", "VERSION AS OF 1"])
@pytest.mark.parametrize("rebuild", REBUILDS)
def test_a_write_after_the_transaction_began_is_kept(table, rebuild, version):
    with closing(table.cluster.connect()) as connection:
        connection.execute("BEGIN")
        let_time_pass(table.cluster)
        table.cluster.query(f"INSERT INTO {table.name} VALUES (2)")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute(REBUILDS[rebuild].format(t=table.name, version=version) + "; COMMIT")
    assert table.numbers() == [1, 2]


def test_earlier_writes_and_its_own_are_given_up_beside_a_compaction(table):
    table.cluster.query(f"INSERT INTO {table.name} VALUES (2)")
    with closing(table.cluster.connect()) as connection:
        connection.execute("BEGIN")
        let_time_pass(table.cluster)
        table.cluster.query(f"OPTIMIZE {table.name}")
        connection.execute(f"INSERT INTO {table.name} VALUES (3)")
        connection.execute(REBUILDS["overwrite"].format(t=table.name, version="VERSION AS OF 1") + "; COMMIT")
    assert table.numbers() == [1]


@pytest.mark.parametrize("version, numbers", [("TIMESTAMP AS OF now()", [1, 2]), ("VERSION AS OF 1", [1])])
def test_a_statement_that_stands_alone_runs_again_after_the_write(lake, version, numbers):
    lake.make([1])
    lake.catalog.once(lambda request: request.path.endswith("/tables/t"), lambda _: lake.append([2]))
    lake.cluster.query(REBUILDS["overwrite"].format(t="lake.sales.t", version=version))
    assert not lake.catalog.rules and lake.their_numbers() == numbers


@pytest.mark.parametrize("ending", ["DROP TABLE first.public.t", "TRUNCATE first.public.t"])
def test_a_read_through_a_second_attachment_counts(start_cluster, ending):
    home, cluster = start_cluster(workers=1), start_cluster(workers=1)
    home.query("CREATE TABLE t AS SELECT 1 AS n")
    for name in "first", "second":
        cluster.query(f"CREATE CATALOG {name} '{home.http_url}/iceberg' WITH (user = 'admin', password = '{home.password}')")
    with closing(cluster.connect()) as connection:
        connection.execute("BEGIN; CREATE TEMP TABLE copied AS SELECT * FROM second.public.t")
        home.query("INSERT INTO t VALUES (2)")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute(ending)
    assert home.value("SELECT count(*) FROM t") == 2


@pytest.mark.parametrize("emptying", [*DELETIONS, "INSERT OVERWRITE {} VALUES (3)", "MERGE INTO {} USING (SELECT 1) s ON true WHEN MATCHED THEN DELETE"])
def test_a_rebuild_that_empties_the_table_first_notices_a_write(table, emptying):
    rebuild = f"{emptying.format(table.name)}; INSERT INTO {table.name} SELECT * FROM {table.name} FOR TIMESTAMP AS OF now(); COMMIT"
    with closing(table.cluster.connect()) as connection:
        connection.execute("BEGIN")
        let_time_pass(table.cluster)
        table.cluster.query(f"INSERT INTO {table.name} VALUES (2)")
        with pytest.raises(psycopg.Error) as failure:
            connection.execute(rebuild)
    assert failure.value.sqlstate == "40001"
    assert table.numbers() == [1, 2]
    let_time_pass(table.cluster)
    with closing(table.cluster.connect()) as connection:
        connection.execute("BEGIN")
        let_time_pass(table.cluster)
        connection.execute(rebuild)
    assert table.numbers()[:2] == [1, 2]


@pytest.mark.parametrize("is_concurrent", [False, True])
def test_a_compaction_does_not_move_the_date_of_a_change_of_columns(table, is_concurrent):
    table.cluster.query(f"INSERT INTO {table.name} VALUES (2)")
    with closing(table.cluster.connect()) as connection:
        steps = [lambda: table.cluster.query(f"ALTER TABLE {table.name} ADD m int"), lambda: connection.execute("BEGIN")]
        for step in reversed(steps) if is_concurrent else steps:
            step()
            let_time_pass(table.cluster)
        table.cluster.query(f"OPTIMIZE {table.name}")
        with pytest.raises(psycopg.errors.SerializationFailure) if is_concurrent else nullcontext():
            connection.execute(f"INSERT OVERWRITE {table.name} (n) SELECT n FROM {table.name} FOR VERSION AS OF 1; COMMIT")
    assert table.numbers() == ([1, 2] if is_concurrent else [1])


@contextmanager
def transaction_before(table, write):
    with closing(table.cluster.connect()) as connection:
        let_time_pass(table.cluster)
        connection.execute("BEGIN")
        let_time_pass(table.cluster)
        table.cluster.query(write.format(table.name))
        yield lambda sql: connection.execute(sql.format(table.name))


def refill(condition="true"):
    return "INSERT INTO {0} SELECT * FROM {0} FOR TIMESTAMP AS OF now() WHERE " + condition


def refused():
    return pytest.raises(psycopg.errors.SerializationFailure)


@pytest.mark.parametrize("deletion", [*DELETIONS, "DELETE FROM {} WHERE n > 1"])
def test_a_refill_that_is_refused_loses_no_row(lake, table, deletion):
    with transaction_before(table, "INSERT INTO {} VALUES (2)") as run:
        run(deletion)
        with refused():
            run(refill())
    assert table.numbers() == [1, 2]
    with transaction_before(table, "SELECT 1") as run:
        run("TRUNCATE {0}; " + refill() + "; COMMIT")
    assert table.numbers() == [1, 2]


@pytest.mark.parametrize("table", ["lake.sales.t"], indirect=True)
def test_a_refused_read_of_a_version_undoes_no_deletion(table):
    table.cluster.query("INSERT INTO lake.sales.t VALUES (3)")
    with transaction_before(table, "INSERT INTO {} VALUES (2)") as run:
        run("DELETE FROM {0} WHERE n = 1; DELETE FROM {0} WHERE n = 2; SAVEPOINT s")
        with refused():
            run("CREATE TEMP TABLE c AS SELECT * FROM {} FOR VERSION AS OF 1")
        run("ROLLBACK TO s")
        assert run("COMMIT").statusmessage == "COMMIT"
    assert table.numbers() == [3]


@pytest.mark.parametrize("table", ["lake.sales.t"], indirect=True)
@pytest.mark.parametrize("writer", ["itself", "another"])
def test_a_refill_that_is_refused_takes_no_later_write_with_it(lake, table, writer):
    with transaction_before(table, "INSERT INTO {} VALUES (2)") as run:
        run("TRUNCATE {}")
        (run if writer == "itself" else lake.cluster.query)("INSERT INTO lake.sales.t VALUES (3)")
        with refused():
            run(refill())
    assert table.numbers() == ([1, 2] if writer == "itself" else [1, 2, 3])


def test_a_refill_brings_back_no_row_that_was_deleted_meanwhile(lake, table):
    table.cluster.query(f"INSERT INTO {table.name} VALUES (2)")
    with transaction_before(table, "DELETE FROM {} WHERE n = 2") as run, refused():
        run("DELETE FROM {0} WHERE n > 0; " + refill())
    assert table.numbers() == [1]


@pytest.mark.parametrize("rebuild", ["CREATE TEMP TABLE copied AS SELECT * FROM {0} FOR TIMESTAMP AS OF now(); DELETE FROM {0}",
                                     "MERGE INTO {0} a USING {0} FOR TIMESTAMP AS OF now() b ON a.n = b.n WHEN NOT MATCHED BY SOURCE THEN DELETE",
                                     "DELETE FROM {0} WHERE n NOT IN (SELECT n FROM {0} FOR TIMESTAMP AS OF now())"])
def test_a_deletion_after_the_read_spares_a_write_that_the_version_lacks(table, rebuild):
    with transaction_before(table, "INSERT INTO {} VALUES (2)") as run, pytest.raises(psycopg.errors.SerializationFailure):
        run(rebuild)
    assert table.numbers() == [1, 2]


@pytest.mark.parametrize("move", ["UPDATE {} SET n = n", "OPTIMIZE {}"])
def test_a_concurrent_row_is_known_after_the_transaction_has_moved_it(table, move):
    with transaction_before(table, "INSERT INTO {} VALUES (2)") as run:
        run(move)
        with refused():
            run("DELETE FROM {0} WHERE n > 1; " + refill("n > 1"))


@pytest.mark.parametrize("table", ["t"], indirect=True)
def test_older_rows_of_a_busy_table_can_be_repaired(table):
    with transaction_before(table, "INSERT INTO {} VALUES (2)") as run:
        for later in 3, 4:
            run("DELETE FROM {0} WHERE n = 1; " + refill("n = 1"))
            table.cluster.query(f"INSERT INTO {table.name} VALUES ({later})")
        run("COMMIT")
    assert table.numbers() == [1, 2, 3, 4]


@pytest.mark.parametrize("table", ["t"], indirect=True)
def test_a_truncation_that_was_rolled_back_causes_no_conflict(table):
    with transaction_before(table, "INSERT INTO {} VALUES (2)") as run:
        run("INSERT INTO t VALUES (3); SAVEPOINT s; TRUNCATE t; ROLLBACK TO s; " + refill() + "; COMMIT")
    assert table.numbers() == [1, 1, 2, 3]


@pytest.mark.parametrize("write", ["INSERT INTO t VALUES (2)", "UPDATE t SET n = 3"])
def test_a_write_that_is_dated_before_the_transaction_and_lands_in_it_is_kept(start_cluster, seaweedfs, write):
    cluster, tap = cluster_behind_a_tap(start_cluster, seaweedfs)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    has_date, is_released = threading.Event(), threading.Event()

    def hold(request):
        if request.method == "PUT" and request.path.endswith("metadata.json"):
            has_date.set()
            is_released.wait(60)

    with closing(cluster.connect()) as connection, ThreadPoolExecutor(1) as threads:
        tap.rule = hold
        written = threads.submit(cluster.query, write)
        assert has_date.wait(60)
        let_time_pass(cluster)
        connection.execute("BEGIN")
        assert connection.execute("SELECT max(version) FROM system.table_versions WHERE table_name = 't'").fetchall() == [(1,)]
        is_released.set()
        written.result()
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("INSERT OVERWRITE t SELECT * FROM t FOR VERSION AS OF 1; COMMIT")
    assert cluster.value("SELECT sum(n) FROM t") == 3
