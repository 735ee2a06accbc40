# A length inside a struct or a map is ignored

Broken promise (k2i). Fixed for files, and open for tables.

**How it showed.** `columns => 's struct(a varchar(2))'` gave `abcdef`. A table's struct stores it too.

**Cause.** A type has one modifier, which cannot describe its members.

**Fix.** A set of files carries the inner limits by their paths, and the scan checks each part. A table would have to store them and carry them through `ALTER`, which was not tried.

**Cost.** Clients are still told that such a member is `text`.

**Test.** `test_a_declared_length_holds_inside_structs_and_maps` in `tests/test_declared_limits.py`

**Found by** the outside test of files at a7c98394.
