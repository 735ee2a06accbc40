# `IGNORE NULLS` is dropped when the last argument ends in a call

Wrong answer. Fixed.

**How it showed.** `last_value(nullif(level, 0) IGNORE NULLS) OVER (..)` filled no gap.

**Cause.** The parser gave the words to the inner call, and a scalar call ignored them.

**Fix.** After a closing bracket they are read only if `OVER` follows. Every call that does not obey them refuses them.

**Test.** `crates/sql/tests/logic/extensions.slt`

**Found by** the outside review of 5eb2023.
