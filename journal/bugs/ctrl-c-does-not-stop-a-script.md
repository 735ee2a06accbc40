# Ctrl-C does not stop a script

Lost data. Fixed.

**How it showed.** If the signal fell on a quick statement, the script went on to its last `DELETE`, and exited with 0.

**Cause.** The flag belonged to one statement, while the handler stayed installed.

**Fix.** One flag lasts for the whole script, and is checked before each statement. A cancel is awaited, so it cannot hit a later
one. If the server does not take it within 10 s, as when it is frozen, the shell gives the connection up.

**Test.** `tests/test_shell.py::test_ctrl_c_stops_a_script_of_statements_too_quick_to_cancel`,
`test_ctrl_c_stops_a_script_whose_server_does_not_answer`

**Found by** the outside review of 5eb2023.
