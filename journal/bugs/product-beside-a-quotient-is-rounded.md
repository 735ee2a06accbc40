# A product is rounded if a quotient could have been its factor

Wrong answer (j1d). Open.

**How it showed.** `balance * coalesce(rate, 1 / 3.0)` is rounded to 16 places, where `balance * rate` is refused.

**Cause.** A short exact value beside a quotient carries no mark, so its product counts as a quotient's.

**A fix was undone.** 52534fdc marked such values. It refused ordinary statements, such as a table of `qty * coalesce(fx, 1 / inverse)`, and stopped the refresh of views that a3f88f76 had made (k7d).
A fix must first give such a column the places that its exact products need.

**Test.** An expected failure in `tests/known_issues/test_open_crossings.py`.

**Found by** the outside test of the core at dbe78dcf.
