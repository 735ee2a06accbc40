"""`clock_timestamp()` is the time at which it is called."""
import pytest
from lake import files

lake = files.lake
table = files.table

MOVES = "SELECT min(at) < max(at), min(at) >= min(start) FROM {}"


@pytest.mark.parametrize("at", ["clock_timestamp()", "(SELECT clock_timestamp() WHERE n > 0)", "clock_timestamp()::text::timestamptz"])
def test_the_clock_moves_during_a_statement(lake, at):
    rows = f"(SELECT {at} AS at, statement_timestamp() AS start FROM generate_series(1, 100000) n) t"
    with lake.connect(options="-c TimeZone=Asia/Tokyo") as connection:
        assert connection.execute(MOVES.format(rows)).fetchall() == [(True, True)]
        assert connection.execute("SELECT clock_timestamp()::text").fetchone()[0].endswith("+09")


def test_a_default_reads_the_clock_for_each_row(lake, table):
    lake.query(f"CREATE TABLE {table} (n int, at timestamptz DEFAULT clock_timestamp(), start timestamptz DEFAULT statement_timestamp())")
    lake.query(f"INSERT INTO {table} (n) SELECT generate_series(1, 100000)")
    assert lake.query(MOVES.format(table)) == [(True, True)]
    with lake.connect() as connection, connection.cursor().copy(f"COPY {table} (n) FROM STDIN") as copy:
        copy.write("0\n")
    assert lake.value(f"SELECT at > start FROM {table} WHERE n = 0")


def test_the_clock_can_choose_a_version(lake, table):
    lake.query(f"CREATE TABLE {table} AS SELECT 1 AS n")
    assert lake.query(f"SELECT n FROM {table} FOR TIMESTAMP AS OF clock_timestamp() - interval '0 s'") == [(1,)]
