# Over Flight SQL, an empty batch of parameters repeats the last ones

Lost data. Fixed.

**How it showed.** `executemany` with an empty table inserted the previous row again.

**Cause.** The handle keeps its parameters, and "no rows came" was taken for "nothing was sent".

**Fix.** A schema with columns replaces the handle's parameters, even if no row follows.

**Test.** `tests/clients/test_flight.py::test_an_empty_batch_of_parameters_does_not_repeat_the_last_ones`

**Found by** the outside review of 5eb2023.
