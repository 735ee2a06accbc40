# `COPY` takes a null marker that it cannot find, and a binary `numeric` that is too long

Lost data. Fixed.

**How it showed.** With `NULL '""'`, every null was stored as an empty string. With the delimiter in the marker, `COPY TO` wrote more fields than there were columns.
A binary `numeric` with more digits than its count said lost the others. PostgreSQL refuses all three.

**Cause.** The marker was not checked against the format, nor the value against its length.

**Fix.** They are errors.

**Test.** `tests/test_stored_values.py::test_copy_refuses_a_null_marker_that_it_could_not_find` and `test_a_binary_parameter_that_would_become_another_value_is_refused`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
