# A Parquet page's zstd window is reserved only after it has been filled

Broken promise. Fixed.

**How it showed.** A file written at zstd's level 22, with one value of 125 MiB, took a worker of 256 MiB to 297.

**Cause.** The scan reserved what the decoder held after each read. One read of a long value fills the whole window, which zstd allocates past the memory ceiling.

**Fix.** Pages go through the same decoder as [text files](zstd-window-is-not-reserved.md). It reserves each frame's window before zstd sees the frame,
unless the frame is decompressed in one call, for which zstd needs none.

**Test.** `tests/test_wide_and_uneven.py::test_a_parquet_page_with_a_long_zstd_window_keeps_to_the_budget`.

**Found by** a developer, reading the code.
