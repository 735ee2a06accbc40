"""A table that is rebuilt from one of its versions gives up no write that came after its transaction began."""
from contextlib import closing, nullcontext
from types import SimpleNamespace

import psycopg
import pytest
from harness import wait_until

REBUILDS = {
    "overwrite": "INSERT OVERWRITE {t} SELECT * FROM {t} FOR {version}",
    "drop": "CREATE TABLE copied AS SELECT * FROM {t} FOR {version}; DROP TABLE {t}",
    "truncate": "SELECT count(*) FROM {t}; CREATE TABLE copied AS SELECT * FROM {t} FOR {version}; TRUNCATE {t}",
}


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
        connection.execute("BEGIN; CREATE TABLE copied AS SELECT * FROM second.public.t")
        home.query("INSERT INTO t VALUES (2)")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute(ending)
    assert home.value("SELECT count(*) FROM t") == 2


@pytest.mark.parametrize("emptying", ["TRUNCATE {}", "DELETE FROM {}", "INSERT OVERWRITE {} VALUES (3)"])
def test_a_rebuild_that_empties_the_table_first_notices_a_write(table, emptying):
    rebuild = f"{emptying.format(table.name)}; INSERT INTO {table.name} SELECT * FROM {table.name} FOR TIMESTAMP AS OF now(); COMMIT"
    with closing(table.cluster.connect()) as connection:
        connection.execute("BEGIN")
        let_time_pass(table.cluster)
        table.cluster.query(f"INSERT INTO {table.name} VALUES (2)")
        with pytest.raises(psycopg.Error) as failure:
            connection.execute(rebuild)
    assert failure.value.sqlstate == ("40001" if table.name == "t" else "25001")
    if table.name != "t":
        version = failure.value.diag.message_hint.split(" FOR ")[1].rstrip(".")
        table.cluster.query(REBUILDS["overwrite"].format(t=table.name, version=version))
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
