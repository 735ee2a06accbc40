# A symbolic link whose target is missing is passed over

Wrong answer. Fixed.

**How it showed.** A query of a local folder left out, without a word, the rows of files that were links to a disk that was not mounted. `crossdock load` failed.

**Cause.** `object_store` does not list such links.

**Fix.** They are listed with the other files that cannot be read, so one that the URL matches, and that is not hidden, fails the query.
A link that may stand for a folder was [fixed later](dangling-link-to-a-folder-is-passed-over.md).

**Test.** `tests/test_file_values.py::test_a_link_whose_target_is_missing_is_not_passed_over`

**Found by** a tester of the clients.
