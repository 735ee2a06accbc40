# A `LIKE` pattern that ends in its escape character matches

Wrong answer. Fixed.

**How it showed.** `'a\' LIKE 'a\'` was true, where PostgreSQL gives 22025 (va3).

**Cause.** Arrow's kernel and ours took a last backslash for itself.

**Fix.** `like` looks for such patterns before it chooses a kernel. As in PostgreSQL, a row fails if its text reaches the escape and goes on, and is false otherwise.

**Test.** `tests/test_postgresql_17.py`

**Found by** the outside test of values at a3f88f76.
