# A number that cannot be held becomes another

Wrong answer. Fixed.

**How it showed.** Text, floats and JSON cast to `numeric` lost what was past 16 places, down to 0. So did `exp` and `power`. A
small quotient kept 3 digits, and `round(amount / 3 * 1e12, 6)` had wrong ones. `1e40 + 1` was a double. Doubles underflowed to 0.

**Cause.** A column has one scale, and what did not fit was rounded, whatever was left of it.

**Fix.** The last two are errors. At first so were the others, unless seven digits were left, or `optimize/small_digits.rs` found that only the first
places were read. That refused ordinary reports: `amount / sum(amount) OVER ()` could not be shown or sorted if one share was tiny.

Now each such value has two forms. The *fixed* one is a decimal of 16 places, as before. The *exact* one is computed as PostgreSQL does, with a scale
for each value, and is held as a `jsonb` number. `crates/sql/src/exact` adds it to the plan beside the fixed one, and uses it wherever the
digits can be seen: in results, text, sorts, groups, sums, roundings and most comparisons. Whichever form nothing reads is pruned.
Where a product would magnify a quotient's rounding, the fixed form is the exact one rounded once. A recursion carries only exact forms from round
to round: with fixed ones, `v * 0.1` reached 0 in 17 rounds. `round` and comparisons use the fixed form only of a value that was rounded just once.

The exact form cannot replace the other. Iceberg's and Arrow's decimals have one scale, so a stored third is 0.3333333333333333, and it must still
equal `1 / 3.0`. Refusing to store it would refuse every `CREATE TABLE AS` with an average. So tables, exports and Flight results have 16 places, and so
does a comparison with a column that may hold a stored quotient.

A fixed form that is rounded must keep five digits, or it is an error. Two other limits were tried. Seven digits refused to store or export a cent's share
of a hundred million, and "anything but zero" stored 1/3e13 with three digits. More places for such columns were considered, and are no way out. They
would refuse quotients of 10¹⁸, and a copy of the column into a plain `numeric`.

What is left is [a stored quotient's last digits](stored-quotient-differs-from-the-same-quotient.md).

One difference is deliberate. PostgreSQL rounds an average beyond 10¹⁶ to a whole number, and so gives a variance of 0.75 for 0.25. We keep the fraction.

**Cost.** Exact arithmetic is 7 to 20 times slower, which matters where it is done for every row that is read. On two million rows and a busy machine,
`sum(a / b)` went from 0.07 s to 0.9 s, `ORDER BY a / b LIMIT 5` from 0.06 s to 1.3 s, and a moving average of a plain `numeric` from 0.8 s to 10 s.
`round(a / b, 2)` and `a / b > 0.5` use the fixed form, and doubles are unaffected. A sum of plain `numeric`s in grouping sets is computed in one level.
A quotient below 10⁻¹² must be rounded before it is stored, exported or sent by Flight, or given to `unnest`, a `RANGE` frame or another function without an exact form. A number is rounded at 400 places.

**Now.** The two forms and their rules have been replaced by [a scale for each value](../a-real-numeric.md).

**Test.** `crates/sql/tests/logic/numbers.slt`, `crates/sql/tests/logic/scales.slt`, `tests/test_numbers.py`

**Found by** the outside review of 5eb2023.
