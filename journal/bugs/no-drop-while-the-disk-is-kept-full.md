# No table can be dropped while another program keeps the disk full

Broken promise. Fixed.

**How it showed.** After one failed write on a full disk, a growing log took the room that was held back for the catalog, and `DROP
TABLE` failed with 53100.

**Cause.** The ballast was given up whole, at the first need.

**Fix.** It gives up only what one object needs, which is allocated at once, and takes back what the replaced object frees.

**Test.** `tests/test_store_faults.py::test_a_table_can_be_dropped_while_another_program_keeps_the_disk_full`

**Found by** the outside review of 5eb2023.
