# The manifest lists of a commit's earlier tries outlast its statement

Broken promise. Fixed.

**How it showed.** A test that lists the warehouse right after such an `INSERT` failed once under load.

**Cause.** The lists were deleted in the background, and nothing recorded them, so a coordinator that stopped just then also left them for
good.

**Fix.** The statement deletes them before it ends, and waits for that for up to 10 s.

**Cost.** One more round trip for a commit that was tried again.

**Test.** `tests/test_attached_faults.py::test_a_commit_that_was_sent_again_has_deleted_its_first_manifest_list_when_it_ends`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
