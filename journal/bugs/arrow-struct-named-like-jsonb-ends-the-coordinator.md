# An Arrow struct whose one member is called `$jsonb` ends the coordinator

Crash. Fixed.

**How it showed.** Any user could end the coordinator with a stack overflow, by sending such a struct as a parameter or in an ingestion.

**Cause.** That is how a query holds `jsonb`, but with another of Arrow's string types. A cast to `jsonb` first cast its operand to the
engine's own spelling of the operand's type, which here was `jsonb` again.

**Fix.** Such a struct's member is read as the text of the type that it names, and checked.

**Test.** `tests/test_stored_values.py::test_a_struct_that_is_spelled_like_jsonb_is_checked_as_jsonb`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
