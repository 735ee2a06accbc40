"""The plans of TPC-H, TPC-DS and the Harrowgate queries are those in `plans/`, so a review shows what a change did to them.

After a change that is meant to alter plans, write the files again, and read the difference before committing it:

    UPDATE_PLANS=1 scripts/test tests/test_plans.py
"""
import difflib
import os
import re
from pathlib import Path

import pytest

from harness import tpc
from harness.cluster import ROOT

PLANS = Path(__file__).with_name("plans")
TPC_SCALE = "0.05"
PLACEHOLDERS = {"customer": "7", "day": "2026-02-10", "depot": "3", "order_id": "1234", "segment": "retail", "tracking_ref": "none", "unit": "12"}


def harrowgate_queries():
    folder = ROOT / "benchmarks/harrowgate/queries"
    filled = lambda sql: re.sub(r"\{(\w+)\}", lambda name: PLACEHOLDERS[name[1]], sql)
    return {path.stem: filled(path.read_text()) for path in sorted(folder.rglob("*.sql"))}


@pytest.mark.parametrize("suite", ["tpch", "tpcds", "harrowgate"])
def test_plans_are_those_recorded(start_cluster, harrowgate, suite):
    tables, queries = (harrowgate, harrowgate_queries()) if suite == "harrowgate" else tpc.generated(suite, TPC_SCALE)
    # How a plan is cut depends on the cluster, so its size is fixed.
    cluster = start_cluster(workers=2, cores=2, memory_mib=2048).load_folders(tables)
    lines = []
    for name, sql in queries.items():
        # Estimates are left out, since they move with the size of every file.
        lines += ["", f"-- {name}", *(re.sub(r"  \(about \d+ rows\)", "", line) for line, in cluster.query(f"EXPLAIN {sql}"))]
    path = PLANS / f"{suite}.txt"
    if os.environ.get("UPDATE_PLANS"):
        path.write_text("\n".join(lines[1:]) + "\n")
    changes = list(difflib.unified_diff(path.read_text().splitlines(), lines[1:], "recorded", "now", lineterm=""))
    assert not changes, "\n".join([*changes[:200], __doc__])


@pytest.mark.parametrize("inner", [
    "SELECT row_number() OVER (PARTITION BY order_id ORDER BY occurred_at) AS n FROM events",
    "SELECT count(*) OVER (PARTITION BY order_id, event_type) AS n FROM events",
    "SELECT count(*) AS n FROM events GROUP BY order_id, event_type",
])
def test_a_filter_on_a_computed_column_is_not_estimated_at_one_row(cluster, inner):
    sql = f"FROM ({inner}) t WHERE n = 1"
    [line] = [line for line, in cluster.query(f"EXPLAIN SELECT n {sql}") if "Filter" in line]
    estimated = int(re.search(r"about (\d+) rows", line)[1])
    assert 1 / 20 < estimated / cluster.value(f"SELECT count(*) {sql}") < 20
