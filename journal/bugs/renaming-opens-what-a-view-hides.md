# `ALTER` is enough to point another's view at what it hides

Security hole. Fixed.

**How it showed.** A user without `SELECT` renamed a hidden column or table to the name that a view shows. A writer moved any table into
their own schema, and so owned it.

**Cause.** Views find tables and columns by name. `ALTER` on the catalog stood in for ownership in a move.

**Fix.** Renaming a relation, and renaming or dropping a column, need `SELECT` too. Only an owner moves a relation to another schema.

**Test.** `tests/clients/test_rights.py::test_a_path_is_opened_by_its_rights_and_by_no_others`,
`test_only_its_owner_moves_a_table_to_another_schema`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
