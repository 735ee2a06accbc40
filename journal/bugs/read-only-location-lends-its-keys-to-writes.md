# A read-only location lends its keys to writes in an attached catalog

Security. Fixed.

**How it showed.** A catalog had no keys of its own, and its bucket lay in a location that was not `writable`. `INSERT` wrote there with the location's keys.

**Cause.** `Vendor::grants` did not know whether a table was opened for reading or writing, and always asked for a location to read.

**Fix.** It is told. A write in a read-only location is refused, and does not fall back to the node's keys.

**Cost.** Such a location must be made writable, or the catalog be given keys.

**Test.** `tests/test_attached_rights.py::test_only_a_writable_location_lends_its_keys_to_a_write`

**Found by** a reading of the code for vended keys.
