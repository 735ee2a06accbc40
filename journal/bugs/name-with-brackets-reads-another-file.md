# A file's name with brackets in it reads another file

Wrong answer. Fixed.

**How it showed.** `'report[1].csv'` read `report1.csv`, though both existed. An export takes the same URL literally.

**Cause.** Brackets are wildcards, and the usual way to escape one, `[[]`, was refused as not valid.

**Fix.** `[[]` works. A URL is refused if its brackets, taken literally, name files that they do not match, and the hint has the escaped form.
That costs a URL with brackets one or two more listings.

**Test.** `tests/test_file_values.py::test_a_name_with_brackets_is_not_taken_for_the_name_that_they_match`

**Found by** a tester of the clients.
