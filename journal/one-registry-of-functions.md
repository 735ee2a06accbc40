# One registry of functions

## The problem

A call was typed in one of three ways: by a case in the binder, by a kernel's own list of types, or by DataFusion's coercion. The last
chose types by rules that are not PostgreSQL's, and its errors showed Rust's names for them. It made `power` and `sqrt` of a `numeric` into doubles, so
an amount of money came back with an error in its seventeenth digit.

## The choice

Each function lists its overloads in `crates/expression/src/functions`: the kinds of its parameters, its result, and its kernel. One routine
in `signature.rs` chooses among them, and one error names the argument types in SQL's words. A kernel borrowed from DataFusion gets a
signature of ours. Its crates of aggregate and window functions were used only for signatures, and are no longer built.

## Powers of decimals

| Option | Result |
|---|---|
| Compute a double, and cast it back | 15 good digits of up to 38. `power(1.1, 2)` is right only by luck |
| PostgreSQL's algorithm, in base 10,000 | Its scale depends on each value, and a column here has one |
| Binary fixed point with 256 bits after the point, rounded once | Chosen. Any result that a decimal can hold is exact |

It is slow. On 75,000 rows and a busy machine, `sqrt` took 0.29 s, `ln` 1.54 s and `power(x, 2)` 2.87 s. So a whole exponent up to 32 is now
multiplied out. A cast to `double precision` gets the fast functions.

## Small quotients

With one scale for a column, a tiny quotient can round to zero, where PostgreSQL adds digits. To give every quotient more digits after the point would take
them from before it, and overflow everyday sums. So the scale grows only when a constant operand shows the need, and a quotient or a product
that would round to zero is an error that suggests a cast.
