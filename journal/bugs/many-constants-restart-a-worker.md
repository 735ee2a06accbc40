# An expression with tens of thousands of constants restarts a worker

Crash. Fixed.

**How it showed.** A quotient `IN` a list of 20,000 numbers restarted a worker of 256 MiB. An `INSERT` of 30,000 short `jsonb` values,
one megabyte of text, was refused for taking 240 MiB of the coordinator's memory.

**Cause.** Arrow's builder puts the first string of over 12 bytes in a block of 8 kB, and each constant kept its own block.
Exact quotients are compared as bytes, and a list of bytes was compared item by item, not looked up in a set.

**Fix.** A constant's buffers are cut to their size, in plans and in compiled expressions. Sets hold bytes as they do text.

**Test.** `tests/test_wide_and_uneven.py::test_tens_of_thousands_of_constants_take_no_more_than_their_size`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
