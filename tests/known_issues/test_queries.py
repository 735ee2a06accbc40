"""Queries that do not yet get PostgreSQL's answer. Each expects that answer."""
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
