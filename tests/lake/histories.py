"""Random histories of an Iceberg table, made by Spark, and a comparison of every snapshot with what Crossdock reads."""
import collections
import datetime
import itertools
import random

from .spark import delete_by_equality, java_table

STEPS = 12
ROWS_IN_AN_APPEND = 300
PARTITION_FIELDS = ["k", "n", "bucket(3, id)", "truncate(100, id)", "days(at)", "months(at)", "truncate(1, k)"]
WIDER = {"int": "bigint", "float": "double", "decimal(9,2)": "decimal(20,2)"}
TYPES = ["int", "float", "decimal(9,2)", "string", "date", "boolean"]


class History:
    """The columns id, k, n and at keep their names. All others, at any depth, come and go."""

    def __init__(self, spark, catalog, name, seed):
        self.spark, self.catalog, self.name, self.table = spark, catalog, name, f"{catalog}.{name}"
        self.random = random.Random(seed)
        self.next_id = 0
        self.new_names = (f"c{number}" for number in itertools.count())
        self.dropped_names = []
        self.log = []
        partitioning = f"PARTITIONED BY ({self.random.choice(PARTITION_FIELDS)})" if self.random.random() < 0.6 else ""
        self.sql(f"""CREATE TABLE {self.table} (id int, k string, n int, at timestamp_ntz, amount decimal(9, 2),
                       s struct<a: int, b: string, deep: struct<x: float, y: int>>, l array<struct<p: int, q: string>>,
                       m map<string, struct<u: int, v: float>>)
                     USING iceberg {partitioning}
                     TBLPROPERTIES ('format-version'='{2 + seed % 2}', 'write.parquet.page-row-limit'='40',
                                    'write.parquet.row-group-size-bytes'='{self.random.choice([1000, 1 << 20])}')""")

    def unfold(self):
        weights = {self.append: 4, self.delete: 3, self.update: 1, self.merge: 2, self.delete_by_key: 3, self.add_column: 2,
                   self.rename_column: 1, self.drop_column: 1, self.widen_column: 2, self.move_column: 1, self.add_default: 1,
                   self.change_partitioning: 2, self.compact: 2, self.upgrade: 0.5}
        self.append()
        for step in self.random.choices(list(weights), list(weights.values()), k=STEPS):
            try:
                step()
            except Exception as error:  # Spark refuses some changes, such as a partition field that is there already.
                self.log.append(f"-- refused: {str(error)[:200]}")
        self.append()
        return self

    def sql(self, statement):
        self.log.append(" ".join(statement.split()))
        return self.spark.sql(statement).collect()

    def value_of(self, kind, salt):
        """A Spark expression over `id`."""
        match kind.typeName():
            case "struct":
                members = ", ".join(f"'{field.name}', {self.value_of(field.dataType, salt + index + 1)}" for index, field in enumerate(kind))
                value = f"named_struct({members})"
            case "array":
                value = f"slice(array({self.value_of(kind.elementType, salt + 1)}, {self.value_of(kind.elementType, salt + 2)}), 1, id % 3)"
            case "map":
                value = f"map(concat('key', id % 2), {self.value_of(kind.valueType, salt + 1)})"
            case "string":
                value = f"concat(char(97 + (id + {salt}) % 3), id % 2)"
            case "date":
                value = f"date_add(date'2026-01-01', cast((id + {salt}) % 50 AS int))"
            case "timestamp_ntz":
                value = "timestamp_ntz'2026-01-30' + make_dt_interval(0, cast(id / 10 AS int))"
            case "boolean":
                value = f"(id + {salt}) % 2 = 0"
            case _:
                value = f"cast((id + {salt}) % 5 AS {kind.simpleString()})"
        return f"if((id + {salt}) % 13 = 0, NULL, {value})"

    def rows(self, first, end):
        salt = self.random.randrange(100)
        values = (f"cast(id AS {field.dataType.simpleString()}) AS id" if field.name == "id"
                  else f"{self.value_of(field.dataType, salt + index)} AS {field.name}"
                  for index, field in enumerate(self.spark.table(self.table).schema))
        return f"SELECT {', '.join(values)} FROM range({first}, {end}, 1, 2)"

    def append(self):
        # Some ids come again, perhaps after they were deleted.
        first = max(0, self.next_id - 20)
        self.next_id = first + ROWS_IN_AN_APPEND
        self.sql(f"INSERT INTO {self.table} {self.rows(first, self.next_id)}")

    def condition(self):
        edge = self.random.randrange(self.next_id)
        return self.random.choice([f"id % 7 = {edge % 7}", f"id >= {self.next_id - 30}", f"id < {edge // 3}", "k = 'a0'",
                                   f"id BETWEEN {edge} AND {edge + 120}", "n IS NULL", f"id = {edge}"])

    def choose_mode(self, operation):
        mode = self.random.choice(["merge-on-read"] * 3 + ["copy-on-write"])
        self.sql(f"ALTER TABLE {self.table} SET TBLPROPERTIES ('write.{operation}.mode'='{mode}',"
                 f" 'write.delete.granularity'='{self.random.choice(['file', 'partition'])}')")

    def delete(self):
        self.choose_mode("delete")
        self.sql(f"DELETE FROM {self.table} WHERE {self.condition()}")

    def update(self):
        self.choose_mode("update")
        self.sql(f"UPDATE {self.table} SET k = 'updated', n = n + 1 WHERE {self.condition()}")

    def merge(self):
        self.choose_mode("merge")
        self.next_id += 40
        self.sql(f"""MERGE INTO {self.table} t USING ({self.rows(self.next_id - 100, self.next_id)}) s ON t.id = s.id
                     WHEN MATCHED AND t.id % 3 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *""")

    def delete_by_key(self):
        table = java_table(self.spark, self.table)
        # Python's small numbers reach Java as ints, so a column that has been widened cannot be a key here.
        is_int = {name: str(table.schema().findType(name).toString()) == "int" for name in ["id", "n"]}
        choices = [(["k"], [("b1",), (None,)])]
        if is_int["id"]:
            ids = self.random.sample(range(self.next_id), 60) + [0, self.next_id - 1]
            choices += [(["id"], [(id,) for id in ids])] * 2 + [(["id", "k"], [(id, "a0") for id in range(0, self.next_id, 2)])]
        if is_int["n"]:
            choices.append((["k", "n"], [("c0", 2), ("a1", None), (None, 1)]))
        columns, keys = self.random.choice(choices)
        files = list(self.spark._jvm.org.apache.iceberg.relocated.com.google.common.collect.Lists.newArrayList(table.newScan().planFiles()))
        beside = self.random.choice(files).file()
        self.log.append(f"-- equality delete by {columns} in {beside.partition().toString()} of spec {beside.specId()}")
        delete_by_equality(self.spark, self.table, columns, keys, beside)

    def fields(self):
        """Each column, and each member of a struct at any depth, as its path and its type."""
        def within(prefix, kind):
            if kind.typeName() == "array":
                yield from within(f"{prefix}element.", kind.elementType)
            elif kind.typeName() == "map":
                yield from within(f"{prefix}value.", kind.valueType)
            elif kind.typeName() == "struct":
                for field in kind:
                    yield prefix + field.name, field.dataType.simpleString()
                    yield from within(f"{prefix}{field.name}.", field.dataType)
        return list(within("", self.spark.table(self.table).schema))

    def changeable_path(self):
        return self.random.choice([path for path, _ in self.fields() if path not in ("id", "k", "n", "at")])

    def add_column(self):
        if self.dropped_names and self.random.random() < 0.7:
            path = self.dropped_names.pop()  # The old values must not come back with the name.
        else:
            parent, dot, _ = self.changeable_path().rpartition(".")
            path = parent + dot + next(self.new_names)
        self.sql(f"ALTER TABLE {self.table} ADD COLUMN {path} {self.random.choice(TYPES)}")

    def add_default(self):
        iceberg = self.spark._jvm.org.apache.iceberg
        kind, value = self.random.choice([(iceberg.types.Types.StringType.get(), "usual"), (iceberg.types.Types.IntegerType.get(), 7)])
        name = next(self.new_names)
        self.upgrade()
        self.log.append(f"-- add {name} with the default {value}")
        java_table(self.spark, self.table).updateSchema().addColumn(name, kind, iceberg.expressions.Expressions.lit(value)).commit()

    def rename_column(self):
        path = self.changeable_path()
        self.sql(f"ALTER TABLE {self.table} RENAME COLUMN {path} TO {next(self.new_names)}")
        self.dropped_names.append(path)

    def drop_column(self):
        path = self.changeable_path()
        parent = path.rpartition(".")[0]
        if sum(other.rpartition(".")[0] == parent for other, _ in self.fields()) > 1:
            self.sql(f"ALTER TABLE {self.table} DROP COLUMN {path}")
            self.dropped_names.append(path)

    def widen_column(self):
        path, kind = self.random.choice([field for field in self.fields() if field[1] in WIDER])
        self.sql(f"ALTER TABLE {self.table} ALTER COLUMN {path} TYPE {WIDER[kind]}")

    def move_column(self):
        self.sql(f"ALTER TABLE {self.table} ALTER COLUMN {self.changeable_path()} FIRST")

    def change_partitioning(self):
        current = [field.name() for field in java_table(self.spark, self.table).spec().fields()]
        if len(current) > self.random.randrange(2):
            self.sql(f"ALTER TABLE {self.table} DROP PARTITION FIELD {self.random.choice(current)}")
        else:
            self.sql(f"ALTER TABLE {self.table} ADD PARTITION FIELD {self.random.choice(PARTITION_FIELDS)}")

    def compact(self):
        everything = "options => map('rewrite-all', 'true')"
        self.sql(f"CALL {self.catalog}.system." + self.random.choice([
            f"rewrite_data_files('{self.name}', {everything})", f"rewrite_data_files('{self.name}', where => 'id < 100', {everything})",
            f"rewrite_position_delete_files('{self.name}', {everything})", f"rewrite_manifests('{self.name}')"]))

    def upgrade(self):
        self.sql(f"ALTER TABLE {self.table} SET TBLPROPERTIES ('format-version'='3')")

    def delete_kinds(self):
        found = self.spark.sql(f"SELECT DISTINCT content, file_format FROM {self.table}.all_delete_files").collect()
        return {{(1, "PARQUET"): "positions", (1, "PUFFIN"): "vectors", (2, "PARQUET"): "equality"}[tuple(row)] for row in found}

    def check(self, ask, name):
        """Compare every snapshot with what `ask(sql)` returns as an Arrow table. Returns how many there were."""
        snapshots = [row[0] for row in self.spark.sql(f"SELECT snapshot_id FROM {self.table}.snapshots ORDER BY committed_at").collect()]
        for version in [*(f"FOR VERSION AS OF {snapshot}" for snapshot in snapshots), ""]:
            theirs = self.spark.sql(f"SELECT * FROM {self.table} {version}").toArrow().to_pylist()
            try:
                self.compare(lambda sql: ask(sql.format(f"{name} {version}")).to_pylist(), theirs)
            except Exception as error:
                raise AssertionError(f"{name} {version}, of {snapshots}, after:\n" + "\n".join(line[:200] for line in self.log)) from error
        return len(snapshots)

    def compare(self, ask, theirs):
        """The whole table, and then the queries that statistics, partitions or row counts could cut short."""
        our_rows, their_rows = counted(ask("SELECT * FROM {}")), counted(theirs)
        assert our_rows == their_rows, f"only ours: {list(our_rows - their_rows)[:3]}\nonly Spark's: {list(their_rows - our_rows)[:3]}"
        ids = sorted(row["id"] for row in theirs)
        assert ask("SELECT count(*) AS rows FROM {}") == [{"rows": len(ids)}]
        assert ask("SELECT min(id), max(id) FROM {}") == [{"min": min(ids, default=None), "max": max(ids, default=None)}]
        assert [row["id"] for row in ask("SELECT id FROM {} ORDER BY id DESC LIMIT 25")] == ids[::-1][:25]
        assert [row["id"] for row in ask("SELECT id FROM {} ORDER BY id LIMIT 3")] == ids[:3]
        edge, day = self.random.randrange(self.next_id), datetime.datetime(2026, 2, 1)
        for condition, holds in {
            f"id = {edge}": lambda row: row["id"] == edge,
            f"id > {edge} AND k = 'a0'": lambda row: row["id"] > edge and row["k"] == "a0",
            "n IS NULL OR n = 3": lambda row: row["n"] in (None, 3),
            f"at >= '{day}'": lambda row: row["at"] is not None and row["at"] >= day,
        }.items():
            assert sorted(row["id"] for row in ask(f"SELECT id FROM {{}} WHERE {condition}")) == sorted(
                row["id"] for row in theirs if holds(row)), condition


def counted(rows):
    return collections.Counter(map(repr, rows))
