# A query computes its inputs again for each output that the store has lost

Hang. Fixed.

**How it showed.** Two seeds in a million of the simulation with partial faults ended with a finite query unfinished after ten
minutes, on one or two workers that also ran endless queries. It looked like starvation, but the query was busy all the time.

**Cause.** A store had lost many outputs of one stage, and each was missed only when it was read. The stage's inputs were computed
again for the first, deleted as soon as the stage was whole, and computed again for the second: 16 times in one of the runs.

**Fix.** A stage whose stored output has been damaged keeps its inputs for as long as it is needed itself. One seed in the next million
then began tasks on a kept output that had been outside the store for too long, so uploads are now reviewed as soon as one is needed again.

**Cost.** After such damage, the inputs stay in the spool or on the workers for longer.

**Test.** The script `damaged_result_keeps_its_input`, and both seeds in `inputs_are_not_computed_again_for_each_lost_output`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
