"""Reads other projects' test files: sqllogictest (.slt, .test), and plain scripts (.sql) that hold no answers."""
import hashlib
import re
from dataclasses import dataclass
from decimal import Decimal, InvalidOperation

from values import same_value

SQL_TOKEN = re.compile(r"""--[^\n]*|/\*.*?\*/|^\\[^\n]*|[eE]'(?:\\.|[^'\\])*'|'[^']*'|"[^"]*"|(\$\w*\$).*?\1|\w+|.""",
                       re.DOTALL | re.MULTILINE)
COPIED_ROWS = re.compile(r"^copy [^;]* from stdin[^;]*;.*?^\\\.$", re.DOTALL | re.MULTILINE | re.IGNORECASE)


@dataclass
class Record:
    line: int
    sql: str
    expects_error: bool = False
    # The lines below `----`, and a letter for each column's type.
    expected: list[str] | None = None
    types: str = ""
    sort: str = "nosort"

    def is_query(self):
        return bool(re.match(r"[\s(]*(select|with|values|table)\b", self.sql, re.IGNORECASE)
                    and not re.search(r"\b(into|update|delete\s+from)\b", self.sql, re.IGNORECASE))

    def accepts(self, rows):
        """Whether the file's own answer is `rows`. SQLite's files list values, and DataFusion's rows."""
        if self.expected is None or any(len(row) != len(self.types) for row in rows):
            return False
        rows = [[spelled(value, letter) for value, letter in zip(row, self.types)] for row in rows]
        values = [value for row in (sorted(rows) if self.sort == "rowsort" else rows) for value in row]
        values = sorted(values) if self.sort == "valuesort" else values
        if hashed := re.fullmatch(r"\d+ values hashing to (\w+)", "".join(self.expected)):
            return hashlib.md5("".join(f"{value}\n" for value in values).encode()).hexdigest() == hashed[1]
        actual, expected = " ".join(values).split(), " ".join(self.expected).split()
        places = 3 if all(re.fullmatch(r"-?\d+\.\d{3}", word) for word in expected if "." in word) else 11
        return len(actual) == len(expected) and all(
            same_value(left, right, absolute=10 ** -places) for left, right in zip(actual, expected))


def spelled(value, letter):
    """As the file's own runner would write it. SQLite's reads any text in a column of integers as 0."""
    if value is None:
        return "NULL"
    if letter == "I":
        try:
            return str(int(Decimal({"t": "1", "f": "0"}.get(value, value))))
        except (InvalidOperation, ValueError, OverflowError):
            return "0"
    if letter == "B":
        return {"t": "true", "f": "false"}.get(value, value)
    if letter == "P":
        return value.replace(" ", "T").replace("+00", "Z")
    if letter == "?" and value.startswith("{"):
        return value.translate({ord("{"): "[", ord("}"): "]", ord(","): ", ", ord('"'): ""})
    return value or "(empty)"


def statements(text):
    """Each statement and its line, without comments or psql's commands."""
    line, start, statement = 1, 1, ""
    for token in (found[0] for found in SQL_TOKEN.finditer(text + "\n;")):
        if token == ";":
            if statement:
                yield start, statement.strip()
            statement = ""
        elif not token.startswith(("--", "/*", "\\")) and (statement or token.strip()):
            start, statement = start if statement else line, statement + token
        line += token.count("\n")


def read(path):
    text = path.read_text(errors="replace")
    if path.suffix == ".sql":
        return [Record(*found) for found in statements(COPIED_ROWS.sub(lambda rows: "\n" * rows[0].count("\n"), text))]
    records, line = [], 1
    for block in text.split("\n\n"):
        records += read_block(line, block)
        line += block.count("\n") + 2
    return records


def read_block(line, block):
    """We are "postgresql" to `skipif` and `onlyif`."""
    lines = [text for text in block.splitlines() if text and not text.startswith("#")]
    while lines and lines[0].startswith(("skipif", "onlyif")):
        condition, engine = lines.pop(0).split()[:2]
        if (condition == "skipif") == engine.startswith("postgres"):
            return []
    if not lines or not lines[0].startswith(("query", "statement")):
        return []
    header = lines[0].split() + ["", ""]
    sql, _, answer = "\n".join(lines[1:]).partition("\n----")
    records = [Record(line, statement, expects_error=header[1] == "error") for _, statement in statements(sql)]
    if records and header[0] == "query" and header[1] != "error":
        records[-1].expected, records[-1].types, records[-1].sort = answer.splitlines()[1:], header[1], header[2]
    return records
