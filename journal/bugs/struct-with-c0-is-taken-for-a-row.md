# A struct whose first member is called `c0` loses its names

Wrong answer. Fixed.

**How it showed.** `to_json({'c0': 1, 'name': 2})` had the keys `f1` and `f2`.

**Cause.** A row value was recognised by the name of its first member.

**Fix.** A row's members are named like `c0:f1`, as those of a table's row already were. Asking that all members be named for their
places was not enough, since files have such structs.

**Cost.** Tables and exported files have the new names. [Rows that earlier versions stored](stored-row-becomes-a-struct.md) keep the old ones.

**Test.** `tests/test_types.py::test_a_stored_struct_whose_members_are_numbered_is_not_taken_for_a_row`, and `crates/sql/tests/logic/extensions.slt`

**Found by** the outside review of 5eb2023.
