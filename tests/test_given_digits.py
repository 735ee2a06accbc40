"""Digits that somebody gave are stored or refused, unless the column's scale was declared."""
from decimal import Decimal

import pyarrow as pa
import pytest
from harness.clients import flight
from lake import files
from lake.files import catalog_of, write
from psycopg.errors import NumericValueOutOfRange

lake = files.lake
table = files.table

LONG = "1.000000000000000001"
WRITES_OF_A_QUARTER = [
    "INSERT INTO {t} VALUES (0.25)", "INSERT INTO {t} VALUES (1), ('0.25')", "INSERT INTO {t} VALUES (0.25::float8)", "UPDATE {t} SET v = v + 0.25",
    "INSERT INTO {t} VALUES (0.5 * 1.0), (0.25)", "INSERT INTO {t} SELECT v * 1.0 FROM {t} UNION ALL SELECT 0.25", "UPDATE {t} SET v = coalesce(0.25, v / 3)",
    "UPDATE {t} SET v = (SELECT max(x) FROM (VALUES (0.25)) AS s(x))", "MERGE INTO {t} USING (VALUES (0.25)) AS s(x) ON v = x WHEN NOT MATCHED THEN INSERT VALUES (x)"]


def refused():
    return pytest.raises(NumericValueOutOfRange, match="cannot hold all")


def check_refuses_a_quarter_until_its_scale_is_declared(cluster, table):
    for statement in WRITES_OF_A_QUARTER:
        with refused():
            cluster.query(statement.format(t=table))
    with cluster.connect() as connection:
        with refused(), connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write("0.25\n")
        assert connection.execute(f"TABLE {table}").description[0].scale == 1
    cluster.query(f"INSERT INTO {table} VALUES (0.50); ALTER TABLE {table} ALTER v TYPE numeric(3, 1); INSERT INTO {table} VALUES (0.25)")
    assert cluster.query(f"SELECT v::text FROM {table} ORDER BY 1") == [("0.3",), ("0.5",), ("10.5",)]


@pytest.mark.parametrize("way", ["load", "query", "copy", "like", "export"])
def test_a_table_from_parquet_does_not_round_to_the_files_scale(lake, table, tmp_path, way):
    file = write(tmp_path / "a.parquet", {"v": [Decimal("10.5")]})
    if way == "export":
        lake.query(f"COPY (SELECT 10.5 AS v) TO '{(file := tmp_path / 'b.parquet')}'")
    lake.load(table if way in ("load", "export") else f"{table}_first", file)
    lake.query({"query": f"CREATE TABLE {table} AS SELECT * FROM '{file}'", "copy": f"CREATE TABLE {table} AS TABLE {table}_first",
                "like": f"CREATE TABLE {table} (LIKE {table}_first); INSERT INTO {table} VALUES (10.5)"}.get(way, "SELECT 1"))
    with refused():
        lake.query(f"UPDATE {table} SET v = v * 1.1")
    definition = lake.value(f"SHOW CREATE TABLE {table}")
    check_refuses_a_quarter_until_its_scale_is_declared(lake, table)
    lake.query(f"DROP TABLE {table}; {definition}; INSERT INTO {table} VALUES (10.5)")
    check_refuses_a_quarter_until_its_scale_is_declared(lake, table)


@pytest.fixture
def unrecorded(lake, table):
    """This is also all that `CREATE TABLE AS SELECT 10.5 AS v` of 5eb2023 left in the catalog."""
    rows = pa.table({"v": [Decimal("10.5")]})
    catalog_of(lake).create_table(f"public.{table}", rows.schema).append(rows)
    return table


def test_a_scale_of_unknown_origin_refuses_given_digits(lake, unrecorded):
    check_refuses_a_quarter_until_its_scale_is_declared(lake, unrecorded)


@pytest.mark.parametrize("statement", [
    "UPDATE {t} SET v = v * 1.1", "INSERT OVERWRITE {t} SELECT sum(v * 1.1) FROM {t}", "INSERT OVERWRITE {t} VALUES (10.5 * 1.1)",
    "MERGE INTO {t} USING (VALUES (1.1)) AS s(x) ON true WHEN MATCHED THEN UPDATE SET v = v * x"])
def test_a_scale_of_unknown_origin_rounds_a_product_only_once_it_is_declared(lake, unrecorded, statement):
    with refused():
        lake.query(statement.format(t=unrecorded))
    lake.query(f"ALTER TABLE {unrecorded} ALTER v TYPE numeric(3, 1); {statement.format(t=unrecorded)}")
    assert lake.value(f"TABLE {unrecorded}") == Decimal("11.6")


@pytest.mark.parametrize("statement", [
    "UPDATE {t} SET v = v + v / 10 WHERE v > 0.25", "INSERT OVERWRITE {t} VALUES (34.7 / 3)", "UPDATE {t} SET v = v / 3 * 3.3",
    "UPDATE {t} SET v = round(v * 1.1, 1)"])
def test_a_scale_of_unknown_origin_rounds_quotients(lake, unrecorded, statement):
    lake.query(statement.format(t=unrecorded))
    assert lake.value(f"TABLE {unrecorded}") == Decimal("11.6")


@pytest.mark.parametrize("query", [
    "SELECT coalesce(x, a / b) FROM s", "SELECT CASE WHEN a > 0 THEN x ELSE a / b END FROM s", "SELECT greatest(x, a / b) FROM s",
    "SELECT x FROM s UNION ALL SELECT a / b FROM s", "SELECT a / b FROM s UNION SELECT x FROM s", "SELECT x FROM s EXCEPT SELECT a / b FROM s",
    "SELECT unnest(ARRAY[x, a / b]) FROM s", "SELECT max(coalesce(x, a / b)) FROM s", "SELECT coalesce(x, a / b) FROM s GROUP BY 1 ORDER BY 1",
    "SELECT min(coalesce(x, a / b)) OVER () FROM s", "SELECT abs(-coalesce(x, sqrt(b))) * 1 FROM s", "SELECT x + (a - 1) / b FROM s",
    "SELECT x::numeric(38, 18) + (a - 1) / b FROM s", "SELECT coalesce(x, a / b)::numeric FROM s", "SELECT x * a FROM s",
    "SELECT coalesce('{x}', a / b) FROM s", "VALUES ('{x}'::text::numeric), (1 / 3.0)", "SELECT coalesce(max(x), var_pop(a)) FROM s",
    "SELECT round(coalesce(x, a / b), 20 * a::int) FROM s", "SELECT trunc(coalesce(x, a / b), 20 * a::int) FROM s",
    "SELECT generate_series(coalesce(x, a / b), 1.5) FROM s", "SELECT generate_series(0, 1.5, coalesce(x, a / b)) FROM s",
    "SELECT * FROM (WITH RECURSIVE r(v) AS (SELECT x FROM s UNION SELECT v / 3 FROM r WHERE v > 1) TABLE r) AS t"])
def test_a_given_number_is_not_rounded_like_the_quotient_beside_it(lake, table, query):
    def insert(given):
        lake.query(f"""CREATE OR REPLACE TABLE {table}_source AS SELECT '{given}' AS x, 1::numeric AS a, 3::numeric AS b;
                       INSERT INTO {table} WITH s AS (SELECT x::numeric, a, b FROM {table}_source) {query.format(x=given)}""")

    lake.query(f"CREATE TABLE {table} (v numeric)")
    with refused():
        insert(LONG)
    insert("1.50000000000000000000")
    assert lake.value(f"SELECT max(v) FROM {table}") == Decimal("1.5")


def test_a_quotient_beside_a_given_number_is_still_rounded(lake, table):
    rows = f"(VALUES ('{LONG}', 1.0), (NULL, 1.0)) AS s(x, a)"
    values = f"SELECT coalesce(x::numeric, a / 3) AS v FROM {rows}"
    assert lake.query(f"SELECT v::text, v IN ({LONG}, 2) FROM ({values}) AS t ORDER BY 1") == [("0." + "3" * 20, False), (LONG, True)]
    lake.query(f"CREATE TABLE {table} AS SELECT v FROM ({values}) AS t WHERE v < 1; INSERT INTO {table} SELECT round(v, 16) FROM ({values}) AS t")
    assert lake.query(f"SELECT DISTINCT v::text FROM {table} ORDER BY 1") == [("0." + "3" * 16,), ("1",)]
    lake.query(f"CREATE OR REPLACE TABLE {table} AS SELECT x::numeric(38, 18) + a / 3 AS v FROM {rows}")
    assert lake.value(f"SELECT max(v) FROM {table}") == Decimal("1.333333333333333334")


@pytest.mark.parametrize("first_write", [None, "TRUNCATE {}", "INSERT INTO {} SELECT 1, 1 WHERE false"])
def test_another_tools_scale_is_not_declared_by_an_empty_first_version(lake, table, first_write):
    schema = pa.table({"n": [1], "v": [Decimal("10.5")]}).schema
    if first_write:
        catalog_of(lake).create_table(f"public.{table}", schema)
        lake.query(first_write.format(table))
    else:
        lake.query(f"CREATE TABLE {table} (n bigint)")
        catalog_of(lake).load_table(f"public.{table}").update_schema().union_by_name(schema).commit()
    with refused():
        lake.query(f"INSERT INTO {table} VALUES (2, 0.25)")


@pytest.mark.parametrize("statement", [
    "UPDATE {t} SET v = v * v", "UPDATE {t} SET v = v * 1.00000001 + 1", "INSERT INTO {t} SELECT sum(v * v) FROM {t}",
    "UPDATE {t} SET v = coalesce(v * v, v / 3)", "INSERT INTO {t} SELECT abs(-v * v)::numeric FROM {t} UNION ALL SELECT 1 / 3.0",
    "UPDATE {t} SET v = v * 1.00000001::numeric(38, 18)", "CREATE OR REPLACE TABLE {t} AS SELECT ARRAY[v * v] AS v FROM {t}",
    "COPY (SELECT v * v AS v FROM {t}) TO '{folder}/squares.parquet'"])
def test_a_product_is_stored_whole_or_refused(lake, table, tmp_path, statement):
    statement = statement.format(t=table, folder=tmp_path)
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (1.000000001)")
    with refused():
        lake.query(statement)
    lake.query(f"UPDATE {table} SET v = 1.00000001")
    lake.query(statement)


def test_a_product_that_is_only_shown_or_that_is_inexact_may_be_rounded(lake, table):
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (1.000000001)")
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute(f"SELECT v * v FROM {table}")
        assert cursor.fetchall() == [(Decimal("1.000000002"),)]
    lake.query(f"INSERT OVERWRITE {table} SELECT unnest(ARRAY[round(v * v, 16), v * v / 1, v * v * (2 / 2.0)]) FROM {table}")
    assert lake.query(f"TABLE {table}") == [(Decimal("1.000000002"),)] * 3


@pytest.mark.parametrize("query", [
    "SELECT CASE WHEN v > 1 THEN {x} ELSE v / 2 END FROM {t}", "SELECT -coalesce(-({x}), v / 2) + 0 FROM {t}",
    "SELECT avg(v / 2) FROM {t} UNION ALL SELECT {x} FROM {t} ORDER BY 1 DESC LIMIT 1", "SELECT max(greatest({x}, v / 2)) FROM {t}",
    "SELECT (ARRAY[{x}, v / 2])[1] FROM {t}"])
def test_flight_rounds_a_product_beside_a_quotient_but_no_given_digit(lake, table, query):
    lake.query(f"CREATE TABLE {table} (v numeric, given text); INSERT INTO {table} VALUES (1.000000001, '{LONG}')")
    with flight(lake) as connection, connection.cursor() as cursor:
        for product in ["v * v", "v * v - 1 + 1"]:
            cursor.execute(query.format(t=table, x=product))
            assert cursor.fetchall() == [(Decimal("1.000000002"),)]
        for given in ["given::numeric", "v * v + given::numeric"]:
            with pytest.raises(Exception, match="cannot hold all"):
                cursor.execute(query.format(t=table, x=given))
                cursor.fetchall()


def test_flight_rounds_products_that_cancel_to_zero_but_not_a_tiny_one(lake, table):
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (1.000000001)")
    with flight(lake) as connection, connection.cursor() as cursor:
        cursor.execute(f"SELECT v * v - 1.000000002 FROM {table}")
        assert cursor.fetchall() == [(0,)]
        with pytest.raises(Exception, match="too small"):
            cursor.execute(f"SELECT (v - 1) * (v - 1) FROM {table}")
            cursor.fetchall()


@pytest.mark.parametrize("value, text", [
    ("v * v", "1.000000002000000001"), ("coalesce(v * v, v / 3)", "1.000000002000000001"), (f"v / 1 - v + {LONG}", LONG),
    ("v * 1e30", "1000000001000000000000000000000.000000000"), ("(v - 1) / 3e6", "0.00000000000000033333333333333333"),
    ("v / 3", "0.3333333336666667"), ("v * 2", "2.0000000020000000")])
def test_an_export_to_text_writes_whole_what_a_table_would_refuse(lake, table, tmp_path, value, text):
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (1.000000001), (NULL)")
    lake.query(f"COPY (SELECT 1 AS id, {value} AS x FROM {table} ORDER BY v) TO '{tmp_path}/a.csv'")
    assert (tmp_path / "a.csv").read_text() == f"id,x\n1,{text}\n1,\n"
    nested = f"SELECT {{'all': array_agg({value} ORDER BY v), 'spread': var_pop(v)}} AS s, max({value}) AS x FROM {table}"
    lake.query(f"COPY ({nested}) TO '{tmp_path}/out' (FORMAT json)")
    assert [file.read_text() for file in tmp_path.glob("out/*.json*")] == [f'{{"s":{{"all":[{text},null],"spread":0}},"x":{text}}}\n']


def test_flight_refuses_a_tiny_sum_of_tiny_products_but_rounds_one_that_cancels(lake, table):
    lake.query(f"CREATE TABLE {table} (k int, tiny numeric, v numeric, w numeric)")
    for row in "1, 0.000000001234, 1.000000001, 1.000000001", "1, 0, -1, 1.000000002":
        lake.query(f"INSERT INTO {table} VALUES ({row})")
    with flight(lake) as connection, connection.cursor() as cursor:
        def first(value, rest=""):
            cursor.execute(f"SELECT {value} FROM (SELECT *, tiny * tiny AS p FROM {table}) t {rest} ORDER BY 1 DESC")
            return cursor.fetchall()[0][0]

        for value, rest in [("sum(p)", ""), ("sum(p)", "GROUP BY k"), ("sum(p + 0)", "GROUP BY ROLLUP (k)"), ("sum(p) OVER (ORDER BY v)", ""),
                            ("p + p", ""), ("p + 0", "GROUP BY 1"), ("abs(-sum(p)) * 2", ""), ("coalesce(p, v * w + 1)", ""), ("sum(DISTINCT p)", "")]:
            with pytest.raises(Exception, match="too small"):
                first(value, rest)
        for value, sent in [("sum(v * w)", "0"), ("sum(p) + 1", "1"), ("sum(p + 1)", "2"), ("round(sum(p), 16)", "0"),
                            ("sum(p) FILTER (WHERE v < 0)", "0"), ("sum(p) * 1000000000", "1.522756e-9"), ("p - p", "0")]:
            assert first(value) == Decimal(sent), value
    assert lake.value(f"SELECT sum(tiny * tiny) FROM {table}") == Decimal("1.522756e-18")
