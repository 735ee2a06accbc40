# Kept plans, results and lists of files go round the check of locations (ru1, ru2)

Security, and a needless failure. Fixed.

**How it showed.** A repeated query of a registered table was answered after `DROP LOCATION`. With the location there, a second user's query could fail with 42501.

**Cause.** Listing a table's files checks their location and adds its grant to the query's access. A kept result or list skipped the listing, and a kept plan brought the access of an earlier query.

**Fix.** Every run takes the access of the tables that it has pinned. A table's serial, by which results and lists are found, changes with the locations. A list that needed a grant is not kept. A digest of the locations inside the access was considered first, and dropped: it would have entered the keys of checkpoints, and a digest can recur.

**Cost.** Tables in a location are listed for each run. After any change of a location, credential or catalog, each query lists its files once more.

**Test.** `tests/test_reuse_and_locations.py`.

**Found by** the outside test of reuse at a3f88f76.
