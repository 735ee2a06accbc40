# One failed listing makes an expiry delete a live write

Lost data (k4f), a regression of 0af61960 and de686c76 that no release had. Fixed.

**How it showed.** A cluster with one store had once been restored. One `opendir` of a write's folder failed during `expire_versions`. The write's files were deleted, and the table gave XX001.

**Cause.** The store listed that folder as holding only a sign that it was unreadable. The search for [given-up writes](restore-leaves-rows-that-cannot-be-erased.md) saw no live file there, listed it again, and deleted everything.

**Fix.** Both commits are undone. Teaching the search about the sign was rejected, since it would still delete on the word of a listing.

**Cost.** h3d is open again, and so are the folders of [op5](unreadable-file-counts-as-an-outage.md).

**Test.** `tests/test_failed_listings.py`.

**Found by** the outside test of those two fixes.
