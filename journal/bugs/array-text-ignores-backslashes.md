# In an array's text, a backslash outside quotes does not escape

Lost data. Fixed.

**How it showed.** `{a\,b}` was stored as two elements, and `{a,,b}` was accepted.

**Cause.** Elements without quotes were cut at commas and taken as they stood.

**Fix.** One function reads both kinds of element, by PostgreSQL's rules.

**Test.** `tests/expressions.txt`

**Found by** the outside review of 5eb2023.
