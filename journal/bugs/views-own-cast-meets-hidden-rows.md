# A view's own expression meets the rows that it hides, and the error quotes them

Security hole. Fixed.

**How it showed.** On `SELECT note::int AS amount FROM staff WHERE id IN (...)`, the condition `amount = 10` failed with the text of a
hidden row.

**Cause.** The condition passed the view's barrier because it could not fail. Predicate pushdown then put the cast into it, and took it
below the join.

**Fix.** The columns behind a barrier are marked. A condition that cannot fail stays above such a column's definition if that can.

**Cost.** A condition on a computed column of a view that reads what its user may not no longer prunes files.

**Test.** `tests/clients/test_rights.py::test_a_views_own_expression_meets_no_hidden_row`

**Found by** the outside review of 5eb2023.
