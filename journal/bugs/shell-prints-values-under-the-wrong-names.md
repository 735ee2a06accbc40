# The shell prints values under the wrong names if a table is replaced just then

Wrong answer. Fixed.

**How it showed.** `{"a":"b","b":"a"}`, a few times in a hundred.

**Cause.** The names and types came from preparing the statement, and the rows from running it.

**Fix.** They come from the result's own description.

**Test.** `tests/test_shell.py::test_each_value_is_under_its_own_name_while_the_table_is_replaced`

**Found by** the outside review of 5eb2023.
