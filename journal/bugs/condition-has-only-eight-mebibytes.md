# A condition has 8 MiB, however large the worker

Broken promise. Fixed.

**How it showed.** `WHERE cardinality(string_to_array(body, ' ')) > 5` got 53200 on one document of 600 kB. The same expression
worked in a select list.

**Cause.** A scan's filters and a join's residual were evaluated outside the task's share.

**Fix.** A row that needs more may use what is free of the share, as in a select list.

**Test.** `tests/test_wide_and_uneven.py::test_a_condition_has_as_much_memory_as_the_select_list`.

**Found by** the outside review of 5eb2023.
