"""Crossdock reads what Spark writes. `HISTORIES=0:200 scripts/test tests/test_spark.py -k histories` tries many more."""
import datetime
import os
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from harness.clients import flight
from lake.catalogs import Warehouse
from lake.histories import History
from lake.metadata import check_kept, state_of
from lake.spark import attach, attach_crossdock, delete_by_equality, java_table, start_spark
from test_bucketed_joins import IN_PLACE, plan_of, small_tasks
from test_clocks import with_a_table_dated_tomorrow
from test_iceberg import catalog_of, rows_of

SEEDS = range(*map(int, os.environ.get("HISTORIES", "0:4").split(":")))
HISTORIES_AT_ONCE = 4


@pytest.fixture(scope="session")
def spark(tmp_path_factory):
    session = start_spark(tmp_path_factory.mktemp("spark"))
    yield session
    session.stop()


@pytest.mark.timeout(600 + 60 * len(SEEDS))
@pytest.mark.long
def test_random_histories_are_read_as_spark_reads_them_at_every_snapshot(spark, start_cluster, seaweedfs):
    cluster, warehouse = start_cluster(), Warehouse(seaweedfs)
    warehouse.attach(cluster, "theirs")
    cluster.query("CREATE SCHEMA theirs.public")
    catalogs = {"crossdock": attach_crossdock(spark, cluster), "theirs": attach(spark, warehouse.properties)}

    def try_history(seed):
        # Odd seeds use format version 3, so both catalogs get both versions.
        catalog = list(catalogs)[seed // 2 % 2]
        history = History(spark, catalogs[catalog], f"public.history_{seed}", seed).unfold()
        with flight(cluster) as connection, connection.cursor() as cursor:
            snapshots = history.check(lambda sql: cursor.execute(sql).fetch_arrow_table(), f"{catalog}.{history.name}")
        print(f"history {seed}: {snapshots} snapshots", *sorted(history.delete_kinds()), *(line for line in history.log if "refused" in line))
        return history.delete_kinds()

    with ThreadPoolExecutor(HISTORIES_AT_ONCE) as threads:
        assert set().union(*threads.map(try_history, SEEDS)) == {"positions", "vectors", "equality"}


def test_sparks_bucketed_tables_are_joined_in_place(spark, start_cluster):
    cluster = start_cluster(workers=2, cores=1)
    schema = f"{attach_crossdock(spark, cluster)}.public"
    events = "SELECT id AS n, CASE WHEN id % 4 = 0 THEN 7 WHEN id % 97 <> 0 THEN id % 5000 END AS k FROM range({}, {})"
    spark.sql(f"CREATE TABLE {schema}.events USING iceberg TBLPROPERTIES ('write.delete.mode' = 'merge-on-read') AS {events.format(0, 3000)}")
    spark.sql(f"ALTER TABLE {schema}.events ADD PARTITION FIELD bucket(16, k)")
    spark.sql(f"INSERT INTO {schema}.events {events.format(3000, 40_000)}")
    spark.sql(f"DELETE FROM {schema}.events WHERE n % 11 = 0")
    spark.sql(f"CREATE TABLE {schema}.orders USING iceberg PARTITIONED BY (bucket(8, k)) AS SELECT int(id) AS k FROM range(3, 4000)")
    beside = java_table(spark, f"{schema}.orders").newScan().planFiles().iterator().next().file()
    delete_by_equality(spark, f"{schema}.orders", ["k"], [(key,) for key in range(100)], beside)
    connection = small_tasks(cluster)
    for kind in "INNER", "LEFT", "RIGHT":
        sql = f"SELECT count(*), count(o.k), sum(e.n), sum(o.k) FROM {{0}}.events e {kind} JOIN {{0}}.orders o ON e.k = o.k"
        assert connection.execute(sql.format("public")).fetchall() == [tuple(spark.sql(sql.format(schema)).first())]
        assert IN_PLACE in plan_of(connection, "ANALYZE " + sql.format("public"))


def test_spark_creates_expires_and_branches_in_our_catalog(spark, start_cluster):
    cluster = start_cluster()
    catalog = attach_crossdock(spark, cluster)
    spark.sql(f"CREATE TABLE {catalog}.public.t USING iceberg PARTITIONED BY (k) AS SELECT id, id % 3 AS k FROM range(100)")
    spark.sql(f"ALTER TABLE {catalog}.public.t CREATE BRANCH work")
    spark.sql(f"INSERT INTO {catalog}.public.t.branch_work VALUES (100, 0)")
    for edge in [10, 20]:
        spark.sql(f"DELETE FROM {catalog}.public.t WHERE id < {edge}")
    spark.sql(f"ALTER TABLE {catalog}.public.t ADD COLUMN later int")
    spark.sql(f"CALL {catalog}.system.expire_snapshots('public.t', timestamp'2099-01-01', 1)").collect()
    assert cluster.value("SELECT count(*) FROM system.table_versions") == 2
    assert cluster.value("SELECT count(*) FROM t") == 80
    assert cluster.query("SELECT count(*), count(later) FROM t FOR VERSION AS OF 'work'") == [(101, 0)]


def test_spark_can_write_after_a_coordinator_whose_clock_was_ahead(spark, start_cluster, tmp_path):
    cluster = with_a_table_dated_tomorrow(start_cluster, tmp_path)
    table = f"{attach_crossdock(spark, cluster)}.public.t"
    for statement in "INSERT INTO {} VALUES (4)", "ALTER TABLE {} ADD COLUMN note string", "DELETE FROM {} WHERE n = 1":
        spark.sql(statement.format(table))
    cluster.query("CALL expire_versions(t, 1)")
    assert cluster.value("SELECT count(*) FROM system.table_versions") == 1
    assert cluster.query("SELECT sum(n), count(note) FROM t") == [(8, 0)]


@pytest.mark.parametrize("version", [1, 3])
def test_spark_reads_what_we_append_in_other_format_versions(spark, start_cluster, version):
    cluster = start_cluster(workers=1)
    table = f"{attach_crossdock(spark, cluster)}.public.t"
    spark.sql(f"CREATE TABLE {table} USING iceberg TBLPROPERTIES ('format-version'='{version}') AS SELECT 0 AS id, struct(1 AS a) AS s")
    cluster.query("INSERT INTO t SELECT 1, s FROM t")
    spark.sql(f"ALTER TABLE {table} RENAME COLUMN s.a TO b")
    spark.sql(f"INSERT INTO {table} VALUES (2, struct(1))")
    assert sorted(map(tuple, spark.sql(f"SELECT id, s.b FROM {table}").collect())) == [(0, 1), (1, 1), (2, 1)]
    if version == 3:
        assert sorted(map(tuple, spark.sql(f"SELECT id, _row_id FROM {table}").collect())) == [(0, 0), (1, 1), (2, 2)]
        iceberg = spark._jvm.org.apache.iceberg
        java_table(spark, table).updateSchema().addColumn("note", iceberg.types.Types.StringType.get(), iceberg.expressions.Expressions.lit("it's")).commit()
        cluster.query("INSERT INTO t (id) VALUES (3)")
        assert cluster.query("SELECT note, count(*) FROM t GROUP BY 1") == [("it's", 4)]


@pytest.mark.parametrize("version", [2, 3])
def test_spark_and_we_take_turns_at_deleting_from_the_same_files(spark, start_cluster, version, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = start_cluster(workers=1)
    table = f"{attach_crossdock(spark, cluster)}.public.t"
    spark.sql(f"""CREATE TABLE {table} USING iceberg PARTITIONED BY (part)
                  TBLPROPERTIES ('format-version'='{version}', 'write.delete.mode'='merge-on-read')
                  AS SELECT id, id % 2 AS part, 0 AS n FROM range(200)""")
    theirs = lambda columns="*": sorted(map(tuple, spark.sql(f"SELECT {columns} FROM {table}").collect()))
    lineage = "id, _row_id, _last_updated_sequence_number" if version == 3 else "id"
    untouched = lambda: [row for row in theirs(lineage) if 100 <= row[0] < 200]
    before = untouched()
    for is_ours, change, count in [
        (True, "DELETE FROM {} WHERE id IN (0, 1)", 198),
        (False, "DELETE FROM {} WHERE id IN (2, 3)", 196),
        (True, "UPDATE {} SET n = 1 WHERE id = 4", 196),
        (False, "DELETE FROM {} WHERE id = 5", 195),
        *[(True, f"INSERT INTO {{}} VALUES ({200 + number}, 0, 0)", 196 + number) for number in range(8)],
        (True, "UPDATE {} SET n = 2 WHERE part = 0 AND id < 100", 203),
        (True, "OPTIMIZE {}", 203),
        (True, "OPTIMIZE {} ORDER BY id DESC", 203),
    ]:
        cluster.query(change.format("t")) if is_ours else spark.sql(change.format(table))
        if not change.startswith("INSERT"):
            ours = cluster.query("SELECT * FROM t ORDER BY id")
            assert len(ours) == count and ours == theirs() == rows_of(catalog_of(cluster).load_table("public.t"))
            assert untouched() == before
            formats = [row[0] for row in spark.sql(f"SELECT file_format FROM {table}.delete_files").collect()]
            assert formats == ["PUFFIN" if version == 3 else "PARQUET"] * (0 if "OPTIMIZE" in change else 1 if count == 203 else 2)


def test_spark_reads_a_loaded_file_as_we_do_whatever_its_types(spark, cluster, tmp_path):
    moments = {unit: pa.array([datetime.datetime(2024, 5, 6, 7, 8, 9)], pa.timestamp(unit)) for unit in ["ms", "us", "ns"]}
    pq.write_table(pa.table(moments | {"unsigned": pa.array([2**32 - 1], pa.uint32())}), tmp_path / "a.parquet")
    cluster.load("loaded_for_spark", tmp_path / "a.parquet")
    query = "SELECT cast(ms AS string), cast(us AS string), cast(ns AS string) FROM {}public.loaded_for_spark WHERE unsigned > 100"
    theirs = spark.sql(query.format(attach_crossdock(spark, cluster) + ".")).collect()
    assert list(map(tuple, theirs)) == cluster.query(query.format("")) == [("2024-05-06 07:08:09",) * 3]
    cluster.query("DROP TABLE loaded_for_spark")


@pytest.mark.parametrize("version", [1, 2, 3])
def test_what_we_do_not_mean_to_change_comes_out_as_spark_wrote_it(spark, start_cluster, version, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = start_cluster(workers=1)
    table = f"{attach_crossdock(spark, cluster)}.public.t"
    spark.sql(f"""CREATE TABLE {table} (id int, `sales region` string, price decimal(9, 2), at timestamp) USING iceberg
                  PARTITIONED BY (`sales region`, price, hours(at)) TBLPROPERTIES ('format-version'='{version}')""")
    spark.sql(f"ALTER TABLE {table} WRITE ORDERED BY id")
    spark.sql(f"INSERT INTO {table} SELECT id, IF(id > 1, 'north', NULL), id - 2.5, timestamp '2026-01-01 12:00:00' FROM range(4)")
    spark.sql(f"ALTER TABLE {table} CREATE TAG audited RETAIN 900 DAYS")
    state = lambda: state_of(catalog_of(cluster).load_table("public.t"), cluster=cluster)
    before = state()
    for change in ["ALTER TABLE t ADD COLUMN note text", "INSERT INTO t SELECT * FROM t WHERE id = 2", "DELETE FROM t WHERE id = 0"][:2 + (version == 2)]:
        cluster.query(change)
        check_kept(before, before := state())
    spark.sql(f"REFRESH TABLE {table}")
    if version == 1:
        spark.sql(f"ALTER TABLE {table} SET TBLPROPERTIES ('format-version'='2')")
        before = state()
        cluster.query("DELETE FROM t WHERE id = 0")
        check_kept(before, state())
        spark.sql(f"REFRESH TABLE {table}")
        spark.sql(f"DELETE FROM {table} WHERE id = 1")
    found = spark.sql(f"SELECT id FROM {table} WHERE `sales region` = 'north' AND price = -0.5 AND at > timestamp '2026-01-01 00:00:00'")
    assert [row.id for row in found.collect()] == [2, 2]
    assert spark.sql(f"SELECT * FROM {table} VERSION AS OF 'audited'").count() == 4


def test_spark_reads_a_folders_column_of_a_loaded_file_that_has_field_ids(spark, cluster, tmp_path):
    (tmp_path / "day=7").mkdir()
    schema = pa.schema([pa.field("id", pa.int64(), metadata={"PARQUET:field_id": "1"})])
    pq.write_table(pa.table({"id": [1]}, schema), tmp_path / "day=7/a.parquet")
    cluster.load("widened_for_spark", tmp_path)
    assert list(map(tuple, spark.table(f"{attach_crossdock(spark, cluster)}.public.widened_for_spark").collect())) == [(1, 7)]
    cluster.query("DROP TABLE widened_for_spark")


def change_together(spark, cluster, catalog, version):
    """Spark and Crossdock both change a table of the catalog `lake`, which Spark knows as `catalog`."""
    theirs, ours = f"{catalog}.sales.v{version}", f"lake.sales.v{version}"
    spark.sql(f"""CREATE TABLE {theirs} USING iceberg PARTITIONED BY (k) TBLPROPERTIES ('format-version' = '{version}',
                  'write.update.mode' = 'merge-on-read') AS SELECT id, id % 2 AS k, 0 AS n FROM range(100)""")

    def add_in_spark(_):
        """Returns how much it has added. Spark does not run a statement again after a conflict."""
        try:
            spark.sql(f"UPDATE {theirs} SET n = n + 1 WHERE id = 1")
        except Exception as error:
            assert "ValidationException" in str(error) or "CommitFailedException" in str(error)
            return 0
        return 1

    with ThreadPoolExecutor(1) as threads:
        in_spark, total = threads.submit(lambda: sum(map(add_in_spark, range(3)))), 0
        while not in_spark.done():
            cluster.query(f"UPDATE {ours} SET n = n + 1 WHERE id = 1")
            total += 1
        total += in_spark.result() + add_in_spark(None)
    expected = {id: total if id == 1 else 0 for id in range(100)}
    for statement, changed in [
        (f"DELETE FROM {ours} WHERE id = 3", {3: None}),
        (f"""MERGE INTO {ours} t USING (VALUES (5), (101)) s(id) ON t.id = s.id
             WHEN MATCHED THEN UPDATE SET n = -1 WHEN NOT MATCHED THEN INSERT VALUES (s.id, 1, -2)""", {5: -1, 101: -2}),
        (f"INSERT OVERWRITE {ours} VALUES (0, 0, -3)", dict.fromkeys(range(2, 100, 2)) | {0: -3}),
        (f"ALTER TABLE {ours} ADD COLUMN note text", {}),
        (f"OPTIMIZE {ours}", {}),
    ]:
        cluster.query(statement)
        expected |= changed | {1: expected[1] + 1}
        assert add_in_spark(None) == 1
        rows = sorted((id, n) for id, n in expected.items() if n is not None)
        assert sorted(map(tuple, spark.sql(f"SELECT id, n FROM {theirs}").collect())) == rows, statement
        assert sorted(cluster.query(f"SELECT id, n FROM {ours}")) == rows, statement


@pytest.mark.long
@pytest.mark.timeout(600)
def test_spark_and_we_change_one_attached_table(spark, start_cluster, seaweedfs):
    cluster, warehouse = start_cluster(workers=1), Warehouse(seaweedfs)
    warehouse.attach(cluster)
    cluster.query("CREATE SCHEMA lake.sales")
    for version in 2, 3:
        change_together(spark, cluster, attach(spark, warehouse.properties), version)
