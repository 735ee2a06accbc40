# Crossdock's own clients can miss that the coordinator's machine is gone

Hang. Fixed.

**How it showed.** The shell got no error for a statement that it sent just after the loss, nor did a load in the middle of an upload
through the coordinator.

**Cause.** Keep-alives stop while anything is unacknowledged. The load did notice, but then waited for its converter, which waited for the
stuck connection to read on.

**Fix.** The shell's socket has a user timeout of 40 s. The load closes the converter's pipe, and its commit ends in doubt if its lease
breaks.

**Cost.** The shell also gives up if a paused coordinator takes none of a very large statement for 40 s.

**Test.** `tests/test_partial_faults.py::test_our_clients_notice_a_coordinator_whose_machine_went_while_they_were_sending`

**Found by** the outside review of 5eb2023.
