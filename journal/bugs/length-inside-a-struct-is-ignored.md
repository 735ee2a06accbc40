# A length inside a struct or a map is ignored

Broken promise (k2i). Fixed.

**How it showed.** `columns => 's struct(a varchar(2))'` gave `abcdef`. A table's struct stored it too.

**Cause.** A type has one modifier, which cannot describe its members.

**Fix.** A set of files carries the inner limits by their paths, and the scan checks each part.
A table keeps each in the usual property, under the part's own field id, so another tool may reorder the members. Writers, loads and the check of other tools' commits apply it, and rewrites keep old values whole.

**Cost.** Clients are still told that such a member is `text`. Earlier tables recorded no such limit, and still take any value. `ALTER TABLE` cannot name the type of a struct or a map, so it cannot change one.

**Test.** `test_a_declared_length_holds_inside_structs_and_maps` in `tests/test_declared_limits.py`, `tests/test_inner_limits.py`, and the last test of `tests/test_values_past_limits.py`

**Found by** the outside test of files at a7c98394.
