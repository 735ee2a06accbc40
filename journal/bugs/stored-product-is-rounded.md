# A product or a sum that is stored differs in its 16th place

Wrong answer. Open.

**How it showed.** With 1.000000001 in a plain `numeric`, `SET v = v * v` stores 1.000000002, where PostgreSQL stores 1.000000002000000001.
`1 - exp(-50.0)` is stored as 0.9999999999999999, also in a `numeric(38, 16)`, where PostgreSQL stores 1.

**Cause.** The column has 16 places. The sum is moved on purpose, so that [it still differs from its larger term](stored-quotient-differs-from-the-same-quotient.md).

**Fix.** None. Where such products were refused, [the ninth `balance = balance * 1.05` failed](plain-numeric-refuses-computed-values.md), and a stored
value cannot be told from a stored quotient. A declared scale would have to round the exact form, and a large stored quotient would then differ from a new one.

**Test.** `tests/known_issues/test_values.py::test_a_product_is_stored_whole_or_refused` and the one after it
