# An unsampled column vanishes under `* EXCLUDE`

Wrong answer (k2g). Fixed.

**How it showed.** A column that only an unsampled file has was an error under `*`, but was left out under `* EXCLUDE` and `* REPLACE`.

**Cause.** A scan looked for new columns only if it read all that are known.

**Fix.** The binder follows each `*` through subqueries, views and unions. If it reaches the result, `DISTINCT`, a grouping, a set operation or a whole row, the columns that it omits count as read.
The rule only adds to the old one.

**Cost.** Such a folder needs `union_by_name`, or named columns.

**A first fix was undone.** 82c5ea49 counted omitted columns wherever the `*` stood, so named columns over `* REPLACE` failed (k7e). It also ignored a view's own `*`, so one with `DISTINCT *` lost a key in silence (k7a).

**Test.** `test_every_kind_of_star_misses_an_unsampled_column_if_it_is_used_whole` in `tests/test_beyond_the_sample.py`, which has both regressions.

**Found by** the outside test of 83278c60.
