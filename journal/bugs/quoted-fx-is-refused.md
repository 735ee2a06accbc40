# A template with `fx` in quoted text is refused

Broken promise. Fixed.

**How it showed.** `to_date('fx_20240102', '"fx_"YYYYMMDD')` failed, saying that `FX` is supported only at the start.

**Cause.** The check searched the template's text, and not its tokens.

**Fix.** `FX` is a token.

**Test.** `crates/sql/tests/logic/text.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
