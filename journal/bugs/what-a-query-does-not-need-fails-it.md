# What a query does not need fails it

Needless failures. r12, r15 and r21 are fixed, and r16 is open.

| | How it showed | Cause | Fix |
|---|---|---|---|
| r12 | An unknown transform, or a dropped column of type `unknown`, closed a table | The `iceberg` crate parses all or nothing | Both get stand-ins before parsing. A table with such a transform is read-only |
| r15 | An archived partition failed a query of another, though columns were declared | Each sampled file had to be read | With declared columns, the sample passes over a file that the store refuses |
| r21 | 1.5 as BigQuery's `BIGNUMERIC` could not be read | Its 38 places left no digit before the point | It keeps 16 places, and each value is checked |
| r16 | A key with two slashes fails the listing | The `object_store` crate's paths cannot hold it | None. It needs our own listing and reads. The error names the key |

**Cost.** A `BIGNUMERIC` below 1 with over 16 places now needs a declared scale.

**Test.** `tests/test_unusual_files.py`. r16 has an expected failure in `tests/known_issues/test_open_files.py`.

**Found by** an earlier outside review.
