# A number that cannot be held becomes another

Wrong answer. Partly fixed.

**How it showed.** Text, floats and JSON cast to `numeric` lost what was past 16 places, down to 0. So did `exp` and `power`. A
small quotient kept 3 digits. `1e40 + 1` was a double. Doubles underflowed to 0.

**Cause.** A column has one scale, and what did not fit was rounded, whatever was left of it.

**Fix.** Each is an error. A rounded quotient or cast must keep seven significant digits, and text with more digits than a double
has must fit whole. A power must not vanish. The last digits of a quotient, of a power and of a double are still rounded to 16
places: refusing that would refuse `1 / 3.0` and `random()::numeric`, and a scale for each value is beyond Arrow's and Iceberg's
decimals.

At first these errors also stopped ordinary reports: `round(amount / sum(amount) OVER (), 4)` failed on one cent of a large total, and so did
`round(size / 1024.0 / 1024 / 1024 / 1024, 2)` on a small file. `optimize/small_digits.rs` now works out how many places of each value
can affect the answer, and lets a value be rounded if it has more.

**Cost.** A query that shows or sorts by a rounded quotient below 10⁻¹⁰ now fails, and must round it or cast an operand to `double precision`.

**Test.** `crates/sql/tests/logic/numbers.slt`, and for what is left, `tests/known_issues/test_queries.py`
