# `width_bucket` of integers differs from PostgreSQL's on an edge

Wrong answer. Fixed.

**How it showed.** `width_bucket(29, 0, 100, 100)` was 30, and is 29 in PostgreSQL 17. Its errors were 22023, and not 2201G or 22004.

**Cause.** Integers chose the overload for `numeric`. PostgreSQL prefers doubles, in which 0.29 times 100 is under 29.

**Fix.** Three integers are taken as doubles, and the errors have PostgreSQL's codes.

**Cost.** 30 was the exact answer. A cast of any of the three to `numeric` still gives it, on both systems.

**Test.** `tests/postgresql_17.txt`

**Found by** the outside test of fixes at e8ceb65e.
