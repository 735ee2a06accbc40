# A view with `security_invoker` lends its owner's rights

Security hole. Fixed.

**How it showed.** The option was accepted, and a user read through the view what they could not read themselves.

**Cause.** The options of `CREATE VIEW` were never looked at.

**Fix.** Every option is refused but `security_barrier` and `security_invoker = false`, which describe what every view does.

**Test.** `tests/clients/test_rights.py::test_a_view_that_asks_for_its_readers_rights_is_refused`

**Found by** the outside review of 5eb2023.
