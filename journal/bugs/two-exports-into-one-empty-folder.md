# Two exports into one empty folder both succeed

Wrong answer. Fixed.

**How it showed.** The folder then held the rows of both. A folder that a console had made, as an empty object, was refused as not
empty.

**Cause.** Emptiness was checked only by a listing, which passed over the other's hidden folder.

**Fix.** An export claims its folder in the root, and lists it afterwards. Empty objects do not count. Two clusters do not see
each other's claims.

**Test.** `tests/test_exports.py::test_of_two_exports_into_one_empty_folder_only_one_succeeds`

**Found by** the outside review of 5eb2023.
