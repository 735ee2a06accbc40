# A listing that is not complete is taken for the whole folder

Wrong answer. Fixed.

**How it showed.** A service without ListObjectsV2 gave 1,000 of 1,001 files, and an error under status 200 read as an empty
folder.

**Cause.** `object_store` looks only for a continuation token.

**Fix.** The transport refuses the first, and tries again after the second.

**Test.** `tests/test_exports.py::test_a_listing_that_says_it_was_cut_short_is_not_taken_for_the_whole`,
`tests/test_exports.py::test_an_error_that_comes_with_the_status_200_is_not_an_empty_listing`

**Found by** the outside review of 5eb2023.
