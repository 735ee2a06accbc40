# `parse_ident` makes names out of any text

Wrong answer. Fixed.

**How it showed.** `parse_ident('public.f(integer)', false)` gave `{public,f(integer)}`, where PostgreSQL gives `{public,f}`. `parse_ident('a b')`
gave two names in place of an error.

**Cause.** It was a regular expression that picked out whatever lay between dots and spaces, and ignored the second argument.

**Fix.** It is a function that reads identifiers by PostgreSQL's rules.

**Test.** `tests/expressions.txt`, under Strings.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
