# A coordinator that was replaced, and is cut off from the store, answers from its old catalog

Wrong answer. Fixed.

**How it showed.** It refused a new right, knew no new table for `ANALYZE`, and listed old users, grants and Iceberg namespaces.

**Cause.** Each path had to remember to ask whether the epoch was current, and some did not.

**Fix.** The question is asked once, before a statement takes its snapshot, in one layer over the HTTP routes that use the catalog, and
before Flight's metadata calls. Statements are exempt only if they are known to need nothing but the cluster's state.

**Test.** `tests/test_replaced_coordinator.py::test_one_that_is_cut_off_answers_nothing_from_its_catalog`

**Found by** the outside review of 5eb2023.
