# `json_agg(DISTINCT x)` sorts and compares the text of `x`

Wrong answer. Fixed.

**How it showed.** It gave `[10, 100, 9]`.

**Cause.** It is restated as `string_agg` of the text.

**Fix.** The values go along as further arguments, and those are compared.

**Test.** `crates/sql/tests/logic/variants.slt`

**Found by** the outside review of 5eb2023.
