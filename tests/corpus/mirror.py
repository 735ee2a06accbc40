"""Keeps copies of PostgreSQL's tables in the cluster.

Only PostgreSQL runs a file's other statements, so keys, indexes, UPDATE and DELETE are never asked of the
cluster. A table or view that a query names is copied first, as three files, if it has changed.
"""
import re
from contextlib import suppress
from pathlib import Path

import psycopg
from psycopg import sql

INSERTED_ROWS = 2000
FILLED_TABLE = re.compile(r"(?is)create (?:or replace )?table (?:if not exists )?(\S+?)\s*(\(.*?\))?\s*\bas\s+(.*)")
CSV_TABLE = re.compile(r"(?is)create (?:unbounded )?external table (?:if not exists )?(\w+)\s*(\(.*?\))\s*"
                       r"stored as csv.*?location '(.*?)'")
COLUMNS = """SELECT attname, format_type(coalesce(nullif(typbasetype, 0), atttypid), atttypmod)
    FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
    WHERE attrelid = quote_ident(%s)::regclass AND attnum > 0 ORDER BY attnum"""
RELATIONS = """SELECT relname FROM pg_class
    WHERE oid >= 16384 AND relkind IN ('r', 'v', 'm', 'p') AND pg_table_is_visible(oid)"""
# Functions, types and schemas that the file itself defined.
OWN_NAMES = """SELECT proname FROM pg_proc
    WHERE oid >= 16384 AND proname NOT IN (SELECT proname FROM pg_proc WHERE oid < 16384)
    UNION SELECT typname FROM pg_type LEFT JOIN pg_class ON pg_class.oid = typrelid
    WHERE pg_type.oid >= 16384 AND coalesce(relkind, 'c') = 'c'
    AND typname NOT IN ('string', 'double', 'tinyint', 'datetime')
    UNION SELECT nspname FROM pg_namespace WHERE oid >= 16384 AND nspname <> 'public'"""


def text_rows(connection, query):
    result = connection.execute(query, prepare=False).pgresult
    cells = ([result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples))
    return [[None if cell is None else cell.decode(errors="replace") for cell in row] for row in cells]


class Mirror:
    def __init__(self, postgres, ours, path):
        self.postgres, self.ours, self.path, self.copied = postgres, ours, path, {}
        self.names, self.usable = None, {}

    def change(self, statement):
        """If PostgreSQL refuses a statement, it may be one of DataFusion's ways to fill a new table."""
        self.names, self.usable = None, {}
        statement = re.sub(r"(?i)\b(tiny|small|big)?int(eger)? unsigned", "numeric(20)", statement)
        with suppress(psycopg.Error):
            return self.postgres.execute(statement, prepare=False)
        with suppress(psycopg.Error, OSError):
            if found := FILLED_TABLE.fullmatch(statement):
                table, columns, query = found.groups()
                create = f"CREATE TABLE {table} {columns}; INSERT INTO {table}" if columns else f"CREATE TABLE {table} AS"
                self.postgres.execute(f"DROP TABLE IF EXISTS {table}; {create} {query}")
            elif found := CSV_TABLE.match(statement):
                self.load_csv(*found.groups(), has_header=not re.search("has_header'? '?false", statement))

    def load_csv(self, table, columns, location, has_header):
        source = Path(str(self.path).partition("test_files")[0], location)
        with self.postgres.transaction():
            self.postgres.execute(f"DROP TABLE IF EXISTS {table}; CREATE TABLE {table} {columns}")
            for file in sorted(source.iterdir()) if source.is_dir() else [source]:
                with self.postgres.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER {has_header})") as copy:
                    copy.write(file.read_bytes())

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

    def error_without_keys(self, query):
        """PostgreSQL's SQLSTATE for `query` over tables like ours, without keys, and without the file's operators."""
        try:
            with self.postgres.transaction(force_rollback=True):
                self.postgres.execute("CREATE SCHEMA bare")
                for name in self.copied.keys() & self.names[0]:
                    table = sql.Identifier(name).as_string()
                    self.postgres.execute(f"CREATE TABLE bare.{table} (LIKE {table})")
                self.postgres.execute("SET LOCAL search_path = bare, pg_temp")
                self.postgres.execute(query, prepare=False)
        except psycopg.Error as error:
            return error.sqlstate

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
