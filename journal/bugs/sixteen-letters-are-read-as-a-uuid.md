# A text of 16 letters beside a file of UUIDs is read as a made-up UUID

Wrong answer. Fixed.

**How it showed.** `unknown-customer` came back as `756e6b6e-6f77-6e2d-6375-73746f6d6572`.

**Cause.** [Text is accepted beside a file that marks its UUIDs](uuid-in-parquet-is-read-as-bytes.md), and every value of 16 bytes was taken for a UUID's own.

**Fix.** In a file in place, every string of such a column is parsed. Inside a struct, a list or a map, which the first fix missed, text is refused.

**Test.** `tests/test_loading_values.py::test_a_text_of_sixteen_letters_beside_a_file_of_uuids_is_not_taken_for_one`

**Found by** a tester of an earlier fix.
