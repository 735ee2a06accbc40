SELECT x.id, y.id FROM m x JOIN m y ON x.a BETWEEN y.a AND y.b
SELECT x.id, y.id FROM m x FULL JOIN m y ON x.a < y.b AND y.a < x.b AND x.id <> y.id
SELECT x.id, y.id FROM m x LEFT JOIN m y ON y.ts > x.ts AND y.ts <= x.ts + INTERVAL '1 month' AND x.id < y.id
SELECT x.id, y.id FROM m x JOIN m y ON x.a % 2 = y.a % 2 AND y.ts - x.ts BETWEEN INTERVAL '15 hours' AND INTERVAL '1 month'
SELECT x.id, y.id FROM m x JOIN m y ON x.ts::DATE - y.ts::DATE BETWEEN -1 AND 2
SELECT x.id, y.id FROM m x JOIN m y ON abs(x.d - y.b) <= 0.25
SELECT x.id, y.id FROM m x JOIN m y ON abs(x.f - y.f) <= 0.5
SELECT x.id, y.id FROM m x JOIN m y ON x.f - y.f > 0.5
SELECT x.id, y.id FROM m x JOIN m y ON x.f - y.f <= 'nan'::FLOAT8
SELECT x.id, y.id FROM m x JOIN m y ON x.f <= y.f AND x.f >= y.f
SELECT x.id, y.id FROM m x JOIN m y ON x.h < y.h AND y.h - x.h <= 2
SELECT x.id, y.id FROM m x JOIN m y ON x.s > y.s AND x.d < y.d
SELECT id, EXISTS (SELECT 1 FROM m y WHERE y.a > x.a AND y.a < x.b AND y.id % 9 = x.id % 4 + y.b) FROM m x
SELECT id FROM m x WHERE NOT EXISTS (SELECT 1 FROM m y WHERE y.ts > x.ts AND y.ts < x.ts + INTERVAL '1 day')
SELECT id, (SELECT y.id FROM m y WHERE y.id > x.id AND y.id < x.id + 2) FROM m x
SELECT x.id, e.c FROM m x LEFT JOIN e ON e.c BETWEEN x.a AND x.b
SELECT x.id, y.id FROM m x JOIN m y ON x.id = y.id + 100 - 100 * (y.h < 0)::INTEGER AND x.h + x.id > y.h
SELECT x.id, y.id FROM m x JOIN m y ON x.a = y.a OR x.b = y.b
SELECT x.a, y.b FROM m x LEFT JOIN m y ON x.id IN (y.a, y.b, y.a + y.b) AND y.d > x.d
SELECT x.id, y.id FROM m x RIGHT JOIN m y ON x.a = y.id AND x.s < y.s OR x.f = y.f AND x.d > 2
SELECT x.id, y.id FROM m x FULL JOIN m y ON x.a = y.id OR x.id = y.b
SELECT count(*), count(x.id) FROM m x FULL JOIN (SELECT * FROM m WHERE id + a < 0) y ON x.a = y.id OR x.id = y.b
SELECT x.id, y.n FROM m x LEFT JOIN (SELECT a, b, count(*) n FROM m GROUP BY a, b) y ON x.id = y.a OR x.id = y.b
SELECT count(*) FROM (SELECT id + 0 * (random() < 2)::INTEGER id FROM m) x JOIN m y ON x.id = y.a OR x.id = y.b JOIN m z ON z.id IN (y.a, x.id)
SELECT id FROM m x WHERE EXISTS (SELECT 1 FROM m y WHERE y.a = x.id OR y.b = x.id - 20)
SELECT id FROM m x WHERE NOT EXISTS (SELECT 1 FROM m y WHERE (y.a = x.b OR y.b = x.id) AND y.id > x.id)
SELECT id, EXISTS (SELECT 1 FROM m y WHERE x.b IN (y.a, y.id - 50)) FROM m x
SELECT x.id, y.id FROM m x JOIN m y ON x.a = y.b OR (y.b IS NULL AND x.a IS NULL)
SELECT id, a = b OR (a IS NULL AND b IS NULL) FROM m
WITH RECURSIVE r(n) AS (SELECT 59 UNION SELECT CASE WHEN m.id = r.n THEN m.b ELSE m.id END FROM r JOIN m ON r.n IN (m.id, m.b)) SELECT n FROM r
WITH p AS (SELECT 2 AS low, NULL::INTEGER high) SELECT id, low FROM p LEFT JOIN m ON a = low AND (b < high OR b > low + 5)
WITH p(n) AS (VALUES (2)) SELECT x.id, n, y.id FROM m x LEFT JOIN p ON x.a = n FULL JOIN m y ON y.id = n
SELECT x.id, y.id FROM m x LEFT JOIN m y ON x.b = y.id - 50 AND y.a > 2 ORDER BY x.id DESC LIMIT 4 OFFSET 2
SELECT x.id FROM m x LEFT JOIN m y ON x.a = y.a ORDER BY x.id LIMIT 12
SELECT n FROM (SELECT a n FROM m UNION ALL SELECT c FROM u UNION ALL SELECT c FROM e) x ORDER BY n DESC LIMIT 14
SELECT id FROM m WHERE TIMESTAMP '2024-03-01 18:00' - ts <= INTERVAL '1 month' AND ts - TIMESTAMP '2024-03-01' <> INTERVAL '-1 day'
SELECT x.id, y.id FROM m x JOIN m y ON x.a = y.id OR x.a <> 0 AND 12 % x.a = y.b
SELECT x.id, y.id FROM (SELECT id, CASE WHEN id % 2 = 0 THEN id::TEXT ELSE s END s FROM m) x JOIN m y ON x.s = y.s OR x.s NOT LIKE 'a%' AND x.s::INTEGER = y.id
SELECT id FROM m x WHERE EXISTS (SELECT 1 FROM m y WHERE x.a = y.id + 4 OR y.a <> 0 AND 12 % y.a = x.b)
SELECT x.id, y.id FROM m x LEFT JOIN m y ON x.a <> 0 AND (12 % x.a = y.b OR x.id = y.id)
SELECT x.id, y.id FROM m x FULL JOIN m y ON x.a > 4 AND y.id > 9 AND x.a + 1 IS NOT DISTINCT FROM y.b + 2
SELECT x.id, y.id FROM m x JOIN m y ON x.a = y.id OR x.s || x.a ~ '[1-9]$' AND 12 % x.a = y.b
