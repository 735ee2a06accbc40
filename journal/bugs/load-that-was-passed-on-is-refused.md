# A load that begins during a handover fails with "Connection refused"

Broken promise. Fixed.

**How it showed.** A load was sent during a drain, held, and opened at the successor. Its next file needed a new connection to the old address, which
had closed. Nothing was saved, and the command said so.

**Cause.** The old coordinator closes its ports a second after the successor's open. A load opens connections for as long as it lasts.

**Fix.** The HTTP port stays open, and passes requests on, while any load that it has passed on is open. The Flight port does the same for the parts of a result.
Naming the successor in the load's first answer would not help a client that can reach only one address.

**Test.** `tests/test_handover.py::test_a_load_that_was_passed_on_can_go_on`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
