# A tag whose name is a number is taken for a version's number

Wrong answer. Fixed.

**How it showed.** `FOR VERSION AS OF '1'` gave the first version, and not the one tagged `1`.

**Cause.** The text was parsed as a number, quoted or not.

**Fix.** A quoted name is a branch or a tag first.

**Test.** `tests/test_attached_faults.py::test_a_tag_is_found_in_any_format_version_and_whatever_its_name`

**Found by** the outside review of 5eb2023.
