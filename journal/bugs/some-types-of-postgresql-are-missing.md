# A few values have a neighbouring type, and so another text

Wrong answer. Open.

**How it showed.** `current_time` has no offset. `to_char(now(), 'TZ')` says `UTC` in the zone `GMT`, and `-03` in `UTC+3`. An interval of
over 292 years of hours shows them as days. The `sum` of a `real` has the digits of a double. A cast to `name` does not cut to 63 bytes.

**Cause.** Arrow has no time with a zone. It labels a fixed zone by its offset alone, and counts an interval's time in nanoseconds.
PostgreSQL's `sum` of a `real` depends on the order of the rows, and ours is exact. Names here may have 255 bytes.

**Fix.** None was made. Each value equals PostgreSQL's or is nearer the truth, and an error would refuse everyday statements:
`SELECT current_time`, a sum of many durations, or a tool's question about a table with a long name.

**Test.** `tests/known_issues/test_text.py`
