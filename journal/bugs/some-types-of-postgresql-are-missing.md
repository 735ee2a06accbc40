# A few values have a neighbouring type, and so another text

Wrong answer. Open.

**How it showed.** `current_time` has no offset. `to_char(now(), 'TZ')` says `UTC` in the zone `GMT`, and `-03` in `UTC+3`. An interval of
over 292 years of hours shows them as days. The `sum` of a `real` has the digits of a double. A cast to `name` does not cut to 63 bytes.
`(SELECT NULL)` is not `text`, so a `char` beside it keeps its padding. Before 1970, some zones have the rules of a neighbour, as Oslo has Berlin's.

**Cause.** Arrow has no time with a zone. It labels a fixed zone by its offset alone, and counts an interval's time in nanoseconds.
PostgreSQL's `sum` of a `real` depends on the order of the rows, and ours is exact. Names here may have 255 bytes.
The library of time zones merges those that agree since 1970, and Debian's PostgreSQL does not.

**Fix.** None was made. An error would refuse everyday statements:
`SELECT current_time`, a sum of many durations, or a tool's question about a table with a long name.

**Test.** `tests/known_issues/test_text.py`
