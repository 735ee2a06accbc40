# Reading JSON in one pass

Four paths of `body::json` took 4 µs a row, four times ClickHouse's CPU. The text was validated, and then scanned again for each member. A cast to `jsonb`
also rewrote the whole value, allocating for every key and number, and `jsonb_array_elements` validated and rewrote each element once more.

## Options

- **A binary `jsonb`** would make look-ups cheap, but tables hold text, so every query would pay to build it.
- **A SIMD library** was not tried. `simd-json` builds a tape of a copy and gives no member's own text, which `json` must keep. PostgreSQL also wants the last
  of equal keys and an error for any fault after it, so no reader may stop early.
- **One scanner that validates and reports members** was chosen. It accepts only ordinary JSON. Anything that could be an error, such as `\u0000`, a long exponent or
  deep nesting, sends that row through the real cast, so the errors have one source.

The compiler gathers the constant keys that are taken from one value into one call, and folds the cast from text into it. For `jsonb`, only the members that
were found are rewritten. A filter and the operator above it are separate programs, so `optimize/json_members` finds the members of both before the filter.

## Results

CPU seconds for 3 million documents:

| | Before | One pass in each operator | And shared with the filter | DuckDB | ClickHouse |
|---|--:|--:|--:|--:|--:|
| A filter on one path, and three more paths | 12.2 | 4.9 | 3.2 | 6.6 | 3.0 |
| The elements of an array of objects, as `jsonb` | 24.9 | 4.7 | | 4.6 | 2.9 |

A pass costs about 2.5 ns a byte. Operators that need a whole `jsonb` value, such as `?`, `@>` and `jsonb_set`, still rewrite all of a text that is cast for them.
