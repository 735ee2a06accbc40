# Timing every function

Suites of queries call few functions, so a slow one stays hidden until a user meets it. `benchmarks/functions.py` times 476 functions, casts, aggregates and windows
on a million rows, beside DuckDB on one core. DuckDB's `statistics_propagation` is off, since it can answer `count(f(x))` without computing `f`.

At first the geometric mean of the ratios was 0.90, and 95 cases took over twice as long. After most of the changes below it was 0.61, with 43 such cases. The machine was busy,
so one case's ratio can move by half between runs. Figures are nanoseconds of CPU a row, scan included.

| Case | Before | After | Change |
|---|--:|--:|---|
| `ln` of a `numeric` | 6,865 | 186 | 128-bit fixed point with a bound on its error. Big integers decide the rows that it cannot. `log`, `exp` and `power` do the same |
| `sqrt` of a `numeric` | 590 | 64 | An integer root in 128 bits |
| `AT TIME ZONE` | 69 | 18 | A cache of the offsets of days without a change of clocks, which every zoned function uses |
| `extract(epoch ..)` in a zone | 65 | 5 | A loop for each common field, and no date where none is needed |
| `to_char` of a timestamp | 471 | 77 | Codes are resolved once, and digits written without `fmt` |
| Text to `timestamptz` | 240 | 35 | ISO text is read by fixed places |
| `float8` to text | 277 | 62 | The `ryu` crate, where the text has no exponent |
| `real` to `numeric(12, 2)` | 249 | 14 | A fused multiply-add settles ties, which text did before |
| `encode(.., 'hex')` | 177 | 27 | The `hex-simd` crate |
| `ILIKE` on accented text | 319 | 142 | Runs of ASCII are lowered together |
| `7 = ANY(array)` | 142 | 30 | One comparison of all the batch's elements |
| `covar_pop` in 200,000 groups | 320 | 193 | Three exact sums instead of five, finished in 256 bits |

[Subqueries over arrays](subqueries-within-a-row.md) and [JSON](json-in-one-pass.md) have their own entries.
**A wrong guess:** regular expressions and `ILIKE` on ASCII were expected to be slow. None took 1.4 times DuckDB's time, so they were left alone.

## What is still over twice

- **Exactness that DuckDB does not give:** powers and logarithms of `numeric` (3 to 13 times), which it computes in doubles, and `corr` and some of its kin (2 to 6), whose sums it rounds.
- **Whole `jsonb` values cast from text** (2 to 5), whose keys are sorted here.
- **Still to mend:** `string_agg` and `json_agg`, which row-encode every value; `mode`, which sorts; `to_number`, `to_char` of a number, dates to text, text to `interval`, and a few date functions.

## Lambdas and Trino's functions

138 more cases were timed in a development build, whose kernels are optimised, on a machine with a load of 50. The geometric mean of the ratios went from 0.94 to 0.80, and the cases over twice from 25 to 20.
A ratio can move by half between runs.

| Case in Trino's dialect | Ratio before | After | Change |
|---|--:|--:|---|
| `double` to `decimal(12, 2)` | 53 | 0.4 | No text, unless the number is near a half |
| `json_value` | 25 | 4.2 | A path that only descends searches the text as it is |
| `json_exists` | 18 | 4.8 | The same |
| `format('%.2f', x)` | 11 | 2.6 | No slice and cast for each row, and digits from `ryu` |
| `format('%s: %d', s, i)` | 9.9 | 1.9 | The same |
| An array to `json` | 8.4 | 1.1 | One buffer for all rows |
| `json_parse` | 7.4 | 3.7 | Plain strings are copied whole, and keys sorted without a tree |
| `double` to `varchar` | 4.3 | 1.1 | `ryu` |
| `timestamp` to `varchar` | 3.5 | 1.7 | Digits without `fmt` |
| `xxhash64` | 3.4 | 0.8 | No allocation for each row |
| `greatest` | 2.5 | 0.7 | No array for integers, decimals and plain times |

Still over twice, besides those:

| Case | Ratio | Why |
|---|--:|---|
| `max(x, n)`, `histogram` | 5 to 10 | They collect all of a group's values first, and need accumulators of their own |
| PostgreSQL's `json_value` and its kin, of text | 5 | The text becomes `jsonb` first |
| `parse_datetime` with an offset, `from_iso8601_timestamp` | 4.5 to 5 | The text is read once for the time and once for the zone |
| `array_histogram`, `md5`, a pattern with `$`, `date_diff`, two JSON calls in a row, `max_by` and `approx_percentile` in many groups | 2 to 2.5 | Not looked into |

Functions that DuckDB lacks without an extension, such as those of geohashes and H3 cells, were not timed.
