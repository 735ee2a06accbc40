-- Small and awkward: nulls in every column, repeated rows, keys of different widths, an empty table.
CREATE TABLE t AS SELECT a::INTEGER a, b::INTEGER b, s::VARCHAR s, d::DECIMAL(8, 2) d, f::DOUBLE f, day::DATE AS day FROM (VALUES
    (1, 10, 'one', 1.50, 0.5, '2024-01-31'), (1, 10, 'one', 1.50, 0.5, '2024-01-31'), (1, 11, 'One', -2.25, 1.5, '2024-02-29'),
    (2, 20, 'two', 0.00, -2.5, '2023-12-31'), (2, NULL, NULL, 7.75, NULL, NULL), (3, 30, 'é_%', NULL, 4.0, '2024-03-01'),
    (4, 10, '', 100.10, 8.25, '2000-06-15'), (NULL, 50, 'none', 3.00, 0.0, '2024-03-01'), (NULL, NULL, NULL, NULL, NULL, NULL)
) v(a, b, s, d, f, day);
CREATE TABLE u AS SELECT a::BIGINT a, c::INTEGER c FROM (VALUES
    (1, 10), (1, 5), (2, NULL), (2, 20), (3, 7), (5, 50), (NULL, 10), (NULL, NULL)) v(a, c);
CREATE TABLE k AS SELECT a::INTEGER a, name::VARCHAR AS name, parent::INTEGER parent FROM (VALUES
    (1, 'root', NULL), (2, 'left', 1), (3, 'right', 1), (6, 'leaf', 2)) v(a, name, parent);
CREATE TABLE e AS FROM u LIMIT 0;
-- Enough rows for a join to search them, or to be split into one join for each term of an OR.
CREATE TABLE m AS SELECT n::INTEGER id, nullif(n % 7, 3)::INTEGER a, nullif(n * 5 % 11, 4)::INTEGER b,
    (nullif(n % 13, 5) * 0.25)::DECIMAL(8, 2) d, ['0', '-0', 'nan', 'inf', '-inf', '0.5', '1', NULL][n % 8 + 1]::DOUBLE f,
    9223372036854775807 - n % 9 AS h, 'a long prefix ' || nullif(n % 6, 2) s,
    TIMESTAMP '2024-01-29' + to_hours(nullif(n * 17 % 60, 8) * 15) ts FROM range(60) r(n);
