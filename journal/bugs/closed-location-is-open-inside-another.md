# `administrators_only` means nothing inside a wider location

Security hole. Fixed.

**How it showed.** With `/data` open and `/data/hr` for administrators, readers read `/data/hr`, and writers overwrote it. A wildcard's
error named files in closed folders.

**Cause.** The locations that a user may not use were dropped before the longest was chosen, and a grant covered everything under its
prefix.

**Fix.** A grant lists the locations inside it that are closed to its user, or read-only for a write, and their `except` folders. Storage
compares local ones after following links. A pattern that reaches into one is refused whether or not any file there matches.

**Cost.** Tasks carry the list, so workers and coordinators must be of one version.

**Test.** `tests/test_files.py::test_the_most_specific_location_decides`

**Found by** the outside review of 5eb2023.
