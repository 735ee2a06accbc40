# Rewriting a manifest erases partition values whose field's name is not an Avro name

Lost data. Fixed.

**How it showed.** After a `DELETE`, or the ninth `INSERT`, filters on `sales region` missed most files, and deleted rows came
back.

**Cause.** Entries were decoded and encoded again by the `iceberg` crate, which matches partition fields by name and takes null
for one that it does not find.

**Fix.** `manifest_writer.rs` copies each entry's bytes under the Avro schema that they were written with. Metadata files are
treated alike: `metadata.rs` applies our change to the previous JSON, so unknown members and the order of snapshots stay.

Entries that were already erased are known by a null partition beside bounds that show values. Such a file is never skipped by that
null, and gets the position deletes of every partition. If its two bounds are equal, they give an identity partition back. If not,
and an equality delete might apply to it, the query fails with XX001. Other engines still see the null until the file is rewritten.

**Cost.** Manifests of different writers are not merged into one. A commit encodes the table's metadata twice.

**Test.** `tests/test_iceberg_metadata.py::test_what_we_do_not_mean_to_change_comes_out_as_pyiceberg_wrote_it`,
`tests/test_spark.py::test_what_we_do_not_mean_to_change_comes_out_as_spark_wrote_it`,
`tests/test_iceberg_metadata.py::test_a_delete_brings_back_no_row_that_was_deleted_in_a_partition_with_an_awkward_name`,
`tests/test_iceberg_metadata.py::test_a_file_whose_partition_was_erased_is_not_skipped_and_keeps_its_deletes`

**Found by** the outside review of 5eb2023.
