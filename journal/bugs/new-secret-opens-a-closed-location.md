# A new cluster secret opens a closed location

Security hole. Fixed.

**How it showed.** After a change of the secret, the operator created a wide location again. Every reader could then read a folder inside it that was for administrators.

**Cause.** A location's URL and flags are encrypted with its keys, and one that could not be decrypted was passed over.

**Fix.** While any location cannot be decrypted, only administrators may use locations. `system.connections` lists its name, and each change of a connection warns of it.

**Cost.** After a change of the secret, every location must be replaced or dropped before the others work again.

**Test.** `tests/test_files.py::test_a_closed_location_stays_closed_under_a_new_secret`

**Found by** a tester of the operator's tools.
