# The members of a loaded struct are swapped, or read as null

Lost data. Fixed.

**How it showed.** A file whose nested field ids differed from the table's loaded, and its members then had each other's
values.

**Cause.** Ids were compared only at the top level, and are followed at every depth when reading.

**Fix.** `Footer::is_data_file_of` compares them at every depth. The load encodes any other file again, by name, and the
coordinator refuses one that was not.

A file that an earlier version loaded with such ids [is read by its names](earlier-loads-stay-misread.md).

**Test.** `tests/test_loading_values.py::test_a_loaded_struct_keeps_its_members_whatever_their_field_ids`

**Found by** the outside review of 5eb2023.
