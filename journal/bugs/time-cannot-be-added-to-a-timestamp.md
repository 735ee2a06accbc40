# A time of day cannot be added to a timestamp

Broken promise. Fixed.

**How it showed.** `date_trunc('day', at) + time '09:00'` failed with "operator does not exist", and so did `time * 2`. The same comparison with PostgreSQL showed that `|/ 2.0` lacked a double's last digit.

**Cause.** PostgreSQL casts a `time` to `interval` by itself, and has `|/` only for doubles.

**Fix.** Arithmetic makes both casts. A comparison of a `time` with an `interval` still needs one to be written.

**Test.** `tests/expressions.txt`

**Found by** a developer, with a fuzzer.
