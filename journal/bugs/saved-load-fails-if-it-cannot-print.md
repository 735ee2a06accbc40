# A load that was saved fails if it cannot print

Lost data. Fixed.

**How it showed.** With standard output on a full disk it exited with 101, and a retry loaded the rows twice.

**Cause.** `println!` panics.

**Fix.** Lines that a command can do without are printed by `process::say`, which does not.

**Test.** `tests/test_loading.py::test_a_load_that_was_saved_succeeds_even_if_it_cannot_say_so`
