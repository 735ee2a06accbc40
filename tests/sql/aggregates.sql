SELECT count(*), count(a), sum(a), min(s), max(day), sum(d), sum(f), avg(f), avg(a), avg(d) FROM t;
SELECT count(*), sum(a), count(DISTINCT a), avg(c) FROM e;
SELECT a, count(DISTINCT b), sum(d), min(s), count(*) FROM t GROUP BY a;
SELECT a, count(DISTINCT b), sum(DISTINCT d), avg(f), count(*) FILTER (WHERE b > 10) FROM t GROUP BY a;
SELECT count(DISTINCT a), count(DISTINCT c), count(*), max(a) FROM e;
SELECT count(DISTINCT a) FILTER (WHERE b = 10), count(DISTINCT a), count(DISTINCT (a, b)) FROM t;
SELECT a, count(DISTINCT a) FROM t GROUP BY a, a;
SELECT a + 1, sum(b) * 2 + (a + 1) FROM t GROUP BY a + 1 HAVING count(*) > 1 ORDER BY max(b);
SELECT a % 2 AS parity, count(*) FROM t GROUP BY parity;
SELECT t.a, count(*) FROM t GROUP BY a, 'constant'::TEXT;
SELECT count(*) FROM e GROUP BY 1 + 1;
SELECT 1 FROM t HAVING count(*) > 100;
SELECT 1 FROM e HAVING true;
SELECT n FROM (SELECT count(*) n FROM t) x WHERE false;
SELECT a, b, grouping(a), grouping(a, b), count(*), sum(a), sum(d) FROM t GROUP BY ROLLUP (a, b);
SELECT a, b, avg(f), count(DISTINCT s) FROM t GROUP BY CUBE (a, b) HAVING grouping(a) = 1 OR a = 1;
SELECT a, s, count(*) FROM t GROUP BY GROUPING SETS ((a), (a), (s, a), ());
SELECT a, b, s, count(*) FROM t GROUP BY a, ROLLUP ((b, s));
SELECT a, count(*), sum(c) FROM e GROUP BY ROLLUP (a);
SELECT a, count(*), avg(c) FROM e GROUP BY GROUPING SETS ((a), (), ());
SELECT count(*) FROM t GROUP BY ();
SELECT * FROM (SELECT a, b, count(*) FROM t GROUP BY ROLLUP (a, b)) x WHERE a IS NULL;
SELECT a, string_agg(s, ',' ORDER BY b DESC, s), array_agg(b ORDER BY b) FROM t GROUP BY a;
SELECT string_agg(DISTINCT s, '|' ORDER BY s), bool_and(a > 0), bool_or(a > 3) FROM t;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY f), percentile_disc(0.25) WITHIN GROUP (ORDER BY b DESC), mode() WITHIN GROUP (ORDER BY b) FROM t;
SELECT stddev_samp(b), var_pop(d), corr(a, f) FROM t;
SELECT a, b, rank() OVER (PARTITION BY a ORDER BY b DESC), sum(b) OVER (PARTITION BY a), count(*) OVER () FROM t;
SELECT a, sum(b) OVER w, dense_rank() OVER w, count(*) OVER (w RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) FROM t WINDOW w AS (ORDER BY a);
SELECT a, lag(a) OVER w, lead(a, 2, -1) OVER w, ntile(3) OVER w, last_value(name) OVER w FROM k WINDOW w AS (ORDER BY a);
SELECT a, sum(a) OVER (ORDER BY a ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING), min(name) OVER (ORDER BY a DESC ROWS 1 PRECEDING) FROM k;
SELECT day, count(*) OVER (ORDER BY day RANGE BETWEEN INTERVAL '30 days' PRECEDING AND CURRENT ROW) FROM t;
SELECT d, count(*) OVER (ORDER BY d RANGE BETWEEN 1.5 PRECEDING AND 0.25 FOLLOWING) FROM t;
SELECT a, count(*) OVER (ORDER BY a GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW), sum(b) FILTER (WHERE d > 0) OVER (PARTITION BY a) FROM t;
SELECT a, sum(sum(b)) OVER (ORDER BY a), rank() OVER (ORDER BY count(*)) FROM t GROUP BY a;
SELECT * FROM (SELECT a, b, count(*) OVER (PARTITION BY a) n FROM t) x WHERE a = 1 AND b = 10;
SELECT name FROM k ORDER BY row_number() OVER (ORDER BY a DESC);
SELECT a, b, bool_and(d > 0), avg(d), avg(a) FILTER (WHERE b = 10) FROM t GROUP BY GROUPING SETS (ROLLUP (a, b), b);
SELECT a, avg(d), count(DISTINCT b) FROM t GROUP BY a;
SELECT a, sum(b) OVER (PARTITION BY a), sum(b) OVER (PARTITION BY a ORDER BY b), rank() OVER (PARTITION BY a) FROM t;
SELECT k.name, count(*), count(n), sum(n), avg(n), min(n) FROM k LEFT JOIN (SELECT n % 4 AS a, n FROM generate_series(1, 300000) g(n)) x ON x.a = k.a GROUP BY 1;
SELECT a, b, sum(b) OVER (ORDER BY a ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING EXCLUDE CURRENT ROW), avg(d) OVER (PARTITION BY a RANGE UNBOUNDED PRECEDING EXCLUDE TIES) FROM t;
SELECT a, b, count(*) OVER (w RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE GROUP), max(s) OVER (w GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING EXCLUDE TIES), min(b) OVER (w GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING EXCLUDE TIES) FROM t WINDOW w AS (ORDER BY a);
SELECT sum(n * x), sum(n * y) FROM (SELECT n, sum(n) OVER (PARTITION BY n % 2 ORDER BY n / 50 RANGE BETWEEN UNBOUNDED PRECEDING AND 900 FOLLOWING EXCLUDE TIES) x, count(*) OVER (ORDER BY n ROWS 5 PRECEDING EXCLUDE NO OTHERS) y FROM generate_series(1, 200000) g(n)) z;
SELECT concat(b / 10, 'x'), greatest(coalesce(d, 7.25), 1), sum(coalesce(d, 7.25)) OVER () FROM t GROUP BY b / 10, coalesce(d, 7.25);
SELECT CASE WHEN count(*) > 1 THEN max((SELECT c FROM u WHERE u.a = t.a AND c < 8)) END FROM t GROUP BY b;
SELECT CASE WHEN count(*) OVER () > 1 THEN sum((SELECT c FROM u WHERE u.a = t.a AND c < 8)) OVER () END FROM t;
SELECT (a + 1) * 2, (b)::TEXT, count(*) FROM t GROUP BY ROLLUP ((a + 1) * 2, (b)::TEXT, (a, b)), GROUPING SETS ((s) || s, ((s) || s, d));
SELECT a, b, count(DISTINCT b) OVER (PARTITION BY a), sum(DISTINCT b) FILTER (WHERE f > 0) OVER (ORDER BY a), rank() OVER (ORDER BY a) FROM t ORDER BY 1, 2
SELECT a, count(DISTINCT c) OVER (ORDER BY a RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING), count(DISTINCT a) OVER (ORDER BY a, c ROWS UNBOUNDED PRECEDING) FROM u ORDER BY a, c
SELECT n, count(*) FROM (SELECT count(DISTINCT 0 * b) OVER (ROWS UNBOUNDED PRECEDING) n FROM t WHERE b > 0) x GROUP BY n ORDER BY n
SELECT a, b, median(f) OVER (PARTITION BY a), median(b) FILTER (WHERE a > 1) OVER (), median(f) OVER (ORDER BY a) FROM t ORDER BY 1, 2
SELECT a, percentile_cont(ARRAY[0.1, 0.5, 1]) WITHIN GROUP (ORDER BY f), percentile_disc(ARRAY[0.75, 0]) WITHIN GROUP (ORDER BY b) FROM t GROUP BY a ORDER BY a
SELECT a, count(*) FROM t LEFT JOIN u USING (a) GROUP BY t.a
SELECT a, first_value(a) OVER w, last_value(a) OVER w, nth_value(a, 2) OVER w FROM k WINDOW w AS (ORDER BY a ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW)
SELECT a, first_value(a) OVER w, last_value(a) OVER w, nth_value(a, 3) OVER w FROM t WINDOW w AS (ORDER BY a GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE GROUP)
SELECT a, first_value(a) OVER w, last_value(a) OVER w, nth_value(a, 4) OVER w FROM t WINDOW w AS (ORDER BY a RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES)
SELECT a, string_agg(name, ' ') OVER w, array_agg(a) OVER w, count(DISTINCT parent) OVER w FROM k WINDOW w AS (ORDER BY a ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW)
SELECT a, array_agg(a) OVER (ORDER BY a GROUPS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE TIES) FROM t
SELECT a, percentile_cont(0.3) WITHIN GROUP (ORDER BY id / 20), percentile_disc(0.6) WITHIN GROUP (ORDER BY id / 20 DESC), count(*), sum(d), min(s) FROM m GROUP BY a
SELECT percentile_cont(ARRAY[0, 0.2, 0.25, 0.5, 0.999, 1]) WITHIN GROUP (ORDER BY b), percentile_disc(0) WITHIN GROUP (ORDER BY b), count(b) FROM m
SELECT a, percentile_disc(0.5) WITHIN GROUP (ORDER BY a) FILTER (WHERE b > 7), count(*) FROM m GROUP BY ROLLUP (a)
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY c), count(*), sum(a) FROM e
SELECT a, id, n FROM (SELECT a, id, row_number() OVER (PARTITION BY a ORDER BY d DESC, id) n FROM m) x WHERE n <= 2
SELECT a, id, n FROM (SELECT a, id, rank() OVER (PARTITION BY a % 2, s ORDER BY f NULLS FIRST) n FROM m) x WHERE n = 2
SELECT id, n, total FROM (SELECT id, rank() OVER w n, count(*) OVER (w ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) total FROM m WINDOW w AS (PARTITION BY a ORDER BY id)) x WHERE n < 3
SELECT id, n FROM (SELECT id, row_number() OVER (ORDER BY h DESC, id) n FROM m) x WHERE n <= 9 AND id < 30
SELECT DISTINCT ON (f) id FROM m ORDER BY f, ts DESC NULLS LAST, id
SELECT a, count(DISTINCT b), array_agg(s ORDER BY id), array_agg(DISTINCT d ORDER BY d) FILTER (WHERE b > 8) FROM m GROUP BY ROLLUP (a)
SELECT a, (array_agg(b ORDER BY id DESC))[1], (array_agg(s ORDER BY ts, id) FILTER (WHERE b > 8))[1], (array_agg(d ORDER BY id))[2], (array_agg(DISTINCT b ORDER BY b))[1] FROM m GROUP BY ROLLUP (a)
SELECT a, (SELECT (array_agg(c ORDER BY c DESC))[1] FROM u WHERE u.a = k.a), (SELECT (array_agg(c))[1] FROM e) FROM k
SELECT a, percentile_disc(0) WITHIN GROUP (ORDER BY b), percentile_disc(1) WITHIN GROUP (ORDER BY s), percentile_cont(0.25) WITHIN GROUP (ORDER BY id), percentile_cont(0.25) WITHIN GROUP (ORDER BY id DESC), percentile_disc(0.5) WITHIN GROUP (ORDER BY ts) FILTER (WHERE b > 8), count(*) FROM m GROUP BY ROLLUP (a)
SELECT a, percentile_cont(0.5) WITHIN GROUP (ORDER BY b), sum(d::FLOAT8), regr_count(b, id), array_agg(s ORDER BY id), avg(id) FROM m GROUP BY a
SELECT percentile_disc(0.5) WITHIN GROUP (ORDER BY a), percentile_disc(0.5) WITHIN GROUP (ORDER BY c), sum(c::FLOAT8), regr_count(a, c), count(*) FROM e
