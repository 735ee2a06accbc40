"""Queries that do not yet get PostgreSQL's answer. Each expects that answer."""
from contextlib import suppress

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest


@pytest.mark.xfail(strict=True, reason="a plain numeric does not remember how many zeros were written after its point")
def test_the_text_of_a_plain_numeric_keeps_written_zeros(cluster):
    cluster.query("CREATE TABLE written_zeros (price numeric)")
    cluster.query("INSERT INTO written_zeros VALUES (1.50)")
    assert cluster.value("SELECT price::text FROM written_zeros") == "1.50"


@pytest.mark.xfail(strict=True, reason="a cast to plain numeric rounds the last digits of a double to 16 places")
def test_a_cast_to_plain_numeric_keeps_every_digit(cluster):
    assert cluster.value("SELECT x::numeric = 0.12345678901234567 FROM (VALUES ('0.12345678901234567')) t(x)")


@pytest.mark.xfail(strict=True, reason="a group with alternatives that are not plain words takes what it would in Perl")
def test_a_group_takes_the_longest_of_its_alternatives(cluster):
    assert cluster.value("SELECT regexp_match('ab', '(a|a.)(b?)')") == ["ab", ""]


@pytest.mark.xfail(strict=True, reason="a LIMIT does not end an endless recursion through a window that looks ahead")
def test_a_limit_ends_a_recursion_below_lead(cluster):
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '2s'")
        sql = "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT lead(n) OVER () FROM t LIMIT 2"
        assert connection.execute(sql).fetchall() == [(2,), (3,)]


@pytest.mark.xfail(strict=True, reason="a LIMIT does not end a series or a recursion whose rows go through a subquery")
@pytest.mark.parametrize("sql", [
    "SELECT n FROM generate_series(1, 1000000000000) n WHERE n NOT IN (SELECT count(*) FROM orders) LIMIT 2",
    "WITH RECURSIVE t(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM t) SELECT (SELECT max(m) FROM generate_series(1, 5) m WHERE m <= n) FROM t LIMIT 2"])
def test_a_limit_ends_a_long_query_above_a_subquery(cluster, sql):
    with cluster.connect() as connection:
        connection.execute("SET statement_timeout = '2s'")
        assert connection.execute(sql).fetchall() == [(1,), (2,)]


@pytest.mark.xfail(strict=True, reason="a subquery in the select list loses the order of a recursion or of a UNION ALL")
@pytest.mark.parametrize("steps", ["SELECT 3 UNION ALL SELECT n - 1 FROM t WHERE n > 1", "SELECT 3 UNION ALL SELECT 2 UNION ALL SELECT 1"])
def test_a_subquery_keeps_the_order_of_a_recursion(cluster, steps):
    odd = "SELECT id FROM generate_series(1, 100000, 2) id WHERE id = n"
    assert cluster.query(f"WITH RECURSIVE t(n) AS ({steps}) SELECT n, ({odd}) FROM t") == [(3, 3), (2, None), (1, 1)]


@pytest.mark.xfail(strict=True, reason="greatest, and max over a window, compare arrays of different shapes as lists of lists")
@pytest.mark.parametrize("greatest", ["max(a) OVER ()", "greatest(a, ARRAY[[1], [3]])"])
def test_the_greatest_array_goes_by_its_elements(cluster, greatest):
    assert cluster.value(f"SELECT ({greatest})::text FROM (VALUES (ARRAY[[1, 2]]), (ARRAY[[1], [3]])) t(a) LIMIT 1") == "{{1},{3}}"


@pytest.mark.xfail(strict=True, reason="a plain numeric has 16 places in the text of an array, a row or a JSON object")
def test_a_plain_numeric_has_no_added_zeros_inside_another_value(cluster):
    cluster.query("CREATE TABLE nested_zeros (code numeric)")
    cluster.query("INSERT INTO nested_zeros VALUES (42)")
    assert cluster.value("SELECT ARRAY[code]::text FROM nested_zeros") == "{42}"


@pytest.mark.xfail(strict=True, reason="CREATE TABLE AS makes text of a column that mixes a char(n) with literals or other lengths")
def test_a_copy_of_mixed_chars_ignores_padding(cluster):
    cluster.query("CREATE TABLE mixed_codes AS SELECT 'DE '::char(3) AS code UNION ALL SELECT 'none'")
    assert cluster.value("SELECT count(*) FROM mixed_codes WHERE code = 'DE '") == 1


@pytest.mark.xfail(strict=True, reason="text loses its trailing spaces beside a char(n), as only varchar should")
def test_trailing_spaces_of_text_count_beside_a_char(cluster):
    assert not cluster.value("SELECT 'DE'::char(3) = 'DE '::text")


@pytest.mark.xfail(strict=True, reason="a question about functions that cannot be planned is answered as if there were none")
def test_a_question_about_functions_is_answered_or_refused(cluster):
    with suppress(psycopg.errors.FeatureNotSupported):
        assert cluster.query("SELECT proname FROM pg_proc WHERE length(to_tsvector('simple', proname::text)) > 0")


@pytest.mark.xfail(strict=True, reason="a file's struct whose members are just c0, c1 and so on is taken for a row value")
def test_a_stored_struct_keeps_the_names_that_a_row_has(cluster, tmp_path):
    pq.write_table(pa.table({"pair": [{"c0": 1, "c1": 2}]}), tmp_path / "pairs.parquet")
    cluster.load("pairs_named_as_rows", tmp_path)
    assert cluster.value("SELECT to_json(pair)::text FROM pairs_named_as_rows") == '{"c0":1,"c1":2}'
