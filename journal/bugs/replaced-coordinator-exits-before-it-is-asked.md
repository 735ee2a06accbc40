# Writes wait for a replaced coordinator that has found out and exited

Broken promise. Fixed.

**How it showed.** A healthy coordinator was replaced just as half of the workers were killed. The successor's writes waited for 2 minutes,
and failed with 58030: "the coordinator may not know that it has been replaced".

**Cause.** It did know. It had read the new root 50 ms before the successor began to call, and had exited. A refused call proves nothing,
and half of the workers are too few to fence it.

**Fix.** A coordinator that has been replaced gives up its quorum, as in an orderly stop, and then writes its term's id to
`catalog/resignation.json`. A successor that waits reads that. A term never begins again, so an old or restored copy of the file is still true.

A call to the successor would be lost while that is still taking over. Staying to answer would need a guess at how long that takes.

**Cost.** One more write at the exit, for up to 2 s beside that of the audit trail. Four more reads a second while a successor waits.
The file names only one coordinator. If two resign between two reads, one must be fenced as after a crash.

**Wrong guess.** That the new rules for witnesses had caused it. The run was made before them.

**Test.** `tests/test_replaced_coordinator.py::test_a_successor_takes_writes_without_half_of_the_workers_once_the_old_one_has_found_out_by_itself`.

**Found by** `tests/test_promises.py::test_no_fault_breaks_a_promise`.
