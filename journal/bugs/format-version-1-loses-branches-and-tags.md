# Tables of format version 1 lose their branches and tags

Lost data. Fixed.

**How it showed.** Our catalog acknowledged a branch and its rows, and then had neither. Expiry did not spare a registered table's
tags.

**Cause.** The `iceberg` crate's form of version 1 has no `refs`.

**Fix.** `metadata.rs` carries them in both directions.

**Test.** `tests/test_iceberg_metadata.py::test_a_branch_of_a_table_of_format_version_1_keeps_its_rows`,
`tests/test_attached_faults.py::test_a_tag_is_found_in_any_format_version_and_whatever_its_name`

**Found by** the outside review of 5eb2023.
