# `OVERLAPS` reads a quoted start as an interval

Broken promise. Fixed.

**How it showed.** `('2024-01-01', interval '1 day') OVERLAPS (..)` failed with "invalid input syntax for type interval".

**Cause.** The length was added to the start before that had a type, so it took the length's.

**Fix.** It first takes the type of the other period, or else is a `timestamptz`.

**Test.** `tests/expressions.txt`

**Found by** a developer, comparing with PostgreSQL.
