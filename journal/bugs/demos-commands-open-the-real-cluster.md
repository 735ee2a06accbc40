# The commands that `demo` prints open the real cluster

Lost data. Fixed.

**How it showed.** With `up` running too, `DROP TABLE orders` in the demo's shell dropped the user's own table. With only the demo
running, `load` filled tables that were deleted when it ended.

**Cause.** The commands guessed which local cluster was meant.

**Fix.** They mean that of `up`, and with `--demo` that of the demo, even if the environment names a server. The demo prints its
commands with that option, and with paths quoted for a shell.

**Cost.** `crossdock sql` no longer finds a demo unasked.

**Test.** `tests/test_local_cluster.py::test_a_demo_is_reached_by_the_commands_that_it_prints_and_by_no_others`

**Found by** the outside review of 5eb2023.
