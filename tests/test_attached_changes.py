"""Statements that change the rows and columns of another party's tables, alone and while that party writes too."""
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pyarrow as pa
import pytest
from harness import wait_until
from harness.clients import new_user
from lake.parties import admits_doubt, error_of
from lake.proxy import is_commit, lose_the_answer
from test_attached_faults import expire_all_but_the_newest, wait_for_cleaning
from test_files_without_ids import import_file

STORY = [
    "CREATE TABLE {} PARTITION BY (k) AS SELECT i AS n, i % 3 AS k, 1.5::numeric(4, 1) AS price FROM generate_series(1, 90) g(i)",
    "DELETE FROM {} WHERE n IN (1, 2)",
    "UPDATE {} SET price = 2 WHERE n = 4",
    "UPDATE {} SET k = 3 WHERE n > 50",
    "DELETE FROM {} WHERE n = 1000",
    """MERGE INTO {} t USING (VALUES (5), (6), (200)) s(n) ON t.n = s.n WHEN MATCHED AND s.n = 5 THEN DELETE
       WHEN MATCHED THEN UPDATE SET price = 9 WHEN NOT MATCHED THEN INSERT VALUES (s.n, 0, 0)""",
    "INSERT OVERWRITE {} VALUES (300, 1, 3)",
    "DELETE FROM {} WHERE k = 3",
    "ALTER TABLE {} ADD COLUMN note varchar(5), ADD COLUMN small int",
    "UPDATE {} SET note = 'x    ', small = 1 WHERE n = 9",
    "ALTER TABLE {} RENAME COLUMN note TO remark",
    "ALTER TABLE {} ALTER COLUMN small TYPE bigint",
    "ALTER TABLE {} ALTER COLUMN remark TYPE varchar(4), ALTER COLUMN remark TYPE varchar(3)",
    "ALTER TABLE {} DROP COLUMN small",
    "ALTER TABLE {} ALTER COLUMN remark SET DEFAULT 'no'",
    "COMMENT ON COLUMN {}.n IS 'a number'",
    "INSERT INTO {} (n, k) VALUES (400, 0)",
    "OPTIMIZE {}",
    "OPTIMIZE {} ORDER BY n DESC",
    "ALTER TABLE {} SET (partitioning = 'bucket(2, n)')",
    "INSERT OVERWRITE {} VALUES (500, 1, 3, 'y')",
    "TRUNCATE {}",
]


def before_the_commit(lake, action):
    """Returns a list that gets the catalog's status for our first try."""
    statuses = []

    def overtake(request):
        action()
        answer = request.forward()
        statuses.append(answer[0])
        return answer

    lake.catalog.once(is_commit, overtake)
    return statuses


def test_each_statement_does_there_what_it_does_at_home_and_leaves_no_waste(lake):
    with lake.cluster.connect() as connection:
        for statement in STORY:
            home, there = (connection.execute(statement.format(name)).statusmessage for name in ["t", "lake.sales.t"])
            assert home == there or statement.startswith("OPTIMIZE") and there != "OPTIMIZE 0", statement
            rows = connection.execute("SELECT * FROM t ORDER BY n").fetchall()
            assert connection.execute("SELECT * FROM lake.sales.t ORDER BY n").fetchall() == rows, statement
            theirs = lake.theirs.load_table("sales.t").scan().to_arrow().sort_by("n").to_pylist()
            assert [tuple(row.values()) for row in theirs] == rows, statement
    table = lake.theirs.load_table("sales.t")
    assert table.schema().find_field("n").doc == "a number"
    assert {each.summary.operation.value for each in table.snapshots()} == {"append", "delete", "overwrite", "replace"}
    assert any(each.summary["added-position-deletes"] for each in table.snapshots())
    assert table.current_snapshot().summary["total-files-size"] == "0"
    manifests = {manifest.manifest_path: manifest for each in table.snapshots() for manifest in each.manifests(table.io)}
    named = {entry.data_file.file_path.split("/", 3)[3] for manifest in manifests.values() for entry in manifest.fetch_manifest_entry(table.io)}
    wait_until(lambda: {key for key in lake.warehouse.keys() if key.endswith(".parquet")} == named, "scratch files, and no others, to go")


def test_a_change_goes_on_top_of_an_append_and_runs_again_after_a_conflict(lake):
    def roll_back():
        table = lake.theirs.load_table("sales.t")
        table.manage_snapshots().rollback_to_snapshot(table.current_snapshot().parent_snapshot_id).commit()

    lake.make([1, 2, 3])
    for rival, change, count, expected in [
        (lambda: lake.append([4]), "UPDATE lake.sales.t SET n = n + 10", 3, [4, 11, 12, 13]),
        (lambda: lake.theirs.load_table("sales.t").delete("n = 12"), "UPDATE lake.sales.t SET n = n + 10 WHERE n > 4", 2, [4, 21, 23]),
        (roll_back, "DELETE FROM lake.sales.t WHERE n < 12", 2, [13]),
    ]:
        statuses = before_the_commit(lake, rival)
        with lake.cluster.connect() as connection:
            assert connection.execute(change).rowcount == count
        assert statuses == [409] and lake.their_numbers() == expected
    lake.theirs.load_table("sales.t").transaction().set_properties({"write.delete.isolation-level": "serializable"}).commit_transaction()
    statuses = before_the_commit(lake, lambda: lake.append([5]))
    lake.cluster.query("DELETE FROM lake.sales.t")
    assert statuses == [409] and lake.their_numbers() == []


def test_two_upserts_do_not_both_insert_a_key(lake):
    lake.make([1])
    lake.warehouse.attach(lake.cluster, "direct")
    merge = "MERGE INTO {}.sales.t t USING (VALUES (2)) s(n) ON t.n = s.n WHEN NOT MATCHED THEN INSERT VALUES (s.n)"
    statuses = before_the_commit(lake, lambda: lake.cluster.query(merge.format("direct")))
    with lake.cluster.connect() as connection, pytest.raises(psycopg.errors.SerializationFailure):
        connection.execute(f"BEGIN; {merge.format('lake')}; COMMIT")
    assert statuses == [409] and lake.their_numbers() == [1, 2]


def test_updates_that_race_each_land_once(lake):
    lake.make([0])
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(lambda _: lake.cluster.query("UPDATE lake.sales.t SET n = n + 1"), range(8)))
    assert lake.their_numbers() == [8]


def test_a_change_whose_answer_is_lost_lands_once(lake):
    def send_twice(request):
        request.forward()
        return request.forward()

    def lose_and_expire(request):
        answer = lose_the_answer(request)
        lake.theirs.load_table("sales.t").delete()
        lake.append([100])
        expire_all_but_the_newest(lake)
        return answer

    lake.make([0])
    met = []
    faults = [lose_the_answer, send_twice, lambda _: (502, {}, b"{}")]
    for number, fault in enumerate(faults):
        for change in "UPDATE lake.sales.t SET n = n + 1", f"ALTER TABLE lake.sales.t ADD COLUMN c{number} int":
            lake.catalog.once(is_commit, lambda request, fault=fault: met.append(fault) or fault(request))
            lake.cluster.query(change)
    wait_for_cleaning(lake)
    assert len(met) == 6 and lake.cluster.query("TABLE lake.sales.t") == [(3, None, None, None)] and lake.their_numbers() == [3]
    lake.catalog.once(is_commit, lose_and_expire)
    assert admits_doubt(error_of(lake.cluster, "UPDATE lake.sales.t SET n = n + 1"))
    assert lake.their_numbers() == [100]


def test_a_job_changes_rows_there(lake):
    lake.make([1, 2])
    lake.cluster.query("SUBMIT JOB 'raise' AS UPDATE lake.sales.t SET n = n + 1")
    assert "UPDATE 2" in lake.cluster.query("WAIT FOR JOB 'raise'")[0]
    assert lake.their_numbers() == [2, 3]


def test_a_transaction_sees_its_own_changes_and_removes_no_row_that_it_has_not_copied(lake):
    lake.make([1, 2])
    with lake.cluster.connect() as connection:
        connection.execute("""BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE lake.sales.t; ALTER TABLE lake.sales.t RENAME TO u;
                              UPDATE lake.sales.u SET n = n * 10; ALTER TABLE lake.sales.u ADD m int; UPDATE lake.sales.u SET m = 1 WHERE n = 10""")
        assert connection.execute("SELECT * FROM lake.sales.u ORDER BY n").fetchall() == [(10, 1), (20, None)]
        connection.execute("COMMIT; BEGIN; CREATE TEMP TABLE copied AS TABLE lake.sales.u")
        lake.append([3], "sales.u")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("TRUNCATE lake.sales.u")
    assert lake.their_numbers("sales.u") == [3, 10, 20]


def test_each_change_needs_its_rights_until_it_commits(lake):
    lake.make([1, 2])
    login = new_user(lake.cluster, "none")
    lake.cluster.query(f"GRANT CREATE ON SCHEMA lake.sales TO {login[0]}")
    every = {"SELECT", "INSERT", "UPDATE", "DELETE", "ALTER"}

    def grant(rights):
        lake.cluster.query(f"REVOKE ALL ON lake.sales.t FROM {login[0]}; GRANT {', '.join(rights)} ON lake.sales.t TO {login[0]}")

    with lake.cluster.connect(*login) as connection:
        grant(every)
        lake.files.once(lambda request: request.method in ("PUT", "POST") and ".parquet" in request.path,
                        lambda request: grant(every - {"UPDATE"}) or request.forward())
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("UPDATE lake.sales.t SET n = 0")
        assert lake.their_numbers() == [1, 2]
        for change, needed in [
            ("UPDATE {} SET n = 3 WHERE n = 1", "UPDATE SELECT"), ("DELETE FROM {} WHERE n = 2", "DELETE SELECT"), ("TRUNCATE {}", "DELETE"),
            ("INSERT OVERWRITE {} VALUES (7)", "INSERT DELETE"), ("OPTIMIZE {}", "ALTER SELECT"), ("COMMENT ON TABLE {} IS 'x'", "ALTER"),
            ("ALTER TABLE {} RENAME n TO m", "ALTER SELECT"), ("ALTER TABLE {} RENAME TO u", "ALTER SELECT"),
        ]:
            for lacking in needed.split():
                grant(every - {lacking})
                with pytest.raises(psycopg.errors.InsufficientPrivilege):
                    connection.execute(change.format("lake.sales.t"))
            grant(needed.split())
            connection.execute(change.format("lake.sales.t"))
        lake.make([8])
        assert connection.execute("SELECT m FROM lake.sales.u").fetchall() == [(7,)]
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute("TABLE lake.sales.t")
    assert isinstance(error_of(lake.cluster, "ALTER TABLE lake.sales.u RENAME TO t"), psycopg.errors.DuplicateTable)


def test_what_cannot_be_done_there_changes_nothing_here_or_there(lake):
    lake.make([1], properties={"format-version": "1"})
    lake.cluster.query("CREATE SCHEMA sales; CREATE TABLE sales.t AS SELECT 5 AS n")
    for statement in ["DELETE FROM lake.sales.t", "TRUNCATE sales.t, lake.sales.t", "CALL expire_versions(lake.sales.t, 1)",
                      "ALTER TABLE lake.sales.t SET (keep_versions = 1)", "DROP TABLE sales.t, lake.sales.t"]:
        assert isinstance(error_of(lake.cluster, statement), psycopg.errors.FeatureNotSupported), statement
    lake.cluster.query("ALTER TABLE IF EXISTS lake.sales.absent ADD m int")
    assert lake.their_numbers() == [1] and lake.our_numbers("sales.t") == [5]


def test_a_view_there_shares_its_names_with_tables_and_outlasts_a_restart(lake):
    lake.make([1, 2])
    cluster = lake.cluster
    with cluster.connect() as connection:
        connection.execute("""BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE lake.sales.t; CREATE VIEW lake.sales.new AS SELECT * FROM lake.sales.t WHERE n > 1;
                              ALTER TABLE lake.sales.new RENAME TO v; COMMENT ON VIEW lake.sales.v IS 'the large'""")
        assert connection.execute("TABLE lake.sales.v").fetchall() == [(2,)]
        connection.execute("CREATE VIEW above AS TABLE lake.sales.v; CREATE SCHEMA sales; DROP SCHEMA sales CASCADE; COMMIT")
    cluster.coordinator.restart()
    cluster.restore()
    cluster.query("ALTER TABLE lake.sales.t RENAME n TO m")
    assert lake.our_numbers("above") == [2] and "COMMENT ON VIEW lake.sales.v IS 'the large'" in cluster.value("SHOW CREATE VIEW lake.sales.v")
    assert not cluster.query("SELECT nspname FROM pg_namespace WHERE nspname LIKE '%attached%' UNION SELECT viewname FROM pg_views WHERE viewname = 'v'")
    for statement, sqlstate in [
        ("CREATE TABLE lake.sales.v (n int)", "42P07"), ("CREATE OR REPLACE VIEW lake.sales.t AS SELECT 1", "42P07"),
        ("ALTER VIEW lake.sales.v RENAME TO t", "42P07"), ("ALTER TABLE lake.sales.t RENAME TO v", "42P07"),
        ("DROP VIEW IF EXISTS lake.sales.t", "42809"), ("DROP TABLE lake.sales.v", "42809"), ("DELETE FROM lake.sales.v", "42809"),
        ("CREATE VIEW lake.absent.v AS SELECT 1", "42704"), ("CREATE MATERIALIZED VIEW lake.sales.m AS SELECT 1", "0A000"),
        ("DROP SCHEMA pg_attached_views CASCADE", "42704"), ('TABLE pg_attached_views."[""lake"",""sales"",""v""]"', "42P01"),
    ]:
        assert error_of(cluster, statement).sqlstate == sqlstate, statement
    cluster.query("BEGIN; ALTER VIEW lake.sales.v RENAME TO old; ALTER TABLE lake.sales.t RENAME TO v; DROP VIEW lake.sales.old; COMMIT")
    assert cluster.value("SELECT count(m) FROM lake.sales.v") == 2 and error_of(cluster, "TABLE lake.sales.old").sqlstate == "42P01"


def test_a_view_there_reads_with_its_makers_rights_and_no_others(lake):
    lake.make([1, 2])
    login = new_user(lake.cluster, "none")
    for statement in ["CREATE SCHEMA lake.system", "CREATE TABLE closed AS SELECT 7 AS n", f"GRANT CREATE, SELECT ON SCHEMA lake.system TO {login[0]}",
                      "CREATE VIEW lake.system.open AS SELECT n FROM lake.sales.t WHERE n = 1", f"GRANT SELECT ON closed TO {login[0]}"]:
        lake.cluster.query(statement)
    with lake.cluster.connect(*login) as connection:
        assert connection.execute("TABLE lake.system.open").fetchall() == [(1,)]
        connection.execute("DROP VIEW IF EXISTS lake.system.absent; DROP TABLE IF EXISTS lake.system.absent")
        lake.files.once(lambda request: request.method in ("PUT", "POST") and ".parquet" in request.path,
                        lambda request: connection.execute("CREATE VIEW lake.system.both AS TABLE closed") and request.forward())
        lake.cluster.query("CREATE TABLE lake.system.both AS SELECT 1 AS n")
        assert connection.execute("TABLE lake.system.both").fetchall() == [(7,)]
        lake.cluster.query(f"REVOKE SELECT ON closed FROM {login[0]}")
        for statement in ["TABLE lake.system.both", "DROP VIEW IF EXISTS lake.system.open", "CREATE OR REPLACE VIEW lake.system.open AS SELECT 1",
                          "CREATE VIEW lake.sales.v AS SELECT 1", "DROP TABLE IF EXISTS lake.sales.t"]:
            with pytest.raises(psycopg.errors.InsufficientPrivilege):
                connection.execute(statement)


def test_a_table_that_was_copied_keeps_its_name_and_rows_once_another_has_written_to_it(lake):
    for number, (before, after) in enumerate([
        ("", "DROP TABLE {}"), ("", "ALTER TABLE {} RENAME TO gone"),
        ("ALTER TABLE {} RENAME TO t2_old", "DROP TABLE {}_old"), ("ALTER TABLE {} RENAME TO t3_old", "TRUNCATE {}_old"),
    ]):
        name = f"sales.t{number}"
        lake.make([1], name)
        with lake.cluster.connect() as connection:
            connection.execute(f"BEGIN; CREATE TEMP TABLE copied AS TABLE lake.{name}; " + before.format(f"lake.{name}"))
            present = f"{name}_old" if before else name
            lake.append([2], present)
            with pytest.raises(psycopg.Error, match="meanwhile"):
                connection.execute(after.format(f"lake.{name}"))
            connection.close()
        assert lake.their_numbers(present) == [1, 2]
    with lake.cluster.connect() as connection:
        connection.execute("BEGIN; TABLE lake.sales.t0; ALTER TABLE lake.sales.t0 RENAME TO gone; DROP TABLE lake.sales.gone; COMMIT")
        connection.execute("TABLE lake.sales.t1")
        lake.append([3], "sales.t1")
        connection.execute("DROP TABLE lake.sales.t1")


def test_a_rename_neither_undoes_a_revoke_nor_gives_rights_on_a_later_table(lake):
    lake.make([1])
    login = new_user(lake.cluster, "none")
    lake.cluster.query("CREATE VIEW lake.sales.v AS SELECT 1 AS n")
    for name in "lake.sales.t", "lake.sales.v":
        lake.cluster.query(f"GRANT ALL ON {name} TO {login[0]}")
        assert error_of(lake.cluster, f"REVOKE ALL ON {name} FROM {login[0]}; ALTER TABLE {name} RENAME TO u").sqlstate == "25001"
    lake.cluster.query("ALTER TABLE lake.sales.t RENAME TO payroll")
    lake.theirs.drop_table("sales.payroll")
    lake.make([7], "sales.payroll")
    with lake.cluster.connect(*login) as connection, pytest.raises(psycopg.errors.InsufficientPrivilege):
        connection.execute("TABLE lake.sales.payroll")


def test_a_dropped_columns_name_is_not_reused_where_files_may_lack_field_ids(lake):
    lake.make([1], properties={"schema.name-mapping.default": '[{"field-id": 1, "names": ["n"]}]'})
    import_file(lake, pa.table({"n": [2]}))
    lake.cluster.query("CREATE TABLE lake.sales.ours AS SELECT 1 AS n")
    for name in "t", "ours":
        lake.cluster.query(f"ALTER TABLE lake.sales.{name} ADD m bigint, DROP n")
    for change in "ADD n bigint", "RENAME m TO n":
        assert error_of(lake.cluster, f"ALTER TABLE lake.sales.t {change}").sqlstate == "42701"
    lake.cluster.query("ALTER TABLE lake.sales.ours RENAME m TO n")
    assert lake.our_numbers("lake.sales.ours") == [None]


def test_an_upsert_sees_a_key_that_was_appended_before_its_commit(lake):
    lake.make([1])
    statuses = before_the_commit(lake, lambda: lake.append([2]))
    lake.cluster.query("MERGE INTO lake.sales.t t USING (VALUES (2)) s(n) ON t.n = s.n WHEN NOT MATCHED THEN INSERT VALUES (s.n)")
    assert statuses == [409] and lake.their_numbers() == [1, 2]


def test_a_change_there_fails_once_a_table_that_was_read_for_update_has_changed(lake):
    lake.make([1])
    lake.cluster.query("CREATE TABLE home AS SELECT 1 AS n")
    with lake.cluster.connect() as connection:
        connection.execute("BEGIN; SELECT * FROM home FOR UPDATE")
        lake.cluster.query("UPDATE home SET n = 2")
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("UPDATE lake.sales.t SET n = 5")
    assert lake.their_numbers() == [1]


def test_a_columns_properties_follow_its_rename_and_go_with_its_drop(lake):
    def properties_for(*paths):
        settings = {"write.metadata.metrics": "none", "write.parquet.bloom-filter-enabled": "true", "write.parquet.bloom-filter-fpp": "0.1"}
        listed = {"write.orc.bloom.filter.columns": ",".join(paths)} if paths else {}
        return listed | {f"{setting}.column.{path}": value for setting, value in settings.items() for path in paths}

    unrelated = {"team.column.v": "sales"}
    schema = pa.schema({"n": pa.int64(), "v": pa.int32(), "vat": pa.int64(), "s": pa.struct({"v": pa.int64()})})
    lake.theirs.create_table("sales.t", schema, properties=properties_for("v", "vat", "s.v") | unrelated)
    for change, paths in [
        ("ALTER v TYPE bigint", ["v", "vat", "s.v"]),
        ("RENAME v TO x", ["x", "vat", "s.v"]),
        ("RENAME s TO r", ["x", "vat", "r.v"]),
        ("DROP r", ["x", "vat"]),
        ("DROP x, DROP vat", []),
    ]:
        lake.cluster.query(f"ALTER TABLE lake.sales.t {change}")
        found = {key: value for key, value in lake.theirs.load_table("sales.t").properties.items() if key.startswith(("write.", "team."))}
        assert {key: value for key, value in found.items() if ".column" in key} == properties_for(*paths) | unrelated, change


def test_the_next_statement_does_not_see_a_change_whose_commit_was_refused(lake):
    lake.make([1, 2])
    lake.catalog.always(is_commit, lambda _: (403, {}, b'{"error": {"type": "ForbiddenException", "message": "frozen"}}'))
    with lake.cluster.connect() as connection:
        for change in "UPDATE {} SET n = 7", "DELETE FROM {} WHERE n = 1", "TRUNCATE {}", "ALTER TABLE {} ADD m int":
            lake.catalog.seen.clear()
            with pytest.raises(psycopg.Error):
                connection.execute(change.format("lake.sales.t"))
            assert connection.execute("SELECT * FROM lake.sales.t ORDER BY n").fetchall() == [(1,), (2,)], change
            assert 403 in [status for *_, status in lake.catalog.seen], change


@pytest.mark.parametrize("is_administrator", [True, False])
def test_a_table_of_another_crossdock_can_be_altered(start_cluster, is_administrator):
    home, cluster = start_cluster(workers=1), start_cluster(workers=1)
    home.query("CREATE TABLE t (a int, b varchar(3) DEFAULT 'x'); INSERT INTO t VALUES (2, 'b'), (1, 'a')")
    user, password = ("admin", home.password) if is_administrator else new_user(home, "write")
    cluster.query(f"CREATE CATALOG lake '{home.http_url}/iceberg' WITH (user = '{user}', password = '{password}')")
    for change in "ADD c varchar(2)", "ADD d text", "RENAME a TO n", "DROP b", "SET (delete_mode = 'merge-on-read')":
        cluster.query(f"ALTER TABLE lake.public.t {change}")
    cluster.query("COMMENT ON TABLE lake.public.t IS 'noted'")
    cluster.query("OPTIMIZE lake.public.t ORDER BY n")
    assert home.query("SELECT n, c, d FROM t ORDER BY n") == [(1, None, None), (2, None, None)]
    assert home.value("SELECT obj_description('t'::regclass)") == "noted"
    with pytest.raises(psycopg.errors.StringDataRightTruncation):
        home.query("INSERT INTO t (c) VALUES ('long')")
    for change in "ALTER c TYPE varchar(4)", "ALTER d SET DEFAULT upper('x')":
        error = error_of(cluster, f"ALTER TABLE lake.public.t {change}")
        assert error is None if is_administrator else "only by SQL" in str(error)


def test_the_name_of_a_partition_field_is_refused_for_another_column(lake):
    lake.cluster.query("CREATE TABLE lake.sales.t PARTITION BY (day(d)) AS SELECT current_date AS d")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match='a partition field has the name "d_day"'):
        lake.cluster.query("ALTER TABLE lake.sales.t ADD d_day int")
    lake.cluster.query("ALTER TABLE lake.sales.t RENAME d TO e, ADD e_day int")
    assert lake.cluster.query("SELECT e_day FROM lake.sales.t") == [(None,)]
