"""What the upgrade of a catalog makes of its views. `test_old_clusters.py` upgrades disks that earlier builds wrote."""
import json

import psycopg
import pyarrow as pa
import pytest
from harness import wait_until
from harness.clients import new_user
from harness.forgery import forge
from lake.files import answer, catalog_of, write


def store_old_views(cluster, views, format=1):
    """Leaves the coordinator stopped. The lists of rights of format 1 did not mark materialized views."""
    names = list(views)
    for first in range(0, len(names), 100):
        cluster.query(";".join(f"CREATE VIEW {name} AS SELECT 'placeholder' AS text" for name in names[first:first + 100]))
    cluster.coordinator.kill()
    path = cluster.stores[0].dir / "objects/catalog/root.json"
    root = json.loads(path.read_text())
    del root["crossdock-crc32"]
    root.pop("upgrade_from", None)
    root["format"] = format
    root["schemas"]["public"] |= {name: {"view": view} for name, view in views.items()}
    for _, acl in root["acls"]:
        acl.pop("is_materialized_view", None)
    path.write_text(json.dumps(root))


def store_as_an_earlier_version_did(cluster, view, query):
    store_old_views(cluster, {view: {"query": query}})
    cluster.restore()


def test_an_old_view_with_a_zoneless_time_fails_until_it_is_created_again(start_cluster):
    cluster = start_cluster(workers=1)
    query = "SELECT extract(hour FROM timestamptz '2024-07-01 12:00' AT TIME ZONE 'UTC')::int AS hour"
    store_old_views(cluster, {"old": {"query": query}, "above": {"query": "TABLE old"}})
    with pytest.raises(psycopg.errors.UndefinedObject, match="(?s)time zone was not recorded.*Create the view again"):
        cluster.restore().query("TABLE old")
    cluster.query(f"CREATE OR REPLACE VIEW old AS {query}")
    with cluster.connect(options="-c TimeZone=Asia/Tokyo") as tokyo:
        assert tokyo.execute("TABLE old").fetchall() == [(12,)]
    wait_until(lambda: answer(cluster, "TABLE above") == [(12,)], "the upgrade of the view above")


def test_a_zoneless_time_fails_also_in_a_view_that_an_earlier_build_has_upgraded(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT now() AS at")
    doubtful = ["SELECT at FROM t WHERE at >= '2024-01-01'", "SELECT try_cast('2024-01-01' AS timestamptz) AS at",
                f"SELECT at FROM t FOR TIMESTAMP AS OF '{cluster.value('SELECT now()::timestamp')}'"]
    for number, query in enumerate(doubtful):
        cluster.query(f"CREATE VIEW doubtful{number} AS {query}")
    cluster.query("CREATE VIEW certain AS SELECT at::date, try_cast('x' AS timestamptz) AS bad FROM t WHERE at >= '2024-01-01 00:00+01'")
    cluster.coordinator.kill()
    path = cluster.stores[0].dir / "objects/catalog/root.json"
    root = json.loads(path.read_text())
    del root["crossdock-crc32"]
    for entry in root["schemas"]["public"].values():
        entry.get("view", {}).get("environment", {}).pop("time_zone", None)
    path.write_text(json.dumps(root))
    assert len(cluster.restore().query("TABLE certain")) == 1
    for number in range(len(doubtful)):
        with pytest.raises(psycopg.errors.UndefinedObject, match="(?s)time zone was not recorded.*create the view again"):
            cluster.query(f"TABLE doubtful{number}")


def test_an_old_view_reads_sparks_96_bit_timestamps_as_local_times_at_any_depth(start_cluster, tmp_path):
    time = pa.timestamp("us")
    rows = pa.table({"it's": pa.array([0], time), "times": pa.array([[0]], pa.list_(time)), "price": pa.array([1], pa.decimal128(5, 2))},
                    metadata={"org.apache.spark.version": "4.1.0"})
    write(tmp_path / "spark/day=7/a.parquet", rows, use_deprecated_int96_timestamps=True)
    other = write(tmp_path / "other.parquet", {"instant": pa.array([0], pa.timestamp("us", "UTC"))})
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    store_as_an_earlier_version_did(cluster, "old", f"""SELECT 'é', "it's"::text, times[1]::text, price::text, day, instant::text
        FROM read_parquet(ARRAY['{tmp_path}/spark'], filename => true) AS spark, '{other}'""")
    with cluster.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        midnight = "1970-01-01 00:00:00"
        assert connection.execute("TABLE old").fetchall() == [("é", midnight, midnight, "1.00", 7, "1970-01-01 09:00:00+09")]


def test_an_old_view_that_does_not_bind_fails_until_it_is_created_again(start_cluster):
    cluster = start_cluster(workers=1)
    store_old_views(cluster, {"old": "SELECT n FROM gone", "above": "TABLE old"})
    cluster.restore().query("CREATE TABLE gone AS SELECT 1 AS n")
    with pytest.raises(psycopg.errors.UndefinedObject, match='could not be upgraded: relation "gone" does not exist'):
        cluster.query("TABLE old")
    cluster.query(cluster.value("SHOW CREATE VIEW old").replace("CREATE", "CREATE OR REPLACE"))
    wait_until(lambda: "upgraded the catalog" in cluster.coordinator.log(), "the upgrade of the view above")
    assert cluster.query("TABLE above") == [(1,)]


def test_an_old_view_whose_source_is_away_waits_for_it_through_a_crash_and_holds_up_no_other(start_cluster, tmp_path):
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    cluster.query("CREATE TABLE t AS SELECT 1 AS n")
    store_old_views(cluster, {"far": f"SELECT * FROM '{tmp_path}/a.csv'", "above": "TABLE far", "near": "SELECT * FROM t"})
    cluster.restore().query("ALTER TABLE t ADD COLUMN later int")
    cluster.coordinator.kill()
    assert cluster.restore().query("TABLE near") == [(1,)]
    with pytest.raises(psycopg.Error, match="once all that it reads is in reach"):
        cluster.query("TABLE above")
    assert "upgraded the catalog" not in cluster.coordinator.log()
    (tmp_path / "a.tmp").write_text("n\n2\n")
    (tmp_path / "a.tmp").rename(tmp_path / "a.csv")
    wait_until(lambda: "upgraded the catalog" in cluster.coordinator.log(), "the rest of the upgrade")
    assert cluster.query("TABLE above") == [(2,)]


def test_an_old_view_notices_that_an_attached_table_has_been_replaced(start_cluster):
    cluster, far = start_cluster(workers=1), start_cluster(workers=1)
    far.query("CREATE TABLE chosen AS SELECT 1 AS id")
    cluster.query(f"CREATE CATALOG lake '{far.http_url}/iceberg' WITH (user = 'admin', password = '{far.password}')")
    cluster.query("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2)) ids (id)")
    store_as_an_earlier_version_did(cluster, "old", "SELECT id FROM t WHERE id IN (SELECT id FROM lake.public.chosen)")
    assert cluster.query("TABLE old") == [(1,)]
    far.query("CREATE OR REPLACE TABLE chosen AS SELECT 1 AS other")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
        cluster.query("TABLE old")


def test_for_update_is_obeyed_in_a_view_that_an_earlier_version_stored(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS n; CREATE TABLE other AS SELECT 1 AS n")
    store_as_an_earlier_version_did(cluster, "locked", "SELECT * FROM t FOR UPDATE")
    cluster.query("CREATE VIEW above AS SELECT * FROM locked")
    for read in "SELECT * FROM locked", "SELECT * FROM above", "UPDATE other SET n = locked.n FROM locked":
        with cluster.connect() as connection:
            connection.execute(f"BEGIN; {read}")
            cluster.query("UPDATE t SET n = n + 1")
            with pytest.raises(psycopg.errors.SerializationFailure):
                connection.execute("UPDATE t SET n = 0; COMMIT")
    assert cluster.query("SELECT * FROM locked") == [(4,)]


def test_changing_a_replaced_table_does_not_make_an_old_view_accept_it(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE staff AS SELECT 2 AS n; CREATE TABLE allowed AS SELECT 1 AS n")
    store_as_an_earlier_version_did(cluster, "old", "SELECT n FROM staff JOIN allowed USING (n)")
    login = new_user(cluster, "none")
    cluster.query(f"GRANT CREATE, ALTER ON SCHEMA public TO {login[0]}; GRANT SELECT ON old TO {login[0]}")
    with cluster.connect(*login) as connection:
        connection.execute("CREATE OR REPLACE TABLE allowed AS SELECT 2 AS n; ALTER TABLE allowed ADD COLUMN other int")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="has been replaced"):
            connection.execute("TABLE old")


def test_a_view_that_an_earlier_version_stored_reads_no_column_that_takes_the_name_of_another(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS net, 2 AS gross")
    store_as_an_earlier_version_did(cluster, "old", "SELECT net FROM t")
    cluster.query("ALTER TABLE t ADD COLUMN note text")
    assert cluster.query("SELECT * FROM old") == [(1,)]
    cluster.query("ALTER TABLE t RENAME net TO old_net; ALTER TABLE t RENAME gross TO net")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
        cluster.query("TABLE old")


def test_a_view_that_an_earlier_version_stored_compares_neither_more_nor_fewer_columns(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT * FROM (VALUES (1, 1), (1, 2)) AS x(a, b); CREATE VIEW below AS SELECT a FROM t")
    store_as_an_earlier_version_did(cluster, "old", "SELECT (SELECT count(*) FROM (SELECT DISTINCT * FROM below) x), count(*) AS n FROM (SELECT DISTINCT * FROM t) y")
    cluster.query("CREATE OR REPLACE VIEW below AS SELECT a, random() FROM t")
    assert cluster.query("TABLE old") == [(1, 2)]
    cluster.query("ALTER TABLE t DROP COLUMN b")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="has been dropped"):
        cluster.query("TABLE old")


def test_a_view_of_an_earlier_version_reads_no_column_that_another_tool_has_renamed_into_place(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS net, 2 AS gross")
    store_as_an_earlier_version_did(cluster, "old", "SELECT net FROM t")
    for old, new in ("net", "old_net"), ("gross", "net"):
        catalog_of(cluster).load_table("public.t").update_schema().rename_column(old, new).commit()
    with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
        cluster.query("TABLE old")


def test_a_materialized_view_of_an_earlier_version_reads_no_column_that_takes_the_name_of_another(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS net, 2 AS gross; CREATE MATERIALIZED VIEW old AS SELECT net FROM t")
    store_old_views(cluster, {})
    for path in (cluster.stores[0].dir / "objects/tables").rglob("*.json"):
        metadata = json.loads(path.read_text())
        if metadata.get("properties", {}).pop("crossdock.resolved-query", None):
            del metadata["crossdock-crc32"]
            forge(path, json.dumps(metadata).encode())
    cluster.restore().query("BEGIN; ALTER TABLE t ADD COLUMN undone text; ROLLBACK")
    cluster.query("ALTER TABLE t ADD COLUMN note text; UPDATE t SET net = 3; REFRESH MATERIALIZED VIEW old")
    cluster.query("ALTER TABLE t RENAME net TO old_net; ALTER TABLE t RENAME gross TO net")
    with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
        cluster.query("REFRESH MATERIALIZED VIEW old")
    assert cluster.query("SELECT * FROM old") == [(3,)]


def test_altering_a_table_does_not_make_a_view_of_an_earlier_version_trust_whoever_replaced_it(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE pay AS SELECT * FROM (VALUES (1, 'open'), (2, 'hidden')) v(n, note); CREATE TABLE allowed AS SELECT 1 AS n")
    store_as_an_earlier_version_did(cluster, "old", "SELECT note FROM pay WHERE n IN (SELECT n FROM allowed)")
    cluster.query("CREATE USER mallory PASSWORD 'mallory' ROLE none")
    cluster.query("GRANT CREATE, ALTER ON SCHEMA public TO mallory; GRANT SELECT ON old TO mallory")
    with cluster.connect(user="mallory", password="mallory") as mallory:
        assert mallory.execute("SELECT * FROM old").fetchall() == [("open",)]
        mallory.execute("CREATE OR REPLACE TABLE allowed AS SELECT 2 AS n")
        mallory.execute("ALTER TABLE allowed ADD COLUMN anything int")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="has been replaced"):
            mallory.execute("SELECT * FROM old")


def test_a_view_of_an_earlier_version_notices_however_what_it_reads_is_replaced(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = start_cluster(workers=1)
    removals = {"replaced": "CREATE OR REPLACE TABLE replaced.u (other int)", "dropped": "DROP TABLE dropped.u",
                "renamed": "ALTER TABLE renamed.u RENAME TO away", "emptied": "DROP SCHEMA emptied CASCADE; CREATE SCHEMA emptied",
                "dropped_by_a_tool": lambda: catalog_of(cluster).drop_table("dropped_by_a_tool.u"),
                "renamed_by_a_tool": lambda: catalog_of(cluster).rename_table("renamed_by_a_tool.u", "renamed_by_a_tool.away")}
    cluster.query("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2)) AS x(id)")
    for schema, removal in removals.items():
        cluster.query(f"CREATE SCHEMA {schema}; CREATE TABLE {schema}.u AS SELECT 1 AS id")
        store_as_an_earlier_version_did(cluster, schema, f"SELECT id FROM t WHERE id IN (SELECT id FROM {schema}.u)")
        removal() if callable(removal) else cluster.query(removal)
        cluster.query(f"CREATE OR REPLACE TABLE {schema}.u AS SELECT 1 AS other")
        with pytest.raises(psycopg.errors.UndefinedColumn, match="replaced by another"):
            cluster.query(f"TABLE {schema}")


@pytest.mark.parametrize("is_external", [False, True])
def test_a_view_of_an_earlier_version_notices_a_change_below_another_view(start_cluster, tmp_path, is_external):
    cluster = start_cluster(workers=1)
    for column in "id", "other":
        (tmp_path / f"{column}.csv").write_text(f"{column}\n1\n")
    create = "CREATE OR REPLACE " + (f"EXTERNAL TABLE u LOCATION '{tmp_path}/#.csv'" if is_external else "TABLE u AS SELECT 1 AS #")
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    cluster.query("CREATE TABLE t AS SELECT * FROM (VALUES (1), (2)) AS x(id); " + create.replace("#", "id"))
    store_as_an_earlier_version_did(cluster, "w", "SELECT * FROM u")
    store_as_an_earlier_version_did(cluster, "old", "SELECT id FROM t WHERE id IN (SELECT id FROM w)")
    cluster.query(create.replace("#", "other"))
    with pytest.raises(psycopg.errors.UndefinedColumn):
        cluster.query("TABLE old")


def test_a_view_of_an_earlier_version_whose_catalog_is_away_holds_up_no_drop_of_what_it_does_not_read(start_cluster):
    cluster, far = start_cluster(workers=0), start_cluster(workers=0)
    cluster.query(f"CREATE CATALOG lake '{far.http_url}/iceberg' WITH (user = 'admin', password = '{far.password}')")
    cluster.query("CREATE SCHEMA staging; CREATE TABLE staging.orders (n int); CREATE TABLE t (n int)")
    store_as_an_earlier_version_did(cluster, "orders", "SELECT * FROM lake.public.orders")
    far.coordinator.kill()
    cluster.query("ALTER TABLE staging.orders RENAME TO old; DROP TABLE t; DROP SCHEMA staging CASCADE; DROP VIEW orders")


def test_two_tables_below_a_view_of_an_earlier_version_are_replaced_at_once(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE a AS SELECT 1 AS n; CREATE TABLE b AS SELECT 1 AS n")
    store_as_an_earlier_version_did(cluster, "old", "SELECT a.n + b.n AS total FROM a, b")
    with cluster.connect() as connection:
        connection.execute("BEGIN; DROP TABLE a")
        cluster.query("CREATE OR REPLACE TABLE b AS SELECT 20 AS n")
        connection.execute("CREATE TABLE a AS SELECT 10 AS n; COMMIT")
    assert cluster.value("TABLE old") == 30


def test_a_table_in_the_place_of_an_earlier_versions_materialized_list_opens_no_hidden_row(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE SCHEMA hr; CREATE TABLE hr.pay AS SELECT * FROM (VALUES (1, 'open'), (2, 'hidden')) v(n, note)")
    cluster.query("CREATE MATERIALIZED VIEW allowed AS SELECT 1 AS n; CREATE USER mallory PASSWORD 'mallory' ROLE none")
    cluster.query("GRANT SELECT, INSERT, DELETE, CREATE, ALTER ON SCHEMA public TO mallory")
    store_as_an_earlier_version_did(cluster, "old", "SELECT note FROM hr.pay WHERE n IN (SELECT n FROM allowed)")
    with cluster.connect(user="mallory", password="mallory") as mallory:
        assert mallory.execute("TABLE old").fetchall() == [("open",)]
        mallory.execute("DROP MATERIALIZED VIEW allowed; CREATE TABLE allowed AS SELECT 2 AS n")
        with pytest.raises(psycopg.errors.InsufficientPrivilege, match="has been replaced"):
            mallory.execute("TABLE old")


def test_the_upgrade_keeps_a_view_whose_table_had_lost_a_column_and_was_replaced_by_its_like(start_cluster, monkeypatch):
    monkeypatch.setenv("no_proxy", "*")
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t AS SELECT 1 AS id, 0 AS f, 2 AS a; ALTER TABLE t DROP f")
    uuid = str(catalog_of(cluster).load_table("public.t").metadata.table_uuid)
    cluster.query("CREATE OR REPLACE TABLE t AS TABLE t")
    notes = {"columns_read": {uuid: {"id": 1, "a": 3}}, "last_field_ids": {uuid: 3}, "resolutions": ["natural: a, id"]}
    store_old_views(cluster, {"old": {"query": "SELECT * FROM t NATURAL JOIN t AS u", "environment": notes}}, format=2)
    assert cluster.restore().query("TABLE old") == [(1, 2)]


def test_a_view_above_one_that_the_upgrade_failed_names_that_one(start_cluster):
    cluster = start_cluster(workers=1)
    store_old_views(cluster, {"broken": "SELECT n FROM gone", "middle": "TABLE broken", "top": "TABLE middle"})
    with pytest.raises(psycopg.errors.UndefinedObject, match="broken, which could not be upgraded"):
        cluster.restore().query("TABLE top")


WIDE_COLUMNS = [f"{'attribute_' * 5}{n}" for n in range(1000)]


@pytest.mark.parametrize("columns", [WIDE_COLUMNS[1], "*"])
def test_all_views_of_a_wide_table_outlast_the_upgrade(start_cluster, columns):
    """A list of all the table's columns for each view is more than the 32 MiB that views may take."""
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE TABLE t ({', '.join(f'{name} int' for name in WIDE_COLUMNS)})")
    store_old_views(cluster, {f"v{n:03}": f"SELECT {columns} FROM t" for n in range(460)})
    cluster.coordinator.start()
    wait_until(lambda: "upgraded the catalog" in (log := cluster.coordinator.log()) or "is not complete" in log, "the upgrade", 300)
    assert "upgraded the catalog" in cluster.coordinator.log()
    assert cluster.restore().query("TABLE v459") == []
    if columns != "*":
        cluster.query("CREATE VIEW one_more AS TABLE t")


def test_an_old_view_keeps_the_unread_columns_by_which_it_counts_places(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (a int, b int, c int)")
    store_as_an_earlier_version_did(cluster, "old", "SELECT y FROM t AS renamed (x, y) WHERE EXISTS (SELECT c FROM t)")
    cluster.query("INSERT INTO t VALUES (1, 2, 3)")
    assert cluster.query("TABLE old") == [(2,)]


def test_a_slow_upgrade_ends_before_the_first_login(start_cluster, bucket):
    """Each view waits for the one below it and for several slow requests, so that all take far more than 10 s."""
    cluster = start_cluster(workers=1, environment=bucket.environment)
    bucket.client.put_object(Bucket=bucket.name, Key="a.csv", Body=b"n\n1\n")
    cluster.query(f"CREATE LOCATION far 's3://{bucket.name}'; CREATE TABLE v0 (n int)")
    store_old_views(cluster, {f"v{n + 1}": f"SELECT n FROM v{n} UNION ALL SELECT n FROM 's3://{bucket.name}/a.csv'" for n in range(16)})
    bucket.set(median_ms=400, p99_ms=400)
    assert cluster.restore().value("SELECT count(*) FROM v16") == 16


def test_integers_of_json_that_5eb2023_rounded_are_exact_in_an_old_view(start_cluster, tmp_path):
    file = write(tmp_path / "a.json", '{"row": {"tiny": 1e-30, "hash": 18446744073709551615}, "id": 1}\n\n')
    cluster = start_cluster(workers=1)
    cluster.query(f"CREATE LOCATION files '{tmp_path}'")
    store_as_an_earlier_version_did(cluster, "old", f"SELECT a, (b).hash - 1, (b).tiny FROM '{file}' AS f (a, b)")
    assert cluster.query("TABLE old") == [(1, 2**64 - 2, 1e-30)]


def test_the_upgrade_names_the_views_that_have_a_zoneless_time(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (at timestamptz)")
    store_old_views(cluster, {"doubtful": "SELECT at FROM t WHERE at >= '2024-01-01'",
                              "certain": "SELECT at::date, now(), random() FROM t WHERE at >= '2024-01-01 00:00+01'"})
    [warning] = [line for line in cluster.restore().coordinator.log().splitlines() if "time zone was not recorded" in line]
    assert "doubtful" in warning
