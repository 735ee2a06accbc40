# A load that was saved fails if it cannot print

Lost data. Fixed.

**How it showed.** With standard output on a full disk it exited with 101, and a retry loaded the rows twice.

**Cause.** `println!` panics.

**Fix.** Lines that a command can do without are printed by `process::say`, which does not.

The shell panicked in the same way, after a commit, if it could not print a warning.

**Test.** `tests/test_loading.py::test_a_load_that_was_saved_succeeds_even_if_it_cannot_say_so`,
`tests/test_shell.py::test_a_script_runs_to_its_end_even_if_it_cannot_show_a_warning`

**Found by** the outside review of 5eb2023.
