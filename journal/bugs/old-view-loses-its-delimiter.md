# An earlier build's view of CSV fails if two delimiters fit

Needless error (f2d), from the fix that [refuses such files](csv-with-two-readings.md). Fixed.

**How it showed.** After the upgrade, a view over `1,Ann,a;b` gave 22P04. So did a3f88f76's export `1,x|y`, even with declared columns that only the comma fits.

**Cause.** The upgrade did not know of the new rule, and the rule did not ask which reading makes sense.

**Fix.** The upgrade gives a stored query the delimiter that its build chose, if a sampled file would now be refused or cut otherwise.
a3f88f76 also passed over padding, which no option could say beside a delimiter. `', '` now does, and replaces the upgrade's trick of removing the option.
The reader takes the likelier delimiter if it alone fits the declared columns. A first column of numbers [proved to be no sign](house-number-decides-the-delimiter.md).
A number in any column was rejected as a sign, since it would cut `Ann|Austin,TX,78701` at its commas.

**Cost.** One delimiter does not suit all files of a3f88f76's queries, so they [now keep its rules](upgrade-judges-csv-by-a-sample.md).

**Test.** `test_stored_queries_keep_the_delimiter_that_their_build_chose` in `tests/test_old_csv.py`, and
`test_a_delimiter_inside_values_is_known_only_by_declared_columns` in `tests/test_reading_back.py`

**Found by** the outside test of dd391834.
