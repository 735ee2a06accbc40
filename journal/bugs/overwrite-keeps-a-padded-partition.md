# `INSERT OVERWRITE` keeps a partition that another tool has padded

Wrong answer (t2d). Fixed.

**How it showed.** In a table partitioned by a `char(3)`, new rows for `'DE'` did not replace PyIceberg's rows for `'DE '`.

**Cause.** Partitions were compared by their bytes.

**Fix.** Identity partitions are compared as queries read them. Under `bucket` or `truncate`, the other spelling may lie in another
partition, beside rows that must stay, and an overwrite only drops whole files. Respelling those rows unasked would bring back
[the missed deletes](rewrite-respells-another-tool-s-text.md). So there the statement looks for such values, and if it finds one it is
refused with the `UPDATE` that respells them.

**Cost.** An overwrite of a table that is partitioned by a `bucket` or `truncate` of such a column reads that column.

**Test.** The two tests of overwrites in `tests/test_foreign_text.py`

**Found by** the outside test of attached catalogs at ff99bbb2.
