# Arrow values that lie outside their own type are stored

Lost data. Fixed.

**How it showed.** A time of minus 5 microseconds was stored, and shown as plus 5. A `numeric(3, 0)` was given 12345.

**Cause.** Arrow checks the layout of its data, and not the range of its values. We trusted the type.

**Fix.** Loads, ingestion and Flight's parameters refuse a time outside the day, and a decimal with more digits than its type has.

**Test.** `tests/test_stored_values.py::test_arrow_data_that_no_column_can_hold_is_refused`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
