"""Odd values get the answers of PostgreSQL 17. `postgresql_17.txt` has each expression's text or SQLSTATE, as recorded there."""
from pathlib import Path

import psycopg
import pytest

RECORDED = [line.split(" => ") for line in (Path(__file__).parent / "postgresql_17.txt").read_text().splitlines()]


@pytest.mark.parametrize("expression, expected", RECORDED)
def test_an_expression_has_the_recorded_answer(cluster, expression, expected):
    try:
        found = str(cluster.value(f"SELECT ({expression})::text"))
    except psycopg.Error as error:
        found = str(error.sqlstate)
    assert found == expected


def test_stored_decimals_of_any_scales_can_be_compared(cluster):
    with cluster.connect() as connection:
        connection.execute("""CREATE TEMPORARY TABLE t (wei numeric(38, 0), ether numeric(38, 18));
                              INSERT INTO t VALUES (1000, 1.5), (100000000000000000000000, 1000)""")
        for rest, rows in [("WHERE wei > ether", 2), ("WHERE wei > 0.0000000000000001", 2), ("WHERE wei IN (TABLE u)", 1),
                           ("JOIN u ON wei = u.ether", 1), ("WHERE (wei, 1) > (ether, 1)", 2), ("WHERE wei IN (1000, 1e-18)", 1)]:
            assert connection.execute(f"WITH u AS (SELECT ether FROM t) SELECT count(*) FROM t {rest}").fetchone() == (rows,)


def test_each_row_has_its_own_pattern_that_may_end_in_an_escape(cluster):
    query = r"SELECT x LIKE p FROM (VALUES ('{}', 'a\'), ('ab', 'a_'), (NULL, '\'), ('a\', 'a\\')) AS t(x, p)"
    assert cluster.query(query.format("a")) == [(False,), (True,), (None,), (True,)]
    with pytest.raises(psycopg.errors.InvalidEscapeSequence):
        cluster.query(query.format("ab"))
