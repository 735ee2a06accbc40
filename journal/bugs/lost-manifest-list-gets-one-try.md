# The manifest list of a try that lost stays for good if its one deletion fails

Broken promise. Fixed.

**How it showed.** By reading the code. An `INSERT` into an attached table sends its commit twice, and the store refuses to delete the first list.

**Cause.** The statement tried once, and only logged a failure.

**Fix.** Lists that it cannot delete go into the write's record, and are deleted with its other waste.

**Test.** `tests/test_attached_faults.py::test_a_manifest_list_that_could_not_be_deleted_at_once_is_deleted_later`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
