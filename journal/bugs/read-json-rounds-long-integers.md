# `read_json` rounds long integers

Wrong answer. Fixed.

**How it showed.** Two different 64-bit ids became one double.

**Cause.** Arrow's inference takes any number that is no `bigint` for a double.

**Fix.** JSON lines are taken apart by the code that `jsonb` uses, and their numbers go through the same inference as CSV's.
Values of different kinds make a column of text.

**Cost.** Each line is validated and then split, which is one pass more than before.

**Test.** `tests/test_file_values.py::test_long_integers_in_json_lines_are_never_rounded`,
`tests/test_file_values.py::test_a_json_value_past_the_sample_must_be_of_the_kind_that_was_inferred`

**Found by** the outside review of 5eb2023.
