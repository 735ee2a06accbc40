# An error from inspecting a view's files quotes a hidden line

Security hole. Fixed.

**How it showed.** Through a view of JSON files, a reader with no right on the location was shown a whole line that did not parse, or a folder's value
that did not fit its column. So was whoever asked for a refresh. A percentile's error also quoted a hidden fraction.

**Cause.** Messages were withheld only once the query ran, but files are listed and sampled before it is planned. The search for what can fail knew
only of expressions and of text files.

**Fix.** An error from looking files up loses its message unless the client may read them. Files of every format, and a percentile whose fraction is
no constant, count as able to fail.

**Cost.** Through a view of Parquet files in place, a restricted reader now gets only the SQLSTATE of an error about a value, as with text files.

**Test.** `tests/clients/test_rights.py::test_what_is_met_while_a_views_files_are_inspected_is_not_quoted`,
`test_a_percentiles_error_quotes_no_hidden_fraction`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
