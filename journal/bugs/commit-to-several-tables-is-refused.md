# A commit to several tables through the Iceberg catalog is refused

Broken promise. Fixed.

**How it showed.** The documents said that it works.

**Cause.** The route took exactly one table.

**Fix.** All are changed by one write of the root. A creation must still stand alone.

**Test.** `tests/test_iceberg_commits.py::test_a_commit_to_several_tables_changes_all_or_none`

**Found by** the outside review of 5eb2023.
