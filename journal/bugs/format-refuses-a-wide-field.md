# `format` refuses a field that is wider than 127

Broken promise. Fixed.

**How it showed.** `format('%200s', name)` failed with "width is out of range". PostgreSQL pads the name.

**Cause.** The memory that a call may take was reckoned at 128 bytes for each field, so a width had to fit in a byte.

**Fix.** The widths in the template are counted too.

**Test.** `crates/sql/tests/logic/text.slt`

**Found by** a developer, comparing with PostgreSQL.
