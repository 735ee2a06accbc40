# The test of a lost machine can pause the survivors long enough to lose them too

Broken promise. Fixed.

**How it showed.** On a very busy machine, both cases of the test saw 7 or 8 recomputations where it expects none. The answers were right.

**Cause.** Inferred, since that run's logs were lost. The test pauses all workers, and resumed the survivors only after it had reaped the victims and wiped their disks.
A delay of 1.2 s there gives the same counts, in earlier builds too: a holder that is silent for so long is given up, so both copies are gone.

**Fix.** The victims get their signal, the survivors go on, and only then are the disks wiped. The faults and the assertions are the same.

**Test.** `tests/test_exchange.py::test_losing_a_machine_of_several_workers_recomputes_nothing_and_uploads_what_has_one_copy`

**Found by** a run of all the tests.
