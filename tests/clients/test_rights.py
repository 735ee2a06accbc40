"""Every path against every right, and ways to get round them."""
import json
import re
import secrets
import struct
from concurrent.futures import ThreadPoolExecutor

import adbc_driver_manager as adbc
import botocore.exceptions
import pyarrow
import pyarrow.parquet
import pytest
from harness import crossdock, wait_until
from harness.clients import flight, http, new_user, open_http, state_of
from psycopg import errors
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.table.snapshots import Operation
from test_intruders import s3

SECRET = "for employees only"
RIGHTS = ["SELECT", "INSERT", "UPDATE", "DELETE", "ALTER", "CREATE"]


class Denied(Exception):
    pass


class Scene:
    """A schema of its own with the table `t`, and a user who has nothing but what their group is granted."""

    def __init__(self, cluster, folder):
        self.cluster, self.folder, self.schema = cluster, folder, f"s{secrets.token_hex(4)}"
        self.table, self.group, self.login = f"{self.schema}.t", f"{self.schema}_group", new_user(cluster, "none")
        self.rest = f"{cluster.http_url}/iceberg/v1/namespaces/{self.schema}/tables"
        self.admin("CREATE SCHEMA {s}", "CREATE ROLE {group}", "GRANT {group} TO {user}")
        self.reset()

    def reset(self):
        self.admin("DROP SCHEMA {s} CASCADE", "CREATE SCHEMA {s}",
                   f"CREATE TABLE {{t}} AS SELECT * FROM (VALUES (1, '1'), (2, '{SECRET}')) AS v(n, note)")

    def fill(self, sql):
        return sql.format(s=self.schema, t=self.table, group=self.group, user=self.login[0])

    def admin(self, *statements):
        return [self.cluster.query(self.fill(sql)) for sql in statements][-1]

    def sql(self, sql):
        with self.cluster.connect(*self.login) as connection:
            cursor = connection.execute(self.fill(sql))
            return cursor.fetchall() if cursor.description else None

    def scanned(self):
        """The rows and bytes that the user's latest query has read."""
        return self.admin("SELECT input_rows, input_bytes FROM system.queries WHERE user_name = '{user}' ORDER BY submitted_at DESC LIMIT 1")[0]

    def copy(self, sql):
        with self.cluster.connect(*self.login) as connection, connection.cursor().copy(self.fill(sql)) as copy:
            copy.write("3\tx\n") if "STDIN" in sql else list(copy)

    def flight(self, use):
        try:
            with flight(self.cluster, *self.login) as connection, connection.cursor() as cursor:
                use(cursor)
        except adbc.Error as error:
            raise Denied if "permission denied" in str(error) else error

    def ingest(self, name, mode):
        self.flight(lambda cursor: cursor.adbc_ingest(name, pyarrow.table({"n": [3]}), mode=mode, db_schema_name=self.schema))

    def http(self, url, body=None, method=None):
        with open_http(url, self.login, body and body.encode(), {"Content-Type": "application/json"}, method=method) as response:
            text = response.read().decode()
        if "permission denied" in text:
            raise Denied
        assert response.status < 300, text
        return text

    def load(self, name):
        pyarrow.parquet.write_table(pyarrow.table({"n": pyarrow.array([3], "int32"), "note": ["x"]}), self.folder / "rows.parquet")
        environment = self.cluster.environment | {"CROSSDOCK_PASSWORD": self.login[1]}
        done = crossdock("load", "--server", self.cluster.http_url, "--user", self.login[0], f"{self.schema}.{name}",
                         self.folder / "rows.parquet", environment=environment)
        if "permission denied" in done.stderr:
            raise Denied
        assert done.returncode == 0, done.stderr

    def files(self, use):
        """With a key that was handed out for another table, and a path that has leaked."""
        own = f"own_{self.schema}"
        self.admin(f"CREATE TABLE IF NOT EXISTS {own} (n int)", f"GRANT SELECT ON {own} TO {{user}}")
        config = json.loads(self.http(self.rest.replace(self.schema, "public") + f"/{own}"))["config"]
        key = http(f"{self.rest}/t", ("admin", self.cluster.password))[1]["metadata-location"].removeprefix("s3://crossdock/")
        try:
            use(s3(self.cluster.http_url, config["s3.access-key-id"], config["s3.secret-access-key"]), key)
        except botocore.exceptions.ClientError as error:
            raise Denied if error.response["ResponseMetadata"]["HTTPStatusCode"] == 403 else error

    def lists(self, text):
        if self.schema not in str(text):
            raise Denied


def sql(text):
    return lambda scene: scene.sql(text)


def listing(text):
    return lambda scene: scene.lists(scene.sql(text))


ANY = [{right} for right in RIGHTS if right != "CREATE"]
# Each path, and the sets of rights on the schema that open it. Nothing that can be granted there opens one with no sets.
PATHS = {
    "SELECT": (sql("SELECT * FROM {t}"), [{"SELECT"}]),
    "a subquery": (sql("WITH c AS (SELECT (SELECT count(*) FROM {t})) SELECT * FROM c"), [{"SELECT"}]),
    "an old version": (sql("SELECT * FROM {t} FOR VERSION AS OF 1"), [{"SELECT"}]),
    "EXPLAIN": (sql("EXPLAIN SELECT * FROM {t}"), [{"SELECT"}]),
    "COPY TO": (lambda scene: scene.copy("COPY {t} TO STDOUT"), [{"SELECT"}]),
    "COPY FROM": (lambda scene: scene.copy("COPY {t} FROM STDIN"), [{"INSERT"}]),
    "INSERT VALUES": (sql("INSERT INTO {t} VALUES (3, 'x')"), [{"INSERT"}]),
    "INSERT SELECT": (sql("INSERT INTO {t} SELECT * FROM {t}"), [{"INSERT", "SELECT"}]),
    "INSERT OVERWRITE": (sql("INSERT OVERWRITE {t} SELECT 3, 'x'"), [{"INSERT", "DELETE"}]),
    "UPDATE": (sql("UPDATE {t} SET n = 5 WHERE n = 1"), [{"UPDATE", "SELECT"}]),
    "DELETE": (sql("DELETE FROM {t} WHERE n = 1"), [{"DELETE", "SELECT"}]),
    "MERGE": (sql("MERGE INTO {t} USING (SELECT 1 AS m) AS o ON n = m WHEN MATCHED THEN DELETE"), [{"DELETE", "SELECT"}]),
    "TRUNCATE": (sql("TRUNCATE {t}"), [{"DELETE"}]),
    "OPTIMIZE": (sql("OPTIMIZE {t}"), [{"ALTER", "SELECT"}]),
    "expiry": (sql("CALL expire_versions({t}, 1)"), [{"ALTER"}]),
    "ALTER TABLE": (sql("ALTER TABLE {t} ADD COLUMN extra int"), [{"ALTER"}]),
    "RENAME": (sql("ALTER TABLE {t} RENAME TO u"), [{"ALTER", "CREATE", "SELECT"}]),
    "RENAME COLUMN": (sql("ALTER TABLE {t} RENAME note TO shown"), [{"ALTER", "SELECT"}]),
    "DROP COLUMN": (sql("ALTER TABLE {t} DROP note"), [{"ALTER", "SELECT"}]),
    "a comment on the temporary schema": (sql("COMMENT ON SCHEMA pg_temp IS 'x'"), []),
    "COMMENT": (sql("COMMENT ON TABLE {t} IS 'x'"), [{"ALTER"}]),
    "COMMENT ON SCHEMA": (sql("COMMENT ON SCHEMA {s} IS 'x'"), [{"ALTER"}]),
    "DROP TABLE": (sql("DROP TABLE {t}"), [{"ALTER"}]),
    "CREATE TABLE": (sql("CREATE TABLE {s}.u (n int)"), [{"CREATE"}]),
    "CREATE TABLE AS": (sql("CREATE TABLE {s}.u AS SELECT * FROM {t}"), [{"CREATE", "SELECT"}]),
    "CREATE OR REPLACE": (sql("CREATE OR REPLACE TABLE {t} AS SELECT 1 AS n"), [{"ALTER", "CREATE"}]),
    "CREATE VIEW": (sql("CREATE VIEW {s}.v AS SELECT * FROM {t}"), [{"CREATE", "SELECT"}]),
    "CREATE SCHEMA": (sql("CREATE SCHEMA {s}_2"), []),
    "a temporary table": (sql("CREATE TEMPORARY TABLE u (n int)"), []),
    "GRANT": (sql("GRANT SELECT ON {t} TO public"), []),
    "OWNER TO": (sql("ALTER TABLE {t} OWNER TO {user}"), []),
    "a role": (sql("GRANT admin TO {user}"), []),
    "the audit trail": (sql("SELECT * FROM system.history"), []),
    "SHOW CREATE": (sql("SHOW CREATE TABLE {t}"), ANY),
    "information_schema": (listing("SELECT table_schema FROM information_schema.columns"), ANY),
    "table_versions": (listing("SELECT table_schema FROM system.table_versions"), ANY),
    "Flight query": (lambda scene: scene.flight(lambda cursor: cursor.execute(f"SELECT * FROM {scene.table}").fetchall()), [{"SELECT"}]),
    "Flight append": (lambda scene: scene.ingest("t", "append"), [{"INSERT"}]),
    "Flight create": (lambda scene: scene.ingest("u", "create"), [{"CREATE"}]),
    "a load": (lambda scene: scene.load("t"), [{"INSERT"}]),
    "a load of a new table": (lambda scene: scene.load("u"), [{"CREATE"}]),
    "console query": (lambda scene: scene.http(f"{scene.cluster.http_url}/api/sql", f"SELECT * FROM {scene.table}"), [{"SELECT"}]),
    "console download": (lambda scene: scene.http(f"{scene.cluster.http_url}/api/download/csv/1", f"SELECT * FROM {scene.table}"), [{"SELECT"}]),
    "console tables": (lambda scene: scene.lists(scene.http(f"{scene.cluster.http_url}/api/tables").replace(f"own_{scene.schema}", "")), ANY),
    "Iceberg list": (lambda scene: scene.lists(scene.http(scene.rest)), ANY),
    "Iceberg load": (lambda scene: scene.http(f"{scene.rest}/t"), [{"SELECT"}]),
    "Iceberg drop": (lambda scene: scene.http(f"{scene.rest}/t", method="DELETE"), [{"ALTER"}]),
    "Iceberg commit": (lambda scene: scene.http(f"{scene.rest}/t", '{"requirements": [], "updates": []}'), []),
    "S3 get": (lambda scene: scene.files(lambda client, key: client.get_object(Bucket="crossdock", Key=key)), [{"SELECT"}]),
    "S3 list": (lambda scene: scene.files(lambda client, key: client.list_objects_v2(Bucket="crossdock", Prefix=key[:39])), [{"SELECT"}]),
    "S3 put": (lambda scene: scene.files(lambda client, key: client.put_object(Bucket="crossdock", Key=f"{key[:39]}/data/x")), []),
}


@pytest.fixture
def scene(cluster, tmp_path):
    scene = Scene(cluster, tmp_path)
    yield scene
    scene.admin("DROP SCHEMA {s} CASCADE", "DROP TABLE IF EXISTS own_{s}", "DROP USER IF EXISTS {user}", "DROP ROLE {group}")


@pytest.mark.parametrize("path", PATHS)
def test_a_path_is_opened_by_its_rights_and_by_no_others(scene, path):
    use, keys = PATHS[path]
    needed = set().union(*keys)
    for rights in [set(), set(RIGHTS) - needed, *(set(RIGHTS) - {right} for right in needed if len(keys) == 1), *keys]:
        scene.admin("REVOKE ALL ON SCHEMA {s} FROM {group}", *(f"GRANT {right} ON SCHEMA {{s}} TO {{group}}" for right in rights))
        if any(key <= rights for key in keys):
            use(scene)
        else:
            with pytest.raises((Denied, errors.InsufficientPrivilege)):
                use(scene)
            assert scene.admin("SELECT * FROM {t} ORDER BY n") == [(1, "1"), (2, SECRET)]


def test_a_view_lends_its_owners_rights_and_leaks_no_hidden_row(scene):
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", "CREATE VIEW {s}.filtered AS SELECT * FROM {t} WHERE md5(n::text) LIKE 'c4%'",
                "CREATE VIEW {s}.joined AS SELECT * FROM {t} WHERE n IN (SELECT n FROM {s}.allowed)",
                "GRANT SELECT ON {s}.filtered, {s}.joined TO {user}")
    for view in "{s}.filtered", "{s}.joined":
        for attack in ("SELECT n FROM @ WHERE note::int = 1", "SELECT n FROM @ WHERE CASE WHEN n = 2 THEN 1 / (n - 2) ELSE 0 END = 0",
                       "SELECT n FROM @ JOIN generate_series(1, 5) AS g(m) ON note::int = m", "SELECT sum(note::int) FROM @",
                       "SELECT m FROM generate_series(1, 5) AS g(m) WHERE EXISTS (SELECT FROM @ WHERE note::int = m)"):
            assert scene.sql(attack.replace("@", view)) == [(1,)], attack
    with pytest.raises(errors.InsufficientPrivilege):
        scene.sql("SELECT * FROM {s}.joined, {t}")
    assert scene.sql("SELECT count(*) FROM information_schema.columns WHERE table_schema = '{s}'") == [(4,)]


def test_files_that_are_looked_up_or_listed_enter_the_audit_trail(scene):
    for use in (lambda client, key: client.head_object(Bucket="crossdock", Key=key),
                lambda client, key: client.list_objects_v2(Bucket="crossdock", Prefix=key[:39])):
        with pytest.raises(Denied):
            scene.files(use)
    refused = "SELECT action FROM system.audit WHERE user_name = '{user}' AND sqlstate = '42501' ORDER BY 1"
    assert scene.admin(refused) == [("list files",), ("look up file",)]


def test_the_audit_trail_names_the_table_for_which_a_view_was_refused(scene):
    with pytest.raises(errors.InsufficientPrivilege):
        scene.sql("CREATE VIEW {s}.v AS TABLE {t}")
    assert scene.admin("SELECT objects FROM system.audit WHERE user_name = '{user}' AND sqlstate = '42501'") == [(scene.table,)]


def test_a_key_in_a_url_enters_the_audit_trail_neither_as_an_object_nor_in_an_error(scene):
    url = "s3://key:hunter2@bucket/rows.csv"
    with pytest.raises(errors.InsufficientPrivilege):
        scene.sql(f"SELECT * FROM '{url}'")
    scene.admin("ALTER USER {user} ROLE write")
    assert http(scene.rest.replace("/tables", "/register"), scene.login, json.dumps({"name": "u", "metadata-location": url}),
                {"Content-Type": "application/json"})[0] == 403
    trail = scene.admin("SELECT objects, error FROM system.audit WHERE user_name = '{user}' AND sqlstate = '42501'")
    assert ["s3://key:...@bucket" in str(row) for row in trail] == [True, True]


def test_a_views_own_expression_meets_no_hidden_row(scene):
    amounts = "SELECT n, note::int AS amount FROM {t} WHERE n IN (SELECT n FROM {s}.allowed)"
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n")
    for query in (amounts, f"WITH a AS MATERIALIZED ({amounts}) TABLE a", f"WITH a AS ({amounts}) TABLE a UNION TABLE a",
                  f"SELECT o.n, o.n AS amount FROM {{s}}.allowed AS o JOIN ({amounts}) AS a ON a.amount = o.n"):
        scene.admin(f"CREATE OR REPLACE VIEW {{s}}.amounts AS {query}", "GRANT SELECT ON {s}.amounts TO {user}")
        assert scene.sql("SELECT * FROM {s}.amounts WHERE amount = 1") == [(1, 1)], query


def test_no_plan_and_no_count_tells_what_a_view_hides(start_cluster, tmp_path):
    scene = Scene(start_cluster(workers=1), tmp_path)
    scene.admin("CREATE VIEW {s}.v AS SELECT * FROM {t} WHERE n = 1", "GRANT SELECT ON {s}.v TO {user}")
    assert scene.sql("SELECT * FROM {s}.v WHERE note >= 'f'") == []
    for explain in "EXPLAIN", "EXPLAIN ANALYZE":
        with pytest.raises(errors.InsufficientPrivilege):
            scene.sql(explain + " SELECT * FROM {s}.v")
    counts = "SELECT query_id, input_rows + input_bytes + tasks FROM system.queries WHERE sql LIKE 'SELECT * FROM {s}.v%'"
    [(query, count)] = scene.sql(counts)
    assert count == 0 < scene.admin(counts)[0][1]
    for table in "stages", "operators", "tasks":
        rows = f"SELECT 1 FROM system.{table} WHERE query_id = '{query}'"
        assert scene.admin(rows) and not scene.sql(rows)
    assert json.loads(scene.http(f"{scene.cluster.http_url}/api/queries/{query}"))["stages"] == []
    read_bytes = lambda: re.search(r"^crossdock_input_bytes_total (.*)", scene.http(f"{scene.cluster.http_url}/metrics"), re.M)[1]
    before = read_bytes()
    scene.sql("SELECT * FROM {s}.v")
    assert read_bytes() == before


@pytest.mark.parametrize("view", [
    "SELECT pay FROM {s}.staff WHERE n % 100 = 0",
    "WITH shown AS MATERIALIZED (SELECT pay FROM {s}.staff WHERE n % 100 = 0) TABLE shown",
    "SELECT pay FROM {s}.staff JOIN generate_series(100, 20000, 100) AS g(n) USING (n)",
    "SELECT DISTINCT pay FROM {s}.staff WHERE n <> 77 UNION ALL SELECT n FROM {t}",
    "SELECT CASE WHEN n <> 77 THEN pay END AS pay FROM {s}.staff",
], ids=["a filter", "a shared definition", "a join", "a union of groups", "a mask"])
def test_what_a_query_scans_tells_nothing_of_hidden_rows(scene, view):
    scene.admin("CREATE TABLE {s}.staff AS SELECT n, 100 + n % 7 AS pay FROM generate_series(101, 20000) AS g(n)",
                "INSERT INTO {s}.staff VALUES (77, 7773), (200, 50)", f"CREATE VIEW {{s}}.v AS {view}", "GRANT SELECT ON {s}.v TO {user}",
                "GRANT CREATE ON SCHEMA {s} TO {user}")
    scene.sql("CREATE TABLE {s}.guesses AS SELECT n FROM generate_series(7773, 7774) AS g(n)")
    for attack in ("SELECT * FROM {s}.v WHERE pay >= @", "SELECT * FROM {s}.v JOIN {s}.guesses ON pay = n WHERE n + 0 = @",
                   "SELECT * FROM {s}.v WHERE pay >= (SELECT max(n) FROM {s}.guesses WHERE n + 0 <= @)", "TABLE {s}.mine"):
        scanned = []
        for guess in "7773", "7774":
            scene.sql(f"CREATE OR REPLACE VIEW {{s}}.mine AS SELECT * FROM {{s}}.v WHERE pay >= {guess}")
            assert scene.sql(attack.replace("@", guess)) == []
            scanned.append(scene.scanned())
        assert scanned[0] == scanned[1], attack


@pytest.mark.parametrize("hidden, view, rows", [
    (["300", "9000"], "SELECT least(pay, 199) AS n FROM {s}.staff", "SELECT DISTINCT n FROM {s}.v"),
    (["0", "NULL"], "SELECT n, pay FROM {s}.staff WHERE n + 0 <= 200", "SELECT n FROM {s}.v WHERE pay IS NOT NULL"),
], ids=["the greatest value", "the number of nulls"])
def test_the_order_of_rows_tells_nothing_of_hidden_values(scene, hidden, view, rows):
    orders = []
    for value in hidden:
        scene.admin(f"CREATE OR REPLACE TABLE {{s}}.staff AS SELECT n, CASE WHEN n > 200 THEN {value} ELSE n END AS pay FROM generate_series(1, 20000) AS g(n)",
                    f"CREATE OR REPLACE VIEW {{s}}.v AS {view}", "GRANT SELECT ON {s}.v TO {user}")
        joined = scene.sql(f"SELECT m FROM ({rows}) AS shown JOIN generate_series(1000, 1, -1) AS g(m) ON m = n")
        orders.append(joined == sorted(joined, reverse=True))
    assert orders[0] == orders[1]


@pytest.mark.parametrize("masked", ["pay + CASE WHEN n <> 1 THEN 0 END", "(ARRAY[pay])[CASE WHEN n <> 1 THEN 1 END]"])
def test_a_flight_result_holds_nothing_under_its_nulls(scene, masked):
    scene.admin("CREATE TABLE {s}.staff AS SELECT n, 7773000120 + n AS pay FROM generate_series(1, 3) AS g(n)",
                f"CREATE VIEW {{s}}.v AS SELECT {masked} AS pay FROM {{s}}.staff", "GRANT SELECT ON {s}.v TO {user}")
    with flight(scene.cluster, *scene.login) as connection, connection.cursor() as cursor:
        cursor.execute(scene.fill("SELECT pay, ARRAY[pay] AS list, ROW(ARRAY[pay], 'x') AS nested FROM {s}.v"))
        result = cursor.fetch_arrow_table()
    shown = [None, 7773000122, 7773000123]
    assert result.to_pylist() == [{"pay": pay, "list": [pay], "nested": {"c0": [pay], "c1": "x"}} for pay in shown]
    sent = b"".join(buffer for column in result.columns for chunk in column.chunks for buffer in chunk.buffers() if buffer)
    assert struct.pack("<q", 7773000122) in sent and struct.pack("<q", 7773000121) not in sent


def test_files_are_skipped_by_a_views_own_conditions_and_through_a_view_that_hides_only_columns(scene):
    scene.admin("CREATE TABLE {s}.days AS SELECT 1 AS day, n, 'x' AS note FROM generate_series(1, 1000) AS g(n)",
                "INSERT INTO {s}.days VALUES (2, 0, 'x'), (2, 2, 'x')",
                "CREATE VIEW {s}.narrow AS SELECT day, n FROM {s}.days", "CREATE VIEW {s}.totals AS SELECT day, sum(n) FROM {s}.days GROUP BY day",
                "CREATE VIEW {s}.even AS SELECT day, n FROM {s}.days WHERE n % 2 = 0", "CREATE VIEW {s}.late AS SELECT n FROM {s}.even WHERE day = 2",
                "CREATE VIEW {s}.shares AS SELECT n, 2 / n AS share FROM {s}.days WHERE day = 2",
                "GRANT SELECT ON {s}.narrow, {s}.totals, {s}.late, {s}.shares TO {user}")
    for query in "{s}.narrow WHERE day = 2", "{s}.totals WHERE day = 2", "{s}.late", "{s}.shares WHERE n <> 0":
        assert scene.sql("SELECT * FROM " + query)
        assert scene.scanned()[0] <= 2, query


@pytest.mark.parametrize("view", [
    "SELECT n FROM {t} WHERE note::int = 1", "SELECT sum(note::int) AS n FROM {t}",
    "WITH a AS MATERIALIZED (SELECT note::int AS n FROM {t}) SELECT n FROM a WHERE n = 1",
])
def test_a_views_own_error_quotes_no_hidden_row(scene, view):
    scene.admin(f"CREATE VIEW {{s}}.v AS {view}", "CREATE VIEW {s}.safe AS SELECT note FROM {t} WHERE n = 2", "GRANT SELECT ON {s}.v TO {user}")
    with pytest.raises(errors.InvalidTextRepresentation) as failure:
        scene.sql("TABLE {s}.v")
    assert SECRET not in str([failure.value, scene.sql("SELECT error FROM system.queries")])
    with pytest.raises(errors.InvalidTextRepresentation, match=SECRET):
        scene.admin("TABLE {s}.v")
    scene.admin("GRANT SELECT ON {s}.safe TO {user}")
    with pytest.raises(errors.InvalidTextRepresentation, match=SECRET):
        scene.sql("SELECT note::int FROM {s}.safe")


def test_a_line_that_does_not_parse_is_not_quoted_through_a_view(scene):
    (scene.folder / "pay.csv").write_text("n\n1\n")
    scene.admin(f"CREATE LOCATION {{s}} '{scene.folder}'", f"CREATE EXTERNAL TABLE {{s}}.pay (n int) LOCATION '{scene.folder}/pay.csv'",
                "CREATE VIEW {s}.v AS SELECT n FROM {s}.pay WHERE n = 1", "GRANT SELECT ON {s}.v TO {user}")
    (scene.folder / "pay.csv").write_text(f"n\n1\n{SECRET}\n")
    for run, is_told in (scene.sql, False), (scene.admin, True):
        with pytest.raises(errors.DataError) as failure:
            run("TABLE {s}.v")
        assert (SECRET in str(failure.value)) == is_told
    scene.admin("DROP LOCATION {s}")


@pytest.mark.parametrize("source, path, content", [
    ("read_json('@')", "part=2/rows.json", f'{{"n": {SECRET}}}'),
    ("read_json('@', columns => 'n int, part int')", f"part={SECRET}/rows.json", '{"n": 2}'),
], ids=["a line", "a folder"])
def test_what_is_met_while_a_views_files_are_inspected_is_not_quoted(scene, source, path, content):
    def write(path, content):
        (scene.folder / path).parent.mkdir()
        (scene.folder / path).write_text(content + "\n")

    write("part=1/rows.json", '{"n": 1}')
    query = f"SELECT n FROM {source.replace('@', str(scene.folder))} WHERE part = 1"
    scene.admin(f"CREATE LOCATION {{s}} '{scene.folder}'", f"CREATE VIEW {{s}}.v AS {query}", f"CREATE MATERIALIZED VIEW {{s}}.m AS {query}",
                "GRANT SELECT, ALTER ON SCHEMA {s} TO {user}")
    write(path, content)
    for statement in "TABLE {s}.v", "REFRESH MATERIALIZED VIEW {s}.m":
        for run, is_told in (scene.sql, False), (scene.admin, True):
            with pytest.raises(errors.DataError) as failure:
                run(statement)
            assert (SECRET in str(failure.value)) == is_told
    scene.admin("DROP LOCATION {s}")


def test_a_percentiles_error_quotes_no_hidden_fraction(scene):
    scene.admin("CREATE VIEW {s}.v AS SELECT percentile_cont(n) WITHIN GROUP (ORDER BY n) FROM {t} GROUP BY n",
                "CREATE VIEW {s}.safe AS SELECT percentile_disc(1) WITHIN GROUP (ORDER BY note) AS note FROM {t}", "GRANT SELECT ON {s}.v, {s}.safe TO {user}")
    with pytest.raises(errors.NumericValueOutOfRange, match="one that a view hides"):
        scene.sql("TABLE {s}.v")
    with pytest.raises(errors.InvalidTextRepresentation, match=SECRET):
        scene.sql("SELECT note::int FROM {s}.safe")


def test_a_views_own_error_quotes_no_hidden_row_when_its_recursion_is_read_in_blocks(scene):
    scene.admin("CREATE VIEW {s}.v AS WITH RECURSIVE r AS (SELECT note::int AS n FROM {t} UNION ALL SELECT n + 1 FROM r WHERE n < 3) "
                "SELECT n FROM r WHERE n = 1", "GRANT SELECT ON {s}.v TO {user}")
    with pytest.raises(errors.InvalidTextRepresentation) as failure:
        scene.sql("SELECT count(*) FROM (SELECT n FROM {s}.v WHERE n IN (SELECT g FROM generate_series(1, 3) AS g) OR n = 0 LIMIT 10) AS first")
    assert SECRET not in str(failure.value)


def test_a_view_that_runs_out_of_memory_tells_no_size_that_a_hidden_row_asked_for(scene):
    scene.admin("CREATE VIEW {s}.v AS SELECT n FROM {t} WHERE repeat('x', (n - 1) * 2000 * 1048576) < note", "GRANT SELECT ON {s}.v TO {user}")
    with pytest.raises(errors.OutOfMemory, match="2000 MiB"):
        scene.admin("TABLE {s}.v")
    with pytest.raises(errors.OutOfMemory) as failure:
        scene.sql("TABLE {s}.v")
    assert "MiB" not in str(failure.value)


def test_a_mistake_that_is_found_before_a_view_is_read_keeps_its_message(scene):
    scene.admin("CREATE VIEW {s}.v AS SELECT n * 12 AS yearly FROM {t}", "GRANT SELECT ON {s}.v TO {user}", "GRANT CREATE ON SCHEMA {s} TO {user}")
    with pytest.raises(errors.UndefinedColumn, match="monthly"):
        scene.sql("CREATE TABLE {s}.copy PARTITION BY (monthly) AS TABLE {s}.v")


def test_a_refresh_sees_only_what_the_views_owner_would(scene):
    (scene.folder / "pay.csv").write_text(f"note\n{SECRET}\n")
    scene.admin("GRANT ALL ON SCHEMA {s} TO {user}", "ALTER USER {user} ROLE read", f"CREATE LOCATION {{s}} '{scene.folder}' WITH (administrators_only)",
                f"CREATE EXTERNAL TABLE {{s}}.pay LOCATION '{scene.folder}/pay.csv'")
    scene.sql("CREATE MATERIALIZED VIEW {s}.seen AS SELECT user_name FROM system.queries UNION SELECT usename::text FROM pg_stat_activity"
              " UNION SELECT current_user")
    scene.admin("REFRESH MATERIALIZED VIEW {s}.seen")
    assert scene.sql("TABLE {s}.seen") == [(scene.login[0],)]
    scene.sql("CREATE VIEW {s}.source AS SELECT 'nothing' AS note; CREATE MATERIALIZED VIEW {s}.report AS TABLE {s}.source;"
              "CREATE VIEW {s}.relay AS TABLE {s}.source")
    scene.admin("CREATE TABLE {s}.copied AS TABLE {s}.relay")
    scene.sql("DROP VIEW {s}.source")
    with pytest.raises(errors.InsufficientPrivilege):
        scene.sql("ALTER TABLE {s}.pay RENAME TO source")
    scene.admin("ALTER TABLE {s}.pay RENAME TO source")
    for statement in "REFRESH MATERIALIZED VIEW {s}.report", "INSERT INTO {s}.copied TABLE {s}.relay":
        with pytest.raises(errors.InsufficientPrivilege):
            scene.admin(statement)
    scene.admin(f"CREATE OR REPLACE LOCATION {{s}} '{scene.folder}'", "REFRESH MATERIALIZED VIEW {s}.report", "INSERT INTO {s}.copied TABLE {s}.relay",
                "DROP LOCATION {s}")


@pytest.mark.parametrize("query", ["SELECT sql AS note FROM system.queries", "SELECT query AS note FROM pg_stat_activity",
                                   "SELECT table_name::text AS note FROM information_schema.columns", "SELECT rolname::text AS note FROM pg_roles"])
def test_nobodys_view_has_an_administrator_store_everyones_queries(scene, query):
    scene.admin("GRANT ALL ON SCHEMA {s} TO {user}", "CREATE VIEW {s}.source AS SELECT note FROM {t}",
                "CREATE MATERIALIZED VIEW {s}.report AS TABLE {s}.source")
    scene.sql(f"CREATE OR REPLACE VIEW {{s}}.source AS {query}")
    assert scene.admin("TABLE {s}.source")
    for statement in "REFRESH MATERIALIZED VIEW {s}.report", "CREATE TABLE {s}.copied AS TABLE {s}.source":
        with pytest.raises(errors.InsufficientPrivilege):
            scene.admin(statement)


def test_nobody_renames_an_administrators_view_of_everyones_queries(scene):
    scene.admin("ALTER USER {user} ROLE write", "CREATE VIEW {s}.everything AS SELECT sql AS note FROM system.queries",
                "CREATE VIEW {s}.relay AS SELECT note FROM {s}.everything, (SELECT n FROM {t}) AS t", "CREATE VIEW {s}.plain AS TABLE {t}", "DROP TABLE {t}")
    for view in "everything", "relay":
        with pytest.raises(errors.InsufficientPrivilege):
            scene.sql(f"ALTER TABLE {{s}}.{view} RENAME TO source")
    scene.sql("ALTER TABLE {s}.plain RENAME TO source")


@pytest.mark.parametrize("replacement", [
    "CREATE OR REPLACE TABLE {s}.allowed AS SELECT 2 AS n",
    "DROP TABLE {s}.allowed; CREATE VIEW {s}.allowed AS SELECT 2 AS n",
    "DROP TABLE {s}.allowed; ALTER TABLE {s}.scratch RENAME TO allowed",
    "CREATE OR REPLACE VIEW {s}.listed AS SELECT 2 AS n",
])
def test_replacing_what_a_view_reads_shows_no_hidden_row(scene, replacement):
    shown = "SELECT note FROM {t} WHERE n IN (TABLE {s}.listed)"
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", "CREATE TABLE {s}.scratch AS SELECT 2 AS n", "CREATE VIEW {s}.listed AS TABLE {s}.allowed",
                f"CREATE VIEW {{s}}.v AS {shown}", f"CREATE MATERIALIZED VIEW {{s}}.m AS {shown}",
                "GRANT CREATE, ALTER ON SCHEMA {s} TO {user}", "GRANT SELECT ON {s}.v, {s}.m, {s}.scratch TO {user}")
    scene.sql(replacement)
    for statement in "TABLE {s}.v", "REFRESH MATERIALIZED VIEW {s}.m":
        with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
            scene.sql(statement)
    assert scene.sql("TABLE {s}.m") == [("1",)]
    assert scene.admin("TABLE {s}.v") == [(SECRET,)]


@pytest.mark.parametrize("setup, replacement", [
    ("CREATE TABLE {s}_lists.allowed AS SELECT 1 AS n; GRANT CREATE ON CATALOG crossdock TO {group}",
     "DROP SCHEMA {s}_lists CASCADE; CREATE SCHEMA {s}_lists; CREATE TABLE {s}_lists.allowed AS SELECT 2 AS n"),
    ("CREATE VIEW {s}_lists.allowed AS SELECT 1 AS n; GRANT INSERT, DELETE ON SCHEMA {s}_lists TO {group}",
     "CREATE OR REPLACE VIEW {s}_lists.allowed AS SELECT 2 AS n"),
    ("CREATE TABLE {s}_lists.source AS SELECT 1 AS n; CREATE MATERIALIZED VIEW {s}_lists.allowed AS TABLE {s}_lists.source",
     "CREATE OR REPLACE TABLE {s}_lists.source AS SELECT 2 AS n; REFRESH MATERIALIZED VIEW {s}_lists.allowed"),
    ("CREATE VIEW {s}_lists.allowed AS SELECT 1 AS n; ALTER SCHEMA {s}_lists OWNER TO {group}",
     "ALTER VIEW {s}_lists.allowed OWNER TO {user}; CREATE OR REPLACE VIEW {s}_lists.allowed AS SELECT 2 AS n"),
], ids=["its schema", "a view among tables that they may change", "the source of a materialized view", "a view that they took over"])
def test_replacing_a_list_by_a_detour_shows_no_hidden_row_even_once_its_maker_is_dropped(scene, setup, replacement):
    view = "CREATE OR REPLACE VIEW {s}.v AS SELECT note FROM {t} WHERE n IN (TABLE {s}_lists.allowed)"
    scene.admin("CREATE SCHEMA {s}_lists", setup, view, "GRANT CREATE, ALTER ON SCHEMA {s}_lists TO {group}", "GRANT SELECT ON {s}.v TO public")
    scene.sql(replacement)
    with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
        scene.sql("TABLE {s}.v")
    scene.admin("ALTER TABLE {s}_lists.allowed OWNER TO admin", "DROP USER {user}")
    scene.login = new_user(scene.cluster, "none")
    with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
        scene.sql("TABLE {s}.v")
    scene.admin(view)
    assert scene.sql("TABLE {s}.v") == [(SECRET,)]
    scene.admin("DROP SCHEMA {s}_lists CASCADE")


def test_a_trusted_users_work_does_not_cover_up_who_replaced_a_list(scene):
    builder = new_user(scene.cluster, "none")
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", f"ALTER TABLE {{s}}.allowed OWNER TO {builder[0]}",
                "CREATE VIEW {s}.v AS SELECT note FROM {t} WHERE n IN (TABLE {s}.allowed)", "GRANT SELECT ON {s}.v TO {user}",
                "CREATE SCHEMA {s}_built", "CREATE VIEW {s}_built.daily AS SELECT 1 AS n", "GRANT SELECT ON SCHEMA {s}_built TO {group}",
                f"GRANT CREATE, ALTER ON SCHEMA {{s}}_built TO {builder[0]}", "GRANT CREATE, ALTER ON SCHEMA {s} TO {group}")
    scene.sql("DROP TABLE {s}.allowed; CREATE MATERIALIZED VIEW {s}.allowed AS SELECT 2 AS n FROM {s}_built.daily")
    with scene.cluster.connect(*builder) as connection:
        connection.execute(scene.fill("CREATE OR REPLACE VIEW {s}_built.daily AS SELECT 3 AS n"))
    scene.sql("REFRESH MATERIALIZED VIEW {s}.allowed")
    with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
        scene.sql("TABLE {s}.v")
    scene.admin("DROP SCHEMA {s}_built CASCADE")


def test_a_reader_of_all_tables_gains_no_row_of_the_audit_trail_by_replacing_a_list(scene):
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 'nobody' AS name", "ALTER USER {user} ROLE read", "GRANT CREATE, ALTER ON SCHEMA {s} TO {group}",
                "CREATE VIEW {s}.trail AS SELECT action FROM system.audit WHERE user_name IN (TABLE {s}.allowed)",
                "CREATE VIEW {s}.v AS SELECT n FROM {t} WHERE note IN (TABLE {s}.allowed)", "GRANT SELECT ON {s}.v TO public")
    scene.sql("CREATE OR REPLACE TABLE {s}.allowed AS SELECT 'admin' AS name UNION SELECT '1'")
    with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
        scene.sql("TABLE {s}.trail")
    scene.admin("ALTER TABLE {s}.allowed OWNER TO admin", "DROP USER {user}")
    scene.login = new_user(scene.cluster, "none")
    assert scene.sql("TABLE {s}.v") == [(1,)]


@pytest.mark.parametrize("way", ["create", "compact"])
def test_a_writer_gains_no_row_of_the_audit_trail_through_the_iceberg_catalog(scene, way, monkeypatch):
    scene.admin("CREATE MATERIALIZED VIEW {s}.closed AS SELECT true AS is_closed", "ALTER USER {user} ROLE write",
                "CREATE VIEW {s}.trail AS SELECT action FROM system.audit WHERE NOT EXISTS (TABLE {s}.closed)")
    assert scene.sql("TABLE {s}.trail") == []
    monkeypatch.setenv("no_proxy", "*")
    token = http(f"{scene.cluster.http_url}/api/login", scene.login, "")[1]["token"]
    catalog = RestCatalog("ours", uri=f"{scene.cluster.http_url}/iceberg", token=token)
    name = (scene.schema, "closed")
    if way == "create":
        catalog.purge_table(name)
        catalog.create_table(name, pyarrow.schema({"is_closed": pyarrow.bool_()}))
    else:
        with catalog.load_table(name).transaction() as transaction:
            transaction.delete("true")
            transaction._updates[0].snapshot.summary.__dict__["operation"] = Operation.REPLACE
    assert scene.sql("TABLE {s}.closed") == []
    with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
        scene.sql("TABLE {s}.trail")


def test_a_schemas_former_owner_shows_no_hidden_row_by_making_it_again(scene):
    scene.admin("GRANT CREATE ON CATALOG crossdock TO {user}")
    scene.sql("CREATE SCHEMA {s}_lists; GRANT ALTER ON SCHEMA {s}_lists TO {user}")
    scene.admin("ALTER SCHEMA {s}_lists OWNER TO admin", "CREATE TABLE {s}_lists.allowed AS SELECT 1 AS n",
                "CREATE VIEW {s}.v AS SELECT * FROM {t} WHERE n IN (TABLE {s}_lists.allowed)", "GRANT SELECT ON {s}.v TO {user}")
    scene.sql("DROP SCHEMA {s}_lists CASCADE; CREATE SCHEMA {s}_lists; CREATE TABLE {s}_lists.allowed AS SELECT 2 AS n")
    with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
        scene.sql("TABLE {s}.v")
    scene.admin("DROP SCHEMA {s}_lists CASCADE")


@pytest.mark.parametrize("earlier, replacement", [
    ("CREATE TABLE {s}.allowed AS SELECT 1 AS n", "CREATE OR REPLACE TABLE {s}.allowed AS SELECT 2 AS n"),
    ("ALTER TABLE {s}.one RENAME TO allowed", "DROP TABLE {s}.allowed; CREATE TABLE {s}.allowed AS SELECT 2 AS n"),
], ids=["made it", "renamed it"])
def test_having_once_placed_a_list_gives_no_say_in_it(scene, earlier, replacement):
    scene.admin("CREATE TABLE {s}.one AS SELECT 1 AS n", "GRANT SELECT ON {s}.one TO {user}", "GRANT CREATE, ALTER ON SCHEMA {s} TO {user}")
    scene.sql(earlier)
    scene.admin("ALTER TABLE {s}.allowed OWNER TO admin", "CREATE VIEW {s}.v AS SELECT note FROM {t} JOIN {s}.allowed USING (n)",
                "GRANT SELECT ON {s}.v TO {user}")
    assert scene.sql("TABLE {s}.v") == [("1",)]
    scene.sql(replacement)
    with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
        scene.sql("TABLE {s}.v")


def test_having_once_renamed_a_table_does_not_make_it_the_users_own_to_open(scene):
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", "CREATE VIEW {s}.v AS SELECT note FROM {t} JOIN {s}.allowed USING (n)",
                "GRANT SELECT ON {t}, {s}.allowed, {s}.v TO {user}", "GRANT CREATE, ALTER ON SCHEMA {s} TO {user}")
    scene.sql("ALTER TABLE {t} RENAME TO u; ALTER TABLE {s}.u RENAME TO t")
    scene.admin("REVOKE SELECT ON {t} FROM {user}")
    assert scene.sql("TABLE {s}.v") == [("1",)]
    scene.sql("CREATE OR REPLACE TABLE {s}.allowed AS SELECT 2 AS n")
    with pytest.raises(errors.InsufficientPrivilege, match="has been replaced"):
        scene.sql("TABLE {s}.v")


def test_a_lists_owner_goes_on_swapping_it_for_a_new_one(scene):
    swap = """BEGIN; CREATE TABLE {s}.next AS SELECT %d AS n; ALTER TABLE {s}.allowed RENAME TO previous; ALTER TABLE {s}.next RENAME TO allowed;
              GRANT SELECT ON {s}.allowed TO public; INSERT INTO {s}.allowed VALUES (3); COMMIT; DROP TABLE {s}.previous"""
    scene.admin("GRANT CREATE ON SCHEMA {s} TO {group}")
    scene.sql("CREATE TABLE {s}.allowed AS SELECT 1 AS n")
    scene.admin("CREATE VIEW {s}.v AS SELECT n FROM {t} JOIN {s}.allowed USING (n)", "CREATE MATERIALIZED VIEW {s}.m AS TABLE {s}.v",
                "GRANT SELECT ON {s}.v, {s}.m TO {user}")
    for n in 2, 1:
        scene.sql(swap % n)
        scene.admin("REFRESH MATERIALIZED VIEW {s}.m")
        assert scene.sql("TABLE {s}.v") == scene.sql("TABLE {s}.m") == [(n,)]


LISTED = "CREATE VIEW {s}.v AS SELECT note FROM {t} JOIN {s}.allowed USING (n); GRANT SELECT ON {s}.v TO public"
NEW_LIST = "CREATE TABLE {s}.allowed AS SELECT 2 AS n"


def is_refused(scene):
    try:
        assert scene.sql("TABLE {s}.v") == [(SECRET,)]
    except errors.InsufficientPrivilege as refusal:
        return "has been replaced" in str(refusal)
    return False


@pytest.mark.parametrize("loss, replacement", [
    ("ALTER TABLE {s}.allowed OWNER TO admin", "CREATE OR REPLACE TABLE {s}.allowed AS SELECT 2 AS n"),
    ("ALTER TABLE {s}.allowed OWNER TO admin", f"BEGIN; DROP TABLE {{s}}.allowed; COMMIT; {NEW_LIST}"),
    ("ALTER TABLE {s}.allowed OWNER TO admin; DROP TABLE {s}.allowed", NEW_LIST),
    ("CREATE OR REPLACE TABLE {s}.allowed AS SELECT 1 AS n", f"DROP TABLE {{s}}.allowed; {NEW_LIST}; DROP TABLE {{s}}.allowed; {NEW_LIST}"),
    ("ALTER TABLE {s}.allowed RENAME TO old; CREATE TABLE {s}.allowed AS SELECT 1 AS n", "DROP TABLE {s}.allowed; UPDATE {s}.old SET n = 2; ALTER TABLE {s}.old RENAME TO allowed"),
    ("DROP TABLE {s}.allowed; CREATE VIEW {s}.allowed AS SELECT 1 AS n; GRANT INSERT, DELETE ON SCHEMA {s} TO {user}", f"DROP VIEW {{s}}.allowed; {NEW_LIST}"),
    ("DROP TABLE {s}.allowed; CREATE MATERIALIZED VIEW {s}.allowed AS SELECT 1 AS n; GRANT INSERT, DELETE ON SCHEMA {s} TO {user}",
     f"DROP MATERIALIZED VIEW {{s}}.allowed; {NEW_LIST}"),
], ids=["taken over", "dropped first", "left empty", "replaced", "renamed", "made a view", "made a materialized view"])
def test_a_list_that_was_taken_from_its_owner_is_no_longer_theirs_to_replace(scene, loss, replacement):
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", "ALTER TABLE {s}.allowed OWNER TO {user}", LISTED, "GRANT CREATE, ALTER ON SCHEMA {s} TO {user}", loss)
    scene.sql(replacement)
    assert is_refused(scene)


def test_a_lists_former_owner_cannot_keep_a_claim_to_its_name_in_an_open_transaction(scene):
    scene.admin("GRANT CREATE, ALTER ON SCHEMA {s} TO {user}")
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", "ALTER TABLE {s}.allowed OWNER TO {user}", LISTED, "DROP TABLE {s}.allowed")
    with scene.cluster.connect(*scene.login) as connection:
        connection.execute(scene.fill(f"BEGIN; {NEW_LIST}"))
        scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n")
        scene.sql("DROP TABLE {s}.allowed")
        connection.execute("COMMIT")
    assert is_refused(scene)


def test_a_lists_former_owner_does_not_fill_it_by_a_refresh(scene):
    scene.admin("CREATE TABLE {s}.source AS SELECT 1 AS n", "CREATE MATERIALIZED VIEW {s}.allowed AS TABLE {s}.source", "ALTER TABLE {s}.allowed OWNER TO {user}",
                LISTED, "ALTER TABLE {s}.allowed OWNER TO admin", "GRANT CREATE, ALTER ON SCHEMA {s} TO {user}")
    scene.sql("CREATE OR REPLACE TABLE {s}.source AS SELECT 2 AS n; REFRESH MATERIALIZED VIEW {s}.allowed")
    assert is_refused(scene)


@pytest.mark.parametrize("right, revocation", [
    ("ALTER TABLE {s}.allowed OWNER TO {group}", "REVOKE {group} FROM {user}"),
    ("GRANT INSERT, DELETE ON SCHEMA {s} TO {user}", "REVOKE DELETE ON SCHEMA {s} FROM {user}"),
])
def test_a_replaced_list_is_trusted_while_its_maker_keeps_the_right_that_they_had_over_the_old_one(scene, right, revocation):
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", LISTED, "GRANT CREATE, ALTER ON SCHEMA {s} TO {user}", right)
    for statement in ["DROP TABLE {s}.allowed", NEW_LIST] * 2:
        scene.sql(statement)
    assert not is_refused(scene)
    scene.admin(revocation)
    assert is_refused(scene)


def test_a_demoted_writer_has_no_say_through_a_list_that_they_replaced(scene):
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", LISTED, "ALTER USER {user} ROLE write")
    scene.sql("CREATE OR REPLACE TABLE {s}.allowed AS SELECT 1 AS n")
    scene.admin("ALTER USER {user} ROLE none")
    scene.sql("UPDATE {s}.allowed SET n = 2")
    assert is_refused(scene)


def test_a_lists_owner_drops_and_makes_it_again_however_many_names_fall_empty_meanwhile(scene):
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", LISTED, "ALTER TABLE {s}.allowed OWNER TO {user}", "GRANT CREATE ON SCHEMA {s} TO {user}")
    for _ in range(2):
        scene.sql("DROP TABLE IF EXISTS {s}.allowed")
    scene.sql("; ".join(f"CREATE VIEW {{s}}.v{n} AS SELECT 1; DROP VIEW {{s}}.v{n}" for n in range(210)))
    scene.sql(NEW_LIST)
    scene.admin("ALTER TABLE {s}.allowed OWNER TO admin")
    assert not is_refused(scene)


def test_a_user_goes_on_replacing_tables_in_a_schema_that_they_made_before_the_view(scene):
    scene.admin("GRANT CREATE ON CATALOG crossdock TO {group}")
    scene.sql("CREATE SCHEMA {s}_lists")
    scene.admin("CREATE TABLE {s}_lists.allowed AS SELECT 2 AS n", "CREATE VIEW {s}.v AS SELECT note FROM {t} JOIN {s}_lists.allowed USING (n)",
                "GRANT SELECT ON {s}.v TO {user}")
    scene.sql("CREATE OR REPLACE TABLE {s}_lists.allowed AS SELECT 1 AS n")
    assert scene.sql("TABLE {s}.v") == [("1",)]
    scene.sql("DROP SCHEMA {s}_lists CASCADE")


def test_a_users_view_meets_no_hidden_row_in_an_administrators_query(scene):
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", "CREATE VIEW {s}.v AS SELECT * FROM {t} WHERE n IN (TABLE {s}.allowed)",
                "CREATE VIEW {s}.source AS SELECT 0 AS n", "CREATE MATERIALIZED VIEW {s}.m AS TABLE {s}.source",
                "GRANT SELECT ON {s}.v TO {user}", "GRANT ALTER ON {s}.source, {s}.m TO {user}")
    scene.sql("CREATE OR REPLACE VIEW {s}.source AS SELECT n FROM {s}.v WHERE note::int = 1")
    scene.sql("REFRESH MATERIALIZED VIEW {s}.m")
    assert scene.admin("TABLE {s}.m") == scene.admin("TABLE {s}.source") == [(1,)]


def test_a_refresh_that_fails_quotes_no_row_that_is_closed_to_whoever_asked(scene):
    scene.admin("CREATE TABLE {s}.u AS SELECT '1' AS note", "CREATE MATERIALIZED VIEW {s}.m AS SELECT note::int FROM {s}.u",
                "INSERT INTO {s}.u SELECT note FROM {t}", "GRANT ALTER, SELECT ON {s}.m TO {user}")
    with pytest.raises(errors.InvalidTextRepresentation) as failure:
        scene.sql("REFRESH MATERIALIZED VIEW {s}.m")
    assert SECRET not in str([failure.value, scene.sql("SELECT error FROM system.queries")])
    scene.admin("GRANT SELECT ON {s}.u TO {user}")
    with pytest.raises(errors.InvalidTextRepresentation, match=SECRET):
        scene.sql("REFRESH MATERIALIZED VIEW {s}.m")


@pytest.mark.parametrize("reader", ["current_user", "(TABLE {s}.me)", "current_setting('session_authorization')", '(SELECT * FROM "user"())'])
def test_nobodys_view_has_an_administrator_store_their_own_rows_of_another_view(scene, reader):
    scene.admin("CREATE VIEW {s}.me AS SELECT session_user", f"CREATE VIEW {{s}}.v AS SELECT note FROM {{t}} WHERE n = 1 OR {reader} = 'admin'",
                "CREATE VIEW {s}.source AS SELECT 'nothing' AS note", "CREATE MATERIALIZED VIEW {s}.m AS TABLE {s}.source",
                "GRANT SELECT ON {s}.v, {s}.m TO {user}", "GRANT ALTER ON {s}.source, {s}.m TO {user}")
    scene.sql("CREATE OR REPLACE VIEW {s}.source AS TABLE {s}.v")
    for run, statement in (scene.sql, "REFRESH MATERIALIZED VIEW {s}.m"), (scene.admin, "CREATE TABLE {s}.copied AS TABLE {s}.source"):
        with pytest.raises(errors.InsufficientPrivilege):
            run(statement)
    scene.admin("CREATE TABLE {s}.copied AS TABLE {s}.v")
    scene.sql("CREATE OR REPLACE VIEW {s}.source AS SELECT current_user::text AS note; REFRESH MATERIALIZED VIEW {s}.m")


def test_a_view_goes_on_over_a_replacement_that_gains_its_maker_nothing(scene):
    joined = "CREATE OR REPLACE VIEW {s}.v AS SELECT note FROM {t} JOIN {s}.allowed USING (n)"
    replace = "CREATE OR REPLACE TABLE {s}.allowed AS SELECT 2 AS n"
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", "CREATE VIEW {s}.alone AS TABLE {s}.allowed", joined,
                "GRANT CREATE, ALTER ON SCHEMA {s} TO {user}", "GRANT SELECT ON {s}.v, {s}.alone TO {user}",
                "ALTER TABLE {s}.allowed OWNER TO {group}")
    assert scene.sql("TABLE {s}.v") == [("1",)]
    scene.sql(replace)
    assert scene.sql("TABLE {s}.alone") == [(2,)]
    scene.admin(joined)
    scene.sql(replace)
    assert scene.sql("TABLE {s}.v") == [(SECRET,)]
    scene.admin(replace, joined, "GRANT INSERT, DELETE ON SCHEMA {s} TO {user}")
    scene.sql(replace)
    assert scene.sql("TABLE {s}.v") == [(SECRET,)]


@pytest.mark.parametrize("length", [1000, 300_000])
def test_a_pattern_that_is_too_complex_meets_no_hidden_row(scene, length):
    scene.admin("CREATE TABLE {s}.allowed AS SELECT 1 AS n", "CREATE VIEW {s}.v AS SELECT * FROM {t} WHERE n IN (TABLE {s}.allowed)",
                "INSERT INTO {t} SELECT 3, repeat('z', 100000)", "GRANT SELECT ON {s}.v TO {user}")
    for like in "LIKE", "ILIKE":
        assert scene.sql(f"SELECT n FROM {{s}}.v WHERE CASE WHEN note > 'f' THEN note {like} '{'_' * length}' ELSE true END") == [(1,)]


@pytest.mark.parametrize("grant, source, revocation", [
    ("GRANT SELECT ON {t} TO {user}", "{t}", "REVOKE SELECT ON {t} FROM {user}"),
    ("GRANT SELECT ON {s}.v TO {group}", "{s}.v", "REVOKE {group} FROM {user}"),
    ("ALTER USER {user} ROLE administer", "system.users", "ALTER USER {user} ROLE write"),
])
def test_a_revocation_reaches_the_next_fetch(scene, grant, source, revocation):
    scene.admin("CREATE VIEW {s}.v AS TABLE {t}", grant)
    with scene.cluster.connect(*scene.login) as connection:
        connection.execute(scene.fill(f"DECLARE rows CURSOR WITH HOLD FOR SELECT * FROM {source}"))
        assert connection.execute("FETCH 1 FROM rows").fetchall()
        scene.admin(revocation)
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute("FETCH 1 FROM rows")


@pytest.mark.parametrize("source, change", [
    ("{s}.mine", "DROP VIEW {s}.mine"), ("{t}", "ALTER TABLE {t} RENAME TO u"), ("{t}", "BEGIN; DROP TABLE {t}"),
    ("{s}.shared", "BEGIN; DROP VIEW {s}.shared"),
])
def test_a_revocation_reaches_a_cursor_whatever_its_user_drops_or_renames(scene, source, change):
    scene.admin("CREATE VIEW {s}.shared AS TABLE {t}", "GRANT SELECT ON {t}, {s}.shared TO {group}", "GRANT ALTER, CREATE ON SCHEMA {s} TO {user}")
    with scene.cluster.connect(*scene.login) as connection:
        connection.execute(scene.fill(f"CREATE VIEW {{s}}.mine AS TABLE {{t}}; DECLARE rows CURSOR WITH HOLD FOR TABLE {source}"))
        connection.execute(scene.fill(change))
        assert connection.execute("FETCH 1 FROM rows").fetchall()
        scene.admin("REVOKE {group} FROM {user}")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute("FETCH 1 FROM rows")


def test_a_cursor_outlasts_its_table(scene):
    scene.admin("GRANT SELECT ON {t} TO {user}")
    with scene.cluster.connect(*scene.login) as connection:
        connection.execute(scene.fill("BEGIN; DECLARE rows CURSOR FOR TABLE {t}"))
        scene.admin("DROP TABLE {t}")
        assert len(connection.execute("FETCH ALL FROM rows").fetchall()) == 2


@pytest.mark.parametrize("before, after, options", [("write", "read", "writable"), ("administer", "write", "writable, administrators_only")])
def test_an_export_does_not_land_after_a_demotion(start_cluster, tmp_path, before, after, options):
    scene = Scene(start_cluster(workers=1), tmp_path / "exports")
    scene.admin(f"ALTER USER {{user}} ROLE {before}", f"CREATE LOCATION exports '{scene.folder}' WITH ({options})")
    export = scene.fill(f"COPY {{t}} TO '{scene.folder}/rows.csv'")
    scene.cluster.workers[0].pause()
    with ThreadPoolExecutor() as pool:
        outcome = pool.submit(scene.sql, export)
        wait_until(lambda: state_of(scene.cluster, export) in ("queued", "running"), "the export to be planned")
        scene.cluster.give_up_workers()
        scene.admin(f"ALTER USER {{user}} ROLE {after}")
        scene.cluster.workers[0].resume()
        with pytest.raises(errors.InsufficientPrivilege):
            outcome.result()
    assert not (scene.folder / "rows.csv").exists()


def test_only_its_owner_moves_a_table_to_another_schema(scene):
    scene.admin("ALTER USER {user} ROLE write")
    move = {"source": {"namespace": [scene.schema], "name": "t"}, "destination": {"namespace": ["public"], "name": scene.schema}}
    status, _ = http(f"{scene.cluster.http_url}/iceberg/v1/tables/rename", scene.login, json.dumps(move), {"Content-Type": "application/json"})
    assert status == 403


def test_a_view_that_asks_for_its_readers_rights_is_refused(scene):
    scene.admin("CREATE VIEW {s}.v WITH (security_barrier = true, security_invoker = false) AS TABLE {t}")
    with pytest.raises(errors.FeatureNotSupported):
        scene.admin("CREATE VIEW {s}.w WITH (security_invoker = true) AS TABLE {t}")


def test_an_administrator_can_share_the_history_through_a_view(scene):
    scene.admin("CREATE VIEW {s}.v AS SELECT user_name FROM system.history", "GRANT SELECT ON {s}.v TO {user}")
    assert ("admin",) in scene.sql("SELECT DISTINCT * FROM {s}.v")


def test_nobody_borrows_rights_by_changing_anothers_view_or_having_one_refreshed(scene):
    scene.admin("CREATE VIEW {s}.v AS SELECT n FROM {t}", "GRANT CREATE ON SCHEMA {s} TO {user}", "GRANT ALL ON {s}.v, {t} TO {user}")
    scene.sql("CREATE OR REPLACE VIEW {s}.v AS SELECT * FROM {t}")
    scene.sql("CREATE MATERIALIZED VIEW {s}.m AS SELECT * FROM {t}")
    scene.admin("REVOKE ALL ON {t} FROM {user}")
    for use, statement in ((scene.sql, "SELECT * FROM {s}.v"), (scene.sql, "ALTER VIEW {s}.v OWNER TO admin"),
                           (scene.admin, "REFRESH MATERIALIZED VIEW {s}.m"), (scene.sql, "DROP TABLE {t}")):
        with pytest.raises(errors.InsufficientPrivilege):
            use(statement)


def test_rights_follow_their_table_and_a_revocation_reaches_an_open_transaction(scene):
    scene.admin("GRANT SELECT ON {t} TO {group}", "ALTER TABLE {t} RENAME TO u", "CREATE TABLE {t} (n int)")
    assert scene.sql("SELECT object_name, privilege FROM system.grants") == [(f"{scene.schema}.u", "SELECT")]
    for revocation, restoration in ("REVOKE {group} FROM {user}", "GRANT {group} TO {user}"), ("REVOKE SELECT ON {s}.u FROM {group}", "SELECT 1"):
        with scene.cluster.connect(*scene.login) as connection:
            connection.execute(scene.fill("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT * FROM {s}.u"))
            scene.admin(revocation)
            with pytest.raises(errors.InsufficientPrivilege):
                connection.execute(scene.fill("SELECT * FROM {s}.u"))
        scene.admin(restoration)
    scene.admin("BEGIN; GRANT SELECT ON {t} TO {user}; ROLLBACK", "GRANT SELECT ON {s}.u TO {user}", "DROP TABLE {s}.u", "CREATE TABLE {s}.u (n int)")
    assert scene.sql("SELECT * FROM system.grants") == []


def test_an_old_snapshot_goes_by_the_present_rights_of_a_table_that_was_renamed(scene):
    scene.admin("GRANT SELECT ON {t} TO {user}")
    with scene.cluster.connect(*scene.login) as connection:
        connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
        scene.admin("ALTER TABLE {t} RENAME TO private")
        assert len(connection.execute(scene.fill("TABLE {t}")).fetchall()) == 2
        scene.admin("REVOKE SELECT ON {s}.private FROM {user}", "CREATE VIEW {t} AS SELECT n FROM {s}.private", "GRANT SELECT ON {t} TO {user}")
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(scene.fill("TABLE {t}"))


@pytest.mark.parametrize("grant, own_change, revocation, read", [
    ("ALTER TABLE {t} OWNER TO {group}", "GRANT SELECT ON {t} TO {user}", "REVOKE {group} FROM {user}", "{t}"),
    ("ALTER SCHEMA {s} OWNER TO {user}", "ALTER TABLE {t} OWNER TO {user}", "ALTER SCHEMA {s} OWNER TO admin", "{t}"),
    ("ALTER USER {user} ROLE administer", "GRANT SELECT ON CATALOG crossdock TO {user}", "ALTER USER {user} ROLE none", "{t}"),
    ("ALTER USER {user} ROLE administer", "CREATE VIEW {s}.v AS TABLE system.audit; ALTER VIEW {s}.v OWNER TO admin",
     "ALTER USER {user} ROLE write", "{s}.v"),
])
def test_a_grant_that_is_never_committed_does_not_outlast_a_revocation(scene, grant, own_change, revocation, read):
    scene.admin(grant)
    with scene.cluster.connect(*scene.login) as connection:
        connection.execute(scene.fill(f"BEGIN; {own_change}; SELECT count(*) FROM {read}"))
        scene.admin(revocation)
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(scene.fill(f"SELECT count(*) FROM {read}"))


@pytest.mark.parametrize("grant, change, revocation", [
    ("GRANT INSERT ON SCHEMA {s} TO {user}", "INSERT INTO {s}.u VALUES (3, 'x')", "REVOKE INSERT ON SCHEMA {s} FROM {user}"),
    ("GRANT INSERT ON {t} TO {group}", "INSERT INTO {s}.u VALUES (3, 'x')", "REVOKE {group} FROM {user}"),
    ("ALTER USER {user} ROLE administer", "ALTER TABLE {s}.u OWNER TO {user}", "ALTER USER {user} ROLE none"),
])
def test_renaming_a_table_first_does_not_let_a_change_outlast_its_right(scene, grant, change, revocation):
    scene.admin("GRANT SELECT, ALTER, CREATE ON SCHEMA {s} TO {user}", grant)
    with scene.cluster.connect(*scene.login) as connection:
        connection.execute(scene.fill(f"BEGIN; ALTER TABLE {{t}} RENAME TO u; {change}"))
        scene.admin(revocation)
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute("COMMIT")


@pytest.mark.parametrize("revocation", ["REVOKE ALL ON SCHEMA {s} FROM {group}", "REVOKE {group} FROM {user}"])
@pytest.mark.parametrize("change", ["INSERT INTO {t} VALUES (3, 'x')", "DROP TABLE {t}", "CREATE TABLE {s}.u AS SELECT 1 AS n"])
def test_a_change_does_not_commit_after_its_right_was_revoked(scene, change, revocation):
    scene.admin("GRANT ALL ON SCHEMA {s} TO {group}")
    with scene.cluster.connect(*scene.login) as connection:
        connection.execute(scene.fill(f"BEGIN; {change}"))
        scene.admin(revocation)
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute("COMMIT")
    assert scene.admin("SELECT table_name, (SELECT count(*) FROM {t}) FROM information_schema.tables WHERE table_schema = '{s}'") == [("t", 2)]


@pytest.mark.parametrize("name", ["t", "made_by_both"])
def test_a_load_needs_its_right_on_the_table_that_gets_the_rows_whatever_that_is_called(scene, name):
    scene.admin("GRANT INSERT ON {t} TO {user}", "GRANT CREATE ON SCHEMA {s} TO {user}")
    path, loads = scene.folder / "rows.parquet", f"{scene.cluster.http_url}/api/loads"
    pyarrow.parquet.write_table(pyarrow.table({"n": pyarrow.array([3], "int32"), "note": ["x"]}), path)
    with open_http(f"{loads}?table={scene.schema}.{name}", scene.login, b"") as lease:
        load = f"{loads}/{json.loads(lease.readline())['id']}"
        assert open_http(f"{load}/files/0", scene.login, path.read_bytes(), method="PUT").status == 200
        scene.cluster.load(f"{scene.schema}.{name}", path)
        scene.admin("REVOKE INSERT ON {t} FROM {user}", f"ALTER TABLE {{s}}.{name} RENAME TO u")
        assert http(f"{load}/commit?files=1", scene.login, "")[0] == 403
    assert scene.admin("SELECT count(*) FROM {s}.u WHERE n = 3") == [(1,)]


def test_a_change_commits_after_a_rename_and_the_loss_of_other_rights(scene):
    scene.admin("GRANT INSERT ON {t} TO {user}", "GRANT SELECT ON SCHEMA {s} TO {group}")
    with scene.cluster.connect(*scene.login) as connection:
        connection.execute(scene.fill("SHOW CREATE TABLE {t}"))
        connection.execute(scene.fill("BEGIN; INSERT INTO {t} SELECT * FROM {t}"))
        scene.admin("ALTER TABLE {t} RENAME TO u", "REVOKE {group} FROM {user}")
        connection.execute("COMMIT")
    assert scene.admin("SELECT count(*) FROM {s}.u") == [(4,)]


def test_an_owner_may_do_everything_and_rights_outlast_the_coordinator(start_cluster, tmp_path):
    scene = Scene(start_cluster(workers=1), tmp_path)
    reader = new_user(scene.cluster, "read")
    scene.admin("GRANT CREATE ON SCHEMA {s} TO {group}", "REVOKE SELECT ON CATALOG crossdock FROM read")
    scene.load("loaded")
    scene.sql(f"DELETE FROM {{s}}.loaded; GRANT SELECT ON {{s}}.loaded TO {reader[0]}")
    scene.cluster.coordinator.restart()
    with scene.cluster.restore().connect(*reader) as connection:
        assert connection.execute(scene.fill("SELECT * FROM {s}.loaded")).fetchall() == []
        with pytest.raises(errors.InsufficientPrivilege):
            connection.execute(scene.fill("SELECT * FROM {t}"))


@pytest.mark.parametrize("ours, theirs, read", [
    ("GRANT INSERT ON {s}.mine TO {user}", "DROP TABLE {s}.mine; ALTER TABLE {t} RENAME TO mine", "{s}.mine"),
    ("GRANT INSERT ON {s}.mine TO {user}", "ALTER TABLE {s}.mine OWNER TO admin; INSERT INTO {s}.mine SELECT * FROM {t}", "{s}.mine"),
    ("ALTER TABLE {s}.mine RENAME TO kept", "ALTER TABLE {s}.mine OWNER TO admin; INSERT INTO {s}.mine SELECT * FROM {t}", "{s}.kept"),
    ("COMMENT ON VIEW {s}.v IS 'old text'", "DROP VIEW {s}.v; CREATE VIEW {s}.v AS SELECT 1; GRANT SELECT ON {s}.v TO {user}", "{s}.v"),
    ("CREATE OR REPLACE VIEW {s}.v AS SELECT * FROM {s}.mine", "ALTER VIEW {s}.v OWNER TO admin; GRANT SELECT ON {s}.v TO {user}", None),
    ("CREATE SCHEMA {s}_new", "CREATE SCHEMA {s}_new; CREATE TABLE {s}_new.t AS SELECT * FROM {t}", "{s}_new.t"),
])
def test_a_transaction_cannot_go_by_its_own_old_copy_of_an_objects_rights(scene, ours, theirs, read):
    scene.admin("GRANT CREATE ON CATALOG crossdock TO {user}")
    scene.sql("CREATE TABLE {s}.mine (n int, note text); CREATE VIEW {s}.v AS SELECT 1 AS n")
    with scene.cluster.connect(*scene.login) as connection:
        connection.execute(scene.fill(f"BEGIN; {ours}"))
        scene.admin(theirs, "REVOKE CREATE ON CATALOG crossdock FROM {user}")
        with pytest.raises(errors.SerializationFailure):
            connection.execute(scene.fill(f"SELECT * FROM {read}" if read else "COMMIT"))
    scene.admin("DROP SCHEMA IF EXISTS {s}_new CASCADE")


@pytest.mark.parametrize("right", ["SELECT", "INSERT", "UPDATE", "DELETE", "ALTER"])
def test_only_a_reader_learns_the_size_of_a_table(scene, right):
    scene.admin(f"GRANT {right} ON {{t}} TO {{group}}")
    rows = 2 if right == "SELECT" else 0
    assert scene.sql("SELECT reltuples, pg_table_size(oid) > 0 FROM pg_class WHERE oid = '{t}'::regclass") == [(rows, rows > 0)]
    assert scene.sql("SELECT n_live_tup FROM pg_stat_user_tables WHERE schemaname = '{s}'") == [(rows,)]
    assert scene.sql("SELECT coalesce(max(total_rows), 0) FROM system.table_versions WHERE table_schema = '{s}'") == [(rows,)]
    with open_http(f"{scene.cluster.http_url}/api/tables", scene.login) as answer:
        assert [table["rows"] for table in json.load(answer) if table["schema"] == scene.schema] == [rows]


@pytest.mark.parametrize("sql", ["CREATE TABLE {s}.new (n int REFERENCES {t})", "CREATE TABLE {s}.new (n int, FOREIGN KEY (n) REFERENCES {t} (n))",
                                 "ALTER TABLE {s}.mine ADD FOREIGN KEY (n) REFERENCES {t} (n)"])
def test_a_foreign_key_needs_the_right_to_read_its_table(scene, sql):
    scene.admin("GRANT CREATE ON SCHEMA {s} TO {group}")
    scene.sql("CREATE TABLE {s}.mine (n int PRIMARY KEY, parent int REFERENCES {s}.mine)")
    with pytest.raises(errors.InsufficientPrivilege):
        scene.sql(sql)
    scene.admin("GRANT SELECT ON {t} TO {group}")
    scene.sql(sql)
