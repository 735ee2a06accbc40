# `COPY FROM` took a last CSV row for its end marker

Lost data (j2k). Fixed.

**How it showed.** A last CSV row `\.` without a line break was dropped. In the text format, `\.a` was stored as `.a`. PostgreSQL keeps the first, and refuses the second.

**Cause.** Any line `\.` was the marker, and elsewhere `\.` was an escaped dot.

**Fix.** In CSV the marker needs its line break. In the text format, `\.` inside a line is refused. PostgreSQL 17 takes `a\.` for a row and the end,
and drops whatever follows. We refuse that too, as PostgreSQL 18 does.

**Cost.** One comparison for each byte of a field that has a backslash.

**Test.** `tests/clients/test_uploaded_values.py`

**Found by** the outside test of clients at dbe78dcf.
