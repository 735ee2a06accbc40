# Exporting lists as CSV or JSON restarts a worker

Broken promise. Fixed.

**How it showed.** `COPY ... TO 'out.json'` of a thousand lists or maps that share a string of 200 kB restarted a worker of 256 MiB.

**Cause.** A large batch is cut into slices, but a slice of lists keeps the elements of all the batch's rows. Conversions to text and JSON,
and several functions, worked on all those elements for each slice.

**Fix.** Casts, calls, comparisons and the encoders first drop the elements of other rows (`trimmed`), which copies no value.

**Test.** `tests/test_wide_and_uneven.py::test_lists_and_maps_that_share_a_long_string_can_be_exported_as_text`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
