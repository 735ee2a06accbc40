# A failed `CREATE TABLE AS` drops a table that others have since filled

Lost data. Fixed.

**How it showed.** Where a catalog cannot stage, the empty table was visible. A retry with `IF NOT EXISTS` used it, and then our
drop arrived. After a crash it stayed, empty.

**Cause.** The table was created under its real name, and dropped in the background.

**Fix.** It is filled under a temporary name and renamed. The root names it first, so a successor drops it.

**Cost.** A catalog that can neither stage nor rename takes only an empty table without defaults. Other clients see the temporary
name.

**Test.** `tests/test_attached_faults.py::test_a_table_that_is_created_after_a_failed_attempt_stays`,
`tests/test_attached_faults.py::test_a_creation_that_was_cut_short_is_not_taken_for_a_finished_one`

**Found by** the outside review of 5eb2023.
