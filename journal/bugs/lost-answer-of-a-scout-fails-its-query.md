# A query fails if the spool loses the answer of its scout

Broken promise. Fixed.

**How it showed.** By reading the code. The answer usually rides in a report, and goes to the spool only if the coordinator is short of memory.

**Cause.** The coordinator gave its reader's error to the client, as it once did for a result.

**Fix.** It reports the output to the scheduler, and reads the stage again once that is complete.

**Test.** `a_scouts_answer_that_has_gone_from_the_spool_is_computed_again` in the coordinator's tests.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
