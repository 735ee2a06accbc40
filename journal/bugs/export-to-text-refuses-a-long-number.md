# An export to CSV or JSON refuses a number that text can hold

Needless failure, and for products a regression. Fixed.

**How it showed.** With 1.000000001 in a plain `numeric`, `COPY (SELECT v * v ...) TO 'a.csv'` failed with 22003.

**Cause.** Every export gave its columns one scale, which only Parquet needs. Since [products are no longer rounded](product-is-rounded-without-a-word.md), that refused them.

**Fix.** For a text file, a number that a table would refuse is written whole: a long product, given digits, a tiny quotient or a huge value.

**Weighed.** To write every number with its own scale is simpler. But it changes the text of exports that work, and a quotient of 20 places would then be refused by a load into a plain `numeric`.

**Cost.** A column of such a file can have several scales.

**Test.** `tests/test_given_digits.py::test_an_export_to_text_writes_whole_what_a_table_would_refuse`

**Found by** the outside test of fixes after b27f5502.
