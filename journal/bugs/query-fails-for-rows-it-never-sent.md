# A query fails for fear of contradicting rows that it has not sent

Broken promise. Fixed.

**How it showed.** A long aggregate or a write got XX001, "cannot be computed again with the same rows".

**Cause.** The scheduler knew only that rows might be sent.

**Fix.** It is told just before the first row is, and until then the result may start over. A write's result is taken only when it is
complete.

**Test.** `tests/test_spool_faults.py::test_a_query_whose_client_has_no_row_yet_outlasts_a_loss_in_the_spool`, and the script
`damage_before_the_first_row`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
