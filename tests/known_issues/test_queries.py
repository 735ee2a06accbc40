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


@pytest.mark.xfail(strict=True, reason="min and max compare arrays of several dimensions and different shapes as lists of lists")
def test_the_greatest_array_goes_by_its_elements(cluster):
    assert cluster.value("SELECT max(a)::text FROM (VALUES (ARRAY[[1, 2]]), (ARRAY[[1], [3]])) t(a)") == "{{1},{3}}"


@pytest.mark.xfail(strict=True, reason="a question about functions that cannot be planned is answered as if there were none")
def test_a_question_about_functions_is_answered_or_refused(cluster):
    with suppress(psycopg.errors.FeatureNotSupported):
        assert cluster.query("SELECT proname FROM pg_proc WHERE length(to_tsvector('simple', proname::text)) > 0")


@pytest.mark.xfail(strict=True, reason="a file's struct whose members are just c0, c1 and so on is taken for a row value")
def test_a_stored_struct_keeps_the_names_that_a_row_has(cluster, tmp_path):
    pq.write_table(pa.table({"pair": [{"c0": 1, "c1": 2}]}), tmp_path / "pairs.parquet")
    cluster.load("pairs_named_as_rows", tmp_path)
    assert cluster.value("SELECT to_json(pair)::text FROM pairs_named_as_rows") == '{"c0":1,"c1":2}'
