# The upgrade judges a3f88f76's CSV by a sample

Wrong answer (k2b) and needless errors (k2d). Fixed.

**How it showed.** A view over 299 files with commas and one with bars read the last as one column after the upgrade. Views over `fruit,2024`, `,2024` or unevenly padded rows gave 22P04.

**Cause.** a3f88f76 decided for each file. The upgrade looked for one `header` and one `delimiter` that suited 16 files, and imitated the old rules by today's.

**Fix.** The upgrade gives every such query of CSV `guess_layout`, which turns off each later rule. A look at all files was rejected: they may need different options, and more arrive later.

**Cost.** Such a view keeps a3f88f76's wrong guesses too, until it is created again. Every new rule for the layout must heed the option.

**Test.** `test_a3f88f76s_queries_read_each_file_as_it_did` in `tests/test_old_csv.py`, whose rows are those that a3f88f76 gives.

**Found by** the outside test of files at a7c98394.
