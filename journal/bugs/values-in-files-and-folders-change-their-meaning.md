# Some values in files and folders change their meaning

Wrong answers (h2c to h2f). Fixed.

| | How it showed | Cause | Fix |
|---|---|---|---|
| h2c | A load stored the folder `k=3.10` as 3.1, if another file held `k` as a number | Only queries asked whether the names are labels | A load that infers its columns asks too, and refuses |
| h2d | A Parquet time of -2 hours was read as `02:00:00` | The range was checked only when storing | A scan checks other programs' times |
| h2e | Spark's interval of 3 days was the number 259200000000 | Only Arrow's plain types were searched for durations | Spark's schema and pandas' periods count too |
| h2f | `who=M%FCller` and `who=M%F6ller` were one value | Bytes that are not UTF-8 were replaced | Such a name keeps its escapes |

**Cost.** A filter on a `time` column of another program's file skips no row groups, even with `trust_statistics`.

**Test.** `tests/test_unusual_files.py`

**Found by** the outside test of files at b27f5502.

**Found later** by the outside test of this fix: `M%FCller`, which keeps its escapes, and `M%25FCller`, which decodes to the same text, were one value. Every text is the value of some valid name,
so none is free for a name that is not. The two in one query or load are now an error: `test_a_folder_that_cannot_be_decoded_is_not_merged_with_its_own_escape`.
