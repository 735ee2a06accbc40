# Fractions with more digits than a double keeps are rounded

Lost data. Fixed.

**How it showed.** `99999999999999.99` in a CSV file became `.98`, in a load and in place.

**Cause.** Inference counted only the digits before the point.

**Fix.** A column is of doubles only if each number is how some double is printed. So 17 digits of a double still are one. A
time finer than a microsecond makes its column text too.

**Test.** `tests/test_loading_values.py::test_an_amount_that_is_too_long_for_a_double_keeps_its_cents`

**Found by** the outside review of 5eb2023.
