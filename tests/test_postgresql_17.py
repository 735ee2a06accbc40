"""Odd values get the answers of PostgreSQL 17. `postgresql_17.txt` has each expression's text or SQLSTATE, as recorded there."""
from pathlib import Path

import psycopg
import pytest
from lake import files
from lake.files import write

lake = files.lake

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


@pytest.mark.parametrize("ragged", [[[1], [2, 3]], [[], [2, 3]], [[2, 3], None]])
def test_a_files_lists_of_unequal_lengths_are_given_no_false_dimensions(lake, tmp_path, ragged):
    file = write(tmp_path / "a.parquet", {"id": [1, 2], "a": [ragged, [[1, 2, 3]]]})
    assert lake.query(f"SELECT array_ndims(a), array_length(a, 1) FROM '{file}' ORDER BY id") == [(2, 2), (2, 1)]
    for question, of_rectangle in [("array_dims(a)", "[1:1][1:3]"), ("array_length(a, 2)", 3), ("array_upper(a, 2)", 3)]:
        assert lake.value(f"SELECT {question} FROM '{file}' WHERE id = 2") == of_rectangle
        with pytest.raises(psycopg.errors.ArraySubscriptError):
            lake.query(f"SELECT {question} FROM '{file}'")
