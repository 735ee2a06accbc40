# A local export shows a file before it is final

A leftover (h2j) and a needless error (h2i). Fixed.

**How it showed.** A coordinator that was killed while it placed an export's files left `part-….parquet#0`, which PyArrow read as data. And 17 of 583 queries of a folder
failed with XX001 while single files were exported into it.

**Cause.** `object_store` copies a local file by linking it to `NAME#0` and renaming that. Its listings hide such names, so the cleaner missed them.
The copy shared its inode with the hidden source, whose deletion moved the change time that is part of our ETag.

**Fix.** A folder's file is linked straight to its name, which is unique. Its source must stay, since a successor judges the export by it. A single file is moved:
no successor inherits an export that has begun to publish, so nothing needs its source.

**Cost.** None.

**Test.** `test_a_local_export_shows_its_files_only_as_they_will_stay` in `tests/test_exports.py` records every link and rename, since a kill hits that moment only once in 20 tries.

**Found by** the outside test of files at b27f5502.
