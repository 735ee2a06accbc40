# Grouping turns a month into 30 days, and -0 into 0

Wrong answer. Fixed.

**How it showed.** `array_agg(DISTINCT age(b, a))` gave `420 days` for `1 year 2 mons`. So did `DISTINCT` and `UNION` over arrays
and rows, and `median(..) OVER ()`.

**Cause.** The normalised key was given back as the value, except for a plain interval.

**Fix.** A group keeps its first value of every key whose type has variants, which is equal values that a function can tell apart.
Aggregates that collect rows keep the key beside the value.

**Cost.** Memory for a second copy of such keys, floats among them.

**Test.** `crates/sql/tests/logic/variants.slt`

**Found by** the outside review of 5eb2023.
