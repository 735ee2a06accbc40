# Declared columns read as null when a file spells them in another case

Wrong answer. Fixed.

**How it showed.** `Year int` over folders `Year=2024` was null. So were a struct's members, and `ID` where another file had
`Id`.

**Cause.** Case was ignored for one spelling of one top-level name.

**Fix.** Each file, folder, member and JSON key is matched by its exact name, and failing that in any case. Columns that
differ only in case stay apart.

**Test.** `tests/test_file_values.py::test_a_declared_column_finds_its_folders_whatever_their_case`,
`tests/test_file_values.py::test_a_declared_column_is_found_in_every_file_whatever_its_case`,
`tests/test_file_values.py::test_a_declared_member_of_a_struct_is_found_whatever_its_case`

**Found by** the outside review of 5eb2023.
