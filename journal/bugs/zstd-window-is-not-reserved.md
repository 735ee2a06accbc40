# Text with a long zstd window passes a worker's budget

Broken promise. Fixed.

**How it showed.** Files from `zstd --long` took a worker of 512 MiB to 800, or restarted it.

**Cause.** The scan reserved 9 MiB for any zstd stream, and such a window takes 128.

**Fix.** `datafile/src/zstd_frames.rs` reads each frame's header, and reserves the window that it states before the decoder sees it. That still left one run
at 541 MiB: zstd allocates past the ceiling, which so went on keeping freed pages while the window filled. The reader now takes a block of that size through the ceiling first.

**Test.** `tests/test_wide_and_uneven.py::test_a_zstd_file_with_a_long_window_keeps_to_the_budget`.

**Found by** the outside review of 5eb2023.
