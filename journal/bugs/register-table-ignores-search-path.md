# `register_table` ignores `search_path`

Broken promise. Fixed.

**How it showed.** The table appeared in `public`, where its session could not find it.

**Cause.** The name was not placed as a new table's is.

**Fix.** It is now.

**Test.** `tests/test_attached_faults.py::test_a_tag_is_found_in_any_format_version_and_whatever_its_name`

**Found by** the outside review of 5eb2023.
