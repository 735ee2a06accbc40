# `ASOF JOIN .. USING` shows the right row's time if the two types differ

Wrong answer. Fixed.

**How it showed.** With a `date` on the left and a `timestamp` on the right, the merged column was the quote's time.

**Cause.** An inner join takes the side that needs no cast, which is right only where the two are equal.

**Fix.** An `ASOF JOIN` always takes the left.

**Test.** `crates/sql/tests/logic/extensions.slt`

**Found by** the outside review of 5eb2023.
