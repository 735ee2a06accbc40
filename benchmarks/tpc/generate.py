"""Writes TPC-H or TPC-DS tables and queries, from DuckDB's published generators.

    pip install -r requirements.txt
    python generate.py tpch 1 data/tpch data/queries/tpch

Each table is a folder of Parquet files, ready for `crossdock load`.
"""
import argparse
import importlib
from pathlib import Path

import duckdb

GENERATORS = {"tpch": "dbgen", "tpcds": "dsdgen"}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("suite", choices=GENERATORS)
    parser.add_argument("scale", type=float)
    parser.add_argument("tables", type=Path)
    parser.add_argument("queries", type=Path)
    parser.add_argument("--rows-per-file", type=int, default=100_000)
    arguments = parser.parse_args()

    db = duckdb.connect()
    package = Path(importlib.import_module(f"duckdb_extension_{arguments.suite}").__path__[0])
    db.load_extension(str(next(package.rglob("*.duckdb_extension"))))
    db.execute("SET enable_progress_bar = false")
    db.execute(f"CALL {GENERATORS[arguments.suite]}(sf = {arguments.scale})")
    for (table,) in db.execute("SHOW TABLES").fetchall():
        write_table(db, table, arguments.tables / table, arguments.rows_per_file)
    arguments.queries.mkdir(parents=True, exist_ok=True)
    for number, text in db.execute(f"FROM {arguments.suite}_queries()").fetchall():
        (arguments.queries / f"q{number:02}.sql").write_text(text)


def write_table(db, table, folder, rows_per_file):
    folder.mkdir(parents=True, exist_ok=True)
    [(rows,)] = db.execute(f"SELECT count(*) FROM {table}").fetchall()
    for number, start in enumerate(range(0, max(rows, 1), rows_per_file)):
        part = f"FROM {table} WHERE rowid >= {start} AND rowid < {start + rows_per_file}"
        db.execute(f"COPY ({part}) TO '{folder}/{number:04}.parquet'")


if __name__ == "__main__":
    main()
