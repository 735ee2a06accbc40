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
    "SELECT sum(coalesce(x, a / b)) FROM s", "SELECT sum(coalesce(x, a / b)) OVER () FROM s", "SELECT sum(x + (a - 1) / b) FROM s GROUP BY ROLLUP (a)",
    "SELECT round(coalesce(x, a / b), 20 * a::int) FROM s", "SELECT trunc(coalesce(x, a / b), 20 * a::int) FROM s",
    "SELECT generate_series(coalesce(x, a / b), 1.5) FROM s", "SELECT generate_series(0, 1.5, coalesce(x, a / b)) FROM s",
    "SELECT * FROM (WITH RECURSIVE r(v) AS (SELECT x FROM s UNION SELECT v / 3 FROM r WHERE v > 1) TABLE r) AS t"])
def test_a_given_number_is_not_rounded_like_the_quotient_beside_it(lake, table, query):
    """The column is one of quotients, with 16 places."""
    def insert(given):
        lake.query(f"""CREATE OR REPLACE TABLE {table}_source AS SELECT '{given}' AS x, 1::numeric AS a, 3::numeric AS b;
                       INSERT INTO {table} WITH s AS (SELECT x::numeric, a, b FROM {table}_source) {query.format(x=given)}""")

    lake.query(f"CREATE TABLE {table} AS SELECT x::numeric / 3 AS v FROM (VALUES ('1')) AS t(x)")
    with refused():
        insert(LONG)
    insert("1.50000000000000000000")
    assert lake.value(f"SELECT max(v) FROM {table}") == Decimal("1.5")


def test_a_quotient_beside_a_given_number_is_still_rounded(lake, table):
    rows = f"(VALUES ('{LONG}', 1.0), (NULL, 1.0)) AS s(x, a)"
    values = f"SELECT coalesce(x::numeric, a / 3) AS v FROM {rows}"
    assert lake.query(f"SELECT v::text, v IN ({LONG}, 2) FROM ({values}) AS t ORDER BY 1") == [("0." + "3" * 20, False), (LONG, True)]
    lake.query(f"CREATE TABLE {table} AS SELECT v FROM ({values}) AS t WHERE v < 1; INSERT INTO {table} SELECT round(v, 16) FROM ({values}) AS t")
    assert lake.query(f"SELECT DISTINCT v::text FROM {table} ORDER BY 1") == [("0." + "3" * 16,), ("1." + "0" * 16,)]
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
    "UPDATE {t} SET v = coalesce(v * v, v / 3)", "INSERT INTO {t} SELECT abs(-v * v)::numeric FROM {t} UNION ALL SELECT 1 / 4.0",
    "UPDATE {t} SET v = v * 1.00000001::numeric(38, 18)", "CREATE OR REPLACE TABLE {t} AS SELECT ARRAY[v * v] AS v FROM {t}",
    "COPY (SELECT v * v AS v FROM {t}) TO '{folder}/squares.parquet'", "UPDATE {t} SET v = v * coalesce(v, 1 / 3.0)"])
def test_a_product_is_stored_whole_or_refused(lake, table, tmp_path, statement):
    statement = statement.format(t=table, folder=tmp_path)
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (1.00000000001)")
    with refused():
        lake.query(statement)
    lake.query(f"UPDATE {table} SET v = 1.00000001")
    lake.query(statement)


@pytest.mark.parametrize("value", [
    "v * coalesce(rate, 1 / 3.0)", "CASE WHEN rate > 0 THEN rate ELSE v / 3 END * coalesce(v, rate / 3)", "sum(v * coalesce(rate, 1 / 3.0))",
    "(SELECT rate UNION ALL SELECT v / 3 LIMIT 1) * v", "-(coalesce(rate, v / 3) + 0) * -v", "sum(coalesce(rate, 1 / 3.0)) OVER () * v"])
def test_a_product_of_given_digits_is_not_rounded_though_a_quotient_could_have_been_its_factor(lake, table, tmp_path, value):
    query = f"SELECT {value} AS v FROM {table}"
    lake.query(f"CREATE TABLE {table} (v numeric, rate numeric); INSERT INTO {table} VALUES (0.1234567890123456, 1.05)")
    for statement in f"CREATE TABLE {table}_new AS {query}", f"COPY ({query}) TO '{tmp_path}/a.parquet'":
        with refused():
            lake.query(statement)
    lake.query(f"UPDATE {table} SET v = 0.12; CREATE TABLE {table}_new AS {query}")
    assert lake.value(f"TABLE {table}_new") == Decimal("0.126")
    lake.query(f"UPDATE {table} SET rate = NULL; INSERT INTO {table}_new {query}")


def test_a_scale_of_unknown_origin_tells_a_product_of_given_digits_from_that_of_a_quotient(lake, unrecorded):
    statement = f"UPDATE {unrecorded} SET v = v * coalesce(%s::numeric, 3.3 / 3 + 1 / 3e3)"
    with refused():
        lake.query(statement, [Decimal("1.1")])
    lake.query(statement, [None])
    assert lake.value(f"TABLE {unrecorded}") == Decimal("11.6")


@pytest.mark.parametrize("query", [
    "SELECT {x} FROM {t}", "SELECT CASE WHEN v > 1 THEN {x} ELSE v / 2 END FROM {t}", "SELECT -coalesce(-({x}), v / 2) + 0 FROM {t}",
    "SELECT avg(v / 2) FROM {t} UNION ALL SELECT {x} FROM {t} ORDER BY 1 DESC LIMIT 1", "SELECT max(greatest({x}, v / 2)) FROM {t}",
    "SELECT (ARRAY[{x}, v / 2])[1] FROM {t}", "SELECT sum({x}) FROM {t}"])
def test_flight_sends_given_digits_and_their_products_whole_or_refuses_them(lake, table, query):
    lake.query(f"CREATE TABLE {table} (v numeric, given text); INSERT INTO {table} VALUES (1.000000001, '{LONG}')")
    with flight(lake) as connection, connection.cursor() as cursor:
        for product in ["v * v", "v * v - 1 + 1"]:
            cursor.execute(query.format(t=table, x=product))
            assert cursor.fetchall() == [(Decimal("1.000000002000000001"),)]
        for given in ["given::numeric", "v * v * v", "v * v * v + given::numeric", "1 + (v - 1) * (v - 1) * (v - 1)"]:
            with pytest.raises(Exception, match="cannot hold all"):
                cursor.execute(query.format(t=table, x=given))
                cursor.fetchall()


@pytest.mark.parametrize("value, text", [
    ("v * v * v", "1.000000003000000003000000001"), ("coalesce(v * v * v, v / 3)", "1.000000003000000003000000001"), (f"v / 1 - v + {LONG}", LONG),
    ("v * 1e30", "1000000001000000000000000000000.000000000"), ("(v - 1) / (3e7 * v / v)", "0.000000000000000033333333333333333333"),
    ("v / 3", "0.3333333336666667"), ("v * 2", "2.0000000020000000")])
def test_an_export_to_text_writes_whole_what_a_table_would_refuse(lake, table, tmp_path, value, text):
    lake.query(f"CREATE TABLE {table} (v numeric); INSERT INTO {table} VALUES (1.000000001), (NULL)")
    lake.query(f"COPY (SELECT 1 AS id, {value} AS x FROM {table} ORDER BY v) TO '{tmp_path}/a.csv'")
    assert (tmp_path / "a.csv").read_text() == f"id,x\n1,{text}\n1,\n"
    nested = f"SELECT {{'all': array_agg({value} ORDER BY v), 'spread': var_pop(v)}} AS s, max({value}) AS x FROM {table}"
    lake.query(f"COPY ({nested}) TO '{tmp_path}/out' (FORMAT json)")
    assert [file.read_text() for file in tmp_path.glob("out/*.json*")] == [f'{{"s":{{"all":[{text},null],"spread":0}},"x":{text}}}\n']
