# An earlier version of a table is read with today's types

Wrong answer. Fixed.

**How it showed.** After `ALTER COLUMN .. TYPE text` of a `jsonb` or a `char(n)`, a query `FOR VERSION AS OF` an earlier version compared that column as text, and so gave other rows than before.

**Cause.** Those types are table properties, which have no history, and the `ALTER` removed them.

**Fix.** It keeps them in another property, with the last sequence number for which they hold. A read of an earlier version puts them back.

**Cost.** A property, `crossdock.past-type.<field id>.<sequence number>`, for each such change. Changes that earlier releases made left no record.

**Test.** `tests/test_stored_values.py::test_an_earlier_version_keeps_the_types_that_its_columns_had`

**Found by** a tester of the operator's tools.
