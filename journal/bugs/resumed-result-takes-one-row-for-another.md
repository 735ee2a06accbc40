# A result that goes on after a loss takes one row for another

Wrong answer. Fixed.

**How it showed.** `SELECT n, digest, {'n': n, 'digest': digest}` of 3 million rows ended well after its spool was lost, with 62,240 rows twice and as many missing.

**Cause.** The coordinator [knows sent rows by their hashes](partly-sent-task-gets-other-memory.md). It joined two hashes by `xor`, and a struct that repeats the
columns before it has just their hash, so all rows had the same one. It also hashed values as keys, for which 0 is -0 and a day is 24 hours.

**Fix.** The first of two hashes is multiplied before the second is added, and floats and intervals are hashed by their bits.

**Cost.** If a group's key is 0 in one run and -0 in the next, and the client has it, the query fails with XX001.

**Test.** `rows_are_told_apart_though_a_struct_repeats_their_columns` and `values_that_are_equal_but_look_different_are_told_apart` in `crates/coordinator/src/sent_rows.rs`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
