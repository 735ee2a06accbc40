"""Changes of a table's definition beside writes, branches and rollbacks. Every confirmed value stays, or one side is refused."""
import json
import random
from contextlib import suppress
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from lake.parties import admits_doubt, error_of
from lake.proxy import is_commit
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import BadRequestError, CommitFailedException, RESTError, ValidationException

REFUSALS = CommitFailedException, RESTError, ValidationException


def own_table(cluster, name):
    login = {"type": "basic", "basic": {"username": "admin", "password": cluster.password}}
    # The catalog replaces these keys with its own.
    files = {"s3.endpoint": cluster.http_url, "s3.region": "us-east-1", "s3.access-key-id": "none", "s3.secret-access-key": "none"}
    return RestCatalog("crossdock", uri=f"{cluster.http_url}/iceberg", auth=login, **files).load_table(f"public.{name}")


def run(lake, *statements):
    for statement in statements:
        lake.cluster.query(statement)


def newest_version(lake):
    return lake.cluster.value("SELECT max(version) FROM system.table_versions WHERE table_name = 't'")


def begin_append(table, id, amount):
    append = table.transaction()
    append.append(pa.table({"id": pa.array([id], pa.int32()), "amount": pa.array([amount], pa.decimal128(9, 2))}))
    return append


def show_metadata_as(lake, change):
    """Has `change` edit the metadata of each table that the cluster loads."""
    def edit(request):
        status, headers, body = request.forward()
        if b'"metadata"' in body:
            answer = json.loads(body)
            change(answer["metadata"])
            body = json.dumps(answer).encode()
        return status, {name: value for name, value in headers.items() if name.lower() != "content-length"}, body

    lake.catalog.always(lambda request: request.method == "GET" and "/tables/" in request.path, edit)


def test_another_tools_append_from_before_a_new_scale_is_refused_and_a_later_one_lands(lake):
    for name, rows in ("empty", 0), ("filled", 1):
        run(lake, f"CREATE TABLE {name} (id int, amount numeric(9, 2))", f"INSERT INTO {name} SELECT 1, 9 LIMIT {rows}")
        append = begin_append(own_table(lake.cluster, name), 2, Decimal("1.25"))
        run(lake, f"ALTER TABLE {name} ALTER amount TYPE numeric")
        with pytest.raises(BadRequestError, match="changed its type"):
            append.commit_transaction()
        table = own_table(lake.cluster, name)
        table.append(pa.table({"id": [3], "amount": [Decimal("0.125")]}, table.schema().as_arrow()))
        assert lake.cluster.query(f"SELECT * FROM {name} ORDER BY id") == [(1, 9)] * rows + [(3, Decimal("0.125"))]


@pytest.mark.parametrize("kind, fitting, beyond", [
    ("smallint", [-32768, 32767], 32768), ("varchar(2)", ["a", "éé"], "bbb"), ("char(2)", ["a   ", "z"], "bbb"),
    ("smallint[]", [[1, None], []], [1, -40000]), ("varchar(2)[]", [["a"], []], ["bbb"]),
    ("varchar(2)", ["a ", "  "], "ab "), ("varchar(2)[]", [["a ", None], []], ["ab "]), ("char(2)[]", [["a   "], []], ["bbb"])])
def test_another_tools_append_cannot_pass_a_limit(lake, kind, fitting, beyond):
    run(lake, f"CREATE TABLE t (v {kind})")
    table = own_table(lake.cluster, "t")
    table.append(pa.table({"v": [*fitting, None]}, table.schema().as_arrow()))
    with pytest.raises(BadRequestError, match="does not fit"):
        table.append(pa.table({"v": [*fitting, beyond]}, table.schema().as_arrow()))
    assert lake.cluster.value("SELECT count(*) FROM t") == 3


@pytest.mark.parametrize("columns, rows, length", [(20, 200_000, 8), (60, 40_000, 8), (1, 1100, 150_000)])
def test_another_tool_can_append_many_or_long_strings_that_fit(lake, columns, rows, length):
    names = [f"c{number}" for number in range(columns)]
    run(lake, f"CREATE TABLE t ({', '.join(f'{name} varchar({length})' for name in names)})")
    table, values = own_table(lake.cluster, "t"), pa.array([str(row).zfill(length) for row in range(rows)])
    table.append(pa.table(dict.fromkeys(names, values), table.schema().as_arrow()))
    assert lake.cluster.value("SELECT count(*) FROM t") == rows


def test_no_branch_has_files_from_before_a_new_scale(lake):
    run(lake, "CREATE TABLE t (id int, amount numeric(9, 2))", "INSERT INTO t VALUES (1, 9)")
    old = own_table(lake.cluster, "t").current_snapshot().snapshot_id
    own_table(lake.cluster, "t").manage_snapshots().create_branch(old, "audit").create_tag(old, "kept").commit()
    with pytest.raises(psycopg.errors.DependentObjectsStillExist, match="audit"):
        run(lake, "ALTER TABLE t ALTER amount TYPE numeric")
    own_table(lake.cluster, "t").manage_snapshots().remove_branch("audit").commit()
    run(lake, "ALTER TABLE t ALTER amount TYPE numeric")
    for branch in "audit", "main":
        with pytest.raises(BadRequestError, match="changed its type"):
            own_table(lake.cluster, "t").manage_snapshots().create_branch(old, branch).commit()
    assert lake.cluster.query("SELECT * FROM t FOR VERSION AS OF 'kept'") == lake.cluster.query("TABLE t") == [(1, 9)]


def test_an_attached_column_gets_no_new_scale(lake):
    show_metadata_as(lake, lambda metadata: metadata.get("properties", {}).pop("schema.name-mapping.default", None))
    run(lake, "CREATE TABLE lake.sales.t AS SELECT 1.5::numeric(9, 2) AS price")
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="scale"):
        run(lake, "ALTER TABLE lake.sales.t ALTER price TYPE numeric")


def test_a_rollback_across_a_new_scale_is_refused_after_a_rename_too(lake):
    for constraint in "NOT NULL", "":
        run(lake, f"CREATE OR REPLACE TABLE t (id int, amt numeric(9, 2) {constraint})", "INSERT INTO t VALUES (1, 1.5)")
        version = newest_version(lake)
        run(lake, "ALTER TABLE t ALTER amt TYPE numeric", "ALTER TABLE t RENAME amt TO amount")
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            run(lake, f"CALL rollback_to_version(t, {version})")


def test_a_new_scale_keeps_the_sort_order(lake):
    run(lake, "CREATE TABLE t (amount numeric(9, 2), id int) WITH (sorted_by = 'amount, id DESC')",
        "ALTER TABLE t ALTER amount TYPE numeric", "INSERT INTO t VALUES (3, 1), (1, 1), (1, 2)")
    assert lake.cluster.query("TABLE t") == [(1, 2), (1, 1), (3, 1)]


def test_an_earlier_version_does_not_get_a_limit_that_came_later(lake):
    run(lake, "CREATE TABLE t (note text, n int)", "INSERT INTO t VALUES ('much too long', 100000)")
    version = newest_version(lake)
    run(lake, "DELETE FROM t", "ALTER TABLE t ALTER note TYPE varchar(3), ALTER n TYPE smallint",
        f"CREATE TABLE earlier AS SELECT * FROM t FOR VERSION AS OF {version}")
    assert lake.cluster.query("TABLE earlier") == [("much too long", 100000)]


def test_an_append_outlasts_a_change_of_partitioning(lake):
    run(lake, "CREATE TABLE t (id int)")
    for id, keys in enumerate(["id", "bucket(4, id)", ""]):
        with lake.cluster.connect() as connection, connection.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write_row([id])
            run(lake, f"ALTER TABLE t SET (partitioning = '{keys}')")
        assert lake.cluster.query(f"SELECT * FROM t WHERE id = {id}") == [(id,)]


def test_an_attached_insert_does_not_pass_a_limit_that_was_set_meanwhile(lake):
    for name, change in ("a", "n TYPE smallint"), ("b", "s TYPE varchar(2)"):
        run(lake, f"CREATE TABLE lake.sales.{name} (n int, s text)")
        lake.catalog.once(is_commit, lambda _, sql=f"ALTER TABLE lake.sales.{name} ALTER {change}": run(lake, sql))
        assert "changed meanwhile" in str(error_of(lake.cluster, f"INSERT INTO lake.sales.{name} VALUES (100000, 'abcdef')"))
        assert lake.cluster.query(f"TABLE lake.sales.{name}") == []


def test_an_alter_that_may_still_be_on_its_way_is_not_sent_again(lake):
    run(lake, "CREATE TABLE lake.sales.t (id int, v int)")
    for change in "ALTER v SET DEFAULT 1", "RENAME v TO w", "SET (sorted_by = 'v')":
        before = lake.cluster.value("SHOW CREATE TABLE lake.sales.t")
        lake.catalog.once(is_commit, lambda _: (504, {}, b"{}"))
        assert admits_doubt(error_of(lake.cluster, f"ALTER TABLE lake.sales.t {change}"))
        assert lake.cluster.value("SHOW CREATE TABLE lake.sales.t") == before


def test_restrict_keeps_an_attached_table_that_a_view_reads(lake):
    lake.make([1])
    for kind in "VIEW", "MATERIALIZED VIEW":
        run(lake, f"CREATE {kind} v AS SELECT n FROM lake.sales.t")
        with pytest.raises(psycopg.errors.DependentObjectsStillExist):
            run(lake, "DROP TABLE lake.sales.t RESTRICT")
        run(lake, f"DROP {kind} v")
    run(lake, "DROP TABLE lake.sales.t RESTRICT")


def test_an_attached_table_is_created_with_the_options_of_its_layout(lake):
    options = "WITH (partitioning = 'a', sorted_by = 'b')"
    for name, rest in ("t", f"(a int, b int) {options}"), ("u", f"{options} AS SELECT 1 AS a, 2 AS b"):
        run(lake, f"CREATE TABLE lake.sales.{name} {rest}")
        table = lake.theirs.load_table(f"sales.{name}")
        assert [field.source_id for field in (*table.spec().fields, *table.sort_order().fields)] == [1, 2]


def test_a_copied_table_gets_its_name_back_if_a_row_came_just_before_the_rename(lake):
    lake.make([1])
    with lake.cluster.connect() as connection:
        connection.execute("BEGIN; CREATE TABLE copied AS TABLE lake.sales.t")
        lake.catalog.once(lambda request: request.path.endswith("/rename"), lambda _: lake.append([2]))
        with pytest.raises(psycopg.errors.SerializationFailure):
            connection.execute("ALTER TABLE lake.sales.t RENAME TO old")
    assert lake.their_numbers() == [1, 2]


def test_a_table_of_format_3_is_read_with_a_snapshot_from_format_1(lake):
    def upgrade(metadata):
        """Iceberg's Java library leaves out a sequence number of 0."""
        metadata.update({"format-version": 3, "next-row-id": 0, "last-sequence-number": 0})
        for snapshot in metadata["snapshots"]:
            snapshot.pop("sequence-number", None)

    lake.make([1], properties={"format-version": "1"})
    show_metadata_as(lake, upgrade)
    assert lake.our_numbers() == [1]


ALTERS = [
    "ALTER amount TYPE numeric", "ALTER amount TYPE numeric(20, 2)", "ALTER id TYPE bigint", "ALTER id TYPE smallint",
    "RENAME amount TO total", "ADD extra text", "DROP spare", "ALTER amount SET DEFAULT 7", "SET (partitioning = 'id')",
    "SET (sorted_by = 'amount')",
]


@pytest.mark.parametrize("writer", ["INSERT", "UPDATE", "OPTIMIZE", "PyIceberg"])
@pytest.mark.parametrize("schema", ["public", "lake.sales"])
def test_every_alter_beside_a_write_keeps_all_confirmed_values(lake, schema, writer):
    choices, cluster, landed = random.Random(f"{schema} {writer}"), lake.cluster, 0

    def load(name):
        return own_table(cluster, name) if schema == "public" else lake.theirs.load_table(f"sales.{name}")

    def rows_of(source):
        return sorted(row[:2] for row in cluster.query(f"SELECT * FROM {source}"))

    def write_beside(name, alter, amount):
        """Runs `alter` between the write's files and its commit. Returns whether the write was confirmed."""
        table, altered, is_confirmed = f"{schema}.{name}", [], False
        sql = {"INSERT": f"INSERT INTO {table} SELECT 3, {amount}", "UPDATE": f"UPDATE {table} SET amount = {amount} WHERE id = 2"}
        sql = sql.get(writer, f"OPTIMIZE {table}")
        with suppress(psycopg.errors.SerializationFailure, psycopg.ProgrammingError, *REFUSALS):
            if writer == "PyIceberg":
                append = begin_append(load(name), 3, amount)
                altered.append(error_of(cluster, alter))
                append.commit_transaction()
            elif schema == "public":
                with cluster.connect() as connection, connection.transaction():
                    connection.execute(sql)
                    with cluster.connect() as other, other.transaction():
                        other.execute(alter)
                    altered.append(None)
            else:
                lake.catalog.once(is_commit, lambda _: altered.append(error_of(cluster, f"BEGIN; {alter}; COMMIT")))
                cluster.query(sql)
            is_confirmed = True
        assert altered == [None] or (schema != "public" and "scale" in str(altered[0])), alter
        return is_confirmed

    for number, change in enumerate(ALTERS):
        name, table = f"t{number}", f"{schema}.t{number}"
        first, second, new = (Decimal(choices.randrange(1, 10**6)) / 100 for _ in range(3))
        run(lake, f"CREATE TABLE {table} (id int, amount numeric(9, 2), spare int)",
            f"INSERT INTO {table} VALUES (1, {first})", f"INSERT INTO {table} VALUES (2, {second})")
        model = before = [(1, first), (2, second)]
        snapshot, references = load(name).current_snapshot().snapshot_id, load(name).manage_snapshots()
        may_branch = not change.endswith("numeric") and choices.random() < 0.5
        (references.create_branch if may_branch else references.create_tag)(snapshot, "earlier").commit()
        if write_beside(name, f"ALTER TABLE {table} {change}", new):
            landed += 1
            model = {"UPDATE": [(1, first), (2, new)], "OPTIMIZE": before}.get(writer, [*before, (3, new)])
        assert (rows_of(table), rows_of(f"{table} FOR VERSION AS OF 'earlier'")) == (model, before), change
        if schema == "public":
            is_refused = error_of(cluster, f"CALL rollback_to_version({table}, 'earlier')")
            assert rows_of(table) == (model if is_refused else before), change
    assert landed
