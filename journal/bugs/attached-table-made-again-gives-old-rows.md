# An attached table that was dropped and made again gives the old one's rows

Wrong answer. Fixed.

**How it showed.** With the same location, queries gave the old rows, or XX001.

**Cause.** Versions were cached by the metadata's URL, which some catalogs number from 1.

**Fix.** They are cached by a hash of the metadata.

**Test.** `tests/test_attached_faults.py::test_a_table_that_was_dropped_and_made_again_is_read_anew`

**Found by** the outside review of 5eb2023.
