# A sum of over 292 years of hours counts them as days

Wrong answer. Open.

**How it showed.** `interval '1 hour' * 3000000` is `125000 days`, where PostgreSQL has `3000000:00:00`. The two are equal, and have the same `epoch`.
But `extract(hour ..)` differs, and so may adding it to a `timestamptz` in a zone with summer time.

**Cause.** Arrow's interval counts nanoseconds in 64 bits, and PostgreSQL's microseconds.

**Fix.** None. An error would refuse `extract(epoch FROM sum(duration))` over a million rows of three hours, which is right today. Flight could not send PostgreSQL's value,
since Arrow has no type for it. Other clients could get it if intervals had a type of our own, in every kernel, key and borrowed function. That was not attempted.

**Test.** `tests/known_issues/test_values.py::test_a_long_sum_of_hours_stays_in_hours`
