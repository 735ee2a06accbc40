# The fixes of ac84a7aa lost values, and were undone

ac84a7aa fixed t6e, the rest of kn29, parts of kn58 and kn70, and other tools' appends past a column's limit. It also added the seeded test of every `ALTER` against a model.
**The outside test of that commit** found three regressions:

- f3a: an `ALTER` of an attached table gave a mapped name to another column while a file still needed it. The check saw only the final schema's names and the branches' heads.
  It must compare the mappings before and after, and look at every snapshot's files.
- f3b: PyIceberg could not append 200,000 rows to 20 `varchar(100)` columns, since the check of limits scanned them all at once within 128 MiB.
  That check also let trailing spaces pass a limit (f3d).
- f3f: `OPTIMIZE` stripped the padding of a `char(n)` in a struct. Our writer pads those, but the normalization took unpadded text for our spelling.

f3a loses values, which is worse than any of the bugs that were fixed, so the whole commit was reverted, with its tests.
Void partitions, `ALL TABLES IN SCHEMA`, expiry that waits for `COMMIT`, the rewrites of kn29 and the seeded test held under that test, and have returned as they were, one commit each.
The others returned mended: [names](renamed-columns-name-stays-taken.md), [limits](other-tools-pass-the-limits-of-columns.md) and [nested `jsonb`](nested-jsonb-of-other-tools-is-not-normalized.md).
