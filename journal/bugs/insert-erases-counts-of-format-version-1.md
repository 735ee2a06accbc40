# An `INSERT` into a table of format version 1 erases its manifests' counts

Lost data. Fixed.

**How it showed.** Once the owner upgraded the table, our queries failed with XX001, and no engine could write to it.

**Cause.** The `iceberg` crate knew only the old names of three fields, read null for the new ones, and we saved that.

**Fix.** `manifest_list.rs` reads a list by its own schema, with either name. Counts that are missing are taken from the manifests
at the next commit, which mends harmed tables.

**Test.** `tests/test_attached_faults.py::test_an_insert_keeps_the_counts_in_a_version_1_manifest_list`,
`tests/test_iceberg_metadata.py::test_a_list_whose_counts_were_erased_is_read_and_then_mended`

**Found by** the outside review of 5eb2023.
