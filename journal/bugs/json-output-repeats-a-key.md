# The shell's JSON repeats a key, so a parser loses a column

Wrong answer. Fixed.

**How it showed.** A self-join gave `{"n":1,"n":5}`.

**Cause.** Names were used as they came.

**Fix.** A repeat gets the first number that makes it new, as in `n_2`.

**Test.** `tests/test_shell.py::test_json_output_keeps_every_column_of_one_name`

**Found by** the outside review of 5eb2023.
