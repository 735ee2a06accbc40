# `jsonb` is grouped, partitioned and sorted inside arrays and rows as text

Wrong answer. Fixed.

**How it showed.** `1.0` and `1` were two groups, and `ORDER BY (doc, id)` put 10 before 9.

**Cause.** Only comparisons and sort keys of a whole `jsonb` value were given its key.

**Fix.** The key moved to the `keys` crate, whose normalisation every join, group, sort and hash uses at any depth.

**Cost.** Grouping or joining by `jsonb` computes that key for each row.

**Test.** `crates/sql/tests/logic/variants.slt`

**Found by** the outside review of 5eb2023.
