"""The engines that answer a query, and what counts as the same answer."""
import io
import math
import os
import re
import shutil
import subprocess
import tempfile
import threading
from collections import Counter
from contextlib import contextmanager, suppress
from datetime import date, datetime
from pathlib import Path

import duckdb
import psycopg
import pyarrow.csv

from harness import Reference, wait_until

from .tables import COLUMNS

TIME_LIMIT_S = 20
RELATIVE_ERROR = 1e-9
# PostgreSQL has no DISTINCT over a window, so it is given an aggregate that does the same.
WINDOWED_DISTINCT_COUNT = "/*over a window*/ count(DISTINCT "
DISTINCT_COUNT = """
    CREATE FUNCTION pg_temp.distinct_elements(list anycompatiblearray) RETURNS BIGINT LANGUAGE sql
        AS 'SELECT count(DISTINCT element) FROM unnest(list) element';
    CREATE AGGREGATE pg_temp.count_distinct(anycompatible)
        (SFUNC = array_append, STYPE = anycompatiblearray, INITCOND = '{}', FINALFUNC = pg_temp.distinct_elements)"""


class Failure(str):
    """An engine's error, in place of its rows."""


def answer(connection, sql):
    try:
        return connection.execute(sql).fetchall()
    except psycopg.Error as error:
        return Failure(f"{error.sqlstate} {error.diag.message_primary or error}")


class DuckDB:
    name = "DuckDB"

    def __init__(self, tables):
        self.tables, self.reference, self.db = tables, None, None

    def connect(self):
        self.reference = Reference()
        self.db = self.reference.db
        self.db.execute("SET threads = 1; SET memory_limit = '1GB'")
        for name, table in self.tables.items():
            self.db.from_arrow(table).create(name)

    def answer(self, sql):
        if not self.db:
            self.connect()
        timer = threading.Timer(TIME_LIMIT_S, self.db.interrupt)
        timer.start()
        try:
            return self.db.execute(sql).fetchall()
        except duckdb.Error as error:
            if isinstance(error, (duckdb.InternalException, duckdb.FatalException)):
                self.db = None
            return Failure(str(error).splitlines()[0])
        finally:
            timer.cancel()


def postgres_programs():
    """The folder of a PostgreSQL server's programs, if one is installed."""
    found = [*sorted(Path("/usr/lib/postgresql").glob("*/bin/initdb"), reverse=True), shutil.which("initdb")]
    return found[0] and Path(found[0]).resolve().parent


@contextmanager
def postgres_server():
    """Yields the connection string of a private server, which sorts strings by their bytes."""
    with tempfile.TemporaryDirectory() as folder:
        options = {"cwd": folder, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        if os.getuid() == 0:  # The server refuses to run as root.
            shutil.chown(folder, "nobody")
            options["user"] = "nobody"
        subprocess.run([postgres_programs() / "initdb", "--no-sync", "--username=fuzz", "--encoding=UTF8", "--locale=C.UTF-8",
                        "--lc-collate=C", "data"], check=True, **options)
        server = subprocess.Popen([postgres_programs() / "postgres", "-D", "data", "-F", "-k", folder, "-h", "", "--jit=off",
                                   "--TimeZone=UTC", "--max_parallel_workers_per_gather=0",
                                   f"--statement_timeout={TIME_LIMIT_S}s"], **options)
        address = f"host={folder} user=fuzz dbname=postgres"

        def is_ready():
            with suppress(psycopg.OperationalError), psycopg.connect(address):
                return True

        try:
            wait_until(is_ready, "PostgreSQL to start")
            yield address
        finally:
            server.terminate()
            server.wait()


class PostgreSQL:
    name = "PostgreSQL"

    def __init__(self, tables, address):
        self.connection = psycopg.connect(address, autocommit=True, prepare_threshold=None)
        self.connection.execute(DISTINCT_COUNT)
        columns = ", ".join(f"{name} {about[1]}" for name, about in COLUMNS.items())
        for name, table in tables.items():
            self.connection.execute(f"CREATE TEMPORARY TABLE {name} ({columns})")
            text = io.BytesIO()
            pyarrow.csv.write_csv(table, text)
            with self.connection.cursor().copy(f"COPY {name} FROM STDIN (FORMAT csv, HEADER)") as copy:
                copy.write(text.getvalue())
            self.connection.execute(f"ANALYZE {name}")

    def answer(self, sql):
        sql = sql.replace(WINDOWED_DISTINCT_COUNT, "pg_temp.count_distinct(")
        return answer(self.connection, re.sub(r"/\*PostgreSQL (.*?)\*/", r"\1", sql))


def canonical(rows):
    """Python already takes equal numbers of different types, and both zeros, as the same."""
    def value(value):
        if type(value) is date:
            return datetime(value.year, value.month, value.day)
        return value if value == value else "NaN"

    return [tuple(map(value, row)) for row in rows]


def same_answer(query, ours, theirs):
    """Exact, except in a last column that the query marks as inexact."""
    if isinstance(ours, Failure) or isinstance(theirs, Failure) or len(ours) != len(theirs):
        return False
    ours, theirs = canonical(ours), canonical(theirs)
    if query.is_ordered:
        return ours == theirs
    if not query.ends_inexactly:
        return Counter(ours) == Counter(theirs)
    ours, theirs = last_values(ours), last_values(theirs)
    return ours.keys() == theirs.keys() and all(
        len(ours[key]) == len(theirs[key]) and all(map(is_close, ours[key], theirs[key])) for key in ours)


def last_values(rows):
    """The numbers in the last column, in order, for each value of the other columns."""
    groups = {}
    for *key, last in rows:
        is_number = last not in (None, "NaN")
        groups.setdefault((*key, is_number or last), []).append(float(last) if is_number else 0)
    return {key: sorted(numbers) for key, numbers in groups.items()}


def is_close(ours, theirs):
    return math.isclose(ours, theirs, rel_tol=RELATIVE_ERROR, abs_tol=RELATIVE_ERROR)


def describe(query, ours, theirs):
    """How a judge's answer differs from ours, in its exact columns."""
    if isinstance(theirs, Failure):
        return theirs[:200]
    if isinstance(ours, Failure):
        return f"{len(theirs)} rows"
    ours, theirs = (Counter(row[:len(query.kinds)] for row in canonical(rows)) for rows in (ours, theirs))
    return f"{theirs.total()} rows; only ours: {list((ours - theirs).items())[:3]}; only its: {list((theirs - ours).items())[:3]}"[:600]
