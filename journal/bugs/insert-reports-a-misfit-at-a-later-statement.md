# An `INSERT` of a value that does not fit succeeds, and a later statement fails

Lost rows. Fixed.

**How it showed.** A program gave each row a savepoint, to skip bad ones. A text too long for its `varchar(n)` got `INSERT 0 1`, and the error came at `RELEASE`.
So the driver sent no `ROLLBACK TO`, and `COMMIT` dropped all rows without an exception.

**Cause.** Rows of `INSERT ... VALUES` are gathered, and written when a later statement needs them. Only `NOT NULL` was checked at once.
The writer checks the rest: lengths, `smallint`, required members, bytes of a fixed length, and the range of partition values.

**Fix.** The statement takes its rows through the writer's own conversions first (`check_writable`). `COPY` and Flight's loads write before they answer, so they do without.
Gathering the converted rows was rejected, since rows are sorted before they are written, and a stored form may sort otherwise.

**Cost.** Such rows are converted twice. A failure of the store still comes at the statement that writes the rows.

**Test.** `test_a_row_that_cannot_be_stored_fails_its_own_insert` in `tests/test_transactions.py`.

**Found by** the outside test of the core at dbe78dcf.
