# Keys that first appear after the sample are cut from JSON objects

Wrong answer. Partly fixed.

**How it showed.** The last line of a file of 630 kB had keys that the others lacked. Its struct was shown without them, `DISTINCT` merged it with others, and `CREATE TABLE AS` lost them, even with `union_by_name`.

**Cause.** Only loads looked for keys that a column has no member for. A query was taken to have named the members that it wants, though they were inferred.

**Fix.** Such a key is an error where an inferred struct is read whole, unless its value is null. With `union_by_name`, so is a key of the line itself, in a scan of all the columns. Without that option, it is an error
if a `*` brings all the columns into the statement's result. A query that names its columns goes on working. Inferring from whole files was not tried: the coordinator would have to read them all.
At first it also refused queries that only take parts, such as `items[1].sku`, and counted a folder's column as a key. A tester found both.

**Cost.** Each such object's keys are gone through twice. A query that selects `*`, reads a whole struct, or unnests a list of them, from files whose objects have gained a key needs `columns`.

**What is left.** `SELECT *` still leaves out a late key of the line in silence under a `LIMIT`, where an error would depend on how far the scan had run ahead, and in a view, a `WITH` or a set operation,
through which the columns are not traced. And the fix refuses `unnest` of a list whose objects have a late key, even if the query reads only other members. No fix for that has been tried.

**Test.** `tests/test_file_values.py::test_a_json_key_past_the_sample_is_not_cut_from_what_is_read_whole` and the one after it, and expected to fail,
`tests/known_issues/test_formats.py::test_a_key_of_a_json_line_past_the_sample_is_not_left_out_under_a_limit` and the one after it

**Found by** a tester of the clients.
