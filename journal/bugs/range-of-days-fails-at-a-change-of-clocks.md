# `RANGE interval '7 days' PRECEDING` fails in a zone with summer time

Broken promise. Fixed.

**How it showed.** "Timestamp out of range", if one bound fell in the hour that is skipped or repeated.

**Cause.** Frames used Arrow's arithmetic and not ours.

**Fix.** They use the kernel behind `+`.

**Test.** `crates/sql/tests/logic/time_zones.slt`

**Found by** the outside review of 5eb2023.
