"""Parameters and columns are described with the types and modifiers that PostgreSQL gives them.

Each line of described_types.txt is `statement => answer`. An expression stands for selecting it from `typed`.
A line that starts with `?` is a condition, and its answer is the rows that it finds for each way to send a padded string.
To record the answers anew from a PostgreSQL server:

    python tests/test_described_types.py postgresql://...
"""
import pathlib
import re
import sys

import psycopg
import pytest
from psycopg.pq import DiagnosticField

CASES = pathlib.Path(__file__).with_name("described_types.txt")
SETUP = """
    CREATE TEMP TABLE typed (id integer, t text, u varchar, v varchar(4), w varchar(9), c char(4), d char(9), b bpchar, s smallint,
        n numeric(9, 2), ts timestamp(0), tz timestamptz(3), tm time(1), tt timetz(2), vs varchar(4)[], cs char(4)[], ss smallint[],
        ns numeric(9, 2)[], full_ts timestamp(6));
    INSERT INTO typed (id, t, u, v, w, c, d, b, s, n, vs, cs, ss) VALUES
        (1, 'ab', 'ab', 'ab', 'ab', 'ab', 'ab', 'ab', 1, 1, '{ab}', '{ab}', '{1}'),
        (2, 'ab  ', 'ab  ', 'ab  ', 'ab  ', 'cd', 'cd', 'ab  ', 2, 2, '{"ab  "}', '{cd}', '{2}');
    CREATE TEMP VIEW typed_view AS SELECT v, c, s, n, ts, coalesce(v, v) AS same, coalesce(v, w) AS mixed FROM typed"""
# No type, text, varchar and bpchar.
STRING_OIDS = [0, 25, 1043, 1042]
ARRAY_OIDS = [0, 1009, 1015, 1014]


def statement_of(case):
    return case if re.match("SELECT|WITH|VALUES|INSERT|UPDATE|DELETE|MERGE", case) else f"SELECT {case} FROM typed"


def failure(result):
    state = result.error_field(DiagnosticField.SQLSTATE)
    return state and f"error {state.decode()}"


def describe(connection, statement):
    parsed = connection.pgconn.prepare(b"", statement.encode())
    return parsed if failure(parsed) else connection.pgconn.describe_prepared(b"")


def names(connection, types):
    return ", ".join(connection.execute(f"SELECT format_type({oid}, {modifier})").fetchone()[0] for oid, modifier in types)


def types_of(connection, statement):
    found = describe(connection, statement)
    parameters = names(connection, [(found.param_type(index), -1) for index in range(found.nparams)])
    columns = names(connection, [(found.ftype(index), found.fmod(index)) for index in range(found.nfields)])
    return failure(found) or (f"({parameters}) {columns}".strip() if parameters else columns)


def rows_found(connection, condition):
    """Last comes the type that the server describes, which some drivers then declare."""
    query = f"SELECT coalesce(string_agg(id::text, '' ORDER BY id), 'none') FROM typed WHERE {condition}"
    value, oids = (b'{"ab  "}', ARRAY_OIDS) if re.search(r"(ANY|ALL)\(\$1\)", condition) else (b"ab  ", STRING_OIDS)
    told = describe(connection, query).param_type(0)
    results = [connection.pgconn.exec_params(query.encode(), [value], [oid]) for oid in [*oids, told]]
    return " ".join(failure(result) or result.get_value(0, 0).decode() for result in results)


def answer(connection, case):
    return rows_found(connection, case[1:]) if case.startswith("?") else types_of(connection, statement_of(case))


def is_case(line):
    return line and not line.startswith("#")


def cases():
    return dict(line.rsplit(" => ", 1) for line in CASES.read_text().splitlines() if is_case(line))


@pytest.fixture
def connection(cluster):
    with cluster.connect() as connection:
        connection.execute(SETUP)
        yield connection


def test_answers_are_those_of_postgresql(connection):
    assert {case: answer(connection, case) for case in cases()} == cases()


def test_a_table_or_a_view_from_a_query_has_its_types(connection):
    listed = "SELECT format_type(atttypid, atttypmod) FROM pg_attribute WHERE attrelid = %s::regclass AND attnum > 0 ORDER BY attnum"
    # No table can hold an interval.
    plain = {case: types for case, types in cases().items()
             if statement_of(case) != case and "$" not in case and not types.startswith(("interval", "error"))}
    query = f"SELECT {', '.join(f'{case} AS c{number}' for number, case in enumerate(plain))} FROM typed"
    connection.execute(f"""CREATE TEMP TABLE from_query AS {query}; CREATE TEMP VIEW as_view AS {query};
                           CREATE TEMP TABLE like_table (LIKE from_query); CREATE TEMP TABLE like_view (LIKE as_view)""")
    for relation in "from_query", "as_view", "like_table", "like_view":
        assert dict(zip(plain, (name for name, in connection.execute(listed, [relation])), strict=True)) == plain, relation


def record(url):
    with psycopg.connect(url, autocommit=True) as connection:
        def recorded(line):
            case = line.rsplit(" => ", 1)[0]
            return f"{case} => {answer(connection, case)}"
        connection.execute(SETUP)
        lines = [recorded(line) if is_case(line) else line for line in CASES.read_text().splitlines()]
    CASES.write_text("\n".join(lines) + "\n")


if __name__ == "__main__":
    record(sys.argv[1])
