"""Keeps copies of PostgreSQL's tables in the cluster.

Only PostgreSQL runs a file's other statements, so keys, indexes, UPDATE and DELETE are never asked of the
cluster. A table or view that a query names is copied first, as three files, if it has changed.
"""
import re

import psycopg
from psycopg import sql

INSERTED_ROWS = 2000
COLUMNS = """SELECT attname, format_type(coalesce(nullif(typbasetype, 0), atttypid), atttypmod)
    FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
    WHERE attrelid = quote_ident(%s)::regclass AND attnum > 0 ORDER BY attnum"""
RELATIONS = """SELECT relname FROM pg_class
    WHERE oid >= 16384 AND relkind IN ('r', 'v', 'm', 'p') AND pg_table_is_visible(oid)"""
# Functions, types and schemas that the file itself defined.
OWN_NAMES = """SELECT proname FROM pg_proc WHERE oid >= 16384 AND proname NOT IN (SELECT proname FROM pg_proc WHERE oid < 16384)
    UNION SELECT typname FROM pg_type LEFT JOIN pg_class ON pg_class.oid = typrelid
    WHERE pg_type.oid >= 16384 AND coalesce(relkind, 'c') = 'c' AND typname NOT IN ('string', 'double', 'tinyint', 'datetime')
    UNION SELECT nspname FROM pg_namespace WHERE oid >= 16384 AND nspname <> 'public'"""


def text_rows(connection, query):
    result = connection.execute(query, prepare=False).pgresult
    cells = ([result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples))
    return [[None if cell is None else cell.decode(errors="replace") for cell in row] for row in cells]


class Mirror:
    def __init__(self, postgres, ours):
        self.postgres, self.ours, self.copied = postgres, ours, {}
        self.names, self.usable = None, {}

    def change(self, statement):
        """PostgreSQL lacks DataFusion's way to declare a table and fill it at once."""
        both = re.fullmatch(r"create (?:or replace )?table (?:if not exists )?(\S+?)\s*(\([^;]*?\))\s*as\s+(.*)",
                            statement, re.IGNORECASE | re.DOTALL)
        attempts = [re.sub("^create or replace table (\\w+)", r"drop table if exists \1; create table \1", statement, flags=re.I)]
        attempts += ["drop table if exists {0}; create table {0} {1}; insert into {0} {2}".format(*both.groups())] if both else []
        self.names, self.usable = None, {}
        for attempt in attempts:
            try:
                return self.postgres.execute(attempt, prepare=False)
            except psycopg.Error:
                pass

    def prepare(self, query):
        """Whether the cluster now holds all that `query` names."""
        try:
            self.names = self.names or [{name for name, in self.postgres.execute(names)} for names in (RELATIONS, OWN_NAMES)]
        except psycopg.Error:
            return False
        relations, own_names = self.names
        words = set(re.findall(r"\w+", query.lower())) | set(re.findall('"(.*?)"', query))
        if words & own_names or any(word.startswith(("pg_", "information_schema")) for word in words - {"pg_typeof"}):
            return False
        for name in (words & relations) - self.usable.keys():
            self.usable[name] = self.copy(name)
        for name in words & self.copied.keys() - relations:
            self.drop(name)
        return all(self.usable[name] for name in words & relations)

    def copy(self, name):
        table = sql.Identifier(name).as_string()
        try:
            columns = [(sql.Identifier(column).as_string(), kind) for column, kind in self.postgres.execute(COLUMNS, [name])]
            rows = text_rows(self.postgres, f"SELECT {', '.join(f'{column}::text' for column, _ in columns)} FROM {table}")
            if self.copied.get(name) != (columns, rows):
                self.drop(name)
                self.copied[name] = None
                self.create(table, columns, rows)
                self.copied[name] = columns, rows
            return True
        except psycopg.Error:
            return False

    def create(self, table, columns, rows):
        def declared(index, column, kind):
            scale = max((len((row[index] or "").partition(".")[2]) for row in rows), default=0)
            return f"{column} numeric(38, {scale})" if kind == "numeric" else f"{column} {kind}"
        self.ours.execute(f"CREATE TABLE {table} ({', '.join(declared(n, *column) for n, column in enumerate(columns))})")
        step = min(INSERTED_ROWS, len(rows) // 3 + 1)
        for start in range(0, len(rows), step):
            values = (", ".join(sql.quote(value) for value in row) for row in rows[start:start + step])
            self.ours.execute(f"INSERT INTO {table} VALUES ({'), ('.join(values)})")

    def drop(self, name):
        self.ours.execute(sql.SQL("DROP TABLE IF EXISTS {}").format(sql.Identifier(name)))
        self.copied.pop(name, None)
