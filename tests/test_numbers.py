"""Decimals whose places PostgreSQL chooses value by value reach every kind of client with its digits.

What the digits are is tested in `crates/sql/tests/logic/scales.slt`.
"""
from decimal import Decimal

import pytest
from harness.clients import flight, http
from lake.files import lake, table  # noqa: F401
from psycopg.errors import NumericValueOutOfRange

SHARES = "SELECT amount / sum(amount) OVER () AS share FROM (VALUES (0.01), (3000000000), (7)) AS t(amount) ORDER BY 1"
DIGITS = ["0.0000000000033333333255444445", "0.0000000023333333278811111239", "0.99999999766333333879"]


@pytest.mark.parametrize("binary", [False, True], ids=["text", "binary"])
def test_a_result_has_the_digits_of_each_value(lake, table, binary):
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (-120000), (0), (0.00005), (42), (NULL)")
    written = lambda values: [None if value is None else format(value, "f") for value in values]
    with lake.connect() as connection:
        column = lambda query: [value for value, in connection.execute(query, binary=binary)]
        assert written(column(SHARES)) == DIGITS
        plain = ["-120000", "0", "0.00005", "42", None]
        assert written(column(f"SELECT v FROM {table} ORDER BY v")) == plain
        assert written(*column(f"SELECT array_agg(v ORDER BY v) FROM {table}")) == plain
        assert written(column("SELECT x::numeric FROM (VALUES ('1e45'), ('-1e-45')) AS t(x)")) == ["1" + "0" * 45, "-0." + "0" * 44 + "1"]


def test_copy_a_cursor_and_the_console_have_them_too(lake):
    with lake.connect() as connection:
        with connection.cursor().copy(f"COPY ({SHARES}) TO STDOUT") as copy:
            assert [text for text, in copy.rows()] == DIGITS
        with connection.transaction(), connection.cursor("shares") as cursor:
            assert cursor.execute(SHARES).fetchone() == (Decimal(DIGITS[0]),)
    assert DIGITS[0] in str(http(f"{lake.http_url}/api/sql", ("admin", lake.password), SHARES))


def test_arrow_clients_tables_and_exports_get_a_tiny_quotient_rounded_but_never_to_few_digits(lake, table, tmp_path):
    rounded = [(round(Decimal(digits), 16),) for digits in DIGITS]
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute(SHARES)
        assert cursor.fetchall() == rounded
    lake.query(f"COPY ({SHARES}) TO '{tmp_path}/shares.parquet'")
    assert lake.query(f"SELECT * FROM '{tmp_path}/shares.parquet' ORDER BY 1") == rounded
    lake.query(f"CREATE TABLE {table} AS {SHARES}")
    assert lake.query(f"SELECT * FROM {table} ORDER BY 1") == rounded
    for tiny in "1 / x", "0.5 / x * y", "exp(-30 * y)", "power(0.5, 44 * y)", "avg(0.00000000001 * (y - 1)) OVER ()":
        with pytest.raises(NumericValueOutOfRange, match="too small"):
            rows = "(VALUES (3e13, 1.0), (3e13, 1.0), (3e13, 1.1)) AS t(x, y)"
            lake.query(f"COPY (SELECT {tiny} AS v FROM {rows}) TO '{tmp_path}/nothing.parquet'")


def test_an_arrow_client_finds_a_row_by_the_value_that_it_was_given(lake):
    costs = "SELECT n, n / 7.0 * price AS cost FROM (VALUES (1, 19.99), (2, 5.01), (3, 0.25)) AS t(n, price)"
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute(costs)
        for n, cost in cursor.fetchall():
            cursor.execute(f"SELECT n FROM ({costs}) AS t WHERE cost = $1", [cost])
            assert cursor.fetchall() == [(n,)]


def test_exact_sums_and_averages_are_merged_from_many_tasks(lake):
    """Each third has 20 places, and ends in a 3."""
    query = "SELECT sum(third), avg(third) FROM (SELECT n, 1 / (3.0 + n - n) AS third FROM generate_series(1, 3000000) AS s(n)) AS t"
    assert lake.query(query) == [(Decimal("999999.99999999999999"), Decimal("0.33333333333333333333"))]


def test_a_result_is_described_with_a_scale_only_if_its_values_have_that(cluster):
    """DuckDB places the point of a binary number by its column's scale."""
    with cluster.connect() as connection:
        cursor = connection.execute("""SELECT x * 0.075, least(x, 1.5), round(price, places), price
            FROM (VALUES (2::numeric(30, 18), 10.50, 0), (3, 1.25, 1)) AS t(x, price, places)""")
        for row in cursor.fetchall():
            for column, value in zip(cursor.description, row):
                assert column.scale in (None, -value.as_tuple().exponent)
        assert cursor.description[-1].scale == 2
