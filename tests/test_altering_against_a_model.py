"""Every kind of ALTER overlaps every kind of write, in a seeded order, between tags, branches and rollbacks.

Either side may be refused. What was confirmed must be read back, as if the two had run one after the other.
"""
import copy
import itertools
import random
import threading
from decimal import Decimal
from functools import cache, partial
from types import SimpleNamespace

import psycopg
import pyarrow as pa
import pytest
from harness import wait_until
from harness.tap import Tap
from lake.parties import admits_doubt
from lake.proxy import is_commit
from test_altering_beside_writers import REFUSALS, own_table

COLUMNS = {"id": "int", "n": "int", "ratio": "real", "amount": "numeric(9, 2)", "price": "numeric(9, 2)", "small": "int",
           "code": "text", "one": "text DEFAULT 'none'", "other": "text", "spare": "int", "again": "int", "needed": "int NOT NULL"}
# A column is known by its first name, which stands in braces for its present one.
ALTERS = {
    "bigint": ["ALTER {n} TYPE bigint"],
    "double": ["ALTER {ratio} TYPE double precision"],
    "digits": ["ALTER {amount} TYPE numeric(20, 2)"],
    "scale": ["ALTER {price} TYPE numeric"],
    "smallint": ["ALTER {small} TYPE smallint"],
    "length": ["ALTER {code} TYPE varchar(4)"],
    "rename": ["RENAME price TO cost", "RENAME small TO little", "RENAME code TO label"],
    "swap": ["RENAME one TO between_them", "RENAME other TO one", "RENAME between_them TO other"],
    "add": ["ADD extra int"],
    "drop": ["DROP spare"],
    "add again": ["DROP again", "ADD again int"],
    "default": ["ALTER {n} SET DEFAULT 7"],
    "no default": ["ALTER {one} DROP DEFAULT"],
    "nullable": ["ALTER needed DROP NOT NULL"],
    "partitioning": ["SET (partitioning = 'id')"],
    "order": ["SET (sorted_by = '{amount}')"],
    "mode": ["SET (delete_mode = 'merge-on-read', update_mode = 'merge-on-read', merge_mode = 'merge-on-read')"],
}
NAMES_AFTER = {"rename": {"price": "cost", "small": "little", "code": "label"}, "swap": {"one": "other", "other": "one"},
               "add": {"extra": "extra"}, "drop": {"spare": None}, "add again": {"again": None, "second": "again"}}
LIMITS = {"smallint": lambda row: row["small"] < 2**15, "length": lambda row: len(row["code"]) <= 4}
WRITES = ["INSERT", "UPDATE", "DELETE", "MERGE", "INSERT OVERWRITE", "OPTIMIZE", "job", "their append", "their overwrite", "their branch"]
ALTERS_OF_A_TABLE = 6


class Scene:
    """One table, and the model of what it must hold."""

    def __init__(self, lake, schema, name, choices):
        self.lake, self.name, self.table, self.choices = lake, name, f"{schema}.{name}", choices
        self.is_at_home = schema == "public"
        self.ids = itertools.count(1)
        self.names = {column: column for column in COLUMNS}
        self.branches, self.tags, self.limits = {"main": {}}, {}, []
        lake.cluster.query(f"CREATE TABLE {self.table} ({', '.join(map(' '.join, COLUMNS.items()))})")
        self.insert()

    def load(self):
        return own_table(self.lake.cluster, self.name) if self.is_at_home else self.lake.theirs.load_table(f"sales.{self.name}")

    def new_row(self, id, is_large=False):
        """Its keys are the columns' present names."""
        def value(column):
            number = self.choices.randrange(1, 9999) + 100_000 * is_large
            kinds = {"id": id, "ratio": number / 4, "amount": Decimal(number) / 100, "price": Decimal(number) / 100}
            return str(number) if column in ("code", "one", "other") else kinds.get(column, number)
        return {name: value(column) for column, name in self.names.items()}

    def insert(self):
        row = self.new_row(next(self.ids))
        self.lake.cluster.query(f"INSERT INTO {self.table} ({', '.join(row)}) VALUES ({values_of(row)})")
        self.branches["main"][row["id"]] = by_column(row, self.names)

    def statement(self, sql, between):
        """Like the two methods after it, this calls `between` after it has begun and before it commits."""
        with self.lake.cluster.connect() as connection:
            connection.execute("BEGIN")
            connection.execute(sql)
            if self.is_at_home:
                between()
            else:
                self.lake.catalog.once(is_commit, lambda _: between())
            try:
                connection.execute("COMMIT")
            finally:
                self.lake.catalog.rules.clear()

    def job(self, insert, between):
        gate = f"gate_{self.name}_{next(self.ids)}"
        [task] = self.lake.make([1, 2], f"sales.{gate}").scan().plan_files()
        lock, between = threading.Lock(), cache(between)

        def hold(_):
            """A read that is slow is sent again, and that one must wait too."""
            with lock:
                between()

        self.lake.files.always(lambda request: task.file.file_path.rpartition("/")[2] in request.path, hold)
        self.lake.cluster.query(f"SUBMIT JOB '{gate}' AS {insert} FROM lake.sales.{gate} g WHERE g.n * g.n = 4")
        self.lake.cluster.query(f"WAIT FOR JOB '{gate}'")

    def their_write(self, method, row, branch, between):
        table = self.load()
        with table.transaction() as transaction:
            getattr(transaction, method)(pa.Table.from_pylist([row], table.schema().as_arrow()), branch=branch)
            between()

    def plan_write(self, kind, is_large):
        """Returns the write, its branch, the ids that it removes, and the row that it adds, if any."""
        old = self.choices.choice(sorted(self.branches["main"]))
        row = self.new_row(old if kind in ("UPDATE", "MERGE") else next(self.ids), is_large)
        source = f"{self.table} ({', '.join(row)}) SELECT {values_of(row)}"
        assignments = ", ".join(f"{name} = {literal(value)}" for name, value in row.items())
        statements = {
            "INSERT": f"INSERT INTO {source}", "INSERT OVERWRITE": f"INSERT OVERWRITE {source}", "OPTIMIZE": f"OPTIMIZE {self.table}",
            "UPDATE": f"UPDATE {self.table} SET {assignments} WHERE id = {old}", "DELETE": f"DELETE FROM {self.table} WHERE id = {old}",
            "MERGE": f"MERGE INTO {self.table} USING (SELECT {old} AS wanted) s ON id = wanted WHEN MATCHED THEN UPDATE SET {assignments}"}
        branch = "side" if kind == "their branch" else "main"
        if kind in statements:
            write = partial(self.statement, statements[kind])
        elif kind == "job":
            write = partial(self.job, statements["INSERT"])
        else:
            write = partial(self.their_write, "overwrite" if kind == "their overwrite" else "append", row, branch)
        replaces_all = kind == "their overwrite" or (kind == "INSERT OVERWRITE" and self.load().spec().is_unpartitioned())
        removed = set(self.branches[branch]) if replaces_all else {old} if kind == "DELETE" else set()
        return write, branch, removed, None if kind in ("DELETE", "OPTIMIZE") else row

    def overlap(self, change, kind, write_begins):
        """Returns whether the two overlapped."""
        write, branch, removed, row = self.plan_write(kind, is_large=change in LIMITS)
        alter = partial(self.statement, f"ALTER TABLE {self.table} {', '.join(ALTERS[change]).format(**self.names)}")
        outer, inner = (write, alter) if write_begins else (alter, write)
        refusals = {}

        def run_inner():
            refusals[inner] = refusal_of(inner, lambda: None)

        refusals[outer] = refusal_of(outer, run_inner)
        has_overlapped = inner in refusals
        if not has_overlapped:
            assert refusals[outer] or kind == "OPTIMIZE", "a commit was not held back"
            run_inner()
        print(change, "ALTER:", refusals[alter], "write:", refusals[write])
        assert write_begins or not refusals[write], "nothing had changed when the write was refused"

        earlier_names = self.names
        if not refusals[alter]:
            self.note_alter(change)
        if not refusals[write]:
            kept = {id: values for id, values in self.branches[branch].items() if id not in removed}
            first, second = (kept | ({row["id"]: by_column(row, names)} if row else {}) for names in (earlier_names, self.names))
            # Only a job starts over by itself, and then finds its columns by their new names.
            may_be_second = kind == "job" and set(row) <= set(self.names.values())
            self.branches[branch] = second if may_be_second and self.read(branch) == by_name(second, self.names) else first
        return has_overlapped

    def note_alter(self, change):
        self.names = {column: name for column, name in (self.names | NAMES_AFTER.get(change, {})).items() if name}
        self.limits += [LIMITS[change]] if change in LIMITS else []

    def set_reference(self, kind):
        self.insert()
        table, rows = self.load(), copy.deepcopy(self.branches["main"])
        if kind == "tag":
            name = f"tag{len(self.tags)}"
            table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, name).commit()
            self.tags[name] = rows, self.names
        else:
            table.manage_snapshots().create_branch(table.current_snapshot().snapshot_id, "side").commit()
            self.branches["side"] = rows

    def roll_back(self):
        tag = self.choices.choice(sorted(self.tags))
        if self.is_at_home and self.choices.random() < 0.5:
            refusal = refusal_of(self.lake.cluster.query, f"CALL rollback_to_version({self.table}, '{tag}')")
        else:
            refusal = refusal_of(self.load().manage_snapshots().set_current_snapshot(ref_name=tag).commit)
        print("rollback to", tag, refusal)
        if not refusal:
            self.branches["main"] = copy.deepcopy(self.tags[tag][0])

    def read(self, reference):
        with self.lake.cluster.connect() as connection, connection.cursor(row_factory=psycopg.rows.dict_row) as cursor:
            version = "" if reference == "main" else f"FOR VERSION AS OF '{reference}'"
            return cursor.execute(f"SELECT * FROM {self.table} {version} ORDER BY id").fetchall()

    def check(self):
        for reference, (rows, names) in ({name: (rows, self.names) for name, rows in self.branches.items()} | self.tags).items():
            assert self.read(reference) == by_name(rows, names), reference


def literal(value):
    return f"'{value}'" if isinstance(value, str) else str(value)


def values_of(row):
    return ", ".join(map(literal, row.values()))


def by_column(row, names):
    return {column: row.get(name) for column, name in names.items()}


def by_name(rows, names):
    return [{name: rows[id].get(column) for column, name in names.items()} for id in sorted(rows)]


def refusal_of(action, *arguments):
    try:
        action(*arguments)
    except (psycopg.DatabaseError, *REFUSALS) as error:
        assert not admits_doubt(error) and not str(getattr(error, "sqlstate", "")).startswith("XX"), error
        return error


@pytest.mark.parametrize("write_begins", [True, False], ids=["the write begins", "the ALTER begins"])
@pytest.mark.parametrize("kind", WRITES)
@pytest.mark.parametrize("schema", ["public", "lake.sales"])
def test_all_confirmed_values_are_read_back(lake, schema, kind, write_begins):
    choices = random.Random(f"{schema} {kind} {write_begins}")
    overlaps = 0
    for step, change in enumerate(choices.sample(sorted(ALTERS), len(ALTERS))):
        if step % ALTERS_OF_A_TABLE == 0:
            scene = Scene(lake, schema, f"t{step}", choices)
            scene.set_reference("tag")
        scene.set_reference("branch" if kind == "their branch" or choices.random() < 0.15 else "tag")
        overlaps += scene.overlap(change, kind, write_begins)
        scene.check()
        if choices.random() < 0.3:
            scene.roll_back()
            scene.check()
        # Another party's catalog takes another engine's commits without asking us.
        if scene.is_at_home:
            assert all(holds(row) for holds in scene.limits for row in scene.branches["main"].values())
    assert overlaps > len(ALTERS) / 2


@pytest.mark.long
@pytest.mark.parametrize("share", range(3))
def test_all_values_outlast_an_alter_during_automatic_maintenance(start_cluster, seaweedfs, monkeypatch, share):
    monkeypatch.setenv("no_proxy", "*")
    tap, is_writing, may_write = Tap(seaweedfs), threading.Event(), threading.Event()
    cluster = start_cluster(workers=1, store_urls=[f"s3://{tap.bucket}/crossdock"], environment=tap.environment).stay_logged_in()

    def hold_rows(request):
        if request.method == "PUT" and "/tables/" in request.path and ".parquet" in request.path:
            is_writing.set()
            may_write.wait(120)

    may_write.set()
    tap.rule = hold_rows
    for step, change in enumerate(sorted(ALTERS)[share::3]):
        scene = Scene(SimpleNamespace(cluster=cluster), "public", f"kept{step}", random.Random(change))
        cluster.query(f"ALTER TABLE {scene.table} SET (maintenance = 'off')")
        scene.set_reference("tag")
        for _ in range(64):
            scene.insert()
        is_writing.clear()
        may_write.clear()
        with cluster.connect() as holder:
            cluster.query(f"ALTER TABLE {scene.table} SET (maintenance = 'on')")
            assert is_writing.wait(120), "maintenance did not begin"
            # Maintenance does not commit beside such a block.
            holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
            may_write.set()
            cluster.query(f"ALTER TABLE {scene.table} {', '.join(ALTERS[change]).format(**scene.names)}")
            holder.execute("COMMIT")
        scene.note_alter(change)
        merges = f"SELECT 1 FROM system.table_versions WHERE table_name = '{scene.name}' AND operation <> 'append'"
        wait_until(partial(cluster.query, merges), "the files to be rewritten", timeout_s=120)
        scene.check()
        scene.roll_back()
        scene.check()
