# A loaded file's false statistics make `DELETE` remove other rows

Lost data. Fixed.

**How it showed.** Polars left negative decimals out of a column's minimum. After a load, `DELETE WHERE amount > 0` deleted them too.

**Cause.** Every footer was believed, and a load copied its bounds into the manifest.

**Fix.** A load checks the statistics. Unchecked ones prove no row to pass, and those of earlier loads and of doubtful writers are not used. [The design](../trusting-other-programs.md).

**Test.** `tests/test_other_writers.py::test_a_load_does_not_keep_false_statistics`

**Found by** trying other engines' bug reports.
