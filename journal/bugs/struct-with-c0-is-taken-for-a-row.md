# A struct whose first member is called `c0` loses its names

Wrong answer. Partly fixed.

**How it showed.** `to_json({'c0': 1, 'name': 2})` had the keys `f1` and `f2`.

**Cause.** A row value was recognised by the name of its first member.

**Fix.** All its members must be named for their places. A statement may not write a struct with just those names. Changing the
names of rows would have changed stored tables,
so a file's struct with just those names is still taken for a row.

**Test.** `crates/sql/tests/logic/extensions.slt`, and for what is left, `tests/known_issues/test_queries.py`
