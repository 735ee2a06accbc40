"""Rows that take little memory until an operator splits or flattens them restart no worker."""
from contextlib import suppress

import psycopg
import pytest

from harness import Running
from harness.memory import check_no_restart

JOINED = "ids LEFT JOIN wide USING (n)"
NULLS = ", ".join(f"NULL::numeric(30, 2) AS c{i}" for i in range(1598))
WIDE_STATEMENTS = {
    "sort": (f"SELECT * FROM {JOINED} ORDER BY s OFFSET 8999", 1),
    "top": (f"SELECT * FROM {JOINED} ORDER BY s, c0 LIMIT 3", 3),
    "distinct": (f"SELECT DISTINCT * FROM {JOINED} OFFSET 8999", 1),
    "unnest": (f"SELECT *, unnest(ARRAY[s]) FROM {JOINED} OFFSET 8999", 1),
    "second_join": (f"SELECT * FROM {JOINED} FULL JOIN generate_series(1, 9000) AS g(m) ON m = n OFFSET 8999", 1),
    "write": (f"CREATE TABLE written AS SELECT * FROM {JOINED}", 9000),
    "constants": (f"CREATE TABLE written AS SELECT n, {NULLS} FROM ids", 9000),
    "merge": ("MERGE INTO wide USING ids ON ids.n = wide.n WHEN NOT MATCHED THEN INSERT (n) VALUES (ids.n)", 8999),
}


@pytest.fixture
def small_worker(start_cluster):
    return start_cluster(workers=1, cores=2, memory_mib=256)


@pytest.mark.long
@pytest.mark.parametrize("name", WIDE_STATEMENTS)
def test_rows_of_very_many_nulls_restart_no_worker(small_worker, name):
    sql, rows = WIDE_STATEMENTS[name]
    small_worker.query("CREATE TABLE ids AS SELECT n::bigint, md5(n::text) AS s FROM generate_series(1, 9000) AS s(n)")
    small_worker.query(f"CREATE TABLE wide (n bigint, {', '.join(f'c{i} text' for i in range(1600))})")
    small_worker.query("INSERT INTO wide (n) VALUES (1)")
    with small_worker.connect() as connection:
        assert connection.execute(sql).rowcount == rows
    check_no_restart(small_worker, rows)


@pytest.mark.parametrize("columns", [1, 100])
def test_a_write_to_very_many_partitions_restarts_no_worker(small_worker, columns):
    values = ", ".join(f"n::int + {i} AS c{i}" for i in range(columns))
    write = Running(small_worker, f"""CREATE TABLE t WITH (partitioning = 'k') AS
                                      SELECT n::int AS k, {values} FROM generate_series(1, 200000) AS s(n)""")
    # The first files are those that the writer ends to make room. Writing all of them would take minutes.
    write.wait_until(lambda: len(small_worker.table_files()) >= 50, "files are written")
    write.cancel()
    with pytest.raises(psycopg.errors.QueryCanceled):
        write.rows()
    check_no_restart(small_worker, write.error)


def test_long_partition_values_restart_no_worker(small_worker):
    small_worker.query("CREATE TABLE t (n bigint, s text) PARTITION BY (s)")
    rows = 0
    with suppress(psycopg.errors.OutOfMemory):
        small_worker.query("INSERT INTO t SELECT n, repeat('x', 200000) || n FROM generate_series(1, 700) AS s(n)")
        rows = 700
    check_no_restart(small_worker, rows)
    assert small_worker.value("SELECT count(*) FROM t") == rows


def test_a_write_that_ends_files_to_make_room_loses_no_row(small_worker):
    values = ", ".join(f"n::int AS c{i}" for i in range(600))
    small_worker.query(f"""CREATE TABLE t WITH (partitioning = 'k', maintenance = 'off') AS
                           SELECT mod(n, 400)::int AS k, {values} FROM generate_series(1, 2000) AS s(n)""")
    assert small_worker.query("SELECT count(*), sum(c599) FROM t WHERE k = mod(c0, 400)") == [(2000, 2001000)]
    assert len(small_worker.table_files()) > 400
    check_no_restart(small_worker, None)
