# A key with two slashes fails every query that lists it

Needless error (r16). Fixed. The object itself still cannot be read.

**How it showed.** With `day=1//a.csv` in a folder, a query of `day=2` failed.

**Cause.** `object_store` parses every key of a page, and fails the page for an empty segment, a `.` or a control character.

**Fix.** Our transport respells such segments in the listings of folders. Patterns and filters then apply as usual, the sample leaves the file out, and reading it is an error that names it.
Dropping such keys from the listing was rejected, since their rows would be missing in silence.

**Cost.** One more pass over each page of a listing.

**Test.** `test_a_key_that_cannot_be_read_fails_only_its_own_readers` in `tests/test_unusual_files.py`. A proxy makes the keys, since SeaweedFS stores none like them.

**Found by** a review of an earlier release.
