# `ALTER COLUMN .. TYPE oid` or `name` converts nothing

Wrong answer. Fixed.

**How it showed.** After the change, a column still had negative numbers, or texts of over 63 bytes. PostgreSQL converts them.

**Cause.** Such a column is a `bigint` or a `text`. Only casts knew that the two types hold less, and a change of type ran no cast.

**Fix.** The change updates the rows that the cast would change. As in PostgreSQL, a negative `integer` wraps around, and a `bigint` out of range is an error.

**Left.** The column is a `bigint` or a `text` afterwards, and is shown as one. So later rows are stored whole, where PostgreSQL would cut them.

**Cost.** The change reads the column, and needs the right to update if a value changes.

**Test.** `test_a_change_to_oid_or_name_converts_the_values` in `tests/test_declared_types.py`.

**Found by** the outside test of the core at dbe78dcf.
