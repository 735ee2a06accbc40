# The text of a nested row fills the coordinator, or restarts workers

Crash. Fixed.

**How it showed.** `SELECT ROW(ROW(...('a b')))`, 34 deep, took gigabytes and could not be cancelled.

**Cause.** Each level doubles the quotes of the one inside it, and nothing measured the text before making it.

**Fix.** The quotes and escapes are counted from the values first, for one cast and for all the columns of a batch that is being sent. They
may take 4 MiB, and eight times what the values take. Beyond that the statement fails with 54001.

**Cost.** One more pass over the strings of nested values that become text.

**Test.** `tests/clients/test_hostile_input.py::test_the_text_of_a_nested_row_is_bounded`

**Found by** the outside review of 5eb2023.
