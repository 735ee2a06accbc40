# A well-filled store cannot be refilled onto a disk of the same size

Crash. Fixed.

**How it showed.** After an empty disk took the place of one that was 87% full, the coordinator exited for lack of room at every start. Nobody could drop a table.

**Cause.** Sixteen files were copied at once, and an upload's parts take room beside the finished file. Large files must also leave more room free than small ones, and came in any order.

**Fix.** The largest files go first, and a copy that is refused among others is tried again alone.

**Cost.** Each group of sixteen copies waits for its slowest. A start that really has no room fails 3 s later.

**Test.** `tests/test_catching_up.py::test_a_well_filled_store_is_refilled_onto_a_disk_of_the_same_size`

**Found by** a tester of the core.
