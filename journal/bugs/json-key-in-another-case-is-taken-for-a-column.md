# A JSON key in another case is taken for a column that the file has too

Wrong answer (h2h). Fixed.

**How it showed.** After a sample with only `e`, `SELECT e` gave 456 for `{"E":456}`. Within the sample it gave null.

**Cause.** Another case counts only if a file lacks the name, but the reader asked that of each object.

**Fix.** The reader remembers each key's spelling, at every depth. A reader of a later part of a file first reads the sampled start. If the name itself comes after another case was taken for it, the query fails.
That rule was first tried for declared columns too, and refused untidy files that had been read rightly. They take either spelling, as a load does, [in each object](declared-json-depends-on-the-cut.md).

**Cost.** Each later part of a JSON file reads 512 kB more. A key that the file's start lacks in any case can still be judged differently by two parts.

**Test.** `tests/test_beyond_the_sample.py`

**Found by** the outside test of files at b27f5502.
