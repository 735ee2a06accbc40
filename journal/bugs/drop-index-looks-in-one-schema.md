# `DROP INDEX IF EXISTS` succeeds and keeps an index that is later on the search path

Broken promise. Fixed.

**How it showed.** The index stayed listed, and creating it again failed. So with the index of a temporary table.

**Cause.** The name was looked up as a table's. No table has it, so it was given the path's first schema.

**Fix.** The temporary schema and each schema of the path are searched for the index.

**Test.** `tests/test_transactions.py::test_an_index_is_found_anywhere_on_the_search_path`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
