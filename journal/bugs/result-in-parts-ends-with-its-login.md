# A Flight result in several parts fails when its login's day ends

Broken promise. Fixed.

**How it showed.** The coordinator's clock jumped more than a day ahead while two clients read results over three connections each.
Both got 28P01 in the middle. A connection that turns a day old during such a result needs no jump. No row is wrong or missing unnoticed.

**Cause.** Each part is a request of its own, and each request checks the token's expiry against the time of day.

**Fix.** A token that is refused only for its age still fetches parts, while its user has a result under way that began before the token ended. It opens nothing else.

**Test.** `tests/clients/test_flight_parts.py::test_a_result_in_parts_outlasts_the_login_that_asked_for_it_and_nothing_else_does`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
