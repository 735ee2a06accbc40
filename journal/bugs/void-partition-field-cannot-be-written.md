# A table with a `void` partition field cannot be written

Needless refusal (kn58). Fixed.

**How it showed.** Writes gave 0A000 once another engine had dropped a partition field in format version 1.

**Cause.** The writer had no such transform.

**Fix.** The writer gives null for `void`, and scans still do not skip by it. A void that still has its column's name is renamed in memory, since the `iceberg` crate refuses it.

**Cost.** None.

**Test.** `tests/test_attached_layouts.py`

**Found by** the outside review of known issues at a3f88f76.
