# Damage that other programs' files themselves reveal gives wrong answers

Wrong answer. Fixed.

**How it showed.** A manifest list that was cut short read as an empty table. Crossed bounds hid rows. One flipped bit made a
column null, or shortened a list.

**Cause.** Each of those facts is in the files twice, and we read one copy.

**Fix.** A list is compared with its snapshot's totals, a column's name with its chunk's path, and the values of a list's
pages with their chunk's count. Crossed bounds count as unknown.

**Cost.** A footer without our checksums is walked once more.

**Test.** `tests/test_damaged_files.py::test_a_manifest_list_that_is_cut_short_is_not_a_smaller_table`,
`tests/test_damaged_files.py::test_a_least_value_above_the_greatest_hides_no_row_group`,
`tests/test_damaged_files.py::test_a_flipped_bit_in_a_columns_name_does_not_make_it_null`,
`tests/test_damaged_files.py::test_a_flipped_bit_in_a_page_header_does_not_shorten_a_list`

**Found by** the outside review of 5eb2023.
