"""Operators, casts and functions give the text, or the SQLSTATE, that PostgreSQL gives.

Each line of expressions.txt is `expression => answer`. It runs once as it is, and once with each part in
backquotes read from a column. A line that starts with `~` may differ in its last digits, since PostgreSQL's
numeric type has no fixed scale. To record the answers anew from a PostgreSQL server:

    python tests/test_expressions.py postgresql://...
"""
import math
import pathlib
import re
import sys

import psycopg

CASES = pathlib.Path(__file__).with_name("expressions.txt")


def queries(expression):
    expression = expression.removeprefix("~")
    yield "SELECT " + re.sub("`(.*?)`", r"(\1)", expression)
    if values := re.findall("`(.*?)`", expression):
        names = [f"c{number}" for number in range(len(values))]
        unused, row = iter(names), ", ".join(values)
        over_columns = re.sub("`.*?`", lambda _: next(unused), expression)
        yield f"SELECT {over_columns} FROM (VALUES ({row}), ({row})) t({', '.join(names)})"


def answer(connection, query):
    try:
        result = connection.execute(query).pgresult
    except psycopg.Error as error:
        return f"error {error.sqlstate}"
    cells = (result.get_value(result.ntuples - 1, column) for column in range(result.nfields))
    return " ".join("NULL" if cell is None else f"[{cell.decode()}]" for cell in cells)


def is_close(actual, expected):
    try:
        numbers = [[float(cell.strip("[]")) for cell in cells.split()] for cells in (actual, expected)]
    except ValueError:
        return False
    return all(math.isclose(left, right, rel_tol=1e-13) for left, right in zip(*numbers, strict=True))


def is_case(line):
    return line and not line.startswith("#")


def test_answers_are_those_of_postgresql(cluster):
    differences = []
    with cluster.connect() as connection:
        for line in filter(is_case, CASES.read_text().splitlines()):
            expression, expected = line.rsplit(" => ", 1)
            for query in queries(expression):
                actual = answer(connection, query)
                if actual != expected and not (line.startswith("~") and is_close(actual, expected)):
                    differences.append(f"{query} gave {actual}, not {expected}")
    assert not differences, "\n".join(differences)


def record(url):
    with psycopg.connect(url, autocommit=True, options="-c TimeZone=UTC") as connection:
        def recorded(line):
            expression = line.rsplit(" => ", 1)[0]
            return f"{expression} => {answer(connection, next(queries(expression)))}"
        lines = [recorded(line) if is_case(line) else line for line in CASES.read_text().splitlines()]
    CASES.write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    record(sys.argv[1])
