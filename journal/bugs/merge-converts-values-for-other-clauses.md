# `MERGE` fails on a value that it does not write

Broken promise. Fixed.

**How it showed.** `WHEN MATCHED THEN UPDATE SET small = s.amount` gave "integer out of range" for the amount of a row that did not match.

**Cause.** Expressions were kept from the rows of other clauses, but a bare column was thought unable to fail. Its conversion can.

**Fix.** Only constants, and columns that keep their value, are exempt.

**Test.** `tests/test_changes.py::test_a_value_of_a_merge_need_fit_its_column_only_in_the_rows_of_its_own_clause`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
