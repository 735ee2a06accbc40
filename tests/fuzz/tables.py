"""Tables of every size from none to over a thousand rows, all with the same columns."""
import re
from datetime import date, datetime
from decimal import Decimal
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq

# Seeds that share their tables. The coordinator must still remember all of their queries at the end.
SEEDS_PER_ROUND = 500
SIZES = {"void": 0, "lone": 1, "few": 7, "dozen": 12, "several": 30, "many": 150, "most": 1200}
# Some rewrites pay only for tables as large as `large` and `vast`. They are there for the seeds from this one on.
FIRST_VAST_SEED, LARGE_ROWS, VAST_ROWS = 1_000_000_000, 70_000, 300_000

# A kind is a type together with what may be done to it. Arithmetic never overflows an `int` or a `dec`,
# and every `float` is a short binary fraction, so that no engine has to round a sum of them.
TYPE_NAMES = {"int": "BIGINT", "huge": "BIGINT", "dec": "DECIMAL(18, 2)", "wide": "DECIMAL(30, 4)", "float": "FLOAT8",
              "text": "TEXT", "date": "DATE", "moment": "TIMESTAMP", "length": "INTERVAL", "bool": "BOOLEAN"}
VALUES = {
    "int": [0, 1, 2, 3, 4, 5, 7, 10, -1, -2, -7, 31, 100],
    "huge": [0, 1, -1, 2, 2**31 - 1, 2**31, -2**31, 2**32, 2**53, 2**53 + 1, 2**63 - 1, 2**63 - 2, -2**63 + 1, -2**63],
    "dec": [*map(Decimal, "0.00 1.00 2.00 3.00 -1.00 0.50 1.50 2.50 -2.50 0.01 -0.01 0.10 7.25 99.99 1234.56".split())],
    "wide": [*map(Decimal, ["0", "1", "2", "-1", "0.0001", "1.5", "9223372036854775807", "9223372036854775808",
                            "922337203685477.5808", "-922337203685477.5809", "9" * 26 + ".9999", "-" + "9" * 26 + ".9999"])],
    "float": [*map(float, "0 -0 1 2 3 -1 0.5 1.5 2.5 -2.5 7.25 100 nan inf -inf".split())],
    "text": ["", " ", "a", "a ", "A", "ab", "abc", "b", "ba", "1", "10", "a%", "a_c", "it's", "a,b,c", "é", "Éa", "日本語",
             "🚚", "twelve bytes", "thirteen byte", "twelve bytes and more", "twelve bytes and most"],
    "date": [*map(date.fromisoformat, "1900-03-01 1969-12-31 1970-01-01 2000-02-29 2021-01-03 2023-12-31 2024-01-01"
                                      " 2024-01-31 2024-02-29 2024-03-01 2262-04-12".split())],
    "moment": [*map(datetime.fromisoformat, [
        "1900-03-01 06:00", "1969-12-31 23:59:59.999999", "1970-01-01", "2000-02-29 12:30:45.5", "2023-12-31 23:59:59",
        "2024-01-01", "2024-01-01 00:00:00.000001", "2024-01-31 10:00", "2024-02-29", "2024-02-29 18:15", "2262-04-12"])],
    "length": ["0 days", "1 day", "24 hours", "-1 day", "36 hours", "1 second", "12 hours", "366 days"],
    "bool": [False, True],
}
# `id` is unique, `k` has one hot value, and the strings in `l` differ only after a long prefix.
COLUMNS = {
    "id": ("int", "INTEGER", pa.int32()), "k": ("int", "INTEGER", pa.int32()), "j": ("int", "BIGINT", pa.int64()),
    "h": ("huge", "BIGINT", pa.int64()), "d": ("dec", "DECIMAL(9, 2)", pa.decimal128(9, 2)),
    "w": ("wide", "DECIMAL(30, 4)", pa.decimal128(30, 4)), "f": ("float", "FLOAT8", pa.float64()),
    "r": ("float", "REAL", pa.float32()), "s": ("text", "TEXT", pa.string()), "l": ("text", "TEXT", pa.string()),
    "dt": ("date", "DATE", pa.date32()), "ts": ("moment", "TIMESTAMP", pa.timestamp("us")),
    "b": ("bool", "BOOLEAN", pa.bool_()),
}
PARTITION_KEYS = ["k", "b", "s", "dt", "d", "truncate(10, h)", "truncate(7, k)", "truncate(1, s)", "truncate(50, d)", "bucket(4, id)",
                  "bucket(3, j)", "bucket(5, l)", "bucket(3, d)", "bucket(3, w)", "bucket(2, ts)", "year(dt)", "month(dt)", "day(dt)",
                  "year(ts)", "month(ts)", "day(ts)", "hour(ts)"]


def sizes(seed):
    return SIZES | ({"large": LARGE_ROWS, "vast": VAST_ROWS} if seed >= FIRST_VAST_SEED else {})


def tables(seed):
    random = Random(f"tables {seed}")
    made = {name: pa.table({column: pa.array(values(random, column, rows), COLUMNS[column][2]) for column in COLUMNS})
            for name, rows in SIZES.items()}
    for name, rows in list(sizes(seed).items())[len(SIZES):]:
        repeated = made["most"].take(random.choices(range(SIZES["most"]), k=rows))
        # Most of `j` refers to `large`, and one value is hot.
        keys = [random.choice([None, 1, 1]) if random.random() < 0.15 else random.randrange(LARGE_ROWS + 99) for _ in range(rows)]
        made[name] = repeated.set_column(0, "id", pa.array(range(rows), pa.int32())).set_column(2, "j", pa.array(keys, pa.int64()))
    return made


def layout(seed, name):
    """The column that a table's files follow, and its partition key. Files are loaded as they are if it has none."""
    random = Random(f"layout {seed // SEEDS_PER_ROUND} {name}")
    key = random.choice(PARTITION_KEYS)
    return (re.findall(r"\w+", key)[-1], key) if random.random() < 0.35 else (random.choice(list(COLUMNS)), None)


def values(random, column, rows):
    if column == "id":
        return range(rows)
    pool = VALUES[COLUMNS[column][0]]
    if column == "k":
        pool = pool + [1] * len(pool)
    elif column == "j":
        pool = pool + list(range(rows // 2))
    elif column == "l":
        pool = ["é" * random.choice([0, 0, 31, 32, 32, 200]) + f"{text}{number}" for text in pool for number in range(rows // 30 + 1)]
    elif random.random() < 0.4:
        pool = random.sample(pool, random.randint(1, len(pool)))
    null_share = random.choice([0, 0, 0.1, 0.1, 0.1, 0.2, 0.2, 0.5, 0.5, 1 if column not in "kj" else 0])
    return [None if random.random() < null_share else random.choice(pool) for _ in range(rows)]


def write_files(seed, name, table, folder):
    """Sorted by some column, so that bounds can rule out files, row groups and pages."""
    random = Random(f"files {seed} {len(table)}")
    table = table.sort_by([(layout(seed, name)[0], "ascending"), (random.choice(list(COLUMNS)), "descending")])
    rows_per_file = len(table) // random.randint(3, 9) + 1
    folder.mkdir(parents=True)
    for start in range(0, max(len(table), 1), rows_per_file):
        pq.write_table(table.slice(start, rows_per_file), folder / f"{start}.parquet",
                       row_group_size=rows_per_file // random.randint(1, 3 if len(table) < 1000 else 9) + 1,
                       use_dictionary=random.random() < 0.6,
                       compression=random.choice(["none", "snappy", "zstd"]), write_page_index=random.random() < 0.5,
                       data_page_size=64, write_batch_size=16 + len(table) // 500, data_page_version=random.choice(["1.0", "2.0"]),
                       store_decimal_as_integer=random.random() < 0.5)
