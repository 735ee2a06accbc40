# Rows with very many nulls restart the worker

Crash, and broken promise. Fixed.

**How it showed.** A sort, write or `MERGE` over an outer join with 1,600 text columns restarted a worker of 256 MiB, and then gave 53200.

**Cause.** A join pads rows with constants, which take no memory until they are flattened. A batch of them then takes 200 MiB. Most
operators flatten whole batches, and the two places that did cut a large batch flattened it first.

**Fix.** `flat_slices` cuts first, and flattens each slice when it is pulled. The pipeline applies it to the output of every operator
that has over 32 columns, members of structs included, so no consumer needs a rule of its own.

The first attempt changed only `bounded`, which served scans and writes. The write passed, and the sort and the `MERGE` did not.

**Cost.** Batches of wide operators are measured, and lose their encodings if they exceed 4 MiB when flat. Narrow ones are not measured.

**Test.** `tests/test_growing_batches.py::test_rows_of_very_many_nulls_restart_no_worker`.

**Found by** the outside test of memory under stress at a3f88f76.
