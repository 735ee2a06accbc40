# Classes in regular expressions are ASCII only, and some flags mean what they do in Perl

Wrong answer. Fixed.

**How it showed.** `regexp_replace(x, '[^[:print:]]', '', 'g')` deleted every accented letter. With the flag `n`, `[^;]` matched a
newline. `(?m)` and `\x41B` had Perl's meanings.

**Cause.** What was not translated was handed to the library, whose syntax only looks the same.

**Fix.** Every named class, `\w` and `\s` are spelled as PostgreSQL has them in a UTF-8 locale. Flags, in an argument or at the
pattern's start, are read in turn by one function. Numeric escapes are decoded here.

**Test.** `crates/sql/tests/logic/text.slt`

**Found by** the outside review of 5eb2023.
