# A `numeric` column that an earlier version made from a query still rounds

Lost data. Fixed for given digits.

**How it showed.** In a table that 5eb2023 made by `CREATE TABLE AS SELECT 0::numeric`, 19.99 was stored as 20 (kn5).

**Cause.** That version left the same metadata for `0::numeric`, which must not round, as for `0::numeric(10, 0)`, which must. That was checked on its binary.
A column without a record counted as declared. So did one that PyIceberg made from an inferred schema, or that a later build loaded from Parquet.

**Fix.** A declared scale is now always recorded, and a column without a record has the modifier `UnknownScale`. It refuses digits that reach it from a literal, a parameter,
another column or a client's rows. It rounds those of a product or a quotient, so `price * 1.1` goes on working on old tables and on Spark's. `bind/given_digits.rs` tells them apart.

One case can be proved. Builds from a7173281 on marked every computed column, so if such a build created a table without rows, its other scales count as declared.
The evidence is the first snapshot, so the next commit or expiry copies it to the table's properties.

**Cost.** A column that was declared, but has no proof of that, refuses `1.005` until `ALTER COLUMN .. TYPE` declares it again.

**What is left.** A quotient is rounded in an old column whose scale nobody declared. A product [no longer is](product-is-rounded-without-a-word.md). An empty table that an earlier build copied from a loaded one counts as declared.

**Wrong guesses.** The type does not tell the origin: `0::numeric` gave `numeric(10, 0)`, which people also declare. Nor does the statement in the audit trail, whose sources may be gone.

**Test.** `tests/test_given_digits.py::test_a_scale_of_unknown_origin_refuses_given_digits`, `tests/test_old_clusters.py::test_an_old_column_rounds_given_digits_only_if_its_scale_is_known_to_be_declared`

**Found by** the outside review of 5eb2023, and again by that of a3f88f76.

**Found later** by the outside test of fixes at e8ceb65e: an empty first snapshot also vouched for columns that PyIceberg added afterwards, and for its own tables
if our first write was empty (t4c). It now counts only in a table that was created here, for the fields of its own schema. So a column that an earlier build
added must be declared again. See `test_another_tools_scale_is_not_declared_by_an_empty_first_version`.
