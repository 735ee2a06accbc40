# A full queue failed jobs for good

Needless failure. Fixed.

**How it showed.** With more jobs than `--max-queries`, all were accepted, and the later ones ended as `failed` with 53300 after 8 s.

**Cause.** A job's query was refused like a client's, and a job is tried five times.

**Fix.** A job's query waits for a place, and shows as `queued`. More tries would have filled the history and the trail with refusals, and could not tell a full queue from a plan that never fits.

**Left.** A waiting job holds its plan. Jobs whose plans do not fit into their user's part of `--client-memory` still fail after five tries.

**Cost.** Waiting jobs look for a place once a second, in no order. Those that see the same free place all get in, so the queue can pass its limit.

**Test.** `tests/test_jobs.py::test_a_job_waits_for_a_place_in_a_full_queue`

**Found by** following a lead in our list of open bugs.
