# Another program's false statistics make a filter miss rows

Wrong answer (kn14). Partly fixed.

**How it shows.** A file read in place holds 777777, and its footer says that the greatest value is 3. `WHERE x > 10` skips it.

**What is fixed.** False bounds no longer change a top-N query, `min` or `max`. See
[the page on unchecked bounds](partial-aggregates-trust-unchecked-bounds.md).

**What is left.** Filters, runtime filters of joins and the matching of delete files still go by the statistics of the writers that
[are believed](../trusting-other-programs.md).

**Why no reader that skips can be right.** Take two files that differ only in one value inside a row group's pages, within the stated
bounds in the first and outside them in the second. A reader that skips those pages sees the same bytes in both, and so gives both
the same answer. One of them is wrong. So being right means reading each filtered column in full, at least once for every file.

| Way | Why not |
|---|---|
| Never skip by unchecked statistics | It is right, and now takes one call of `Bounds::only_checked` at each place. But a query for one day of a lake would open all its files, and read the column for all its years |
| Check each file once, and remember it | The first query costs as much. We cannot write beside another party's files, so the catalog would hold an entry for every file that was ever read |
| Check a row group when a query happens to read it whole | The query that skips it is wrong until then, and gives other rows afterwards. Answers would depend on what other users have run |
| A setting that believes nothing | The default would stay as it is. A load already checks everything |

So this is a choice of cost, and not a proof that no fix exists.

**Test.** `tests/known_issues/test_false_statistics.py`, an expected failure.

**Found by** the review of the manual's known issues at a3f88f76.
