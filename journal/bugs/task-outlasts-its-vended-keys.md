# A task that outlasts its vended keys never finishes

Broken promise (t2b). Fixed.

**How it showed.** An `INSERT` with one task of 9 s, under keys of 4 s, started over until it timed out.

**Cause.** Keys travelled only with the plan, when a task was sent.

**Fix.** Vended keys belong to a series. In answer to a heartbeat, the coordinator sends a worker the renewed keys of the stages that
it is running, and each request is signed with the latest keys of its series. Replacing the grant in the worker's plan would not have
been enough, since an upload in parts keeps the client that it began with.

The tests then showed that a query also failed if keys expired while one of the coordinator's own requests was on its way. A refused
request is now sent once more, with the latest keys.

**Cost.** One new message from the coordinator to workers, and one more request after a refusal.

**Test.** `tests/test_vended_keys.py::test_an_upload_outlasts_the_keys_that_it_began_with`

**Found by** the outside test of attached catalogs at ff99bbb2.
