# A key with two slashes fails every query that lists it

Needless error (r16). Fixed.

**How it showed.** With `day=1//a.csv` in a folder, a query of `day=2` failed.

**Cause.** `object_store` parses every key of a page, and fails the page for an empty segment, a `.` or a control character.

**Fix.** Our transport respells such segments in the listings of folders. Patterns and filters then apply as usual, and access is checked for both spellings.
A read builds the true key segment by segment, which allows empty ones. A key with a `.` segment or a control character is left out of the sample, and fails only its own readers.
The first fix stopped at the listing, on the wrong guess that `object_store` could not name such a key.
Dropping such keys from the listing was rejected, since their rows would be missing in silence.

**Cost.** One more pass over each page of a listing.

**Test.** `test_a_key_that_cannot_be_read_fails_only_its_own_readers` and the next in `tests/test_unusual_files.py`

**Found by** an outside test before a3f88f76.
