# JSON lines with many different keys restart a worker

Broken promise. Fixed.

**How it showed.** Short lines with 1,500 keys among them restarted a worker of 512 MiB.

**Cause.** A batch was sized and reserved by its text, but every object takes room for every member of its struct.

**Fix.** Batches also end by their number of leaves, counting the objects in lists, and those are reserved before they are
decoded.

**Test.** `tests/test_wide_and_uneven.py::test_json_lines_with_many_different_keys_can_be_read`.

**Found by** the outside review of 5eb2023.
