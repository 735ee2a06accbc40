# A Flight result in several parts fails when its login's day ends

Broken promise. Open.

**How it showed.** The coordinator's clock jumped more than a day ahead while two clients read results over three connections each.
Both got 28P01 in the middle. A connection that turns a day old during such a result needs no jump. No row is wrong or missing unnoticed.

**Cause.** Each part is a request of its own, and each request checks the token's expiry against the time of day.

**Fix.** None has been tried. A request for a part could accept an expired token of the result's owner, if it is otherwise valid.

**Test.** `tests/known_issues/test_flight_logins.py::test_a_result_in_parts_outlasts_the_login_that_asked_for_it`.
