# Parameters and binary `COPY` values are not checked

Lost data. Fixed.

**How it showed.** A date BC was stored as AD, `-infinity` as a year, and an `inet` as its bytes. An array that counted from
0 was shifted. Binary `COPY` could not read a `uuid[]`.

**Cause.** A date was cut at its first space, and binary values were trusted. The elements of arrays were converted by Arrow.

**Fix.** A date is read whole. Binary values must lie in the range that their text may have, be of a known type, and count
from 1. Elements go through our own cast.

**Test.** `tests/test_stored_values.py::test_a_date_parameter_is_read_to_its_end`,
`tests/test_stored_values.py::test_a_binary_parameter_that_would_become_another_value_is_refused`,
`tests/test_stored_values.py::test_binary_copy_reads_an_array_of_uuids`

**Found by** the outside review of 5eb2023.
