# The README's first command does not start

Broken promise. Fixed.

**How it showed.** On a fresh clone, `cargo run --release -- demo` said that it could not determine which binary to run. So did `up`.

**Cause.** The fuzzer of the decoders added a second program to the workspace. The tests start the built program by its path, so none noticed.

**Fix.** The command line's crate names its program as the default.

**Test.** `tests/test_local_cluster.py::test_cargo_run_knows_which_program_to_start`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
