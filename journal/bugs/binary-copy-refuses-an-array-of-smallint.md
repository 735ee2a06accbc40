# A binary `COPY` refuses an array of `smallint`

Broken promise. Fixed.

**How it showed.** A client that sent `int2[]` to a column that it had declared as `smallint[]` got "invalid array value".

**Cause.** The column is stored as `integer[]`, and only a single `smallint` was taken in its own binary form.

**Fix.** The array's header says which of the two it holds.

**Test.** `tests/clients/test_copy_in.py::test_an_array_of_smallint_is_taken_in_the_binary_form_of_its_declared_type`

**Found by** a tester of the clients.
