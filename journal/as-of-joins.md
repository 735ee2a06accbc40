# ASOF JOIN is a union and a window

## The problem

"The latest reading before each event" has no equality on time. Written with `LATERAL .. LIMIT 1` it considers every pair of rows with the same key,
and one key of the Harrowgate data holds 15% of the events.

## The options

| Option | Against |
|---|---|
| A range join, and then the best row of each group | Time in proportion to the pairs |
| A merge join of our own | A new operator that must spill, be cancelled and be divided by the planner |
| Put both sides together, sort by key and time, and carry the last right row forward in a window | Every row is as wide as both sides. One key is one task's work |

The last was built, in `crates/sql/src/sugar/as_of.rs`, and the others were not measured. It needs no change below the binder: the sort and the window already
spill, and are divided by the equal keys. `tests/test_types.py` compares it with DuckDB's on workers of 256 MiB.

## Conditions above it

A condition cannot usually pass a window, so at first `WHERE e.day = ..` left the whole left table to be read and sorted. But a left row has only nulls
to carry forward, so no other row depends on it. The optimiser now copies such a condition into the left input (`optimize/filters.rs`).
A condition on the right side's columns stays above, as it must: it would change which row is the nearest.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

- `a ASOF [LEFT] JOIN b ON a.key = b.key AND a.at >= b.at` gives each row of `a` the nearest row of `b`, with any of `>=`, `>`, `<=` and `<`.
  It is divided among workers by its equal keys, and spills. Snowflake's `MATCH_CONDITION (..)` is read too, and is always outer. `RIGHT` and `FULL` are refused.
