# Functions of other dialects have PostgreSQL's edge cases

Wrong answer. Fixed.

**How it showed.** `element_at(a, -1)` was null, where Trino and Spark give the last element.

**Cause.** A borrowed name was only another spelling of the nearest thing in PostgreSQL, here the subscript. The kernels of `a[i]`, `a[i:j]` and `@>` also have the names of DuckDB's and DataFusion's functions, and could be called by them.

**Fix.** We compared 251 calls of the borrowed functions with DuckDB 2.0.1, on negative, zero, out-of-range, empty and null arguments. `element_at`, `array_element` and `array_slice` now count from the end.
`array_has_all` passes over nulls, `datepart` gives whole seconds, `signum` keeps a NaN, and `approx_distinct()` no longer counts rows.

**Differences that were kept.**

| Call | Here | DuckDB | Why |
|---|---|---|---|
| `date_diff('week', Sunday, Monday)` | 1 | 0 | It counts boundaries for every other unit, and the manual promises that |
| `arg_max` whose best row has a null | null | the next best | It is also `max_by`, and the manual says so |
| `element_at` of a map | the value | a list | Trino's and Spark's meaning |
| `TRY_CAST('1.5' AS int)`, and to `varchar(2)` | null, and cut | 2, and whole | It gives what our `CAST` gives, or null |
| `datetrunc`, `sha256` | PostgreSQL's types | others | The value is the same |
| A negative quantile, `date_diff('dow', ..)`, `contains` of a list | an error | an answer | An error misleads nobody |

**Test.** The end of `crates/sql/tests/logic/extensions.slt`

**Found by** a review of a7173281.
