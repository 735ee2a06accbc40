# A prepared statement cast a changed result to its old types

Wrong answer. Fixed.

**How it showed.** After its table was replaced or widened, 1.6 came as 2, and columns came under each other's names.

**Cause.** Only the number of columns was compared with what the client had been told.

**Fix.** Names and types are compared, also with an earlier portal's description, and a difference that the parameters do not explain gives
0A000.

**Test.** `tests/clients/test_postgres_wire.py::test_a_prepared_statement_fails_rather_than_force_a_new_result_into_its_old_columns`

**Found by** the outside review of 5eb2023.
