# Jobs that a new password has stopped run again after a crash

Security (se1). Fixed.

**How it showed.** The coordinator died just after `ALTER USER ... PASSWORD`, and its successor ran that user's jobs to their commits.

**Cause.** The cancels were recorded after the password, and a job took on its user's present login.

**Fix.** A job and a checkpoint keep a digest of the salted verifier with which their user had logged in, and go on only under the same.

**Cost.** About 30 bytes a job. Those that a3f88f76 began have no digest, and go on as before.

**Test.** `tests/test_what_lasts.py`.

**Found by** the outside test of access at a3f88f76.
