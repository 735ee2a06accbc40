# A parameter that is sent as a `uuid` is taken for text

Wrong answer. Fixed.

**How it showed.** It differed from its own literal in capitals, and `SELECT $1` gave it back as a string. `MERGE ... USING (VALUES (?))` and `id IN (SELECT ?)`
failed to match it with a `uuid` column.

**Cause.** It was decoded as text, so that it could be compared with a column of either type. Text becomes a `uuid` only where it meets one directly.

**Fix.** It is a `uuid`. A comparison of text with a constant `uuid` is allowed instead, and compares the text.

**Cost.** As in PostgreSQL, a function of text now needs a cast for such a parameter.

**Test.** `tests/clients/test_postgres_wire.py::test_a_uuid_parameter_is_a_uuid_and_can_still_be_compared_with_text`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
