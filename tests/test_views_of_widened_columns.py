"""Views follow a materialized view's column when a refresh gives it more places."""
from decimal import Decimal

import pytest


@pytest.fixture
def widened(start_cluster):
    cluster = start_cluster(workers=1)
    cluster.query("CREATE TABLE t (w numeric(12,2)); CREATE MATERIALIZED VIEW m AS SELECT w, -w AS negated FROM t")
    return cluster


def widen(cluster, places):
    """Returns the rows that `m` then has."""
    value = 1 + Decimal(10) ** -places
    cluster.query(f"CREATE OR REPLACE TABLE t AS SELECT {value}::numeric(12,{places}) AS w")
    cluster.query("REFRESH MATERIALIZED VIEW m")
    return [(value, -value)]


@pytest.mark.parametrize("kind", ["TEMP", "", "MATERIALIZED"])
def test_a_view_follows_the_column_through_refreshes_and_a_new_definition(widened, kind):
    def read(view):
        if kind == "MATERIALIZED":
            reader.execute(f"REFRESH MATERIALIZED VIEW {view}")
        return reader.execute(f"TABLE {view}").fetchall()

    with widened.connect() as reader:
        for places in 3, 4:
            reader.execute(f"CREATE {kind} VIEW v{places} AS TABLE m")
            rows = widen(widened, places)
            assert read("v3") == read(f"v{places}") == rows
        widened.query("DROP MATERIALIZED VIEW m; CREATE MATERIALIZED VIEW m AS SELECT w, -w AS negated FROM t")
        assert read("v3") == read("v4") == rows


def test_a_view_that_commits_after_the_refresh_works(widened):
    with widened.connect() as author:
        author.execute("BEGIN; CREATE VIEW v AS TABLE m")
        rows = widen(widened, 3)
        author.execute("COMMIT")
    assert widened.query("TABLE v") == rows
