# `RESUME QUERY` draws again the random values that the client had read

Broken promise. Fixed.

**Who found it.** The outside test of the stage graph at a3f88f76 (ex2).

**How it showed.** A client read 400,000 rows of `SELECT n, random()`, and the coordinator crashed. The resumed query gave other values for up to all of them.

**Cause.** Tasks whose rows were read run again. `Run::seed_for` gave a task its old seed only once the run had sent rows, which a resumed run has not.

**Fix.** A resumed run always keeps its seeds. That alone would miss a task that finished after the last checkpoint.
So a task's first seed is now derived from one seed of the run, which every checkpoint has.

**Cost.** None. Another build reads no progress, so the values are drawn again after an upgrade.

**Test.** `test_a_resumed_query_keeps_the_random_values_that_its_client_has_seen` in tests/test_read_sets.py.
