# Cliffs

**Decision.** What an argument compiles to is remembered for many values. A pattern decides once whether PostgreSQL's rules can
change its captures. Nothing is made canonical that nobody reads.

Figures are CPU seconds, measured as in [Grouping once](grouping-once.md).

| Cliff | Change | Before | After | DuckDB |
|---|---|--:|--:|--:|
| `link ~ rule`, with four rules in a column, on 200,000 rows | A map of up to 1,024 values and 4 MiB, in place of the last value. A thread keeps its patterns between batches | 26 | 0.05 | 1.9 |
| `AT TIME ZONE` a column | The same map, which formats use too | 5.3 | 0.67 | 1.7 |
| A capture after an optional part | No dissection if each part has one choice, and a backtracker for patterns that repeat only single characters | 17 | 2.2 | 16 |
| `min(paid / price)` | Extremes compare integers, not digits | 2.9 | 1.5 | 0.48, in floats |
| `detail::jsonb ? 'gift'` | Keys are found in the pass that validates | 5.8 | 1.5 | 0.90 |
| A path three deep in `detail::jsonb` | Only the leaf is made canonical | 4.1 | 2.4 | 1.1 |
| One row from a folder with 800 columns | A footer's fields are indexed | 0.50 | 0.22 | 0.18 |
| `round(x::numeric, -1)` | No big integers for places before the point | 5.3 | 1.9 | 0.67, in fixed digits |

The backtracker gets steps in proportion to its text. If they run out, the library does that search, so no pattern takes longer than it did by more than a constant.
Random patterns compare it with the library, and the shortcut with the dissection.

## Looking for more

We wrote 30 queries of kinds that no benchmark has: sessions, cohorts, pivots, histograms, cleaning text, set operations and ordered lists.
Two took over seven times DuckDB's CPU: the rounding above, and `string_agg(DISTINCT ...)`. Of the others, 11 took less than DuckDB, and the worst
took twice as much: a distinct count of rows such as `(shop, day)`.

## Not built

A folder's statistics are still gathered for each query. Keys of quotients are still digits. `dense_rank() <= 3` gets no [shortlist](first-rows-of-each-group.md).
