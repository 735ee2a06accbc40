# `SHOW CREATE TABLE` gives a plain `numeric` a scale

Wrong answer. Fixed.

**How it showed.** It printed `numeric(38,16)`. A table made from that rounded values that the first would have refused, and showed 42 with 16 zeros.

**Cause.** It printed the stored type, which does not say whether its scale was declared.

**Fix.** It prints `numeric`.

**Test.** `tests/test_transactions.py::test_a_table_made_from_show_create_rounds_what_the_first_did_and_nothing_else`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
