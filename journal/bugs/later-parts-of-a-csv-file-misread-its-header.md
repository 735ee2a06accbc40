# The later parts of a large CSV file misread its header

Wrong answer. Fixed.

**How it showed.** A file of 47 MB that began with a byte order mark gave null for its first column in two thirds of its rows.
With an empty line before the header, declared columns went by name in the first part and by place in the others.

**Cause.** A later split read the header as a split of one byte. Its first read was too short to show the mark, and it ended with the first line.

**Fix.** It reads the text before it, in small windows, until it has the header, and fails if there is none. That fetches 64 KiB more for each split.

**Test.** `tests/test_files.py::test_every_part_of_a_large_csv_file_finds_the_same_header`

**Found by** a tester of an earlier fix.
