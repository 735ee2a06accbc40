# The shell splits scripts otherwise than the server

Broken promise. Fixed.

**How it showed.** Scripts with `||-- it's` or `E'\xc3\xa9'` failed, after their earlier statements had run.

**Cause.** It used a library's tokenizer, and the server its own.

**Fix.** It uses the server's.

**Test.** `tests/test_shell.py::test_a_script_is_split_as_the_server_would`

**Found by** the outside review of 5eb2023.
