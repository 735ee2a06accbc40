# A column whose type was changed still rounds, or is still `jsonb`

Lost data. Fixed.

**How it showed.** After `ALTER COLUMN ... TYPE timestamp(6)` new values were still rounded to milliseconds.

**Cause.** What Iceberg has no type for is kept in a property, which the change left in place.

**Fix.** The change removes it. `uuid` to `bytea`, which changed nothing, is refused.

**Test.** `tests/test_stored_values.py::test_a_column_whose_type_is_changed_no_longer_acts_as_the_old_type`

**Found by** the outside review of 5eb2023.
