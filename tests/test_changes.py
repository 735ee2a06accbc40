"""UPDATE, DELETE, MERGE and the statements that replace files: PostgreSQL's results, from only the files concerned."""
import os
import random
import secrets
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from fuzz import changes
from fuzz.engines import postgres_programs, postgres_server
from harness import wait_until
from harness.waiting import require


@pytest.fixture
def t(cluster):
    """A table of three files, each with ten values of `id` in a row."""
    name = f"t{secrets.token_hex(4)}"
    cluster.query(f"CREATE TABLE {name} (id int NOT NULL, n bigint, note text DEFAULT 'new')")
    for first in 0, 10, 20:
        cluster.query(f"INSERT INTO {name} SELECT id, 0, NULL FROM generate_series({first}, {first + 9}) AS s(id)")
    yield name
    cluster.query(f"DROP TABLE {name}")


def tag(cluster, sql, parameters=None):
    with cluster.connect() as connection:
        return connection.execute(sql, parameters).statusmessage


def sqlstate(cluster, sql):
    with pytest.raises(psycopg.Error) as caught:
        cluster.query(sql)
    return caught.value.sqlstate


def latest(cluster, table):
    """The newest version's operation, the rows that it wrote, and the files that it has."""
    return cluster.query("SELECT operation, added_rows, total_files FROM system.table_versions"
                         " WHERE table_name = %s ORDER BY version DESC LIMIT 1", [table])[0]


def test_only_the_files_that_hold_changed_rows_are_rewritten(cluster, t):
    cluster.query(f"ALTER TABLE {t} SET (update_mode = 'copy-on-write')")
    assert tag(cluster, f"UPDATE public.{t} SET n = %s, note = DEFAULT WHERE public.{t}.id %% 100 = %s", [5, 13]) == "UPDATE 1"
    assert latest(cluster, t) == ("overwrite", 10, 3)
    assert cluster.query(f"SELECT * FROM {t} WHERE n > 0") == [(13, 5, "new")]
    assert tag(cluster, f"DELETE FROM {t} WHERE id >= 20") == "DELETE 10"
    assert latest(cluster, t) == ("delete", 0, 2)
    assert cluster.value("SELECT max(input_rows) FROM system.queries WHERE sql = %s", [f"DELETE FROM {t} WHERE id >= 20"]) == 0
    assert tag(cluster, f"DELETE FROM {t} WHERE id = 99") == "DELETE 0"
    assert latest(cluster, t) == ("delete", 0, 2)
    assert cluster.query(f"SELECT count(*), sum(n) FROM {t} FOR VERSION AS OF 4") == [(30, 0)]
    assert tag(cluster, f"TRUNCATE {t}") == "TRUNCATE TABLE"
    assert cluster.value(f"SELECT count(*) FROM {t}") == 0


def test_a_merge_evaluates_only_the_clause_that_applies_and_sees_one_side_where_there_is_one(cluster, t):
    assert tag(cluster, f"""WITH s (id, n) AS (VALUES (1, 0), (2, 2), (3, 3), (40, 0), (41, 1))
        MERGE INTO {t} USING s ON s.id = {t}.id
        WHEN MATCHED AND s.n = 0 THEN DELETE
        WHEN MATCHED AND s.n = 3 THEN DO NOTHING
        WHEN MATCHED THEN UPDATE SET (n, note) = (10 / s.n, 'updated')
        WHEN NOT MATCHED AND n = 0 THEN INSERT (id, n) VALUES (id, '7')
        WHEN NOT MATCHED BY SOURCE AND id > 3 THEN DELETE""") == "MERGE 29"
    assert cluster.query(f"SELECT * FROM {t} ORDER BY id") == [(0, 0, None), (2, 5, "updated"), (3, 0, None), (40, 7, "new")]


def test_a_clause_with_one_row_sees_only_that_side_in_subqueries_members_and_joins_too(cluster, t):
    assert tag(cluster, f"""MERGE INTO {t} AS x USING (VALUES (40, {{'n': 4}})) s (id, place) JOIN (VALUES (5)) r (n) ON true ON s.id = x.id
        WHEN NOT MATCHED AND EXISTS (SELECT WHERE id = 40) THEN INSERT VALUES (id, (SELECT n) + (place).n, DEFAULT)
        WHEN NOT MATCHED BY SOURCE AND id IN (SELECT 1 WHERE n = 0) THEN UPDATE SET n = (SELECT id + n + 1), note = ('7')""") == "MERGE 2"
    assert cluster.query(f"SELECT * FROM {t} WHERE n > 0 ORDER BY id") == [(1, 2, "7"), (40, 9, "new")]


def test_volatile_values_are_drawn_once(cluster, t):
    source = "(SELECT id FROM generate_series(0, 59) AS g(id) ORDER BY random() LIMIT 40) s"
    assert tag(cluster, f"""MERGE INTO {t} USING {source} ON s.id = {t}.id
        WHEN MATCHED AND random() < 0.5 THEN UPDATE SET n = {t}.n + 1 WHEN MATCHED THEN UPDATE SET n = {t}.n + 2
        WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.id - s.id + 1)""") == "MERGE 40"
    (count, distinct, changed), = cluster.query(f"SELECT count(n), count(DISTINCT id), count(*) FILTER (WHERE n > 0) FROM {t}")
    assert (count, changed) == (distinct, 40)
    deleted = int(tag(cluster, f"DELETE FROM {t} WHERE random() < 0.5").split()[1])
    assert cluster.value(f"SELECT count(*) FROM {t}") == count - deleted


@pytest.mark.parametrize("sql, expected", [
    ("MERGE INTO {t} USING (VALUES (1), (1)) s (id) ON s.id = {t}.id WHEN MATCHED THEN UPDATE SET n = 1", "21000"),
    ("MERGE INTO {t} USING (VALUES (1, 5)) s (k, v) ON k = id WHEN NOT MATCHED BY SOURCE THEN UPDATE SET n = v", "42703"),
    ("MERGE INTO {t} USING (VALUES (1, 5)) s (k, v) ON k = id WHEN NOT MATCHED BY SOURCE AND s.v IS NULL THEN DELETE", "42P01"),
    ("MERGE INTO {t} AS x USING (VALUES (40)) s (k) ON k = id WHEN NOT MATCHED THEN INSERT VALUES (k, x.n)", "42P01"),
    ("CREATE OR REPLACE TABLE IF NOT EXISTS {t} (other int)", "0A000"),
    ("UPDATE {t} SET n = unnest(ARRAY[1, 2])", "21000"),
    ("UPDATE {t} SET id = NULL WHERE id = 25", "23502"),
    ("UPDATE {t} SET n = 1 / (id - 25)", "22012"),
    ("UPDATE {t} SET n = note", "42804"),
    ("UPDATE {t} SET n = 1, n = 2", "42701"),
    ("UPDATE {t} SET nothing = 1", "42703"),
    ("UPDATE {t} SET n = sum(n)", "42803"),
    ("DELETE FROM nothing", "42P01"),
    ("DELETE FROM {t} RETURNING id", "0A000"),
    ("BEGIN READ ONLY; TRUNCATE {t}", "25006"),
])
def test_a_change_that_fails_changes_nothing(cluster, t, sql, expected):
    assert sqlstate(cluster, sql.format(t=t)) == expected
    assert latest(cluster, t) == ("append", 10, 3)


@pytest.mark.parametrize("mode", [None, "copy-on-write", "merge-on-read"])
def test_no_update_is_lost_and_no_key_is_inserted_twice(cluster, t, mode):
    if mode:
        cluster.query(f"ALTER TABLE {t} SET (update_mode = '{mode}', merge_mode = '{mode}')")
    statements = [f"UPDATE {t} SET n = n + 1 WHERE id = 5", f"OPTIMIZE {t} ORDER BY id", f"INSERT INTO {t} VALUES (-1, 1)",
                  f"""MERGE INTO {t} USING (SELECT 99 AS id) s ON s.id = {t}.id
                      WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (99, 1)"""]

    def run(sql, in_a_block):
        while True:
            try:
                return cluster.query(f"BEGIN; {sql}; COMMIT" if in_a_block else sql)
            except psycopg.errors.SerializationFailure:
                assert in_a_block

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(run, statements * 9, [False, False, True] * 12))
    assert cluster.query(f"SELECT id, count(*), sum(n) FROM {t} WHERE n > 0 GROUP BY 1 ORDER BY 1") == [(-1, 9, 9), (5, 1, 9), (99, 1, 9)]


@pytest.mark.parametrize("ours, theirs, outcome", [
    ("UPDATE {t} SET n = 1 WHERE id = 1", "DELETE FROM {t} WHERE id = 2", None),
    ("UPDATE {t} SET n = 1 WHERE id = 1", "OPTIMIZE {t}", None),
    ("OPTIMIZE {t}", "UPDATE {t} SET n = 1 WHERE id = 1", None),
    ("MERGE INTO {t} USING (SELECT 99 AS k) s ON k = id WHEN NOT MATCHED THEN INSERT VALUES (k)",) * 2 + (None,),
    ("UPDATE {t} SET n = 1 WHERE id = 1", "UPDATE {t} SET n = 1 WHERE id = 11", (30, 2)),
    ("TRUNCATE {t}", "INSERT INTO {t} VALUES (1, 7)", (1, 7)),
    ("OPTIMIZE {t}", "INSERT INTO {t} VALUES (1, 7)", (31, 7)),
])
def test_which_changes_conflict(cluster, t, ours, theirs, outcome):
    with cluster.connect() as connection:
        connection.execute(f"BEGIN; {ours.format(t=t)}")
        cluster.query(theirs.format(t=t))
        if outcome is None:
            outcome, = cluster.query(f"SELECT count(*), sum(n) FROM {t}")
            with pytest.raises(psycopg.errors.SerializationFailure):
                connection.execute("COMMIT")
        else:
            connection.execute("COMMIT")
    assert cluster.query(f"SELECT count(*), sum(n) FROM {t}") == [outcome]


def test_overwriting_replaces_the_partitions_that_get_rows_even_in_loaded_files(cluster, tmp_path):
    cluster.query("CREATE TABLE overwritten (day date, n bigint) PARTITION BY (month(day))")
    (tmp_path / "rows.csv").write_text("day,n\n2024-01-05,1\n2024-02-05,2\n")
    cluster.load("overwritten", tmp_path / "rows.csv")
    cluster.query("INSERT INTO overwritten VALUES ('2024-02-06', 3), ('2024-03-05', 4), (NULL, 5)")
    assert tag(cluster, "INSERT OVERWRITE overwritten VALUES ('2024-02-20', 6), (NULL, 7)") == "INSERT 0 2"
    assert cluster.query("SELECT n FROM overwritten ORDER BY n") == [(1,), (4,), (6,), (7,)]
    cluster.query("UPDATE overwritten SET day = '2024-03-01' WHERE n = 1; INSERT OVERWRITE overwritten SELECT '2024-03-09', 8")
    assert cluster.query("SELECT n FROM overwritten ORDER BY n") == [(6,), (7,), (8,)]


def test_a_materialized_view_changes_only_when_it_is_refreshed(cluster, t):
    cluster.query(f"CREATE MATERIALIZED VIEW {t}_m (total) AS SELECT count(*) FROM {t}; DELETE FROM {t} WHERE id < 5")
    assert (cluster.value(f"SELECT total FROM {t}_m"), sqlstate(cluster, f"DELETE FROM {t}_m")) == (30, "42809")
    cluster.query(f"REFRESH MATERIALIZED VIEW {t}_m")
    assert cluster.query(f"SELECT total FROM {t}_m") == [(25,)]
    cluster.query(f"DROP MATERIALIZED VIEW {t}_m")


def test_compaction_makes_few_files_and_expiry_then_leaves_no_others(start_cluster):
    cluster = start_cluster()
    data_files = lambda: [path for path in cluster.table_files() if path.suffix == ".parquet"]
    with cluster.connect() as connection:
        connection.execute("CREATE TABLE t (id int, kind int) PARTITION BY (kind)")
        for id in random.Random(1).sample(range(60), 60):
            connection.execute("INSERT INTO t VALUES (%s, %s)", [id, id % 2])
        connection.execute("BEGIN; UPDATE t SET id = id + 100 WHERE id < 10; UPDATE t SET id = id - 100 WHERE id >= 100; COMMIT")
        assert connection.execute("OPTIMIZE t WHERE kind = 1").statusmessage == "OPTIMIZE 26"
        assert latest(cluster, "t") == ("replace", 30, 27)
        assert [connection.execute("OPTIMIZE t").statusmessage for _ in range(2)] == ["OPTIMIZE 26", "OPTIMIZE 0"]
        connection.execute("OPTIMIZE t ORDER BY id DESC")
        connection.execute("CALL expire_versions(t, 1)")
        assert connection.execute("SELECT id FROM t WHERE kind = 0").fetchall() == [(id,) for id in range(58, -1, -2)]
    wait_until(lambda: len(data_files()) == 2, "the replaced and the scratch files to be deleted")


@pytest.mark.parametrize("across_schemas", [False, True], ids=["utc", "summer_time_and_two_schemas"])
def test_random_histories_agree_with_postgresql(start_cluster, across_schemas):
    """Set HISTORIES to run more of them."""
    require(postgres_programs(), "a PostgreSQL server")
    changed = Counter()
    with postgres_server() as address, psycopg.connect(address, autocommit=True, prepare_threshold=None) as theirs:
        with start_cluster().connect() as ours:
            for seed in range(int(os.environ.get("HISTORIES", 4))):
                changed += changes.compare(ours, theirs, seed, steps=60, across_schemas=across_schemas)
    assert all(changed[kind] for kind in ["UPDATE", "DELETE", "MERGE", "OPTIMIZE"]), changed


def test_json_and_uuid_columns_keep_their_types_through_every_change(cluster):
    cluster.query("CREATE TABLE documents (id int, key uuid, body jsonb)")
    cluster.query("""INSERT INTO documents SELECT n, gen_random_uuid(), '{"a": 1}' FROM generate_series(1, 4) n""")
    keys = cluster.query("SELECT key FROM documents WHERE id < 4 ORDER BY id")
    cluster.query("""UPDATE documents SET body = '{"a":  2}' WHERE id = 2""")
    cluster.query("""MERGE INTO documents d USING (VALUES (3), (4), (5)) s (id) ON s.id = d.id
                     WHEN MATCHED AND s.id = 4 THEN DELETE WHEN MATCHED THEN UPDATE SET body = '{"a": 3}'
                     WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)""")
    cluster.query("OPTIMIZE documents ORDER BY id")
    assert cluster.query("SELECT key, body FROM documents ORDER BY id") == [
        *[(key, {"a": number}) for number, (key,) in enumerate(keys, 1)], (None, None)]


@pytest.mark.parametrize("change, expected", [
    ("UPDATE {t} SET n = 1 WHERE id = 1", [(1, 1), (2, 0), (3, 0)]),
    ("DELETE FROM {t} WHERE id = 1", [(2, 0), (3, 0)]),
    ("MERGE INTO {t} USING (SELECT 1 AS id) s ON s.id = {t}.id WHEN MATCHED THEN UPDATE SET n = 1", [(1, 1), (2, 0), (3, 0)]),
    ("OPTIMIZE {t}", [(1, 0), (2, 0), (3, 0)]),
])
def test_rows_that_have_a_timestamptz_can_be_changed_in_any_time_zone(cluster, change, expected):
    t, moment = f"t{secrets.token_hex(4)}", "timestamptz '2024-07-01 00:00Z'"
    with cluster.connect() as connection:
        connection.execute(f"CREATE TABLE {t} AS SELECT id, 0 AS n, {moment} AS seen, ARRAY[{moment}] AS visits FROM (VALUES (1), (2)) v(id)")
        connection.execute(f"SET timezone = 'Europe/Berlin'; INSERT INTO {t} VALUES (3, 0, {moment}, ARRAY[{moment}])")
        connection.execute(change.format(t=t))
        assert connection.execute(f"SELECT id, n FROM {t} WHERE seen = {moment} AND visits[1] = seen ORDER BY id").fetchall() == expected
        connection.execute(f"DROP TABLE {t}")


@pytest.mark.parametrize("change, expected", [
    ("DELETE FROM {live} WHERE EXISTS (SELECT 1 FROM {old} WHERE {old}.id = {live}.id)", [(1, 0), (3, 0)]),
    ("DELETE FROM {live} USING {old} WHERE crossdock.{old}.id = crossdock.{live}.id", [(1, 0), (3, 0)]),
    ("UPDATE {live} SET n = (SELECT max({old}.n) FROM {old} WHERE {old}.id = {live}.id)", [(1, None), (2, 99), (3, None)]),
    ("UPDATE {live} SET n = {old}.n FROM {old} WHERE {old}.id = {live}.id", [(1, 0), (2, 99), (3, 0)]),
    ("MERGE INTO {live} USING {old} ON {old}.id = {live}.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT VALUES (id, n)"
     " WHEN NOT MATCHED BY SOURCE AND id = 1 THEN DELETE", [(2, 99), (3, 0), (4, 99)]),
])
def test_a_change_tells_its_table_from_one_of_the_same_name_in_another_schema(cluster, change, expected):
    live, old = f"live{secrets.token_hex(4)}", f"old{secrets.token_hex(4)}"
    cluster.query(f"CREATE SCHEMA {live}; CREATE TABLE {live}.t AS SELECT id, 0 AS n FROM (VALUES (1), (2), (3)) v(id);"
                  f"CREATE SCHEMA {old}; CREATE TABLE {old}.t AS SELECT id, 99 AS n FROM (VALUES (2), (4)) v(id)")
    cluster.query(change.format(live=f"{live}.t", old=f"{old}.t"))
    assert cluster.query(f"SELECT * FROM {live}.t ORDER BY id") == expected
    cluster.query(f"DROP SCHEMA {live} CASCADE; DROP SCHEMA {old} CASCADE")


def test_a_value_of_a_merge_need_fit_its_column_only_in_the_rows_of_its_own_clause(cluster):
    with cluster.connect() as connection:
        connection.execute("CREATE TEMP TABLE own (id int, small int, large float8); INSERT INTO own VALUES (1, 0, 0)")
        connection.execute("""MERGE INTO own USING (VALUES (1, 5), (2, 9e18::float8)) AS s(id, amount) ON s.id = own.id
            WHEN MATCHED THEN UPDATE SET small = s.amount WHEN NOT MATCHED THEN INSERT (id, large) VALUES (id, amount)""")
        assert connection.execute("SELECT * FROM own ORDER BY id").fetchall() == [(1, 5, 0), (2, None, 9e18)]


@pytest.mark.parametrize("change", [
    "UPDATE own SET id = %s, due = %s",
    "UPDATE own SET (id, due) = (%s, %s) FROM (VALUES (1), (1)) AS s(k) WHERE k = id",
    "MERGE INTO own USING (SELECT 1) AS s(k) ON k = id WHEN MATCHED THEN UPDATE SET id = %s, due = %s",
    "MERGE INTO own USING (SELECT 2) AS s(k) ON k = id WHEN NOT MATCHED THEN INSERT VALUES (%s, %s)",
    "INSERT INTO own SELECT %s, %s FROM own ORDER BY id LIMIT 1",
    "INSERT INTO own SELECT %s, %s UNION SELECT 3, current_date",
])
def test_a_parameter_or_a_quoted_literal_takes_the_type_of_the_column_that_it_is_stored_in(cluster, change):
    for sql, parameters in (change, ["2", "2024-03-01"]), (change % ("'2'", "'2024-03-01'"), None):
        with cluster.connect() as connection:
            connection.execute("CREATE TEMP TABLE own (id int, due date); INSERT INTO own VALUES (1, NULL)")
            connection.execute(sql, parameters)
            assert connection.execute("SELECT due::text FROM own WHERE id = 2").fetchall() == [("2024-03-01",)]


def test_a_query_may_leave_the_last_columns_to_their_defaults_unless_they_are_listed(cluster, t):
    cluster.query(f"INSERT INTO {t} SELECT id + 100 FROM {t} WHERE id = 1; INSERT INTO {t} SELECT 102, 5")
    assert cluster.query(f"SELECT * FROM {t} WHERE id > 100 ORDER BY id") == [(101, None, "new"), (102, 5, "new")]
    assert sqlstate(cluster, f"INSERT INTO {t} (id, n) SELECT 1") == sqlstate(cluster, f"INSERT INTO {t} SELECT 1, 2, '3', 4") == "42601"
