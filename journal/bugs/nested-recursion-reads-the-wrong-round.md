# A correlated recursion reads its own round in place of the enclosing one

Wrong answer. Fixed.

**How it showed.** Seed 500711783 of `tests/fuzz` failed with XX000, "primitive array". A recursion's rows had a subquery with another recursion, whose step joined an aggregate of the outer row.

**Cause.** Such an aggregate is computed for the distinct outer values, from a copy of the outer rows. Those were a round or a block, and inside the inner step the copy read that step's round.

**Fix.** There, the values are taken from the inner round, which carries them.

**Wrong guess.** The subquery was taken to read every column that the round carries. Seed 500711529 showed that it may read only some.

**Cost.** None.

**Test.** `tests/test_searched_recursions.py::test_a_subquery_in_a_step_reads_the_row_of_an_enclosing_recursion`

**Found by** a developer's run of the fuzzer.
