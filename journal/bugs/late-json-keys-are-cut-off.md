# Keys that first appear after the sample are cut from JSON objects

Wrong answer. Fixed.

**How it showed.** The last line of a file of 630 kB had keys that the others lacked. Its struct was shown without them, `DISTINCT` merged it with others, and `CREATE TABLE AS` lost them, even with `union_by_name`.

**Cause.** Only loads looked for keys that a column has no member for. A query was taken to have named the members that it wants, though they were inferred.

**Fix.** Such a key is an error where an inferred struct is read whole, unless its value is null. So is a key of the row itself, wherever a `*` is expanded over the scan. A query that names its columns goes on working. Inferring from whole files was not tried: the coordinator would have to read them all.
At first it also refused queries that only take parts, such as `items[1].sku`, and counted a folder's column as a key. A tester found both.

Then the binder traced a `*` to the result, and missed it under a `LIMIT` and in a view, a `WITH` or a set operation. [That tracing is gone](../one-reader-of-files.md).

**Cost.** A query that has a `*`, even in a subquery, or reads a whole struct, needs `columns` for files whose objects have gained a key. Under a `LIMIT`, the error comes only if the scan gets that far.

**Test.** `tests/test_file_values.py::test_a_json_key_past_the_sample_is_not_cut_from_what_is_read_whole`, `test_a_key_of_a_json_line_past_the_sample_is_not_left_out_under_a_limit`, and the one after each

**Found by** a tester of the clients.
