# A change outside the cluster whose answer was lost ends in a plain error, and has happened

Broken promise. Fixed.

**How it showed.** So it was with `DROP TABLE`, `CREATE SCHEMA` and `CREATE TABLE` in another catalog, and with an export that
replaced a file.

**Cause.** Only an insert looked again.

**Fix.** Each looks afterwards, and says that the change may have been saved if it cannot tell.

**Cost.** Two more requests for each such statement.

A drop looks after a refusal too, which may be the answer to a second copy of the request.

**Test.** `tests/test_attached_faults.py::test_a_drop_whose_second_copy_is_turned_away_does_not_end_in_a_plain_error`,
`tests/test_attached_faults.py::test_a_change_whose_answer_was_lost_does_not_end_in_a_plain_error`,
`tests/test_exports.py::test_an_export_that_replaced_a_file_does_not_end_in_a_plain_error`

**Found by** the outside review of 5eb2023.
