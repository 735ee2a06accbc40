# The space that is given with a delimiter is ignored

Wrong answer (m2f). Fixed.

**How it showed.** With `delimiter => ', '`, values kept their leading space if one early line, such as the header, had none.

**Cause.** The option only allowed the reader to detect padding.

**Fix.** It now decides. Queries with `guess_layout` still guess.

**Cost.** None.

**Test.** `test_a_delimiter_that_is_given_with_its_space_is_obeyed_though_a_line_lacks_it` in `tests/test_reading_back.py`

**Found by** the outside test of clients and connectors.
