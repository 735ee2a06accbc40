"""Random wide, nested and uneven data goes through every operator and format on small workers, beside an innocent query.

No worker may restart or pass its budget, and both must get exact answers. `SHAPE_SEEDS=100` or `SHAPE_SEEDS=1000-1100` runs it for longer.
"""
import os
import random
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pyarrow.parquet
import pytest

from harness.memory import check_answered, check_no_restart, outcome

ROWS = 12_000
# How to make a value of `k` units for the row `n`, how to count its units again, and about how many bytes each takes.
KINDS = {
    "text": ("repeat(md5(n::text), k)", "octet_length({}) / 32", 32),
    "shared text": ("repeat('ab', 16 * k)", "octet_length({}) / 32", 32),
    "bytea": ("repeat(md5(n::text), k)::bytea", "octet_length({}) / 32", 32),
    "numbers": ("array_fill(n::bigint, ARRAY[k])", "cardinality({})", 8),
    "texts": ("array_fill(md5(n::text), ARRAY[k])", "cardinality({})", 48),
    "long texts": ("ARRAY[repeat(md5(n::text), k), 'x']", "octet_length(({})[1]) / 32", 32),
    "struct": ("{'id': n, 'items': array_fill(n::float8, ARRAY[k])}", "cardinality(({}).items)", 8),
    "structs": ("ARRAY[{'id': n, 'text': repeat(md5(n::text), k)}]", "octet_length((({})[1]).text) / 32", 32),
}
# Seeds from 1000 on choose among these instead.
MORE_KINDS = {
    "shared texts": ("ARRAY[repeat('ab', 16 * k), 'x']", "octet_length(({})[1]) / 32", 32),
    "many shared texts": ("array_fill(repeat('ab', 16), ARRAY[k])", "cardinality({})", 48),
    "map": ("map(ARRAY['key'], ARRAY[repeat('ab', 16 * k)])", "octet_length(({})['key']) / 32", 32),
    "flags": ("array_fill(n % 2 = 0, ARRAY[k])", "cardinality({})", 16),
    "many structs": ("array_fill({'id': n, 'name': 'x', 'share': n / 8::float8}, ARRAY[k])", "cardinality({})", 64),
    "lists in lists": ("ARRAY[{'items': array_fill(n::text, ARRAY[k])}]", "cardinality((({})[1]).items)", 24),
}
# Each gives values of `v` from the table `{t}`, and says which rows' values those are. `{big}` is a row with a large one.
OPERATORS = {
    "scan": ("SELECT v FROM {t}", lambda rows, big: rows),
    "filter": ("SELECT v FROM {t} WHERE n % 3 = 0 AND v IS NOT NULL", lambda rows, big: [n for n in rows if n % 3 == 0]),
    "case": ("SELECT CASE WHEN n = {big} THEN coalesce(nullif(v, v), v) WHEN n < 300 THEN (SELECT v FROM {t} WHERE n = {big}) END AS v FROM {t}",
             lambda rows, big: [big for n in rows if n == big or n < 300]),
    "sort": ("SELECT v FROM {t} ORDER BY md5(n::text) OFFSET 0 LIMIT 1000000", lambda rows, big: rows),
    "top": ("SELECT v FROM {t} ORDER BY abs(n - {big}), n LIMIT 201", lambda rows, big: sorted(rows, key=lambda n: (abs(n - big), n))[:201]),
    "distinct": ("SELECT DISTINCT n, v FROM {t}", lambda rows, big: rows),
    "aggregate": ("SELECT max_by(v, n) AS v FROM {t} GROUP BY n / 2", lambda rows, big: [n for n in rows if n % 2 == 1]),
    "collect": ("SELECT unnest(vs) AS w FROM (SELECT array_agg({{'v': v}}) AS vs FROM {t} GROUP BY n % 499) g", lambda rows, big: rows),
    "rollup": ("SELECT any_value(v) FILTER (WHERE n = {big}) AS v FROM {t} GROUP BY ROLLUP (n % 5, n % 7)", lambda rows, big: [big] * 3),
    "join": ("SELECT b.v FROM {t} a JOIN {t} b ON a.n = b.n + 1 WHERE a.v IS NOT NULL", lambda rows, big: rows[:-1]),
    "hot key": ("SELECT b.v FROM {t} a LEFT JOIN {t} b ON b.n = CASE WHEN a.n < 500 THEN {big} ELSE -1 END", lambda rows, big: [big] * 500),
    "band join": ("SELECT b.v FROM generate_series(0, 499) a(n) JOIN {t} b ON b.n BETWEEN {big} + a.n / 500 AND {big}", lambda rows, big: [big] * 500),
    "as of": ("SELECT b.v FROM (SELECT {big} + n / 1000.0 AS at FROM generate_series(0, 499) s(n)) a ASOF JOIN {t} b ON a.at >= b.n",
              lambda rows, big: [big] * 500),
    "lag": ("SELECT lag(v) OVER (ORDER BY n) AS v FROM {t}", lambda rows, big: rows[:-1]),
    "first": ("SELECT first_value(v) OVER (ORDER BY n) AS v FROM {t} WHERE n BETWEEN {big} AND {big} + 499", lambda rows, big: [big] * 500),
    "frames": ("SELECT any_value(v) FILTER (WHERE n = {big}) OVER (ORDER BY n ROWS 299 PRECEDING) AS v FROM {t}", lambda rows, big: [big] * 300),
    "unnest": ("SELECT v FROM {t}, generate_series(1, CASE WHEN n = {big} THEN 500 ELSE 1 END) s(copy)", lambda rows, big: rows + [big] * 499),
    "union": ("WITH c AS MATERIALIZED (SELECT n, v FROM {t}) SELECT v FROM c WHERE n % 2 = 0 UNION ALL SELECT v FROM c WHERE n % 2 = 1",
              lambda rows, big: rows),
    "recursion": ("WITH RECURSIVE r AS (SELECT 1 AS round, v FROM {t} UNION ALL SELECT round + 1, v FROM r WHERE round < 2) SELECT v FROM r",
                  lambda rows, big: rows * 2),
}


class Shape:
    """A table in which some rows have a large value `v`, and the others a tiny one."""

    def __init__(self, chance, kinds):
        self.kind = chance.choice(list(kinds))
        self.make, self.count, unit_bytes = kinds[self.kind]
        large_bytes = chance.choice([30_000, 200_000, 800_000])
        self.large_units, self.big = large_bytes // unit_bytes, chance.randrange(1000, ROWS // 2)
        self.large_rows = chance.choice([1, 20, 100_000_000 // large_bytes])
        self.step = chance.choice([1, max(1, ROWS // 2 // self.large_rows)])
        self.padding = chance.choice([0, 0, 3, 150])

    def units(self, n):
        return self.large_units if n in range(self.big, self.big + self.step * self.large_rows, self.step) else 1

    def select(self):
        is_large = f"n >= {self.big} AND n < {self.big + self.step * self.large_rows} AND (n - {self.big}) % {self.step} = 0"
        padding = "".join(f", n % {column + 2} AS p{column}" for column in range(self.padding))
        return (f"SELECT n, {self.make} AS v{padding} FROM (SELECT n, CASE WHEN {is_large} THEN {self.large_units} ELSE 1 END AS k"
                f" FROM generate_series(0, {ROWS - 1}) s(n)) sizes")


def store(cluster, shape, chance, folder):
    """Writes the rows as a table and in other formats. Returns how to name each in a query."""
    assert outcome(cluster, f"CREATE TABLE shaped AS {shape.select()}") == ROWS
    endings = ["parquet"] + ["json", "json.zst"] * (shape.kind not in ("bytea", "map")) + ["csv", "csv.gz"] * shape.kind.endswith("text")
    paths = [folder / f"ours.{ending}" for ending in {"parquet", chance.choice(endings)}]
    for path in paths:
        assert outcome(cluster, f"COPY shaped TO '{path}'") == ROWS, path
    options = {"compression": chance.choice(["none", "snappy", "gzip", "brotli", "lz4", "zstd"]), "write_batch_size": 4,
               "data_page_version": chance.choice(["1.0", "2.0"]), "row_group_size": chance.choice([500, ROWS]),
               "use_dictionary": chance.random() < 0.5}
    if shape.kind.endswith("text") and not options["use_dictionary"]:
        options["column_encoding"] = {"v": chance.choice(["PLAIN", "DELTA_BYTE_ARRAY", "DELTA_LENGTH_BYTE_ARRAY"])}
    print(options)
    pyarrow.parquet.write_table(pyarrow.parquet.read_table(folder / "ours.parquet"), folder / "theirs.parquet", **options)
    return ["shaped"] + [f"'{path}'" for path in sorted(paths) + [folder / "theirs.parquet"]]


def check_operators(cluster, shape, sources, chance):
    for name, (template, rows_of) in OPERATORS.items():
        rows = template.format(t=chance.choice(sources), big=shape.big)
        sql = f"SELECT sum({shape.count.format('(w).v' if name == 'collect' else 'v')}) FROM ({rows}) q"
        result = outcome(cluster, sql)
        check_no_restart(cluster, f"{sql}: {result}")
        assert result == [(sum(map(shape.units, rows_of(list(range(ROWS)), shape.big))),)], sql
    assert outcome(cluster, f"INSERT INTO shaped (n, v) SELECT n + {ROWS}, v FROM {chance.choice(sources)}") == ROWS
    assert outcome(cluster, f"UPDATE shaped SET n = -n WHERE n = {shape.big}") == 1
    check_answered(cluster, f"SELECT sum({shape.count.format('v')}) FROM shaped", [(2 * sum(map(shape.units, range(ROWS))),)])


def check_ways_out(cluster, sources, chance, folder):
    """Every source's rows are made text, are exported, and reach a client."""
    for source in sources:
        rows = f"(SELECT n, v FROM {source} WHERE n < {ROWS}) r"
        check_answered(cluster, f"SELECT count(nullif({chance.choice(['v', 'to_json(v)', 'row(v, n)'])}::text, '')) FROM {rows}", [(ROWS,)])
        path = folder / f"out.{chance.choice(['csv.zst', 'json.zst', 'parquet'])}"
        check_answered(cluster, f"COPY (SELECT * FROM {rows}) TO '{path}'", ROWS)
        path.unlink()
    with cluster.connect() as connection, connection.cursor().copy(f"COPY (SELECT v FROM {rows}) TO STDOUT") as copy:
        assert sum(1 for _ in copy) == ROWS


def check_comparisons(cluster, shape, sources, chance):
    """These operators compare whole values. They read the files, since the table has been doubled by now."""
    variants = 1 if "'ab'" in shape.make else 2 if shape.kind == "flags" else ROWS
    distinct = len({(shape.units(n), n % variants) for n in range(ROWS)})
    for template, expected in [("SELECT count(DISTINCT v) FROM {0}", distinct),
                               ("SELECT count(*) FROM (SELECT n, v FROM {0} INTERSECT ALL SELECT n, v FROM {0}) q", ROWS),
                               ("SELECT count(*) FROM {0} a JOIN (SELECT DISTINCT v FROM {0}) b USING (v)", ROWS),
                               ("SELECT max(place) FROM (SELECT dense_rank() OVER (ORDER BY v) AS place FROM {0}) q", distinct)]:
        check_answered(cluster, template.format(chance.choice(sources[1:])), [(expected,)])


SEEDS = range(*map(int, os.environ["SHAPE_SEEDS"].split("-"))) if "SHAPE_SEEDS" in os.environ else [0, 5, 6, 11, 13, 30, 1000, 1010, 1027]


@pytest.mark.parametrize("seed", SEEDS)
def test_uneven_data_harms_no_worker_and_no_other_query(watched, tmp_path, seed):
    cluster, chance, ended = watched(workers=2, memory_mib=256), random.Random(seed), Event()
    cluster.query("CREATE TABLE texts AS SELECT md5(n::text) AS s FROM generate_series(1, 300000) s(n)")

    def ask_innocently():
        while not ended.wait(0.1):
            check_answered(cluster, "SELECT count(DISTINCT s) FROM texts", [(300_000,)])

    with ThreadPoolExecutor(1) as pool:
        innocent = pool.submit(ask_innocently)
        try:
            shape = Shape(chance, KINDS if seed < 1000 else MORE_KINDS)
            print(vars(shape))
            sources = store(cluster, shape, chance, tmp_path)
            check_operators(cluster, shape, sources, chance)
            if shape.kind != "map":  # maps have no order
                check_comparisons(cluster, shape, sources, chance)
            check_ways_out(cluster, sources, chance, tmp_path)
        finally:
            ended.set()
            for path in tmp_path.glob("*.*"):
                path.unlink()
        innocent.result()
