# A page index of another type hides rows

Wrong answer. Fixed.

**How it showed.** A file that held numbers as text was skipped, where reading it would have been an error.

**Cause.** The bounds of its pages were cast to the table's type, which orders them otherwise.

**Fix.** They are used only if the stored type fits, as those of row groups are.

**Test.** `tests/test_file_values.py::test_a_page_index_of_another_type_hides_no_row`

**Found by** the outside review of 5eb2023.
