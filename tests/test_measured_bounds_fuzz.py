"""Plays random queries of a folder and of an attached table, whose statistics are false, while files are replaced, columns
change, rows are deleted, and measured bounds are lost or damaged. `MEASURED_SEEDS=100` plays more than the usual two sequences.

Every answer must be that of a second cluster, which reads all the rows of each source before it looks at the query.
"""
import io
import itertools
import math
import os
import random
from collections import Counter
from datetime import date, datetime, timedelta
from decimal import Decimal

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from lake.catalogs import Warehouse
from lake.measurements import LAST_QUERY, restart_coordinator, stored_objects
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.io.pyarrow import schema_to_pyarrow
from pyiceberg.manifest import DataFile, DataFileContent, FileFormat
from pyiceberg.typedef import Record
from pyiceberg.types import DoubleType, FloatType, IntegerType, LongType

STEPS, FILE_ROWS, SPAN = 60, 24, 100
LONG = "é" * 40
# Each kind of column has its type, and gives a value for a number. The values rise with the numbers.
KINDS = {
    "int": (pa.int32(), lambda n: n),
    "float": (pa.float32(), lambda n: n / 4),
    "text": (pa.string(), lambda n: f"{n + 5000:05}"),
    "long": (pa.string(), lambda n: f"{(n + 5000) // SPAN:03}{LONG}{n + 5000:05}"),
    "money": (pa.decimal128(30, 2), lambda n: Decimal(n) * 10**20 / 100),
    "day": (pa.date32(), lambda n: date(2020, 1, 1) + timedelta(n)),
    "time": (pa.timestamp("us"), lambda n: datetime(2020, 1, 1) + timedelta(minutes=10 * n)),
    "flag": (pa.bool_(), lambda n: n > 2 * SPAN),
}
# The name of each column says its kind. Those of one kind exchange their names.
NAMES = [*(f"{kind}_a" for kind in KINDS), "int_b", "text_b"]
DECLARED = {"int": ["int", "bigint", "float8"], "float": ["real", "float8"], "text": ["text", "char(5)"], "long": ["text"],
            "money": ["numeric(30, 2)"], "day": ["date"], "time": ["timestamp", "timestamptz"], "flag": ["bool"]}
CONDITIONS = ["{a} = {x}", "{a} > {x}", "{a} <= {x}", "{a} BETWEEN {x} AND {y}", "{a} IN ({x}, {y})", "{a} IS NULL", "NOT {a} < {x}",
              "{a} >= {x} AND {b} IS NOT NULL", "{a} < {x} OR {b} IS NULL", "{a} <> {x}", "true", "true"]
QUERIES = [
    "SELECT count(*) FROM s WHERE {condition}",
    "SELECT count(*), count({b}), min({a})::text, max({b})::text FROM s WHERE {condition}",
    "SELECT max({a})::text FROM s WHERE {condition}",
    "SELECT {b}::text, count(*) FROM s WHERE {condition} GROUP BY 1 ORDER BY 1",
    "SELECT {a}::text FROM s WHERE {condition} ORDER BY s.{a} {order} LIMIT {limit}",
    "SELECT count(*) FROM s JOIN generate_series({n}, {n} + 3) g(n) ON n = int_a",
    "SELECT count(*) FROM s WHERE {a} >= (SELECT max({a}) FROM s WHERE {condition})",
]


def kind_of(name):
    return name.split("_")[0]


def parquet_of(rows, group_rows):
    pq.write_table(rows, sink := io.BytesIO(), row_group_size=group_rows, compression="none", use_dictionary=group_rows < 10)
    return sink.getvalue()


def with_false_statistics(data, draw):
    """Each upper bound of an integer becomes the lower one, or the other way round."""
    start = len(data) - 8 - int.from_bytes(data[-8:-4], "little")
    footer, metadata = data[start:], pq.read_metadata(io.BytesIO(data))
    for group, column in itertools.product(range(metadata.num_row_groups), range(metadata.num_columns)):
        stated = metadata.row_group(group).column(column).statistics
        if stated and stated.has_min_max and stated.physical_type == "INT32":
            ends = [b"\x04" + end.to_bytes(4, "little", signed=True) for end in (stated.min_raw, stated.max_raw)]
            footer = footer.replace(*draw.sample(ends, 2))
    return data[:start] + footer


class Play:
    def __init__(self, cluster, reference, warehouse, folder, seed):
        self.cluster, self.reference, self.folder, self.random = cluster, reference, folder, random.Random(seed)
        self.log, self.counts, self.urls = [], Counter(), {}
        catalog = RestCatalog("theirs", **warehouse.properties)
        catalog.create_namespace("sales")
        self.table = catalog.create_table("sales.t", self.schema_of(NAMES), properties={"write.delete.mode": "merge-on-read"})
        for each in cluster, reference:
            each.query(f"CREATE LOCATION files '{folder}'")
            warehouse.attach(each)
        for number in range(6):
            self.write_to_folder(number)
            self.write_to_table(number)

    def schema_of(self, names):
        return pa.schema((name, KINDS[kind_of(name)][0]) for name in names)

    def file(self, schema, number):
        """Each column has a range of its own, which mostly follows the file's number. Its size does not depend on that."""
        draw, columns = self.random, []
        for field in schema:
            start, value = SPAN * (number if draw.random() < 0.7 else draw.randrange(-2, 8)), KINDS[kind_of(field.name)][1]
            values = [value(n) for n in sorted(draw.sample(range(start, start + SPAN), FILE_ROWS))]
            if number % 3 == 1:
                values[draw.randrange(FILE_ROWS)] = math.nan if kind_of(field.name) == "float" else None
            columns.append([None] * FILE_ROWS if (number, field.name) == (5, "text_b") else values)
        data = parquet_of(pa.table(columns, schema=schema), [7, FILE_ROWS][number % 2])
        return with_false_statistics(data, draw) if draw.random() < 0.5 else data

    def write_to_folder(self, number):
        """The first has every column, so that a sample finds them all."""
        names = NAMES if number in (0, 2, 4) else self.random.sample(NAMES, len(NAMES) - 1)
        path, data = self.folder / f"{number}.parquet", self.file(self.schema_of(names), number)
        self.counts["replaced at the same size"] += path.exists() and path.stat().st_size == len(data)
        path.write_bytes(data)

    def write_to_table(self, number):
        """It takes the place and the URL of any earlier file of that number. Its manifest says that every integer is 0."""
        table = self.table.refresh()
        url, data = f"{table.location()}/data/{number}.parquet", self.file(schema_to_pyarrow(table.schema()), number)
        if earlier := [task.file for task in table.scan().plan_files() if task.file.file_path == url]:
            with table.transaction() as change, change.update_snapshot().overwrite() as overwrite:
                overwrite.delete_data_file(earlier[0])
            self.counts["replaced at the same size"] += earlier[0].file_size_in_bytes == len(data)
        with table.io.new_output(url).create(overwrite=True) as output:
            output.write(data)
        bounds = {field.field_id: bytes(4) for field in table.schema().fields if kind_of(field.name) == "int"}
        file = DataFile.from_args(content=DataFileContent.DATA, file_path=url, file_format=FileFormat.PARQUET, partition=Record(),
                                  record_count=FILE_ROWS, file_size_in_bytes=len(data), spec_id=0, lower_bounds=bounds, upper_bounds=bounds)
        with table.transaction() as change, change.update_snapshot().fast_append() as append:
            append.append_data_file(file)

    def change_columns(self):
        table, kind = self.table.refresh(), self.random.choice(["int", "text"])
        types = {field.name: field.field_type for field in table.schema().fields}
        name, wider = self.random.choice(NAMES), {IntegerType(): LongType(), FloatType(): DoubleType()}
        exchange = [lambda it, names=names: it.rename_column(*names)
                    for names in [(f"{kind}_a", "spare"), (f"{kind}_b", f"{kind}_a"), ("spare", f"{kind}_b")]]
        widen = [lambda it, name=name: it.update_column(name, wider[types[name]]) for name in ("int_a", "float_a") if types[name] in wider]
        for step in self.random.choice([exchange, widen, [lambda it: it.delete_column(name), lambda it: it.add_column(name, types[name])]]):
            with table.update_schema() as update:
                step(update)

    def delete_rows(self):
        self.cluster.query(f"DELETE FROM lake.sales.t WHERE int_a % 17 = {self.random.randrange(17)}")

    def analyze(self):
        self.cluster.query(f"ANALYZE {self.random.choice(['lake.sales.t', repr(str(self.folder))])}")

    def harm_measurements(self):
        def harm():
            paths = stored_objects(self.cluster)
            contents = [path.read_bytes() for path in paths]
            for path, content in self.random.sample(list(zip(paths, contents)), len(paths) // 3):
                place = self.random.randrange(len(content))
                flipped = content[:place] + bytes([content[place] ^ 1]) + content[place + 1:]
                harmed = self.random.choice([None, flipped, content[:place], self.random.choice(contents)])
                path.unlink() if harmed is None else path.write_bytes(harmed)
                self.counts["harmed"] += 1

        restart_coordinator(self.cluster, harm)

    def source(self):
        declared = ", ".join(f"{name} {self.random.choice(DECLARED[kind_of(name)])}" for name in NAMES)
        # Earlier snapshots name files that have been overwritten. This one has the columns of its own time.
        snapshot = self.table.refresh().current_snapshot().snapshot_id
        return self.random.choice([f"'{self.folder}'", f"read_parquet('{self.folder}/*.parquet', columns => '{declared}')",
                                   "lake.sales.t", "lake.sales.t", f"lake.sales.t FOR VERSION AS OF {snapshot}"])

    def ask(self, source):
        draw = self.random
        a, b = draw.choice(NAMES), draw.choice(NAMES)
        n = draw.randrange(-SPAN, 7 * SPAN)
        x, y = (f"'{KINDS[kind_of(a)][1](at)}'" for at in (n, n + draw.choice([1, 30, 200])))
        x = "'NaN'" if kind_of(a) == "float" and draw.random() < 0.2 else x
        query = draw.choice(QUERIES[3:5] if "flag" in a + b else QUERIES).format(
            condition=draw.choice(CONDITIONS).format(a=a, b=b, x=x, y=y), a=a, b=b, n=n, limit=draw.choice([1, 5, 40]),
            order=draw.choice(["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]))
        zone = draw.choice(["UTC", "Asia/Tokyo", "America/Chicago"])
        # Nothing that a query does can be moved below a limit.
        skipping, reading_all = (f"WITH s AS NOT MATERIALIZED (SELECT * FROM {source} {limit}) {query}" for limit in ("", "LIMIT 1000000"))
        self.log.append(f"in {zone}: {skipping}")
        assert self.answer(self.cluster, zone, skipping) == self.answer(self.reference, zone, reading_all), "\n".join(self.log[-30:])
        self.counts["skipped"] += self.cluster.value(LAST_QUERY, [skipping]) < 3 * FILE_ROWS
        self.counts["reference skipped"] += self.reference.value(LAST_QUERY, [reading_all]) < 5 * FILE_ROWS

    def answer(self, cluster, zone, sql):
        with cluster.connect(options=f"-c TimeZone={zone}") as connection:
            try:
                return connection.execute(sql).fetchall()
            except psycopg.Error as error:
                raise AssertionError("\n".join([*self.log[-30:], sql])) from error

    def play(self):
        changes = {"folder": lambda: self.write_to_folder(self.random.randrange(8)), "columns": self.change_columns,
                   "table": lambda: self.write_to_table(self.random.randrange(8)), "delete": self.delete_rows, "analyze": self.analyze}
        for step in range(1, STEPS + 1):
            name, change = ("harm", self.harm_measurements) if step % 25 == 0 else self.random.choice(list(changes.items()))
            self.log.append(f"a change: {name}")
            change()
            source = self.source()
            for _ in range(5):
                self.ask(source)


@pytest.mark.long
@pytest.mark.parametrize("seed", range(int(os.environ.get("MEASURED_SEEDS", "2"))))
def test_measured_bounds_change_no_answer(start_cluster, seaweedfs, tmp_path, monkeypatch, seed):
    monkeypatch.setenv("no_proxy", "*")
    play = Play(start_cluster(workers=2, cores=1, reuse=seed % 2 == 1), start_cluster(workers=1), Warehouse(seaweedfs), tmp_path, seed)
    play.play()
    print(play.counts)
    assert play.counts["skipped"] > 50 and play.counts["harmed"] and play.counts["replaced at the same size"], play.counts
    assert not play.counts["reference skipped"], play.counts
