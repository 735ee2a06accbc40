# Partial aggregates take unchecked statistics as proof

Wrong answer (ru3). Fixed.

**How it showed.** Over Parquet with a false upper bound, a sum without a filter reused the sum with one, and the reverse.
`max(x)` and `ORDER BY x DESC LIMIT 2` missed the greatest value, also without a filter.

**Cause.** Each user of bounds had to ask separately whether they were checked. `proven_by_footer` did not, so the filter was left
out of the kept aggregate's key. Nor did `top.rs`.

**Fix.** The first fix made `proven_by_footer` ask. Now `Bounds` has a flag for each container, which whoever makes them must set.
`Outcomes::is_always_true` is false wherever an unchecked bound was consulted, and its callers ask nothing else.

It was not enough to find a top-N's last value by checked bounds only. In a folder with an export of ours and a file of another
program, a sound last value still skipped the other file by its false bound. So that value is no longer added to the scan's filter,
but is compared with checked bounds alone.

An outline has the flags after its old contents, under the same checksum. A new format number would have made the comparison of
copies take every old outline for damaged. One without flags is made again.

**Cost.** Over other programs' files, top-N queries, `min` and `max` read every row group that their filter leaves, and queries with
different filters share fewer partial aggregates. The values of folders and of identity partitions that a file leaves out still count
as checked. Each table's manifests are read once more after the upgrade. None of this was measured.

**Tests.** `tests/test_reuse.py::test_unchecked_statistics_prove_nothing_for_partial_aggregates`, `tests/test_unchecked_bounds.py`

**Found by** the outside test of reuse at a3f88f76.
