# `crossdock up` cannot start with a certificate in its environment

Failed start. Fixed.

**Found** by the outside test of the operator's tools at dbe78dcf (a sighting without an id). `CROSSDOCK_TLS_CERTIFICATE` was set.

**Cause.** The nodes inherited the variable, while `up` reaches them by plain URLs on loopback.

**Fix.** `up` keeps the three variables for TLS from its nodes.

**Cost.** None.

**Test.** `test_up_starts_beside_the_tls_variables_of_another_cluster` in `tests/test_local_restore.py`.
