"""What is left of bugs that were partly fixed. Each test asserts what should hold."""

import psycopg
import pytest
from test_exports import place  # noqa: F401
from test_old_clusters import unpack  # noqa: F401


def is_open(bug, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"{bug} in journal/open-bugs.md")


@is_open("j1g", psycopg.errors.FeatureNotSupported)
def test_an_attached_tables_partition_column_frees_its_name(lake):
    lake.cluster.query("CREATE TABLE lake.sales.t (n int, region text) PARTITION BY (region)")
    lake.cluster.query("ALTER TABLE lake.sales.t RENAME region TO old_region")
    lake.cluster.query("ALTER TABLE lake.sales.t ADD region text")
