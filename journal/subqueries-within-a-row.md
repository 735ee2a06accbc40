# Subqueries over a row's own arrays

`(SELECT sum(l.quantity * l.cents) FROM unnest(b.lines) l)` took 54 times ClickHouse's time. Decorrelation treated it as any other subquery: it found
the distinct arrays, unnested them, grouped by the whole array and joined on it. On 6 million baskets that shuffled 734 MB.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Decorrelate on a row number instead of the array | It still groups and joins, and row numbers must survive retries |
| A function for each aggregate, as `list_sum` | Filters, expressions, orders and limits need lambdas as well |
| Lambdas in expressions | Every rewrite that moves or substitutes columns would have to know of bound variables |
| **A closed query inside an expression** | |

An `ElementQuery` reads only its expression's operands: the arrays, and the outer columns that it names. So to the optimiser it is a function that may fail.
The elements of a whole batch are one batch, usually a slice of the arrays' own values, and run through the ordinary kernels and accumulators.

It covers aggregates, `ARRAY(..)`, `EXISTS`, `IN`, `ANY`, `ALL` and single rows, over filters, sorts, `DISTINCT` and limits. A series, a constant array, a join
or a window inside is still decorrelated: a series may not fit in memory, and an array that many rows share is better hashed once.

A condition moves below the select lists that can fail, through sorts and `DISTINCT`, as it would over a table. At first it stopped at both,
so `SELECT DISTINCT x, 10 / (x - 1)` failed on an element that an outer `x <> 1` drops.

## Results

| | Before | After | DuckDB's list functions |
|---|--:|--:|--:|
| The baskets, CPU seconds | 34.2 | 0.74 | 1.14 |
| `sum`, ns a row | 1,771 | 25 | 88 |
| `ARRAY(SELECT v * 2 .. WHERE v > 100)` | 1,904 | 70 | 130 |
| `ARRAY(SELECT DISTINCT v .. ORDER BY v)` | 8,868 | 495 | 774 |
| `ORDER BY v DESC LIMIT 1` | 2,035 | 184 | 298 |

The figures for each row were taken later, on a busier machine and with faster scans of arrays. Those for the baskets are of this change alone.

**The cost:** what is computed for one row's elements must fit in memory together, where the join could spill. A value that every element
shares, such as a long text or another array, is copied for only as many elements at a time as fit.

## `unnest` in `FROM`

The operator measured each row by slicing its columns, and gathered elements one by one. It now measures a batch once, slices elements that lie together, and repeats
strings and structs as a dictionary. The first two took a grouping of 27 million elements from 2.59 to 1.61 CPU seconds. The dictionary showed no further gain in the one run that was made, on an overloaded machine.
