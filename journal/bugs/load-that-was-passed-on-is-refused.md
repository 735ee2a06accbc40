# A load that begins during a handover fails with "Connection refused"

Broken promise. Open.

**How it showed.** A load was sent during a drain, held, and opened at the successor. Its next file needed a new connection to the old address, which
had closed. Nothing was saved, and the command said so.

**Cause.** The old coordinator closes its ports a second after the successor's open. A load opens connections for as long as it lasts.

**Fix.** None has been tried. The load's first answer could name the coordinator that opened it, or the old HTTP port could stay open while a load
that it passed on is.

**Test.** `tests/known_issues/test_disks.py::test_a_load_that_was_passed_on_can_go_on`
