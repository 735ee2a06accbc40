# The order of a join's rows tells the greatest value that a view masks

Security hole. Fixed.

**How it showed.** Through `SELECT least(pay, 199) AS pay`, a reader joined the distinct values to a series of a length that they chose. The rows
changed their order once the series was longer than the range of the real pay, so a search by halves finds that range. Through a view that drops rows,
`IS NOT NULL` told in the same way how many of the hidden values were null.

**Cause.** The estimate of a computed column's distinct values comes from the bounds of the column behind it. Bounds were forgotten only below a view
that drops rows, and counts of nulls never.

**Fix.** Both are forgotten below every view that reads what its user may not. The table's rows and its columns' sizes are still used: a query's time
hints at those anyway. Files are skipped as before.

**Cost.** For such users, joins through such views are planned from rougher estimates.

**Test.** `tests/clients/test_rights.py::test_the_order_of_rows_tells_nothing_of_hidden_values`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
