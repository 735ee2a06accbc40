# Workers with the same `--host` count as one witness

Lost data. Fixed.

**How it showed.** Every disk but one worker's was put back. The old state was served as soon as another worker had connected, whatever `--witness-seconds` said.

**Cause.** The root listed workers by `--host`. That is the same for all on one machine, and is `0.0.0.0` in every container.

**Fix.** It lists them by host and folder, with the machine's name in place of `0.0.0.0`.

**Cost.** The root's list is longer, and a worker's registration has a new member. A worker whose folder has moved counts as absent at the next start.

**Test.** `tests/test_old_disks.py::test_one_worker_does_not_stand_in_for_another_that_was_given_its_host`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
