# `WITH ... INSERT ... VALUES` gives the rows a common type first

Lost data. Fixed.

**How it showed.** 9007199254740993 beside a float was stored as ...992.

**Cause.** Values went to their columns one by one only if the query was nothing but `VALUES`.

**Fix.** A `WITH` clause or brackets no longer matter.

**Test.** `tests/test_stored_values.py::test_each_inserted_value_takes_its_columns_type_by_itself`

**Found by** the outside review of 5eb2023.
