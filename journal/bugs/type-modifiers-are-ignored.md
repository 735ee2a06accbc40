# A type's modifier is ignored in arrays, qualified names and `TRY_CAST`

Wrong answer. Fixed.

**How it showed.** `::varchar(2)[]`, `::time(0)[]`, `pg_catalog.varchar(2)`, `bpchar(2)` and `TRY_CAST(.. AS timestamp(0))` cut
and rounded nothing.

**Cause.** Only the outermost, bare name of a plain cast was looked at.

**Fix.** One function applies the modifier for every cast, also to the elements of arrays. Where it cannot, as in a struct or
after `bpchar`, the cast is refused.

**Test.** `crates/sql/tests/logic/text.slt`

**Found by** the outside review of 5eb2023.
