# An earlier table comes back after a `DROP` (k5d)

**Found by** the test of the fixes to attached catalogs at bd3c2388.

**How it showed.** The coordinator crashed with a table set aside, and another engine made one of that name. Once that was dropped, the name showed the first table's rows.

**Cause.** The record stayed while the name was taken, so the name was given back as soon as it was free.

**Fix.** Whoever finds the name taken ends the record. A drop or a rename settles the name's records first, so it does not depend on the cleaner's timing.

**Cost.** The first table keeps its temporary name, which listings and the log show. A drop makes one more request for each unsettled record of its name.

**Test.** `tests/test_attached_names.py::test_a_table_that_has_lost_its_name_does_not_follow_its_successor`.
