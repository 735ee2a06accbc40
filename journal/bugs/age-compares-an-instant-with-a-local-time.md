# `age` compares an instant with a local time

Wrong answer. Fixed.

**How it showed.** In Berlin, `age(now(), created)` of a `timestamp` ten minutes old was `1 mon -30 days -23:50:00`.

**Cause.** [The fix for a repeated hour](age-in-a-repeated-hour.md) takes the sign from the arguments as they are stored, and nothing gave them one type.

**Fix.** They get one, as those of the other functions of two timestamps do.

**Test.** `tests/test_types.py::test_an_age_is_the_same_between_moments_of_any_two_types`

**Found by** a tester of the clients.
