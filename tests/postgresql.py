"""Asks a private PostgreSQL server for the answers that the SQL layer's own tests are held to.

    python tests/postgresql.py record
        Records again every answer in crates/sql/tests/logic. DuckDB answers the records marked `skipif postgres`.
        Those marked `onlyif crossdock` have no outside judge, and are left as they are.

    python tests/postgresql.py serve
        Prints the server's address for crates/sql/tests/sql/comparison.rs, and stops it when the input closes.
"""
import os
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import duckdb
import psycopg

from fuzz.engines import postgres_server

ROOT = Path(__file__).parent.parent
# The letter that sqllogictest has for each type of number, by its oid.
LETTERS = {20: "I", 21: "I", 23: "I", 700: "R", 701: "R", 1700: "R"}


def cell(text, letter):
    if not text:
        return "NULL" if text is None else "(empty)"
    if letter == "R" and "." in text and "e" not in text:
        return text.rstrip("0").rstrip(".")
    return text.replace("\n", "\\n")


def ask_postgresql(connection, sql):
    result = connection.execute(sql).pgresult
    columns = range(result.nfields)
    rows = [[result.get_value(row, column) for column in columns] for row in range(result.ntuples)]
    letters = [LETTERS.get(result.ftype(column), "T") for column in columns]
    return letters, [[None if value is None else value.decode() for value in row] for row in rows]


def ask_duckdb(connection, sql):
    def letter(name):
        return "I" if name.endswith(("INT", "INTEGER")) else "R" if name.startswith(("DECIMAL", "DOUBLE", "FLOAT")) else "T"

    def text(value):
        return None if value is None else str(value)[0].lower() if isinstance(value, bool) else str(value)

    result = connection.sql(sql)
    return [letter(str(name)) for name in result.types], [list(map(text, row)) for row in result.fetchall()]


def recorded(record, postgresql, duck):
    lines = record.split("\n----")[0].splitlines()
    start = next((index for index, line in enumerate(lines) if line.startswith(("query", "statement"))), None)
    if start is None or "onlyif crossdock" in lines:
        return record
    preamble, header, sql = lines[:start], lines[start], "\n".join(lines[start + 1:])
    if header.startswith("statement"):
        if "skipif postgres" not in preamble:
            postgresql.execute(sql)
        with suppress(duckdb.Error):
            duck.execute(sql)
        return record
    try:
        letters, rows = ask_duckdb(duck, sql) if "skipif postgres" in preamble else ask_postgresql(postgresql, sql)
    except psycopg.Error as error:
        return "\n".join([*preamble, f"query error {error.sqlstate}", sql])
    rows = [" ".join(map(cell, row, letters)) for row in rows]
    is_sorted = header.endswith("rowsort") and len(rows) > 1
    header = f"query {''.join(letters)}{' rowsort' if is_sorted else ''}"
    return "\n".join([*preamble, header, sql, "----", *(sorted(rows) if is_sorted else rows)])


def record(address):
    for path in sorted((ROOT / "crates/sql/tests/logic").glob("*.slt")):
        with psycopg.connect(address, autocommit=True) as connection:
            connection.execute(f"CREATE DATABASE logic_{path.stem}")
        with psycopg.connect(address, dbname=f"logic_{path.stem}", autocommit=True) as postgresql, duckdb.connect() as duck:
            records = [recorded(record, postgresql, duck) for record in path.read_text().strip().split("\n\n")]
        path.write_text("\n\n".join(records) + "\n")


def serve(address):
    print(address, flush=True)
    sys.stdin.read()


if __name__ == "__main__":
    with postgres_server() as server:
        {"record": record, "serve": serve}[sys.argv[1]](server)
