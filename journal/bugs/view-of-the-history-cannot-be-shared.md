# A view of `system.history` cannot be shared

Broken promise. Fixed.

**How it showed.** A user who was granted an administrator's view of it was refused.

**Cause.** `system.history` is itself a view of `system.audit`, with no owner, so it read with the user's rights.

**Fix.** Whoever may read one of the system's views may read what is behind it.

**Test.** `tests/clients/test_rights.py::test_an_administrator_can_share_the_history_through_a_view`

**Found by** the outside review of 5eb2023.
