# An answer that is not the catalog's acknowledges a change

Lost data. Fixed.

**How it showed.** A gateway's empty 200 acknowledged an `INSERT`, and its bare 404 a `DROP TABLE IF EXISTS`.

**Cause.** Only the status was read.

**Fix.** A commit's answer must show our snapshot, and a 404 must hold Iceberg's error. Anything else counts as a lost answer.

**Test.** `tests/test_attached_faults.py::test_an_answer_that_is_not_the_catalogs_does_not_acknowledge_a_commit`,
`tests/test_attached_faults.py::test_a_gateway_without_a_route_does_not_acknowledge_a_drop`

**Found by** the outside review of 5eb2023.
