# On S3, a late delete takes an expired file that was restored under its old name

Lost data. Fixed.

**How it showed.** The request to delete an expired file got no answer, and its repeat succeeded. The file was put back, byte for byte, and another tool added it to the table again. Then the first request arrived.

**Cause.** Names with a UUID were taken never to come back, since no writer chooses one twice. Someone who restores a file does. That was assumed both of other tools' files and of our own.

**Fix.** The root now [lists every name](late-delete-takes-a-new-file-of-the-same-name.md) of another tool's file for which a delete may be on its way, whether the sweeper or that tool asked for it.
Our own files expire far more often, and need no list: no commit may bring back a file from the folder of one of our writes unless some version still has it.

**Cost.** On S3, two more commits for each 256 of another tool's files that are deleted. Each name whose delete goes unanswered stays in the root until its table is dropped.
A file of our own that is restored must be copied to the table's `data/` folder before it is added.

**Test.** `tests/test_replaced_coordinator.py::test_a_name_is_not_used_again_while_a_delete_of_it_may_be_on_its_way` and
`tests/test_iceberg_commits.py::test_a_commit_cannot_bring_back_a_file_of_an_earlier_write_that_was_restored`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
