# Our catalog acknowledges a change of the name mapping and drops it

Lost data. Fixed.

**How it showed.** PyIceberg added a second name for a column to `schema.name-mapping.default`. The property stayed as it was, and files
with that name read as null.

**Cause.** To keep old names from passing to other columns, each commit rebuilt the mapping from the previous one and the schema alone.

**Fix.** The client's names are added too, and refused if they belong to another column. No name is ever taken out.

**Test.** `tests/test_iceberg_metadata.py::test_a_name_that_another_tool_adds_to_the_mapping_finds_its_column`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
