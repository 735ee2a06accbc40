# `crossdock load` appends to a materialized view

Wrong answer. Fixed.

**How it showed.** `INSERT`, `COPY` and ingestion were refused, and a load was not.

**Cause.** It went to the catalog directly, round the session's check.

**Fix.** It asks the same check.

**Test.** `tests/test_loading.py::test_a_load_does_not_change_a_materialized_view`

**Found by** the outside review of 5eb2023.
