# After `ALTER USER admin PASSWORD`, `up` never starts again

Broken promise. Fixed.

**How it showed.** It waited a minute, reported a wrong password, and killed the nodes.

**Cause.** It logged in with the generated password to count its workers.

**Fix.** If that password is refused it waits for `/ready`, and prints its addresses without one. `sql` and `load` then take the
password from the environment.

**Test.** `tests/test_local_cluster.py::test_up_starts_again_after_admin_has_a_new_password`

**Found by** the outside review of 5eb2023.
