"""DuckDB as the independent engine."""
import datetime
import math
from pathlib import Path

import duckdb

from .cluster import ROOT


def harrowgate_query(name):
    """`name` is such as "reconciliation" or "heavy/sorted_export"."""
    return (ROOT / "benchmarks/harrowgate/queries" / f"{name}.sql").read_text()


class Reference:
    """With `data`, each of its folders is a view over the Parquet files in it."""

    def __init__(self, data=None):
        self.db = duckdb.connect(config={"threads": 4})
        self.db.execute("SET enable_progress_bar = false; SET integer_division = true; SET TimeZone = 'UTC';"
                        "SET default_null_order = 'nulls_last_on_asc_first_on_desc'")
        for folder in filter(Path.is_dir, data.iterdir()) if data else []:
            self.db.execute(f"CREATE VIEW {folder.name} AS FROM '{folder}/*.parquet'")

    def rows(self, sql):
        return self.db.execute(sql).fetchall()

    def check(self, sql, rows, ordered=True):
        """Assert that `rows` are exactly what DuckDB answers."""
        got, expected = list(rows), self.rows(sql)
        assert len(got) == len(expected), f"{len(got)} rows, expected {len(expected)}: {sql}"
        if not ordered:
            got, expected = (sorted(side, key=lambda row: list(map(sort_key, row))) for side in (got, expected))
        for number, (ours, theirs) in enumerate(zip(got, expected)):
            same = ours == theirs or (len(ours) == len(theirs) and all(map(same_value, ours, theirs)))
            assert same, f"row {number} is {ours}, expected {theirs}: {sql}"


def same_value(a, b):
    """Equal, allowing only for the two engines' choices of result type."""
    if a is None or b is None:
        return a is b
    if isinstance(a, float) or isinstance(b, float):
        return float(a) == float(b) or (math.isnan(a) and math.isnan(b))
    if datetime.date in (type(a), type(b)):
        return str(a).removesuffix(" 00:00:00") == str(b).removesuffix(" 00:00:00")
    return a == b


def sort_key(value):
    """One order for values that `same_value` may call equal."""
    if hasattr(value, "as_integer_ratio"):
        return (0, float(value), value) if value == value else (1,)
    return (2, str(value).removesuffix(" 00:00:00"))
