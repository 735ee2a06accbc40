# A script whose reader has gone skips its other statements, and exits with 0

Lost data. Fixed.

**How it showed.** `crossdock sql 'BEGIN; INSERT ...; SELECT ...; COMMIT' | head -1` saved nothing, even under `pipefail`.

**Cause.** A closed pipe was taken for the end of the work.

**Fix.** It is that only in the last statement. A script that ends inside a transaction fails too, for the same reason: 0 means
that all of it was done.

**Test.** `tests/test_shell.py::test_a_script_fails_if_its_reader_leaves_before_its_last_statement`

**Found by** the outside review of 5eb2023.
