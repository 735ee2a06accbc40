# JDBC rounds a quotient to the scale of its description

Wrong answer. Fixed.

**How it showed.** `getObject` gave 16 places of a quotient that was sent with 20, and would give none of the digits of a tiny one.

**Cause.** Each value had a scale of its own, but the column was still described as `numeric(38, 16)`.

**Fix.** A result's column of 38 digits and 16 or more places is described as plain `numeric`, as PostgreSQL describes a quotient.

**Cost.** So is a column that was declared that way, such as `numeric(38, 18)`. The catalog still tells its precision.

**Test.** `tests/clients/test_tools.py::test_jdbc`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
