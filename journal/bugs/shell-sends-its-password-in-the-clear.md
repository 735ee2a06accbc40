# The shell sends its password to whoever asks for it in the clear

Security hole. Fixed.

**How it showed.** A server that declined TLS and asked for a plain password got it.

**Cause.** The client library speaks every way of logging in, and has no option against that.

**Fix.** Our own client speaks only SCRAM, in which the server must prove itself too. The demo and the benchmarks use it as well.

**Test.** `tests/test_shell.py::test_a_server_that_does_not_ask_by_scram_gets_neither_the_password_nor_a_statement`

**Found by** the outside review of 5eb2023.
