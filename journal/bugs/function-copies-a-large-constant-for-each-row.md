# A function that copies a large constant for each row restarts a worker

Broken promise. Fixed.

**How it showed.** `substr(repeat('x', 160000), n)` over 20,000 rows restarted a worker of 256 MiB, and then got 53200. So did
`split_part`, `trim_array`, and `-` and `->` on a constant `jsonb`. No value had more than 200 kB.

**Cause.** For functions with no rule of their own, `functions/growth.rs` counted the strings that rows share only in columns.
It took a constant to exist once, though each row's result may be a copy of it.

**Fix.** A constant counts once for each row, unless the result has a fixed width. The batch is then halved until it fits.

**Cost.** Such calls work on smaller batches if their constant has more than about 500 bytes.

**Test.** `tests/test_wide_and_uneven.py::test_a_function_copies_a_large_constant_for_each_row`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
