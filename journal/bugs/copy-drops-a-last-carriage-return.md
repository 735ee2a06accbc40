# `COPY FROM` drops a carriage return that ends a row's last value

Lost data (cl1). Fixed.

**How it showed.** `a LF b CR LF` was stored as `a` and `b`. PostgreSQL refuses it with 22P04.

**Cause.** `row_at` remembered only whether the first line ended in a lone return, so `LF` and `CR LF` counted as one ending.

**Fix.** It remembers the first line's ending, and holds every line to that.

**Cost.** Data with mixed endings is refused, as by PostgreSQL.

**Test.** `tests/test_copy_line_endings.py`. Two inputs in `tests/clients/test_copy_in.py` mixed their endings, and now
use `CR LF` throughout.

**Found by** the outside test of clients at a3f88f76.
