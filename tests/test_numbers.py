"""Decimals whose places PostgreSQL chooses value by value reach every kind of client with its digits.

What the digits are is tested in `crates/sql/tests/logic/scales.slt`.
"""
from decimal import Decimal

import psycopg
import pyarrow as pa
import pytest
from fuzz import digits
from fuzz.engines import postgres_programs, postgres_server
from harness import require
from harness.clients import flight, http
from lake.files import catalog_of, lake, table, trusting_lake, write  # noqa: F401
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


def test_arrow_clients_tables_and_exports_get_a_tiny_quotient_rounded_but_never_to_zero(lake, table, tmp_path):
    rounded = [(round(Decimal(digits), 16),) for digits in DIGITS]
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute(SHARES)
        assert cursor.fetchall() == rounded
    lake.query(f"COPY ({SHARES}) TO '{tmp_path}/shares.parquet'")
    assert lake.query(f"SELECT * FROM '{tmp_path}/shares.parquet' ORDER BY 1") == rounded
    lake.query(f"CREATE TABLE {table} AS {SHARES}")
    assert lake.query(f"SELECT * FROM {table} ORDER BY 1") == rounded


@pytest.mark.parametrize("tiny", [
    "1 / x", "0.5 / x * y", "exp(-80 * y)", "power(0.5, 99 * y)", "avg(1e-30 * (y - 1)) OVER ()", "sum(1 / x) OVER ()", "avg(1 / x) OVER ()",
    "1 / x + 0", "abs(-(1 / x + 1 / x)) * 2", "coalesce(1 / x, y / 3 - 1)", "1 / (x / 3 + 1)", "sum(DISTINCT y / x)"])
def test_a_quotient_that_would_become_zero_is_refused(lake, table, tmp_path, tiny):
    query = f"SELECT {tiny} AS v FROM (VALUES (3e30, 1.0), (3e30, 1.0), (3e30, 1.1)) AS t(x, y)"
    for statement in f"COPY ({query}) TO '{tmp_path}/nothing.parquet'", f"CREATE TABLE {table} AS {query}":
        with pytest.raises(NumericValueOutOfRange, match="too small"):
            lake.query(statement)
    with flight(lake) as connection, connection.cursor() as cursor, pytest.raises(Exception, match="too small"):
        cursor.execute(query)
        cursor.fetchall()


def test_flight_refuses_a_tiny_sum_of_tiny_quotients_but_rounds_one_that_cancels(lake, table):
    lake.query(f"CREATE TABLE {table} (k int, tiny numeric, v numeric)")
    for row in "1, 0.000000001234, 1", "1, 0, 1", "1, 0, -2":
        lake.query(f"INSERT INTO {table} VALUES ({row})")
    with flight(lake) as connection, connection.cursor() as cursor:
        def first(value, rest=""):
            cursor.execute(f"SELECT {value} FROM (SELECT *, tiny * tiny / v AS p FROM {table}) t {rest} ORDER BY 1 DESC")
            return cursor.fetchall()[0][0]

        for value, rest in [("sum(p)", ""), ("sum(p)", "GROUP BY k"), ("sum(p + 0)", "GROUP BY ROLLUP (k)"), ("sum(p) OVER (ORDER BY v)", ""),
                            ("p + p", ""), ("p + 0", "GROUP BY 1"), ("abs(-sum(p)) * 2", ""), ("coalesce(p, v / 3 + 1)", ""), ("sum(DISTINCT p)", "")]:
            with pytest.raises(Exception, match="too small"):
                first(value, rest)
        for value, sent in [("sum(v / 3)", "0"), ("sum(p) + 1", "1"), ("sum(p + 1)", "3"), ("round(sum(p), 16)", "0"),
                            ("sum(p) FILTER (WHERE v < 0)", "0"), ("sum(p) * 1000000000", "1.522756e-9"), ("p - p", "0")]:
            assert first(value) == Decimal(sent), value


def test_flight_sends_every_digit_of_a_quotient(lake):
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute("SELECT 1 / 3.0")
        assert cursor.fetchall() == lake.query("SELECT 1 / 3.0")


@pytest.mark.parametrize("value, scale", [
    ("price / cost", 24), ("price / nullif(cost, 0) * 100", 23), ("CASE WHEN cost = 0 THEN 0 ELSE price / cost END", 24), ("n::numeric / 7", 24),
    ("avg(price) OVER ()", 24), ("avg(big) OVER ()", 19), ("avg(plain) OVER ()", 16), ("plain / cost", 16), ("price / plain", 16),
    ("sum(price / cost) OVER ()", 16), ("price / cost * (cost / price)", 16), ("big / 0.01", 17)])
def test_a_column_of_quotients_is_declared_with_the_places_that_its_operands_leave(lake, table, value, scale):
    rows = """(VALUES (9999999999.99::numeric(12, 2), 0.01::numeric(12, 2), 2147483647, 9223372036854775807, 9e5::text::numeric))
              AS t(price, cost, n, big, plain)"""
    query = f"SELECT {value} AS v FROM {rows}"
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute(query)
        assert cursor.fetch_arrow_table().schema.types == [pa.decimal128(38, scale)]
        cursor.execute(f"CREATE TABLE {table}_by_flight AS {query}")
        cursor.fetchall()
    lake.query(f"CREATE TABLE {table} AS {query}; CREATE TABLE {table}_copy AS TABLE {table}; CREATE TABLE {table}_like (LIKE {table})")
    with lake.connect() as connection:
        for name in table, f"{table}_by_flight", f"{table}_copy", f"{table}_like":
            assert f"v numeric(38,{scale})" in lake.value(f"SHOW CREATE TABLE {name}")
            assert connection.execute(f"TABLE {name}").description[0].scale == scale
        assert connection.execute(f"SELECT coalesce(v, 1 / 3.0) FROM {table}").description[0].scale is None
    assert lake.value(f"SELECT v = round(q, {scale}) FROM {table}, ({query}) AS again(q)")


def test_stored_quotients_are_still_quotients(lake, table):
    """So their products are rounded, in later tables as in later rows."""
    lake.query(f"CREATE TABLE {table} AS SELECT n, n / 7.0 AS ratio, ARRAY[1 / 7.0] AS ratios FROM generate_series(1, 3) AS s(n)")
    products = f"SELECT ratio * ratio AS square, ratio * 123456789012345678.91 AS large, ratios[1] * ratio AS mixed FROM {table}"
    lake.query(f"CREATE TABLE {table}_products AS {products}; INSERT INTO {table}_products {products}")
    assert lake.query(f"SELECT min(square), min(mixed), count(large) FROM {table}_products") == [(Decimal("0.0204081632653061"),) * 2 + (6,)]
    assert lake.query(f"SELECT count(*) FROM {table} WHERE ratio = n / 7.0") == [(3,)]
    lake.query(f"UPDATE {table} SET ratio = ratio * ratio WHERE n = 1; UPDATE {table} SET ratio = 1 / 3e10::float8 WHERE n = 2")
    assert lake.query(f"SELECT ratio::text FROM {table} WHERE n < 3 ORDER BY n") == [("0.020408163265306122448163",), ("0.000000000033333333333333",)]
    for value in "1e-25", "1e14", "1e14 / 1.0", "1 / 3e30":
        with pytest.raises(NumericValueOutOfRange):
            lake.query(f"UPDATE {table} SET ratio = {value}")


def test_an_arrow_client_finds_a_row_by_the_value_that_it_was_given(lake):
    costs = "SELECT n, n / 7.0 * price AS cost FROM (VALUES (1, 19.99), (2, 5.01), (3, 0.25)) AS t(n, price)"
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute(costs)
        for n, cost in cursor.fetchall():
            cursor.execute(f"SELECT n FROM ({costs}) AS t WHERE round(cost, 22) = $1", [cost])
            assert cursor.fetchall() == [(n,)]


def test_exact_sums_and_averages_are_merged_from_many_tasks(lake):
    """Each third has 20 places, and ends in a 3."""
    query = "SELECT sum(third), avg(third) FROM (SELECT n, 1 / (3.0 + n - n) AS third FROM generate_series(1, 3000000) AS s(n)) AS t"
    assert lake.query(query) == [(Decimal("999999.99999999999999"), Decimal("0.33333333333333333333"))]


def test_a_result_is_described_with_a_scale_only_if_its_values_have_that(cluster):
    """DuckDB places the point of a binary number by its column's scale."""
    with cluster.connect() as connection:
        cursor = connection.execute("""SELECT x * 0.075, least(x, 1.5), round(price, places), price::numeric(9, 2)
            FROM (VALUES (2::numeric(30, 18), 10.50, 0), (3, 1.25, 1)) AS t(x, price, places)""")
        for row in cursor.fetchall():
            for column, value in zip(cursor.description, row):
                assert column.scale in (None, -value.as_tuple().exponent)
        assert cursor.description[-1].scale == 2


@pytest.mark.parametrize("seed", range(3))
def test_random_queries_have_postgresqls_digits(cluster, seed):
    require(postgres_programs(), "a PostgreSQL server")
    with postgres_server() as address, psycopg.connect(address, autocommit=True) as theirs, cluster.connect() as ours:
        answered, differences = digits.differences(ours, theirs, seed, queries=300)
    assert differences == []
    assert answered > 200


def test_rounding_to_a_columns_places_shows_that_many(lake):
    query = "SELECT round(amount, places)::text FROM (VALUES (10.50, 0), (10.50, 3)) AS t(amount, places) ORDER BY places"
    assert lake.query(query) == [("11",), ("10.500",)]


def test_a_product_differs_from_its_first_16_places(lake, table):
    lake.query(f"CREATE TABLE {table} (x numeric, v numeric); INSERT INTO {table} VALUES (1.000000001, 1.000000002)")
    assert not lake.value(f"SELECT x * x IN (v, 1) FROM {table}")


@pytest.mark.parametrize("condition", ["count(*) OVER (ORDER BY q RANGE 0.1 PRECEDING) = 1", "cardinality(array_fill(q, ARRAY[2])) = 2"],
                         ids=["frame", "array"])
def test_a_tiny_quotient_can_be_used_anywhere(lake, condition):
    assert lake.value(f"SELECT {condition} FROM (SELECT 1 / x AS q FROM (VALUES (3e13)) AS t(x)) AS s")


@pytest.mark.parametrize("huge", ["1e38", "'1e38'"])
def test_a_huge_literal_takes_no_digits_from_the_number_beside_it(lake, table, huge):
    lake.query(f"CREATE TABLE {table} (v numeric(20, 2)); INSERT INTO {table} VALUES (123456789012345678.91)")
    lake.query(f"UPDATE {table} SET v = least(v, {huge})")
    assert lake.value(f"SELECT v FROM {table}") == Decimal("123456789012345678.91")


@pytest.mark.parametrize("query", ["SELECT count(*) FROM r one JOIN r other USING (x)", "SELECT count(DISTINCT x) FROM r"], ids=["join", "distinct"])
def test_a_recursion_from_a_plain_numeric_is_compared_in_all_its_places(lake, table, query):
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (1)")
    assert lake.query(f"""WITH RECURSIVE r(n, x) AS (SELECT 1, v FROM {table} UNION ALL SELECT n + 1, x * 0.1 + 1 FROM r WHERE n < 30)
                            {query}""") == [(30,)]


def test_the_variance_of_exact_numbers_is_exact(lake):
    assert lake.value("SELECT var_samp(x)::text FROM (VALUES (1), (2), (4)) AS t(x)") == "2.3333333333333333"


def test_a_sum_of_reals_is_a_double_and_a_rounded_integer_stays_exact(lake):
    query = "SELECT sum(x), round(9007199254740993) FROM (VALUES (16777216::real), (1::real)) AS t(x)"
    assert lake.query(query) == [(16777217, 9007199254740993)]


def test_a_plain_numeric_column_keeps_a_value_but_not_its_trailing_zeros(lake, table):
    lake.query(f"CREATE TABLE {table} (price numeric); INSERT INTO {table} VALUES (1.50)")
    assert lake.value(f"SELECT price::text FROM {table}") == "1.5"


@pytest.mark.parametrize("value, stored", [
    ("1 / 3.0", "0.3333333333333333"), ("v * v / 1", "1.000000002"), ("1 - exp(-50.0)", "1"), ("(1 / 300::float8)::numeric", "0.0033333333333333"),
    ("ln(v)", "0.000000001"), ("v / 3 * 3 - v", "0"), ("v / 3", "0.3333333336666667"), ("1 / 300::float8", "0.0033333333333333")])
def test_a_plain_numeric_refuses_an_inexact_value_until_it_is_rounded(lake, table, value, stored):
    lake.query(f"CREATE TABLE {table} (v numeric, copy numeric); INSERT INTO {table} VALUES (1.000000001)")
    with pytest.raises(NumericValueOutOfRange, match=r"round\(value, 16\)"):
        lake.query(f"UPDATE {table} SET copy = {value}")
    value = f"({value})::numeric"
    lake.query(f"UPDATE {table} SET copy = round({value}, 16)")
    assert lake.query(f"SELECT copy::text, copy = {value}, copy = round({value}, 16) FROM {table}") == [(stored, False, True)]


def test_a_plain_numeric_takes_a_quotient_that_fits(lake, table):
    lake.query(f"CREATE TABLE {table} (a numeric, b int, v numeric); INSERT INTO {table} VALUES (1, 4), (100, 3); UPDATE {table} SET v = a / b")
    assert lake.query(f"SELECT v::text, v = a / b FROM {table} ORDER BY a") == [("0.25", True), ("33.3333333333333333", True)]


@pytest.mark.parametrize("query", [
    "SELECT 0.33333333333333333333", "SELECT round(1 / 3.0, 20)", "SELECT 1e22", "SELECT 1.000000001::numeric * 1.000000001::numeric",
    "WITH RECURSIVE r(x) AS (SELECT '1.000000000000000001'::text::numeric UNION SELECT x * 2 FROM r WHERE x < 2) SELECT min(x) FROM r"])
def test_an_exact_value_that_does_not_fit_is_refused(lake, table, query):
    lake.query(f"CREATE TABLE {table} (v numeric)")
    with pytest.raises(NumericValueOutOfRange):
        lake.query(f"INSERT INTO {table} {query}")


@pytest.mark.parametrize("zeros", [17, 40])
def test_a_long_constant_beside_a_quotient_is_refused(lake, table, zeros):
    given = Decimal(f"1.{'0' * zeros}1")
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (1)")
    for constant, parameters in (given, None), ("%s", [given]):
        with pytest.raises(NumericValueOutOfRange, match="cannot hold all"):
            lake.query(f"UPDATE {table} SET v = coalesce({constant}, v / 3)", parameters)


@pytest.mark.parametrize("query", [
    "SELECT {given} AS v UNION ALL SELECT {variance}", "SELECT {variance} AS v UNION SELECT {given} UNION SELECT {variance}",
    "SELECT {given} AS v UNION ALL SELECT 1 / 4.0 UNION ALL SELECT {variance}", "SELECT coalesce({given}, {variance}) AS v",
    "SELECT CASE WHEN random() < 2 THEN {given} ELSE {variance} END AS v", "SELECT greatest({variance}, {given}) AS v",
    "SELECT unnest(ARRAY[{variance}, {given}]) AS v", "SELECT * FROM (VALUES ({given}), ({variance})) AS t(v)"])
def test_an_exact_value_beside_a_variance_keeps_its_digits_or_is_refused(lake, table, query):
    def beside(given):
        return query.format(given=given, variance="(SELECT var_pop(x) FROM (VALUES (1), (2)) AS t(x))")

    for digits, kind in ("1.000000000000000001", "numeric(38, 18)"), ("9007199254740993", "bigint"), ("12345678901234567.89", "numeric"):
        lake.query(f"CREATE TABLE {table} AS {beside(f'{digits}::{kind}')}")
        assert lake.value(f"SELECT max(v) FROM {table}") == Decimal(digits)
        lake.query(f"DROP TABLE {table}")
    lake.query(f"CREATE TABLE {table} (v numeric)")
    with pytest.raises(NumericValueOutOfRange, match="cannot hold all"):
        lake.query(f"INSERT INTO {table} {beside('1.000000000000000001::numeric(38, 18)')}")


@pytest.mark.parametrize("value, rows, expected", [
    ("coalesce(variance(x), 0)", "(1000000000000, 0), (0, 0)", 5e23),
    ("x::numeric * y::numeric", "('250000.50', '100000')", Decimal(25000050000)),
    ("sum(x::numeric * y::numeric(20, 10)) / 100", "('250000.50', 1e9)", Decimal(2500005000000)),
    ("x::numeric(38, 18) * y::numeric(38, 18)", "(2e10, 1.5)", Decimal("3e10")),
    ("x::numeric(38, 18) * y::numeric(20, 8)", "(1e-18, 1e-8)", Decimal("1e-26")),
    ("sum(x / y)", "(1.0, 3), (1.0, 3), (-2.0, 3)", Decimal(0)), ("avg(x::text::numeric / y)", "(1.0, 3), (1.0, 3), (-2.0, 3)", Decimal(0)),
    ("x::text::numeric / 3 + x / 3 + y / 3", "(1.0, -2.0)", Decimal(0)), ("x / 3 + x / 3 + y / 3", "(1.0, -2.0)", Decimal("-1e-20")),
    ("avg(x)", "(9223372036854775807, 0), (9223372036854775805, 0)", Decimal(2**63 - 2)),
    ("variance(x)", "(1000000000000, 0), (0, 0)", 5e23), ("var_pop(x) / avg(y)", "(2e-10, 1), (0, 1)", 1e-20),
    ("variance(x)::numeric", "(1, 0), (2, 0), (4, 0)", Decimal("2.3333333333333333"))])
def test_large_products_cancelling_sums_and_variances_reach_tables_and_arrow_clients(lake, table, value, rows, expected):
    query = f"SELECT {value} AS v FROM (VALUES {rows}) AS t(x, y)"
    lake.query(f"CREATE TABLE {table} AS {query}")
    with flight(lake) as connection, connection.cursor() as cursor:
        for statement in query, f"TABLE {table}":
            cursor.execute(statement)
            assert [(type(sent), sent) for sent, in cursor.fetchall()] == [(type(expected), expected)]


def test_a_column_that_is_made_plain_keeps_its_place_its_declarations_and_its_past(lake, table):
    lake.query(f"""CREATE TABLE {table} ("V" numeric(9, 2) NOT NULL DEFAULT 1.125 PRIMARY KEY, n int); COMMENT ON COLUMN {table}."V" IS 'price';
                   INSERT INTO {table} SELECT n * 0.25, n FROM generate_series(1, 1000) AS s(n)""")
    before = lake.value(f"SHOW CREATE TABLE {table}")
    moment = lake.value("SELECT clock_timestamp()::text")
    lake.query(f'ALTER TABLE {table} ALTER "V" TYPE numeric')
    assert lake.value(f"SHOW CREATE TABLE {table}") == before.replace("numeric(9,2)", "numeric")
    lake.query(f"INSERT INTO {table} (n) VALUES (0)")
    assert lake.value(f'SELECT sum("V") FROM {table}') == Decimal("125126.125")
    assert sum(catalog_of(lake).load_table(f"public.{table}").scan().to_arrow()["V"].to_pylist()) == Decimal("125126.125")
    assert lake.value(f"""SELECT sum("V")::text FROM {table} FOR SYSTEM_TIME AS OF '{moment}'""") == "125125.00"


def test_a_column_is_not_made_plain_if_that_would_lose_a_digit_or_a_row(lake, table):
    lake.query(f"CREATE TABLE {table} (v numeric(20, 18), w numeric(5, 2)); INSERT INTO {table} VALUES (1.000000000000000001, 1)")
    with pytest.raises(NumericValueOutOfRange):
        lake.query(f"ALTER TABLE {table} ALTER v TYPE numeric")
    with lake.connect() as connection, pytest.raises(psycopg.errors.SerializationFailure), connection.transaction():
        connection.execute(f"ALTER TABLE {table} ALTER w TYPE numeric")
        lake.query(f"INSERT INTO {table} VALUES (2, 2)")
    with lake.connect() as connection, pytest.raises(psycopg.errors.SerializationFailure), connection.transaction():
        connection.execute(f"INSERT INTO {table} VALUES (3, 3)")
        lake.query(f"ALTER TABLE {table} ALTER w TYPE numeric")
    assert lake.query(f"SELECT * FROM {table} ORDER BY w") == [(Decimal("1.000000000000000001"), 1), (2, 2)]


@pytest.mark.parametrize("maker", ["load", "another tool"])
def test_a_column_is_not_made_plain_in_a_table_that_was_loaded_or_that_another_tool_made(lake, table, tmp_path, maker):
    rows = pa.table({"price": [Decimal("1.25")]})
    if maker == "load":
        lake.load(table, write(tmp_path / "a.parquet", rows))
    else:
        catalog_of(lake).create_table(f"public.{table}", rows.schema).append(rows)
    with pytest.raises(psycopg.errors.FeatureNotSupported, match="add a column"):
        lake.query(f"ALTER TABLE {table} ALTER price TYPE numeric")
    lake.query(f"ALTER TABLE {table} ADD plain numeric; UPDATE {table} SET plain = price; ALTER TABLE {table} DROP price")
    assert lake.query(f"TABLE {table}") == [(Decimal("1.25"),)]


@pytest.mark.parametrize("form", ["%t", "%b"], ids=["text", "binary"])
def test_a_parameter_keeps_all_its_digits(cluster, form):
    texts = ["1.50", "-0." + "0" * 60 + "7", "9" * 300 + ".5", "2"]
    numbers = [Decimal(text) for text in texts]
    assert [cluster.value(f"SELECT ({form} + 0)::text", [number]) for number in numbers] == texts
    assert cluster.value(f"SELECT {form}::text[]", [numbers]) == texts
    assert cluster.value(f"SELECT 1 / 3.0 = {form}", [cluster.value("SELECT 1 / 3.0")])


@pytest.mark.parametrize("condition", ["v = 1.50", "v < 4 / 3.0", "v IN (1.5, 1.25)", "v + 1 < 2.5", "floor(v) = 1", "d < 4 / 3.0", "d / 100 < 0.02"])
def test_a_condition_on_a_plain_numeric_skips_files(trusting_lake, tmp_path, condition):
    lake = trusting_lake
    values = {"low": [Decimal("1.25"), Decimal("1.5")], "high": [Decimal(10 + n) for n in range(1000)]}
    for name, part in values.items():
        write(tmp_path / f"{name}.parquet", {"v": pa.array(part, pa.decimal128(38, 16)), "d": pa.array(part, pa.decimal128(9, 2))})
    with (tmp_path / "high.parquet").open("r+b") as file:
        size = file.seek(0, 2)
        file.seek(4)
        file.write(bytes(size - 2000))
    with pytest.raises(psycopg.Error):
        lake.query(f"SELECT count({condition} OR NULL) FROM '{tmp_path}'")
    assert lake.value(f"SELECT count(*) FROM '{tmp_path}' WHERE {condition}") in (1, 2)


def test_numbers_of_every_size_are_grouped_joined_and_sorted_across_workers(cluster):
    numbers = """SELECT n, CASE n % 3 WHEN 0 THEN n / 2 WHEN 1 THEN n / 2 * 1.00 ELSE round(n / 2, 50) END * 1e20::numeric AS v
                 FROM generate_series(0, 399999) AS s(n)"""
    with cluster.connect(options="-c crossdock.task_bytes=64kB -c crossdock.broadcast_bytes=0") as connection:
        assert connection.execute(f"""WITH t AS ({numbers}) SELECT (SELECT count(DISTINCT v) FROM t), (SELECT count(*) FROM t JOIN t u USING (v)),
            (SELECT bool_and(place = n / 2 + 1) FROM (SELECT n, dense_rank() OVER (ORDER BY v) AS place FROM t) s)""").fetchone() == (200000, 800000, True)


def test_flight_sends_decimals_or_on_request_the_exact_text(cluster):
    def fetch(query, **options):
        with flight(cluster, **options) as connection, connection.cursor() as cursor:
            cursor.execute(query + " FROM (VALUES (1.0, 3, '1.000000000000000001')) AS t(a, b, given) WHERE a / b < $1", [Decimal(1)])
            return cursor.fetchone()

    exact = {"adbc.flight.sql.rpc.call_header.crossdock-exact-numeric": "true"}
    query = "SELECT a / b, ARRAY[a, 2.25], a * b"
    assert fetch(query) == (Decimal("0.33333333333333333333"), [Decimal(1), Decimal("2.25")], 3)
    assert fetch(query, **exact) == ("0.33333333333333333333", ["1.0", "2.25"], 3)
    with pytest.raises(Exception, match="cannot hold all"):
        fetch("SELECT given::numeric")
    assert fetch("SELECT given::numeric, 1e40 * b", **exact) == ("1.000000000000000001", "3" + "0" * 40)


def test_columns_of_quotients_are_joined_grouped_and_filtered_as_they_are_stored(lake, table):
    lake.query(f"CREATE TABLE {table} AS SELECT n / 4.0 AS v, n::bigint / 2.0 AS w FROM generate_series(1, 4) AS s(n)")
    query = f"SELECT a.v, max(b.w) FROM {table} a JOIN {table} b ON a.v = b.v WHERE a.v > 0.5 GROUP BY a.v ORDER BY a.v"
    assert lake.query(query) == [(Decimal("0.75"), Decimal("1.5")), (1, 2)]
    assert {line.split()[0] for line, in lake.query(f"EXPLAIN {query}") if "stored_quotient" in line} == {"Project:"}
    assert lake.query(f"SELECT a.v FROM {table} a JOIN {table} b ON a.v = b.w ORDER BY 1") == [(Decimal("0.5"),), (1,)]


def test_plain_numeric_columns_are_joined_grouped_and_sorted_as_they_are_stored(lake, table):
    lake.query(f"CREATE TABLE {table} AS SELECT (n * 0.50)::numeric AS v, n::numeric AS w FROM generate_series(1, 4) AS s(n)")
    query = f"SELECT a.v::text, max(b.v)::text FROM {table} a JOIN {table} b ON a.v = b.w WHERE a.w > 0 GROUP BY a.v ORDER BY a.v"
    assert lake.query(query) == [("1", "0.5"), ("2", "1")]
    steps = [line.split()[0] for line, in lake.query(f"EXPLAIN {query}") if "stored_numeric" in line]
    assert set(steps) == {"Project:"}
