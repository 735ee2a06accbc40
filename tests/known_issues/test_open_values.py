"""Open bugs, by their ids in journal/open-bugs.md. Each test asserts what should hold."""
import psycopg
import pytest

REFUSED = "0A000"


def outcome(cluster, sql):
    """A statement's only value, or its SQLSTATE."""
    try:
        return cluster.value(sql)
    except psycopg.Error as error:
        return error.sqlstate


@pytest.fixture
def small(start_cluster):
    return start_cluster(workers=1)


@pytest.mark.xfail(strict=True, reason="va1 in journal/open-bugs.md")
def test_va1_an_array_of_arrays_of_unequal_lengths_is_an_error(small):
    small.query("CREATE TABLE t AS SELECT ARRAY[1] AS a, ARRAY[2, 3] AS b")
    assert outcome(small, "SELECT ARRAY[b, b]::text FROM t") == "{{2,3},{2,3}}"
    assert outcome(small, "SELECT ARRAY[a, b]::text FROM t") in ("2202E", REFUSED)


@pytest.mark.xfail(strict=True, reason="va2 in journal/open-bugs.md")
def test_va2_a_fractional_power_has_postgresqls_digits(small):
    assert outcome(small, "SELECT power(999000.25, 0.5)::text") == "999.50000000000000"
    assert outcome(small, "SELECT power(999999.99, 0.5)::text") == "999.9999950000000"


@pytest.mark.xfail(strict=True, reason="va3 in journal/open-bugs.md")
def test_va3_a_like_pattern_that_ends_in_its_escape_is_an_error(small):
    assert outcome(small, r"SELECT 'a\' LIKE 'a\\'") is True
    assert outcome(small, r"SELECT 'a\' LIKE 'a\'") in ("22025", REFUSED)


@pytest.mark.xfail(strict=True, reason="va4 in journal/open-bugs.md")
def test_va4_to_number_has_the_places_that_it_read(small):
    assert outcome(small, "SELECT to_number('12.50', '999D99')::text") == "12.50"
    assert outcome(small, "SELECT to_number('12.50', '999D999')::text") in ("12.50", REFUSED)


@pytest.mark.xfail(strict=True, reason="va5 in journal/open-bugs.md")
def test_va5_two_stored_decimals_can_be_compared(small):
    small.query("CREATE TABLE t (id int, wei numeric(38, 0), ether numeric(38, 18))")
    small.query("INSERT INTO t VALUES (1, 1000, 1.5)")
    assert outcome(small, "SELECT count(*) FROM t WHERE wei > ether") == 1
    small.query("INSERT INTO t VALUES (2, 100000000000000000000000, 1.5)")
    assert outcome(small, "SELECT count(*) FROM t WHERE wei > ether") == 2
