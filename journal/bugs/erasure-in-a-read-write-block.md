# Erasure failed in a read-write block of a read-only session

Needless failure (h1g). Fixed.

**How it showed.** With `default_transaction_read_only = on`, `expire_versions` after `BEGIN READ WRITE` gave a warning or 25006.

**Cause.** The session that rewrites the files took the default mode, and not the block's. So did the one that changes attached views.

**Fix.** The statement's own session judges the mode. A session that works for it may always write.

**Cost.** None.

**Test.** `tests/test_expiry.py::test_erasure_follows_the_mode_of_its_block_and_not_the_default`

**Found by** the outside test of jobs and maintenance at b27f5502.
