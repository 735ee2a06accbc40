# A length or a precision that is declared for files is ignored

Broken promise (h2g). Fixed.

**How it showed.** `columns => 'v varchar(2)'` gave `abc`, and `timestamp(0)` gave fractions.

**Cause.** The parser of `columns` dropped the modifier, since no scan enforced it.

**Fix.** It is kept, and one check serves CSV, JSON, Parquet and folders' names. A value that a table would refuse, round or cut is an error.

**Cost.** A filter on such a column of Parquet skips no row groups. An external table whose files exceed its declaration now fails.
So the upgrade drops the limits from earlier builds' queries, except that of a `char(n)`, which also pads.

**Test.** `tests/test_declared_limits.py`

**Found by** the outside test of files at b27f5502.
