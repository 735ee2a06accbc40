# Flight SQL accepts `set_config` and forgets it

Lost data. Fixed.

**How it showed.** After it had set the search path, `DELETE FROM t` emptied `public.t`.

**Cause.** What lasts for a session was told by the kind of statement alone.

**Fix.** A query that calls `set_config` counts too, and so is refused.

So it was, in the console too, with a table that is temporary only by its schema. After `CREATE TABLE pg_temp.t`, `DELETE FROM t` emptied `public.t`.

**Test.** `tests/clients/test_flight.py::test_a_setting_that_would_be_forgotten_is_refused`

**Found by** the outside review of 5eb2023.
