# A store with a wrong clock fails loads

Broken promise. Fixed.

**How it showed.** With two stores, and one's clock an hour off, half of all loads failed with `403 Forbidden`.

**Cause.** A load tried a signed URL on one store, and gave up when another refused its own.

**Fix.** After a 403, that file and the later ones go through the coordinator.

**Test.** `tests/test_clocks.py::test_a_load_works_while_the_clock_of_one_store_is_wrong`

**Found by** the outside review of 5eb2023.
