# An unsampled column vanishes under `* EXCLUDE`

Wrong answer (k2g), left by [an earlier fix](unsampled-columns-vanish-under-a-star.md). Fixed.

**How it showed.** `* EXCLUDE (m)` and `* REPLACE` left out what only an unsampled file had. A query that named all the columns of a view was refused.

**Cause.** A scan counted as a whole `*` if and only if it read every sampled column.

**Fix.** The columns that a `*` omits count as read. A `*` in a view counts only under a `*` over the view, as for an external table.

**Cost.** Such a folder needs `union_by_name`, or named columns.

**Test.** `test_every_kind_of_star_misses_an_unsampled_column_and_names_do_not` in `tests/test_beyond_the_sample.py`

**Found by** the outside test of files at a7c98394.
