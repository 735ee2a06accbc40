"""A query means one thing, however it is cut into tasks and however often they are tried again."""
import psycopg
import pytest

ROWS = 20_000
NUMBERS = f"generate_series(1, {ROWS}) AS series(n)"
BIGGEST = 2**63 - 1
# The last leaves first attempts too little memory, so that tasks run twice.
DIVISIONS = {
    "one task": "RESET ALL",
    "broadcast": "SET crossdock.task_bytes = '16kB'",
    "partitioned": "SET crossdock.task_bytes = '16kB'; SET crossdock.broadcast_bytes = 0",
    "retried": "SET crossdock.task_bytes = '16kB'; SET crossdock.first_attempt_bytes = '1kB'",
}


@pytest.fixture(params=DIVISIONS)
def connection(request, cluster):
    with cluster.connect() as connection:
        connection.execute(DIVISIONS[request.param])
        yield connection


def test_the_last_division_does_retry(cluster):
    sql = f"SELECT count(DISTINCT n) AS tried_twice FROM {NUMBERS}"
    with cluster.connect() as connection:
        connection.execute(DIVISIONS["retried"])
        assert connection.execute(sql).fetchall() == [(ROWS,)]
    assert cluster.value("SELECT min(attempts - tasks) FROM system.queries WHERE sql = %s", [sql]) > 0


def test_every_reader_sees_the_same_draws_and_the_same_unordered_limit(connection):
    drawn = f"SELECT n, random() AS r FROM {NUMBERS}"
    for sql, expected in [
        (f"WITH w AS ({drawn}) SELECT count(*) FROM w a JOIN w b USING (n, r)", ROWS),
        (f"WITH w AS NOT MATERIALIZED ({drawn}) SELECT count(*) FROM (TABLE w EXCEPT ALL TABLE w) x", 0),
        (f"WITH w AS (SELECT n FROM {NUMBERS} GROUP BY n LIMIT 5000) SELECT count(*) FROM w WHERE n IN (TABLE w)", 5000),
        (f"SELECT count(*) FROM ({drawn}) x WHERE r < 0.5 OR r >= 0.5", ROWS),
        (f"SELECT count(DISTINCT (SELECT random())) FROM {NUMBERS}", 1),
        (f"SELECT count(DISTINCT r) FROM {NUMBERS}, (SELECT random() AS r) x", 1),
        (f"SELECT count(DISTINCT r) FROM {NUMBERS} JOIN (SELECT k, random() AS r FROM generate_series(0, 2) k) x ON k = n % 3", 3),
        (f"SELECT count(DISTINCT total) FROM (SELECT sum(r) AS total FROM ({drawn}) x GROUP BY GROUPING SETS ((), ())) y", 1),
        (f"SELECT count(*) FROM ({drawn}) x WHERE r = (SELECT max(r + 0 * k) FROM generate_series(1, 2) k)", ROWS),
        # The draws belong to a subquery that is itself correlated.
        ("SELECT sum((SELECT count(*) FROM (SELECT random() AS r FROM generate_series(1, 50) m WHERE m <= n) x"
         " WHERE r = (SELECT max(r + 0 * k) FROM generate_series(1, 2) k))) FROM generate_series(1, 50) n", 50 * 51 // 2),
    ]:
        assert connection.execute(sql).fetchall() == [(expected,)], sql


def test_every_reader_of_a_sorted_query_finds_it_sorted(connection):
    query = f"SELECT n FROM {NUMBERS} ORDER BY -n"
    assert connection.execute(f"WITH w AS MATERIALIZED ({query}) SELECT n FROM w LIMIT 2").fetchall() == [(ROWS,), (ROWS - 1,)]
    assert connection.execute(f"WITH w AS ({query}) SELECT (TABLE w LIMIT 1), (SELECT array_agg(n) FROM w WHERE n < 4)"
                              ).fetchall() == [(ROWS, [3, 2, 1])]


def test_a_subquery_in_an_expression_keeps_the_order_of_the_rows(connection):
    rows = f"(SELECT n FROM {NUMBERS} ORDER BY -n) sorted"
    for sql, expected in [
        (f"SELECT n + (SELECT min(n) FROM {NUMBERS}) FROM {rows} LIMIT 1", [(ROWS + 1,)]),
        (f"SELECT n FROM {rows} WHERE n IN (SELECT n / 2 FROM {NUMBERS}) LIMIT 1", [(ROWS // 2,)]),
        (f"SELECT array_agg(n) FROM {rows} WHERE n < (SELECT 4) GROUP BY ROLLUP (n > 0)", [([3, 2, 1],)] * 2),
        (f"SELECT (SELECT max(n * place) FROM (SELECT n, row_number() OVER () AS place FROM"
         f" (SELECT n FROM {NUMBERS} WHERE n <= m ORDER BY -n) sorted) numbered) FROM (VALUES (3)) v(m)", [(4,)]),
    ]:
        assert connection.execute(sql).fetchall() == expected, sql


def test_a_value_that_is_used_twice_is_drawn_once(connection):
    for sql, expected in [
        (f"SELECT count(*) FROM {NUMBERS} WHERE (floor(random() * 2), 1) <= (1, 1)", ROWS),
        (f"SELECT count(*) FROM {NUMBERS} WHERE nullif(floor(random() * 2), 1) = 1", 0),
        (f"SELECT count(*) FROM (SELECT avg(7) FILTER (WHERE random() < 0.5) AS a FROM {NUMBERS} GROUP BY ROLLUP (n % 3)) x"
         " WHERE a = 7", 4),
        (f"SELECT count(*) FROM (SELECT DISTINCT sum(random()), count(*) FILTER (WHERE random() < 0.5) FROM {NUMBERS}"
         " GROUP BY ROLLUP (n > 0)) x", 1),
        ("WITH RECURSIVE r AS (SELECT 1 AS n, NULL::FLOAT8 AS x UNION ALL SELECT n + 1, (SELECT random()) FROM r WHERE n < 5)"
         " SELECT count(DISTINCT x) FROM r", 1),
    ]:
        assert connection.execute(sql).fetchall() == [(expected,)], sql


def test_the_copies_of_a_correlated_subquery_agree(connection):
    # Filters of their own, and a join, bring the rows to each copy in another order.
    rows = f"FROM {NUMBERS} JOIN generate_series(0, 6) k ON k = n % 7 WHERE n % 5 = m"
    for query, count in [(f"SELECT n {rows} ORDER BY n % 2 LIMIT 9", 9), (f"SELECT n {rows} LIMIT 9", 9),
                         (f"SELECT DISTINCT ON (n % 3) n {rows}", 3), (f"SELECT string_agg(n::TEXT, ',') AS n {rows}", 1)]:
        sql = f"SELECT DISTINCT (WITH w AS ({query}) SELECT count(*) FROM w a JOIN w b USING (n)) FROM generate_series(0, 4) m"
        assert connection.execute(sql).fetchall() == [(count,)], sql
    # The one row is 1 or null, so the test is true or null, unless its two halves see different rows.
    for query in ["SELECT CASE WHEN random() < 0.5 THEN 1 END WHERE m >= 0",
                  f"SELECT nullif(n % 2, 0) FROM {NUMBERS} WHERE n % 999 = m ORDER BY n % 999 LIMIT 1"]:
        sql = f"SELECT count(*) FROM generate_series(0, 998) m WHERE (1 IN ({query})) IS FALSE"
        assert connection.execute(sql).fetchall() == [(0,)], sql


def test_equal_outer_rows_have_draws_of_their_own(connection):
    for source in ["(SELECT (SELECT max(random()) FROM generate_series(0, 1) k WHERE k = n % 2) AS r FROM generate_series(1, 99) n) x",
                   "generate_series(1, 99) n LEFT JOIN LATERAL (SELECT random() AS r WHERE n % 1 = 0 LIMIT 1) x ON true"]:
        assert connection.execute(f"SELECT count(DISTINCT r) FROM {source}").fetchall() == [(99,)], source


def test_the_time_is_read_once(connection):
    assert connection.execute(f"""
        SELECT count(DISTINCT moment), bool_and(moment = now()) FROM (
            SELECT max(now()) AS moment FROM {NUMBERS} GROUP BY n
            UNION ALL SELECT (SELECT current_timestamp WHERE n > 0) FROM {NUMBERS}) moments""").fetchall() == [(1, True)]


def test_only_the_total_of_a_sum_can_overflow(connection):
    nines, sign = "9" * 38, f"CASE WHEN n <= {ROWS // 2} THEN 1 ELSE -1 END"
    assert connection.execute(f"SELECT sum({nines} * {sign}), sum({BIGGEST} * {sign}), sum({BIGGEST} + 0 * n) FROM {NUMBERS}"
                              ).fetchall() == [(0, 0, BIGGEST * ROWS)]
    assert connection.execute(f"SELECT sum(1e308::FLOAT8 * {sign}) FROM {NUMBERS}").fetchall() == [(0,)]


@pytest.mark.parametrize("digits", [35, 38])
def test_a_sum_does_not_overflow_in_parts_that_the_query_never_asked_for(connection, digits):
    value = f"CASE WHEN (n % 2 = 0) = (n <= {ROWS // 2}) THEN {'9' * digits} ELSE -{'9' * digits} END"
    rows = f"(SELECT n % 2 AS a, n <= {ROWS // 2} AS b, {value} AS v FROM {NUMBERS}) x"
    assert connection.execute(f"SELECT sum(v), avg(v), count(DISTINCT a * 2 + b::INT) FROM {rows}").fetchall() == [(0, 0, 4)]
    assert connection.execute(f"SELECT sum(v), count(DISTINCT a * 2 + b::INT) FROM {rows}").fetchall() == [(0, 4)]
    assert connection.execute(f"SELECT sum(v) FROM {rows} GROUP BY GROUPING SETS (a, b)").fetchall() == [(0,)] * 4
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        connection.execute(f"SELECT sum(v) FROM {rows} GROUP BY GROUPING SETS ((a, b), a)")


def test_a_sum_below_a_join_overflows_only_with_its_total(start_cluster):
    cluster, big = start_cluster(), "9" * 35
    cluster.query(f"CREATE TABLE parts AS SELECT n % 2 AS k, CASE n % 2 WHEN 0 THEN {big} ELSE -{big} END AS v"
                  " FROM generate_series(1, 300000) n")
    cluster.query("CREATE TABLE wholes AS SELECT k::INT AS k, k * 0 AS whole FROM generate_series(0, 1) k")
    sql = "SELECT sum(v) FROM parts JOIN wholes USING (k) GROUP BY whole"
    assert "sum_carry" in str(cluster.query(f"EXPLAIN {sql}"))
    assert cluster.query(sql) == [(0,)]
    with pytest.raises(psycopg.errors.NumericValueOutOfRange):
        cluster.query(f"{sql}, wholes.k")


def test_everyday_arithmetic_has_room(connection):
    # As in PostgreSQL, an average of whole numbers beyond 10^16 is whole, which spoils the textbook formula.
    seconds = f"(SELECT 1700000000::BIGINT + n % 2 AS x FROM {NUMBERS}) x"
    assert connection.execute(f"SELECT var_pop(x), avg(x * x * 1.0) - avg(x) * avg(x), avg(x * x) - avg(x) * avg(x) FROM {seconds}"
                              ).fetchall() == [(0.25, 0.25, 0.75)]
    hours = f"{ROWS * 230} * INTERVAL '1 hour'"
    assert connection.execute(f"SELECT sum(INTERVAL '230 hours') = {hours}, extract(epoch FROM {hours}) FROM {NUMBERS}"
                              ).fetchall() == [(True, ROWS * 230 * 3600)]


def test_overflow_in_one_row_of_many_is_an_error(connection):
    for value in [f"sum(n + {2**31 - ROWS})", f"max(n + {BIGGEST - ROWS + 1})", f"sum({'9' * 34} + 0 * n)",
                  f"max((n + {32768 - ROWS})::SMALLINT)", "max((n / 2)::NUMERIC(4))", f"min(- ({-2**31 + ROWS} - n))"]:
        with pytest.raises(psycopg.errors.NumericValueOutOfRange):
            connection.execute(f"SELECT {value} FROM {NUMBERS}")


@pytest.mark.parametrize("sql, name", [
    ("WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n FROM r) CYCLE n SET seen USING path TABLE r", "CYCLE"),
    ("SELECT * FROM orders FOR UPDATE SKIP LOCKED", "locking rows"),
    ("SELECT 1 FROM orders a FULL JOIN orders b ON a.order_id IN (SELECT b.order_id)", "FULL JOIN"),
    ("SELECT (WITH w AS (SELECT random() + order_id AS r) SELECT count(*) FROM w a JOIN w b USING (r)) FROM orders", "WITH"),
    ("WITH RECURSIVE a AS (TABLE b), b AS (TABLE a) TABLE a", "mutual recursion"),
    ("WITH RECURSIVE r(n) AS (SELECT 1 UNION SELECT n FROM r LIMIT 1) TABLE r", "LIMIT"),
    ("WITH RECURSIVE r(n) AS (SELECT 1::FLOAT8 UNION ALL SELECT (SELECT max(x + k) FROM generate_series(1, 2) k)"
     " FROM (SELECT n + random() AS x FROM r WHERE n < 9) drawn) TABLE r", "random rows"),
    ("SELECT 1::MONEY", "MONEY"),
])
def test_what_is_not_supported_is_refused_by_name(cluster, sql, name):
    with pytest.raises(psycopg.errors.FeatureNotSupported, match=name):
        cluster.query(sql)


def test_readers_of_a_sorted_with_agree_on_the_order_of_its_ties(connection):
    tied = f"WITH w AS (SELECT n, md5(n::text) AS pad FROM {NUMBERS} ORDER BY n * n % 7) "
    parts = "SELECT count(pad), count(DISTINCT n) FROM ((TABLE w LIMIT 7001) UNION ALL (TABLE w OFFSET 7001)) parts"
    numbered = ("SELECT count(pad), count(*) FILTER (WHERE a.n = b.n) FROM (SELECT n, row_number() OVER () AS place FROM w) a"
                " JOIN (SELECT *, row_number() OVER () AS place FROM w) b USING (place)")
    for readers in parts, numbered:
        assert connection.execute(tied + readers).fetchall() == [(ROWS, ROWS)], readers


def test_elements_keep_their_order_through_subqueries_and_windows(connection):
    lists = f"(SELECT n, ARRAY[-n, 7, n, 3, n % 5, 1, 9] AS list FROM {NUMBERS}) lists"
    same = f"(SELECT m FROM generate_series(-{ROWS}, {ROWS}) AS others(m) WHERE m = e)"
    for sql in [
        f"SELECT bool_and(e = list[place]) FROM {lists}, LATERAL (SELECT e, (row_number() OVER ())::int AS place FROM unnest(list) e) s",
        f"SELECT bool_and(ARRAY(SELECT {same} FROM unnest(list) e) = list) FROM {lists}",
        *(f"SELECT bool_and(is_same) FROM (SELECT array_agg({value}) = list AS is_same FROM (SELECT DISTINCT * FROM {lists}) unsorted,"
          " unnest(list) e GROUP BY n, list) s" for value in ("e", same)),
        f"SELECT (array_agg({same}))[1:9] = '{{-1,7,1,3,1,1,9,-2,7}}' FROM (SELECT unnest(list) AS e FROM {lists} ORDER BY n) s",
    ]:
        assert connection.execute(sql).fetchall() == [(True,)], sql


def test_exact_quotients_are_summed_grouped_and_sorted_alike(connection):
    """No two of them differ within 16 places."""
    rows = f"(SELECT n, 1.0 / (30000000000000 + n % 500) AS q FROM {NUMBERS}) x"
    least, next_least = connection.execute("SELECT 1.0 / (30000000000000 + n) FROM (VALUES (499), (498)) t(n) ORDER BY n DESC").fetchall()
    assert least < next_least
    assert connection.execute(f"SELECT DISTINCT q FROM {rows} ORDER BY q LIMIT 2").fetchall() == [least, next_least]
    places = f"SELECT q, dense_rank() OVER (ORDER BY q) AS place FROM {rows}"
    assert connection.execute(f"SELECT count(DISTINCT q), max(place) FROM ({places}) y").fetchall() == [(500, 500)]
    assert connection.execute(f"SELECT sum(total) = (SELECT sum(q) FROM {rows}) FROM (SELECT sum(q) AS total FROM {rows} GROUP BY n) y").fetchall() == [(True,)]
