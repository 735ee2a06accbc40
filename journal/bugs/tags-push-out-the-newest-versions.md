# Each tag on an old version makes one of the newest expire

Lost data. Fixed.

**How it showed.** With `keep_versions = 150`, `keep_seconds = 0` and tags on 30 early versions, only the newest 120 were left at version 262 (tb5).

**Cause.** A segment of the archive expires when enough versions stay without it. Every snapshot in the metadata file counted among those, but a tagged one stays in that file however old it is.
Once its tag is removed it moves to a late segment, where it counted too.

**Fix.** A segment records its greatest sequence number. A snapshot counts, in the file or in a later segment, only if it is newer than all that was archived before it.
To leave out just the tagged ones would miss removed tags.

**Cost.** Two optional numbers for each segment. An earlier build's segments have none, so such a table keeps up to about two segments more until those expire.
A version whose tag was removed, and which an earlier build then archived, still counts. So do old tags in Iceberg's format version 1, which has no sequence numbers.

**Test.** `tests/test_expiry.py::test_tags_on_old_versions_do_not_push_out_the_newest`

**Found by** the outside test of tables at a3f88f76.
