# A load gives one field the name of another

Wrong answer. Fixed.

**How it showed.** With the header `a,a,a_2`, the column `a_2` held the second field.

**Cause.** A name that was made up for an empty or repeated one was compared only with the names before it.

**Fix.** It is compared with the whole header.

**Test.** `tests/test_loading_text.py::test_a_name_that_is_made_up_for_one_field_is_not_that_of_another`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
