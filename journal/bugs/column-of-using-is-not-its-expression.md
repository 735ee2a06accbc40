# A column of `USING` is not grouped with what it stands for

Wrong answer. Fixed.

**How it showed.** After `JOIN USING (id)`, `ROLLUP (id, a.id)` made `a.id` null in a set that has `id`. After a `FULL JOIN`, `id` could not be selected when grouped by `a.id, b.id`.

**Cause.** A key that repeated an item was told apart from an equal item before it, which only a position or a name should do. A full join computed its merged
column at once, which hid its sources.

**Fix.** Such a key is the first item with its value, and the merged column stays an expression.

**Test.** `crates/sql/tests/logic/grouping.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
