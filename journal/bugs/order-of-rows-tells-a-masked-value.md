# The order of a join's rows tells the greatest value that a view masks

Security hole. Fixed.

**How it showed.** Through `SELECT least(pay, 199) AS pay`, a reader joined the distinct values to a series of a length that they chose. The rows
changed their order once the series was longer than the range of the real pay, so a search by halves finds that range.

**Cause.** The estimate of a computed column's distinct values comes from the bounds of the column behind it. Bounds were forgotten only below a view
that drops rows.

**Fix.** They are forgotten below every view that reads what its user may not. Files are still skipped as before.

**Cost.** For such users, joins through a view that only hides columns are planned from rougher estimates.

**Test.** `tests/clients/test_rights.py::test_the_order_of_rows_tells_nothing_of_a_masked_value`
