# Half a second's pause makes outputs count as lost, if a machine is lost at the same time

Broken promise. Fixed.

**How it showed.** On a busy machine, a test that kills one of two machines found tasks computed again in 4 runs of 10. The other machine's workers
had been paused for over half a second.

**Cause.** One replica gathers a lost producer's output from the others. It does not ask a worker that is silent, and reported the missing part as a
loss.

**Fix.** Such a report is believed only if no other holder has been silent in the last 4 s. Otherwise the upload is tried again.

**Cost.** Real damage that is found just after a silence is mended up to 4 s later.

**Test.** `crates/scheduler/tests/scheduler/scripts/upload_misses_a_silent_replica.txt`,
`tests/test_exchange.py::test_losing_a_machine_of_several_workers_recomputes_nothing_and_uploads_what_has_one_copy`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
